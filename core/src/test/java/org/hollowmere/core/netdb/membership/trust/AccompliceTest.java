package org.hollowmere.core.netdb.membership.trust;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.core.netdb.LyingFloodfill;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.junit.jupiter.api.Test;

/** A bootstrap peer invents a floodfill, and others say that it exists. */
class AccompliceTest {
    private final VirtualNetwork network = new VirtualNetwork(0, 0);
    private final LyingFloodfill card = new LyingFloodfill(network, network.newSubnet());
    private final RouterInfo invented = card.invent(network.newSubnet(), true);
    private final FloodfillTable table = new FloodfillTable(Internet.PUBLIC);
    private final TableVotes votes = new TableVotes(table);

    AccompliceTest() {
        hear(card.endpoint, List.of(invented));
    }

    @Test
    void oneAccompliceConfirmsNothingHoweverManyAddressesItHas() {
        Endpoint first = network.newSubnet();
        for (int i = 0; i < 5; i++) hear(new Endpoint(first.high(), first.low() + 256L * i, 1), List.of(invented));
        assertThat(isHearsay()).isTrue();
    }

    @Test
    void thoseWhoListItNeedALeadOfThree() {
        hear(network.newSubnet(), List.of());
        hear(network.newSubnet(), List.of(invented));
        hear(network.newSubnet(), List.of(invented));
        assertThat(isHearsay()).isTrue();

        hear(network.newSubnet(), List.of(invented));
        assertThat(isHearsay()).isFalse();
    }

    private void hear(Endpoint from, List<RouterInfo> floodfills) {
        votes.add(card.invent(from, true).contact(), table.bucket(invented), floodfills);
    }

    private boolean isHearsay() {
        return votes.lead(invented) < TableJudge.LEAD_TO_COUNT;
    }
}
