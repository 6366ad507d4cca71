package org.hollowmere.core.netdb.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.core.netdb.record.Replication;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.VirtualNetwork;
import org.junit.jupiter.api.Test;

class LookupCandidatesTest {
    private final VirtualNetwork network = new VirtualNetwork(12, 1);
    private final List<RouterInfo> nearestFirst =
            network.relays.getFirst().netDb().floodfills().closest(0, Replication.FARTHEST);
    private final LookupCandidates candidates = new LookupCandidates(nearestFirst, network.random, _ -> false);

    @Test
    void aReaderThatCanAskNobodyIsNotSure() {
        assertThat(new LookupCandidates(List.of(), network.random, _ -> false).areSure(_ -> true))
                .isFalse();
    }

    @Test
    void itTakesAllButOneOfTheNearestAndThoseFurtherOutDoNotCount() {
        nearestFirst.subList(2, 12).forEach(replica -> candidates.onLacking(replica, true));
        assertThat(candidates.areSure(_ -> true)).isFalse();
        candidates.onLacking(nearestFirst.get(0), false);
        assertThat(candidates.areSure(_ -> true)).isFalse();
        candidates.onLacking(nearestFirst.get(1), true);
        assertThat(candidates.areSure(_ -> true)).isTrue();
    }

    @Test
    void andMostOfThemEvenIfTheOthersCannotBeAsked() {
        nearestFirst.subList(0, 4).forEach(replica -> candidates.onLacking(replica, true));
        assertThat(candidates.areSure(_ -> false)).isFalse();
        candidates.onLacking(nearestFirst.get(4), true);
        assertThat(candidates.areSure(_ -> false)).isTrue();
    }
}
