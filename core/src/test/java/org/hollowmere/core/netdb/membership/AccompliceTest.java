package org.hollowmere.core.netdb.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.LyingFloodfill;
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
    private final UnconfirmedFloodfills unconfirmed = new UnconfirmedFloodfills(table);

    AccompliceTest() {
        unconfirmed.onSlice(card.routerInfo.contact(), listing(List.of(invented)));
        table.put(invented);
    }

    @Test
    void oneAccompliceConfirmsNothingHoweverManyAddressesItHas() {
        Endpoint first = network.newSubnet();
        for (int i = 0; i < 5; i++) hear(new Endpoint(first.high(), first.low() + 256L * i, 1), List.of(invented));
        assertThat(unconfirmed.contains(invented)).isTrue();
    }

    @Test
    void thoseWhoListItNeedALeadOfThree() {
        hear(network.newSubnet(), List.of());
        hear(network.newSubnet(), List.of(invented));
        hear(network.newSubnet(), List.of(invented));
        assertThat(unconfirmed.contains(invented)).isTrue();

        hear(network.newSubnet(), List.of(invented));
        assertThat(unconfirmed.contains(invented)).isFalse();
    }

    private void hear(Endpoint from, List<RouterInfo> floodfills) {
        Contact peer = card.invent(from, true).contact();
        var question = new MembershipSync.Question(0, new int[FloodfillTable.BUCKETS], false, false, new byte[0]);
        unconfirmed.onAnswer(peer, question, listing(floodfills));
    }

    private MembershipSync.Answer listing(List<RouterInfo> floodfills) {
        int bucket = FloodfillTable.bucket(table.position(invented));
        return new MembershipSync.Answer(true, Map.of(bucket, floodfills), List.of());
    }
}
