package org.hollowmere.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Cursor;
import org.hollowmere.store.client.Found;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.HostChannel;
import org.hollowmere.store.client.Operator;
import org.hollowmere.store.client.Page;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.client.Slice;
import org.hollowmere.store.disk.Shelf;
import org.hollowmere.store.group.Run;
import org.hollowmere.store.group.Seats;
import org.hollowmere.store.group.Warrant;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.protocol.HostStatus;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.rpc.Timeouts;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Records through restarts, old and empty disks, and replaced hosts. */
@Execution(ExecutionMode.CONCURRENT)
class GroupTest {
    private static final byte[] NO_CREDENTIAL = {};
    private static final Patience TWO = Patience.confirmed(Duration.ofMinutes(2));
    private static final Patience THREE = new Patience(Assurance.ALL, Assurance.ALL, Duration.ofMinutes(2));

    private final SampleRecords policy = new SampleRecords();
    private FakeGroup group;
    private GroupClient client;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        group = new FakeGroup(folder, _ -> policy);
        client = group.client(policy);
    }

    @AfterEach
    void stop() throws IOException {
        client.close();
        group.close();
    }

    @Test
    void aConfirmedRecordOutlivesAnOldDiskAtOneOfItsTwoHosts() throws Exception {
        Path old = group.snapshot(0);
        group.kill(2);
        assertThat(write(TWO, SampleRecords.record(1)).assurance()).isEqualTo(Assurance.CONFIRMED);
        group.restore(0, old);
        group.start(0);
        group.start(2);
        group.awaitServing(0, 2);
        group.kill(1);

        assertThat(readAll(TWO)).containsExactly(SampleRecords.id(1));
    }

    @Test
    void aHolderThatAnOldFolderReplacesUnawaresIsCopiedFromEvenAfterRestarts() throws Exception {
        Seats oldFolder = Seats.of(group.seatings());
        int holder = group.replace(2, true);
        group.kill(2);
        group.start(holder);
        group.awaitServing(0, 1, holder);
        client.learn(group.seatings());
        group.kill(0);
        group.kill(1);
        var one = new Patience(Assurance.ONE_HOST, Assurance.ONE_HOST, Duration.ofMinutes(2));
        assertThat(write(one, SampleRecords.record(1)).assurance()).isEqualTo(Assurance.ONE_HOST);
        group.kill(holder);

        int successor =
                group.add(oldFolder.replace("test", group.root, 2, false).key());
        for (int host : List.of(0, 1, successor)) group.start(host);
        group.awaitServing(0, 1, successor);
        for (int host : List.of(0, 1)) group.restart(host);
        group.awaitServing(0, 1, successor);
        group.start(holder);

        Polling.await(
                "its record to be copied", () -> group.host(successor).status().records() == 1);
    }

    @Test
    void aSeizedHolderIsNotTakenForOneThatWasOverlooked() {
        Seats oldFolder = Seats.of(group.seatings());
        Seats.Change holder = oldFolder.replace("test", group.root, 2, false);
        Seats afterSeizure = holder.seats().replace("test", group.root, 2, true).seats();

        assertThat(List.of(
                        oldFolder.replace("test", group.root, 2, true),
                        afterSeizure.replace("test", group.root, 2, false)))
                .noneMatch(change -> change.seating().overlooks(holder.seating()));
    }

    @Test
    void foundingWaitsForASafeRouteAndSaysSoIfNoneComes() throws Exception {
        var operator = new Operator(client, Warrant.sign(group.root, Entry.NEVER));
        group.network.lacksSafeRoute = true;
        group.network.tap = (_, _, _) -> {
            if (group.network.lacksSafeRoute) throw new IOException("not_found");
        };
        assertThat(operator.found(Duration.ofMillis(1))).isEqualTo(Operator.Opening.NO_SAFE_ROUTE);

        group.network.tap = (from, _, _) -> {
            if (from.equals(client.network().address())) group.network.lacksSafeRoute = false;
        };
        assertThat(operator.found(Duration.ofMinutes(2))).isEqualTo(Operator.Opening.OPEN);
    }

    @Test
    void withOneHostDownAndAnotherRestartedARecordIsOnTwoDisksButNotConfirmed() throws Exception {
        group.kill(2);
        group.restart(0);
        group.awaitState(0, Standing.State.CATCHING_UP);

        Quorum took = write(TWO, SampleRecords.record(1));
        assertThat(took.assurance()).isEqualTo(Assurance.TWO_HOSTS);
        assertThat(took.whyNot().reason()).isEqualTo(Refusal.Reason.CATCHING_UP);
        group.start(2);
        awaitHeld(2, 1);
    }

    @Test
    void foundingAndChangesOneAtATimeAreNoBreakButTwoOldDisksAre() throws Exception {
        List<Path> old = List.of(group.snapshot(0), group.snapshot(1));
        group.wipe(2);
        group.start(2);
        assertThat(client.greet(THREE).lastBreak()).isEmpty();

        for (int host : List.of(0, 1)) group.restore(host, old.get(host));
        for (int host : List.of(0, 1)) group.start(host);
        assertThat(client.greet(THREE).lastBreak()).isPresent();
    }

    @Test
    void twoEmptyDisksCloseTheGroupUntilTheLossIsAccepted() throws Exception {
        write(THREE, SampleRecords.record(1));
        group.restart(2);
        group.awaitServing(2);
        for (int host : List.of(0, 1)) group.wipe(host);
        for (int host : List.of(0, 1)) group.start(host);

        assertThat(group.operator().found(Duration.ofMinutes(2))).isEqualTo(Operator.Opening.LOSS);
        assertThat(group.host(0).status().warnings()).contains(HostStatus.Warning.CLOSED);
        assertThat(group.operator().acceptLoss(Duration.ofMinutes(2))).isEqualTo(Operator.Opening.OPEN);
        assertThat(client.greet(THREE).lastBreak()).isPresent();
        awaitHeld(0, 1);
    }

    @Test
    void aNewGroupOfTwoIsFoundedOverTheNetworkAndGetsAThird(@TempDir Path folder) throws Exception {
        try (var fresh = new FakeGroup(folder, group.network, Seed.generate(new SplittableRandom(1)), 2, _ -> policy)) {
            for (int host : List.of(0, 1)) fresh.start(host);
            var stranger = new Operator(fresh.client(policy), Warrant.sign(group.root, Entry.NEVER));
            assertThat(stranger.found(Duration.ofMinutes(2))).isEqualTo(Operator.Opening.NOT_ALLOWED);
            assertThat(fresh.operator().found(Duration.ofMinutes(2))).isEqualTo(Operator.Opening.OPEN);
            fresh.start(fresh.replace(2, false));
            fresh.awaitServing(2);

            Operator.Report report = fresh.operator().status(Duration.ofMinutes(2));
            assertThat(report.hosts()).hasSize(3);
            assertThat(report.quorum().lastBreak()).isEmpty();
        }
    }

    @Test
    void aClientFindsHostsThatHaveAllBeenReplaced() throws Exception {
        write(THREE, SampleRecords.record(1), SampleRecords.withChunks(2, 20));
        try (HostChannel host = client.connect(group.address(0))) {
            for (int i = 0; i < 20; i++)
                host.ask(
                        new Request.PutChunk(NO_CREDENTIAL, SampleRecords.id(2), i, SampleRecords.chunk(2, i)),
                        Response.Holdings.class);
        }
        for (int seat = 0; seat < 3; seat++) {
            group.start(group.replace(seat, true));
            int former = seat;
            Polling.await(
                    "draining", () -> group.host(former).status().warnings().contains(HostStatus.Warning.DRAINED));
            if (seat < 2) group.kill(seat);
        }
        client = group.client(policy);

        assertThat(readAll(THREE)).containsExactlyInAnyOrder(SampleRecords.id(1), SampleRecords.id(2));
        assertThat(client.check(List.of(SampleRecords.id(2)), THREE).whole(0).assurance())
                .isEqualTo(Assurance.ALL);
    }

    /** The hosts cannot call each other, so the client must carry the new run from one to the other. */
    @Test
    void aHostThatIsDownDoesNotCutShortTheWaitForOneThatIsLearningTheView() throws Exception {
        Duration never = Duration.ofHours(1);
        Duration retry = group.network.timeouts.retry();
        Address caller = client.network().address();
        group.kill(0);
        Polling.await("a suspicion", () -> {
            var _ = client.greet(Patience.all(Duration.ofSeconds(1)));
            return client.isSuspected(group.address(0));
        });
        var callsOfThird = new AtomicInteger();
        group.network.timeouts = new Timeouts(retry, never, never, never);
        group.network.tap = (from, to, _) -> {
            if (!from.equals(caller)) throw new IOException("cut off");
            if (to.equals(group.address(2)) && callsOfThird.incrementAndGet() > 1)
                Futures.sleep(retry.multipliedBy(10));
        };
        group.restart(1);
        group.awaitState(1, Standing.State.CATCHING_UP);

        Quorum quorum = client.greet(new Patience(Assurance.TWO_HOSTS, Assurance.ONE_HOST, Duration.ofMinutes(2)));

        assertThat(quorum.assurance()).isEqualTo(Assurance.TWO_HOSTS);
    }

    @Test
    void theOlderOfTwoTwinsStopsServing() throws Exception {
        group.start(group.twinOf(0));
        group.awaitServing(3);
        Polling.await("the warning", () -> group.host(0).status().warnings().contains(HostStatus.Warning.TWIN));
    }

    @Test
    void anEmptyHostWhoseClockHasGoneBackTakesItsSeatAgain() throws Exception {
        group.wipe(0);
        group.network.daysAhead = -3;
        group.start(0);
        assertThat(client.greet(THREE).assurance()).isEqualTo(Assurance.ALL);
    }

    @Test
    void aHostThatWasAwayCopiesManyRangesAndErasesWhatWasDeleted() throws Exception {
        for (int first = 0; first < 3000; first += 1000)
            write(
                    THREE,
                    LongStream.range(first, first + 1000)
                            .mapToObj(n -> SampleRecords.record(2 * n))
                            .toArray(Entry[]::new));
        group.kill(2);
        write(TWO, SampleRecords.record(4001), SampleRecords.tombstone(5000), SampleRecords.floor(100));
        group.start(2);
        group.awaitServing(2);

        assertThat(group.host(2).status().records()).isEqualTo(3000 - 51 + 2);
        String file = Files.readString(Shelf.fileIn(group.disk(2)), StandardCharsets.ISO_8859_1);
        assertThat(Stream.of("record 4001.", "record 102.", "record 5000.", "record 100.")
                        .filter(file::contains))
                .containsExactly("record 4001.", "record 102.");
        assertThat(readAll(THREE)).hasSize(3000 - 51 + 2);
    }

    @Test
    void aScanGivesABoxInOrderAboveItsFloor() throws Exception {
        for (long number : List.of(5L, 3L, 4L, 1L, 200L)) write(TWO, SampleRecords.record(number, new byte[200_000]));
        write(TWO, SampleRecords.floor(1), SampleRecords.tombstone(4));

        var live = new ArrayList<RecordId>();
        Optional<RecordId> after = Optional.empty();
        do {
            Slice slice = client.scan(SampleRecords.BOX, after, NO_CREDENTIAL, TWO);
            assertThat(slice.quorum().assurance()).isGreaterThanOrEqualTo(Assurance.CONFIRMED);
            slice.found().stream()
                    .map(Found::entry)
                    .filter(entry -> !entry.isTombstone())
                    .forEach(entry -> live.add(entry.id()));
            after = slice.next();
        } while (after.isPresent());
        assertThat(live).containsExactly(SampleRecords.id(3), SampleRecords.id(5), SampleRecords.id(200));
    }

    @Test
    void aFullQuotaIsARefusalUntilSomethingIsDeleted() throws Exception {
        policy.quota = 1500;
        write(THREE, SampleRecords.record(1, new byte[1000]));

        Quorum refused = write(TWO, SampleRecords.record(2, new byte[1000]));
        assertThat(refused.assurance()).isEqualTo(Assurance.NONE);
        assertThat(refused.whyNot().reason()).isEqualTo(Refusal.Reason.QUOTA);
        assertThat(write(THREE, SampleRecords.tombstone(1), SampleRecords.record(2, new byte[1000]))
                        .assurance())
                .isEqualTo(Assurance.ALL);
    }

    @Test
    void aHostThatHasRefusedARecordIsNotOfferedItAgainBehindTheCallersBack() throws Exception {
        group.kill(2);
        group.restart(0);
        group.awaitState(0, Standing.State.CATCHING_UP);
        policy.quota = 0;
        var offers = new AtomicInteger();
        group.network.tap = (from, to, _) -> {
            if (from.equals(client.network().address()) && to.equals(group.address(0))) offers.incrementAndGet();
        };

        assertThat(write(TWO, SampleRecords.record(1)).whyNot().reason()).isEqualTo(Refusal.Reason.QUOTA);
        assertThat(offers).hasValue(1);
    }

    @Test
    void aHostThatKeepsBeginningRunsNeitherStopsTheOthersNorIsNamedInTheirReceipts(@TempDir Path folder)
            throws Exception {
        var duringEachWrite = new AtomicReference<Runnable>();
        var interrupted = new SampleRecords() {
            @Override
            public Admission admit(Entry entry, byte[] credential, Today today) {
                requireNonNull(duringEachWrite.get()).run();
                return Admission.GRANTED;
            }
        };
        try (var other = new FakeGroup(folder, _ -> interrupted);
                GroupClient writer = other.client(policy)) {
            var run = new AtomicReference<>(
                    other.host(2).standing().view().runOf(other.address(2)).orElseThrow());
            other.kill(2);
            duringEachWrite.set(() -> {
                Run next = run.updateAndGet(
                        last -> requireNonNull(last).next(other.key(2).seed(), 0));
                byte[] hello =
                        new Request.Envelope(other.seatings().with(List.of(next)), new Request.Hello(false)).toBytes();
                for (int host : List.of(0, 1)) other.host(host).answer(other.address(2), hello);
            });

            List<Entry> entries = List.of(SampleRecords.record(1));
            Quorum took = writer.write(entries, NO_CREDENTIAL, Patience.confirmed(Duration.ofSeconds(30)))
                    .took(entries);
            assertThat(took.assurance()).isEqualTo(Assurance.CONFIRMED);
            assertThat(took.standings().values())
                    .allMatch(it ->
                            it.view().runOf(other.address(2)).orElseThrow().startedAt() == 0);
        }
    }

    @Test
    void aRecordIsErasedOnlyOnceBothClocksSayThatItHasExpired() throws Exception {
        write(THREE, SampleRecords.of(1, 0, Days.of(group.network.now()) + 2, 0, -1, new byte[0]));
        group.network.networkErrorDays = 5;
        group.host(0).expire();
        assertThat(group.host(0).status().records()).isOne();

        group.network.daysAhead = 3;
        group.host(0).expire();
        assertThat(group.host(0).status().records()).isZero();
    }

    @Test
    void aDamagedRecordIsCopiedAgain() throws Exception {
        write(THREE, SampleRecords.record(1), SampleRecords.record(2));
        group.kill(0);
        Path file = Shelf.fileIn(group.disk(0));
        var latin = StandardCharsets.ISO_8859_1;
        Files.writeString(file, Files.readString(file, latin).replace("record 1.", "record 9."), latin);
        group.start(0);
        group.awaitServing(0);

        assertThat(group.host(0).status().warnings()).contains(HostStatus.Warning.DAMAGE);
        assertThat(group.host(0)
                        .read(disk -> disk.get(SampleRecords.id(1)))
                        .orElseThrow()
                        .bytes())
                .isEqualTo(SampleRecords.record(1).bytes());
    }

    @Test
    void aWriteThatSparesTheSlowestHostAsksItOnlyOnceAnotherFails() throws Exception {
        var sparing =
                new Patience(Assurance.CONFIRMED, Assurance.CONFIRMED, Duration.ofMinutes(2), Duration.ofMinutes(2));
        write(THREE, SampleRecords.record(1));
        Address caller = client.network().address();
        group.network.tap = (from, to, _) -> {
            if (from.equals(caller) && to.equals(group.address(2))) throw new IOException("cut");
        };
        write(TWO, SampleRecords.record(2));
        var asked = new CopyOnWriteArrayList<Address>();
        group.network.tap = (from, to, request) -> {
            if (from.equals(caller) && new String(request, StandardCharsets.ISO_8859_1).contains("record 3."))
                asked.add(to);
        };

        assertThat(write(sparing, SampleRecords.record(3)).assurance()).isEqualTo(Assurance.CONFIRMED);
        awaitHeld(2, 3);
        assertThat(asked).containsOnly(group.address(0), group.address(1));
        group.kill(0);
        assertThat(write(sparing, SampleRecords.record(4)).assurance()).isEqualTo(Assurance.CONFIRMED);
    }

    @Test
    void aScanWithBodiesFromOneHostMissesNothingThatThisHostLacks() throws Exception {
        write(THREE, SampleRecords.record(1), SampleRecords.record(3));
        Address caller = client.network().address();
        group.network.tap = (from, to, _) -> {
            if (!from.equals(caller) || to.equals(group.address(0))) throw new IOException("cut");
        };
        write(TWO, SampleRecords.record(2));
        var ids = new ArrayList<RecordId>();
        try (GroupClient reader = group.client(policy)) {
            group.network.tap = (from, to, _) -> {
                if (!from.equals(reader.network().address()) || to.equals(group.address(2)))
                    throw new IOException("cut");
            };
            Optional<RecordId> after = Optional.empty();
            do {
                Slice slice =
                        reader.scan(new Request.Scan(NO_CREDENTIAL, SampleRecords.BOX, after, 1 << 16, false), TWO);
                slice.found().forEach(found -> ids.add(found.entry().id()));
                after = slice.next();
            } while (after.isPresent());
        }
        assertThat(ids).containsExactly(SampleRecords.id(1), SampleRecords.id(2), SampleRecords.id(3));
    }

    private Quorum write(Patience patience, Entry... entries) throws IOException {
        return client.write(List.of(entries), NO_CREDENTIAL, patience).took(List.of(entries));
    }

    private List<RecordId> readAll(Patience patience) throws IOException {
        var ids = new ArrayList<RecordId>();
        Page last = client.readToEnd(
                SampleRecords.ALL,
                NO_CREDENTIAL,
                Cursor.START,
                _ -> true,
                patience,
                page -> page.found().forEach(found -> ids.add(found.entry().id())));
        assertThat(last.complete().assurance()).isGreaterThanOrEqualTo(patience.wanted());
        return ids;
    }

    private void awaitHeld(int host, long number) throws Exception {
        group.awaitServing(host);
        Polling.await(
                "the copy",
                () -> group.host(host)
                        .read(disk -> disk.get(SampleRecords.id(number)))
                        .isPresent());
    }
}
