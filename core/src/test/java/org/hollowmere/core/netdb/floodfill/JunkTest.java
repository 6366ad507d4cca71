package org.hollowmere.core.netdb.floodfill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.LyingFloodfill;
import org.hollowmere.core.netdb.record.BlindedKey;
import org.hollowmere.core.netdb.record.FreshnessSignature;
import org.hollowmere.core.netdb.record.LeaseRecord;
import org.hollowmere.core.netdb.record.NetDbReply;
import org.hollowmere.core.netdb.record.NetDbRequest;
import org.hollowmere.core.netdb.record.Replication;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An attacker fills floodfills with records under keys of its own making. */
@Tag("slow")
class JunkTest {
    private static final int LEASE_SET = 1450;
    private static final int SMALL_SHELF = 512;

    @Test
    void aNewDestinationIsFoundThoughEveryFloodfillIsFull() throws Malformed, Refused {
        var network = new VirtualNetwork(6, 12);
        var liar = new LyingFloodfill(network, network.newSubnet());
        List<Contact> floodfills =
                network.keepers().stream().map(Machine::contact).toList();
        for (int step = 0; step < 240; step++) {
            for (int i = 0; i < 50; i++) {
                var store = new NetDbRequest.Store(liar.junk(LEASE_SET), null);
                for (Contact floodfill : floodfills) liar.post(floodfill, store);
            }
            network.run(25);
        }
        network.run(500);
        assertThat(network.keepers())
                .allMatch(floodfill -> floodfill.router().status().storedRecords() == 8_192);

        long start = network.now();
        App newcomer = network.relays.getFirst().host();
        network.relays.getLast().host().tell(newcomer, new byte[1]);
        assertThat(network.now() - start).isLessThan(FreshnessSignature.GOOD_FOR_MILLIS);
    }

    @Test
    void junkMustBeAsLongAsALeaseSetToUnseatOneAndThenDoesSoOnlyByChance() throws Malformed {
        var network = new VirtualNetwork(0, 0);
        var liar = new LyingFloodfill(network, network.newSubnet());
        var recordStore = new LeaseRecordStore(liar.env, SMALL_SHELF);
        List<LeaseRecord> early = fill(recordStore, liar, SMALL_SHELF / 2, LEASE_SET);
        List<LeaseRecord> late = fill(recordStore, liar, SMALL_SHELF / 4, LEASE_SET);
        fill(recordStore, liar, 2 * SMALL_SHELF, 100);
        assertThat(shareHeld(recordStore, late)).isEqualTo(1);
        assertThat(recordStore.mayHaveHad(liar.junk(LEASE_SET).freshness().key()))
                .isFalse();

        fill(recordStore, liar, SMALL_SHELF / 2, LEASE_SET);
        assertThat(shareHeld(recordStore, late))
                .as("1/e, after as many as the lobby holds")
                .isBetween(0.25, 0.5);
        assertThat(shareHeld(recordStore, early)).isEqualTo(1);
        assertThat(recordStore.all()).hasSize(SMALL_SHELF);
        assertThat(late)
                .allMatch(record -> recordStore.mayHaveHad(record.freshness().key()));
    }

    @Test
    void junkCannotMakeAFloodfillSureThatALapsedKeyIsGone() throws Malformed {
        var network = new VirtualNetwork(0, 0);
        var liar = new LyingFloodfill(network, network.newSubnet());
        var recordStore = new LeaseRecordStore(liar.env, 2);
        BlindedKey lapsed =
                fill(recordStore, liar, 1, LEASE_SET).getFirst().freshness().key();
        for (int minute = 1; minute < 10; minute++) {
            network.run(60_000);
            fill(recordStore, liar, 3, LEASE_SET);
            assertThat(recordStore.mayHaveHad(lapsed)).isTrue();
        }
        network.run(Replication.DOUBT_MILLIS);
        assertThat(recordStore.mayHaveHad(lapsed)).isFalse();
    }

    /** Promise 3 needs no memory of the newer record: the older one's proof has run out. */
    @Test
    void unseatingARecordDoesNotLetAStaleOneBack() throws Malformed {
        var network = new VirtualNetwork(0, 0);
        var liar = new LyingFloodfill(network, network.newSubnet());
        var recordStore = new LeaseRecordStore(liar.env, 2);
        Crypto.Signer owner = network.crypto.signer(liar.env.randomKey());
        byte[] ciphertext = new byte[LEASE_SET];
        var older = new LeaseRecord(
                FreshnessSignature.make(owner, Slot.SOLE, 1, liar.now(), ciphertext, network.crypto), ciphertext);
        network.run(FreshnessSignature.GOOD_FOR_MILLIS);
        var newer = new LeaseRecord(
                FreshnessSignature.make(owner, Slot.SOLE, 2, liar.now(), ciphertext, network.crypto), ciphertext);
        fill(recordStore, liar, 1, LEASE_SET);
        assertThat(recordStore.put(newer)).isEqualTo(NetDbReply.Status.STORED);
        fill(recordStore, liar, 1, LEASE_SET);
        assertThat(recordStore.put(older)).isEqualTo(NetDbReply.Status.UNSURE);
        assertThat(recordStore.held(newer.freshness().recordKey())).isNull();
    }

    private static List<LeaseRecord> fill(LeaseRecordStore recordStore, LyingFloodfill liar, int count, int size)
            throws Malformed {
        var records = new ArrayList<LeaseRecord>();
        while (records.size() < count) {
            records.add(liar.junk(size));
            recordStore.put(records.getLast());
        }
        return records;
    }

    private static double shareHeld(LeaseRecordStore recordStore, List<LeaseRecord> records) {
        long held = records.stream()
                .filter(record -> recordStore.held(record.freshness().recordKey()) != null)
                .count();
        return (double) held / records.size();
    }
}
