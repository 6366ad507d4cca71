package org.hollowmere.core.netdb;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.link.Link;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.Town;
import org.hollowmere.core.wire.Internet;
import org.junit.jupiter.api.Test;

class VigilsTest {
    private static final int KEYS = 200;

    private final Town town = new Town(0, 0);
    private final Intruder front = new Intruder(town);
    private final FloodfillTable table = new FloodfillTable(Internet.PUBLIC);
    private final Vigils vigils = new Vigils(front.essentials, front.links, table);

    VigilsTest() {
        while (table.size() < Publication.REPLICAS) table.put(new Liar(town, town.newSubnet()).card);
    }

    @Test
    void aHomeThatInsistsOnSilenceIsBelievedOnlyWhenItIsTheOneDrawn() {
        assertThat(vigilsStartedBy(table.successors(0, 1).getFirst())).isBetween(KEYS / 16, KEYS / 4);
    }

    @Test
    void aStrangerIsNeverBelieved() {
        assertThat(vigilsStartedBy(new Liar(town, town.newSubnet()).card)).isZero();
    }

    private int vigilsStartedBy(RouterCard liar) {
        Link link = requireNonNull(front.links.dial(liar.contact()));
        int started = 0;
        for (int i = 0; i < KEYS; i++) {
            var key = new BlindedKey(front.essentials.randomKey());
            for (int repeat = 0; repeat < 20; repeat++) vigils.onQuiet(link, key);
            if (vigils.isKept(key)) started++;
        }
        return started;
    }
}
