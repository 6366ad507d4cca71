package org.hollowmere.core.netdb;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.Town;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Test;

/** An attacker fills floodfills with records under keys of its own making. */
class JunkTest {
    private static final int LEASE_SET = 1450;
    private static final int SMALL_SHELF = 512;

    @Test
    void aNewDestinationIsFoundThoughEveryFloodfillIsFull() throws Malformed, Refused {
        var town = new Town(2, 12);
        var liar = new Liar(town, town.newSubnet());
        List<Contact> floodfills =
                town.floodfills.stream().map(Machine::contact).toList();
        for (int step = 0; step < 240; step++) {
            for (int i = 0; i < 50; i++) {
                var store = new Request.Store(liar.junk(LEASE_SET), null);
                for (Contact floodfill : floodfills) liar.post(floodfill, store);
            }
            town.run(25);
        }
        town.run(500);
        assertThat(town.floodfills)
                .allMatch(floodfill -> floodfill.router().status().storedRecords() == 8_192);

        long start = town.now();
        App newcomer = town.relays.getFirst().host();
        town.relays.getLast().host().tell(newcomer, new byte[1]);
        assertThat(town.now() - start).isLessThan(Proof.GOOD_FOR_MILLIS);
    }

    @Test
    void junkMustBeAsLongAsALeaseSetToUnseatOneAndThenDoesSoOnlyByChance() throws Malformed {
        var town = new Town(0, 0);
        var liar = new Liar(town, town.newSubnet());
        var shelf = new Shelf(liar.essentials, SMALL_SHELF);
        List<LeaseRecord> early = fill(shelf, liar, SMALL_SHELF / 2, LEASE_SET);
        List<LeaseRecord> late = fill(shelf, liar, SMALL_SHELF / 4, LEASE_SET);
        fill(shelf, liar, 2 * SMALL_SHELF, 100);
        assertThat(shareHeld(shelf, late)).isEqualTo(1);
        assertThat(shelf.isOverrun()).isFalse();

        fill(shelf, liar, SMALL_SHELF / 2, LEASE_SET);
        assertThat(shareHeld(shelf, late))
                .as("1/e, after as many as the lobby holds")
                .isBetween(0.25, 0.5);
        assertThat(shareHeld(shelf, early)).isEqualTo(1);
        assertThat(shelf.all()).hasSize(SMALL_SHELF);
        assertThat(shelf.isOverrun()).isTrue();
    }

    /** Promise 3 needs no memory of the newer record: the older one's proof has run out. */
    @Test
    void unseatingARecordDoesNotLetAStaleOneBack() throws Malformed {
        var town = new Town(0, 0);
        var liar = new Liar(town, town.newSubnet());
        var shelf = new Shelf(liar.essentials, 2);
        Crypto.Signer owner = town.crypto.signer(liar.essentials.randomKey());
        byte[] ciphertext = new byte[LEASE_SET];
        var older = new LeaseRecord(Proof.make(owner, 1, liar.now(), ciphertext, town.crypto), ciphertext);
        town.run(Proof.GOOD_FOR_MILLIS);
        var newer = new LeaseRecord(Proof.make(owner, 2, liar.now(), ciphertext, town.crypto), ciphertext);
        fill(shelf, liar, 1, LEASE_SET);
        assertThat(shelf.put(newer)).isEqualTo(Reply.Word.STORED);
        fill(shelf, liar, 1, LEASE_SET);
        assertThat(shelf.put(older)).isEqualTo(Reply.Word.UNSURE);
        assertThat(shelf.hasHad(newer.proof().key())).isFalse();
    }

    private static List<LeaseRecord> fill(Shelf shelf, Liar liar, int count, int size) throws Malformed {
        var records = new ArrayList<LeaseRecord>();
        while (records.size() < count) {
            records.add(liar.junk(size));
            shelf.put(records.getLast());
        }
        return records;
    }

    private static double shareHeld(Shelf shelf, List<LeaseRecord> records) {
        long held = records.stream()
                .filter(record -> shelf.hasHad(record.proof().key()))
                .count();
        return (double) held / records.size();
    }
}
