package org.hollowmere.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Cursor;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.HostChannel;
import org.hollowmere.store.client.Page;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.disk.Holdings;
import org.hollowmere.store.group.Warrant;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Entry;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A record that is kept past its date, when its tombstone would be gone: no old disk revives it, and no one fault loses it. */
class OverdueTest {
    private static final Patience THREE = new Patience(Assurance.ALL, Assurance.ALL, Duration.ofMinutes(2));
    private static final Patience ANY_TWO = new Patience(Assurance.TWO_HOSTS, Assurance.TWO_HOSTS, THREE.limit());
    private static final long DELETED = 1;
    private static final long KEPT = 2;

    private final SampleRecords policy = new SampleRecords() {
        @Override
        public boolean keeps(Entry entry, Holdings holdings, Today today) {
            return !entry.isTombstone();
        }

        @Override
        public List<Integer> revivableKinds() {
            return List.of(KIND);
        }
    };
    private final FakeGroup group;
    private final GroupClient client;

    /** Host 0's, from after one record was written and before it was deleted, and before the other was written. */
    private final Path oldDisk;

    OverdueTest(@TempDir Path folder) throws Exception {
        group = new FakeGroup(folder, _ -> policy);
        client = group.client(policy);
        int expires = Days.of(group.network.now()) + 10;
        write(SampleRecords.of(DELETED, 0, expires, 0, -1, new byte[0]));
        oldDisk = group.snapshot(0);
        write(SampleRecords.of(DELETED, Entry.TOMBSTONE, expires, 0, -1, new byte[0]));
        write(SampleRecords.of(KEPT, 0, expires, 0, -1, new byte[0]));
        group.network.daysAhead = 500;
        for (int host = 0; host < 3; host++) group.host(host).expire();
    }

    @AfterEach
    void stop() throws IOException {
        client.close();
        group.close();
    }

    @Test
    void anOldDiskRevivesNothing() throws Exception {
        group.restore(0, oldDisk);
        group.start(0);

        awaitOnlyTheKeptRecord();
    }

    @Test
    void norIfTheOthersRestartWithIt() throws Exception {
        group.restore(0, oldDisk);
        group.restart(1);
        group.restart(2);
        group.start(0);

        awaitOnlyTheKeptRecord();
    }

    @Test
    void norIfAnotherIsReplacedAfterwards() throws Exception {
        group.restore(0, oldDisk);
        group.start(0);
        group.awaitServing(0);
        group.wipe(1);
        group.start(1);

        awaitOnlyTheKeptRecord();
    }

    @Test
    void norForAReaderWhileItCatchesUpWhoIsLaterShownWhatWasHeldBack() throws Exception {
        group.kill(2);
        group.restore(0, oldDisk);
        group.start(0);
        group.restart(1);
        for (int host : List.of(0, 1)) group.awaitState(host, Standing.State.CATCHING_UP);

        Page meanwhile = read(Cursor.START, ANY_TWO);
        assertThat(meanwhile.complete().assurance()).isEqualTo(Assurance.TWO_HOSTS);
        assertThat(meanwhile.found()).isEmpty();

        group.start(2);
        group.awaitServing(0, 1, 2);
        group.kill(2);
        assertOnlyTheKeptRecordIn(read(meanwhile.next(), ANY_TWO));
    }

    @Test
    void twoEmptyDisksDoNotOutvoteTheOneThatHasIt() throws Exception {
        group.kill(0);
        for (int host : List.of(1, 2)) group.wipe(host);
        for (int host : List.of(1, 2)) {
            group.start(host);
            group.awaitState(host, Standing.State.EMPTY);
            acceptLossAt(host);
        }
        // Neither can copy, so both lack it when they are asked.
        group.quota = 0;
        for (int host : List.of(1, 2)) group.restart(host);
        group.quota = 1 << 20;
        group.start(0);
        group.awaitServing(0);

        assertThat(holds(0, KEPT)).isTrue();
    }

    private void acceptLossAt(int host) throws IOException {
        byte[] warrant = Warrant.sign(group.root, Days.of(group.network.now()) + 1)
                .proofFor(client.network().address());
        try (HostChannel channel = client.connect(group.address(host))) {
            // A host declines a request during which its state has changed, so only that state says what happened.
            var _ = channel.send(new Request.Open(warrant, false)).await(THREE.limit());
        }
        assertThat(group.host(host).standing().state()).isEqualTo(Standing.State.CATCHING_UP);
    }

    private void awaitOnlyTheKeptRecord() throws Exception {
        group.awaitServing(0, 1, 2);
        assertOnlyTheKeptRecordIn(read(Cursor.START, THREE));
        for (int host : List.of(0, 1, 2)) {
            assertThat(holds(host, DELETED)).isFalse();
            Polling.await("host " + host + " to have it", () -> holds(host, KEPT));
        }
    }

    private static void assertOnlyTheKeptRecordIn(Page page) {
        assertThat(page.found()).extracting(found -> found.entry().id()).containsExactly(SampleRecords.id(KEPT));
    }

    private boolean holds(int host, long number) throws IOException {
        return group.host(host)
                .read(disk -> !disk.holding(SampleRecords.id(number)).isAbsent());
    }

    private void write(Entry entry) throws IOException {
        assertThat(client.write(List.of(entry), new byte[0], THREE)
                        .took(List.of(entry))
                        .assurance())
                .isEqualTo(Assurance.ALL);
    }

    private Page read(Cursor after, Patience patience) throws IOException {
        return client.read(SampleRecords.ALL, new byte[0], after, _ -> true, patience);
    }
}
