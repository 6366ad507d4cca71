package org.hollowmere.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.ScenarioReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScriptTest {
    /** They ran at the router's last turn, so a simulated transfer began up to 0.1 s before its clock did. */
    @Test
    void tasksDoNotRunInThePastWhenAScriptKeepsItsRouters(@TempDir Path out) throws Exception {
        var plan = new Plan(ScenarioReader.read(
                Path.of("../scenarios/transfers/internet.json"), Map.of("routers", "12", "warmup_s", "5")));
        var given = new ArrayList<Script.Routers>();
        var ranAt = new ArrayList<Long>();
        Script script = (_, routers) -> {
            given.add(routers);
            if (given.size() != 20) return ranAt.size() < 20;
            given.forEach(each -> each.execute(plan.routers().getFirst(), router -> ranAt.add(router.networkTime())));
            return true;
        };
        script.play(plan, out);
        assertThat(ranAt).hasSize(20).containsOnly(ranAt.getLast());
    }
}
