package org.hollowmere.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.lab.scenario.Scenario;
import org.hollowmere.lab.scenario.Scenarios;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Pairs of IP address and record, and denials of online addresses. Each scenario shows many, whatever is drawn. */
@Tag("slow")
class OpenBugsTest {
    private final Explorer explorer = new Explorer(true);

    @Test
    void noFloodfillHasAnAddressBesideItsRecordAfterALostDisk() throws Exception {
        Explorer.Result result = explorer.run(everydayUnlisted(20, """
                {"at_s": 5, "kind": "kill", "who": "line:home-nat", "share": 0.5, "back_after_s": 5, "disk": "empty"}"""));

        assertThat(result.problems()).noneMatch(problem -> problem.startsWith("linkage"));
    }

    @Test
    void theSmallerSideOfAPartitionCallsNoOnlineAddressOffline() throws Exception {
        Scenario chaos = Scenarios.read("chaos", "routers=60", "floodfill_share=0.25", "duration_s=200");

        assertThat(explorer.run(chaos).problems()).noneMatch(problem -> problem.startsWith("absence"));
    }

    @Test
    void nobodyDeniesAnAddressWhoseRenewalsAreLost() throws Exception {
        Explorer.Result result = explorer.run(everydayUnlisted(100, """
                {"at_s": 0, "kind": "degrade", "who": "hot_hosts", "count": 2, "for_s": 100, "loss": 0.99}"""));

        assertThat(result.problems()).noneMatch(problem -> problem.startsWith("absence"));
    }

    private static Scenario everydayUnlisted(int seconds, String event) throws Exception {
        return Scenarios.read(
                "everyday",
                "routers=60",
                "floodfill_share=0.25",
                "destinations_per_router=1",
                "network.lines.2.role=unlisted",
                "traffic.messages_per_router_minute=10",
                "warmup_s=60",
                "duration_s=" + seconds,
                "events=[" + event + "]");
    }
}
