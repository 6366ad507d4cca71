package org.hollowmere.lab.drops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.lab.faults.LyingHost;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.lab.machine.SimProcess;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.Parcel;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Asker;
import org.hollowmere.mail.facts.Fact;
import org.hollowmere.mail.facts.FactStore.Finding;
import org.hollowmere.mail.facts.FactStore.Finding.Missing;
import org.hollowmere.mail.facts.Key;
import org.hollowmere.mail.facts.Ledger;
import org.hollowmere.mail.facts.LetterFeed;
import org.hollowmere.mail.facts.MessageName;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StoredLetter;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.mail.file.Scratch;
import org.hollowmere.mail.hosts.HostedMail;
import org.hollowmere.mail.hosts.MailFormat;
import org.hollowmere.node.Deadline;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.wire.Suite;
import org.hollowmere.testing.Seeds;
import org.hollowmere.upgrade.mail.MailConverter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What {@link HostedMail} promises to the planner, at three real hosts in virtual time. */
@org.junit.jupiter.api.Tag("slow")
class HostedStorageTest {
    /** A message takes at most 600 ms each way. */
    private static final long ROUND_TRIP_MILLIS = 1_300;

    private static final Fact ACK = new Fact.Ack(List.of(new Fact.Ack.Entry(1, 2, 3, true)));

    /** One run of the mailbox, on a machine of its own. */
    private static final class Run {
        final World world;
        final SimMachine machine;
        final SimProcess process;
        final HostedMail mail;
        final List<Fact> facts = new ArrayList<>();
        final long writer;
        long count;

        Run(World world) throws StorageFailure {
            this.world = world;
            machine = world.newMachine();
            process = machine.launch();
            mail = unlisted(world, process);
            writer = world.random.nextLong();
            mail.list(false, facts::add);
        }

        Position store(int bytes) throws StorageFailure {
            Position at = offer(bytes);
            assertThat(failures).isEmpty();
            return at;
        }

        Map<Position, StorageFailure> failures = Map.of();

        Position offer(int bytes) throws StorageFailure {
            var at = new Position(world.now() / 1000, writer, ++count);
            var parcel = new Parcel(
                    at,
                    StreamLabels.of(count),
                    world.root.address(Suite.crypto()),
                    world.now(),
                    List.of(new Parcel.Letter(0, new byte[0], new byte[bytes])),
                    Asker.UNKNOWN,
                    Position.START,
                    new byte[0]);
            failures = mail.append(
                    List.of(parcel),
                    List.of(),
                    Map.of(at, new Deadline(Long.MAX_VALUE, world.now() + 40_000, world::now)),
                    world.now());
            return at;
        }

        List<Position> letters() throws StorageFailure {
            try (LetterFeed feed = mail.letters()) {
                return drain(feed);
            }
        }

        List<Long> acks() {
            return facts.stream()
                    .flatMap(it -> ((Fact.Ack) it).entries().stream())
                    .map(Fact.Ack.Entry::seq)
                    .toList();
        }

        Finding find(Position letter) throws StorageFailure {
            return Objects.requireNonNull(mail.find(List.of(letter)).get(letter));
        }

        long millisOf(World.Work work) throws Exception {
            long began = world.now();
            work.run();
            return world.now() - began;
        }
    }

    @Test
    void aReceiptAndAnAckEachTakeOneRoundTripWhileAHostIsDown() throws Exception {
        World.run(Seeds.of(1), world -> {
            var run = new Run(world);
            run.store(10);
            world.hosts.getFirst().machine.setPaused(true);

            for (int i = 0; i < 5; i++) {
                assertThat(run.millisOf(() -> run.store(10))).isLessThan(ROUND_TRIP_MILLIS);
                assertThat(run.millisOf(() -> run.mail.write(List.of(ACK)))).isLessThan(ROUND_TRIP_MILLIS);
            }

            var next = new Run(world);
            assertThat(next.acks()).hasSize(5);
            assertThat(next.letters()).hasSize(6);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void twoRunsThatDrawTheSameBallotDoNotBothHoldIt(boolean atOnce) throws Exception {
        for (int seed = 1; seed <= 8; seed++)
            World.run(Seeds.of(seed), world -> {
                var holds = new ArrayList<Boolean>();
                List<Run> runs = List.of(new Run(world), new Run(world));

                for (Run run : runs) {
                    var ledger = new Ledger(run.mail, new Scratch(), false, new Random(1), _ -> {});
                    World.spawn(run.process, () -> holds.add(ledger.prepare()));
                    if (!atOnce) world.sleep(10);
                }

                world.await("both bids", () -> holds.size() == 2);
                assertThat(holds).contains(false);
                if (!atOnce) assertThat(holds).startsWith(true);
            });
    }

    /** Among them are a floor, which would be taken for this mailbox's, and facts that it cannot open. */
    @Test
    void aHostCannotSlipAnotherMailboxsRecordsIntoAListing() throws Exception {
        World.run(Seeds.of(1), world -> {
            var run = new Run(world);
            var format = new MailFormat(world.token(1).group());
            var requests = new ArrayList<byte[]>();
            SimProcess process = world.newMachine().launch();
            var another = new HostedMail(
                    world.join(process),
                    () -> {},
                    Seed.generate(world.random),
                    world.token(8 << 20),
                    new MailConverter(),
                    _ -> {});
            world.observer = (_, request) -> requests.add(request);
            another.write(List.of(ACK));
            another.write(List.of(ACK));
            another.raiseFloor(world.now() / 1000 - 3600);
            World.Host liar = world.hosts.getFirst();
            var lines = new ArrayList<Listed>();
            for (byte[] request : List.copyOf(requests)) {
                if (!(Request.Envelope.parse(request, liar.key.view()).request() instanceof Request.Put put)) continue;
                for (byte[] record : put.records()) {
                    Entry entry = format.verify(record);
                    if (entry.version() > 0) lines.add(new Listed(1, entry.id(), entry.version() - 1, record));
                }
            }
            assertThat(lines).isNotEmpty();
            liar.inventedLines = lines;

            run.mail.list(true, run.facts::add);

            assertThat(run.facts).isEmpty();
        });
    }

    @Test
    void aListingBringsOnlyWhatIsNewAndSaysWhetherAllHaveAnswered() throws Exception {
        World.run(Seeds.of(2), world -> {
            var run = new Run(world);
            var other = new Run(world);
            other.mail.write(Collections.nCopies(1500, ACK));
            run.mail.write(List.of(ACK));

            assertThat(run.mail.list(true, run.facts::add)).isTrue();
            world.hosts.getLast().machine.kill();
            other.mail.write(List.of(ACK));
            assertThat(run.mail.list(true, run.facts::add)).isFalse();

            assertThat(run.acks()).hasSize(1502); // The last two share a record.
            assertThat(run.mail.oldestLetter()).isEmpty();
            world.hosts.getFirst().machine.kill();
            assertThatThrownBy(() -> run.mail.list(false, run.facts::add)).isInstanceOf(StorageFailure.class);
        });
    }

    @Test
    void acksShareRecordsAndOneThatHasFailedIsNotWrittenLater() throws Exception {
        World.run(Seeds.of(10), world -> {
            var run = new Run(world);
            for (long seq = 0; seq < 100; seq++) {
                List<Fact> ack = List.of(new Fact.Ack(List.of(new Fact.Ack.Entry(1, seq, 0, true))));
                if (seq != 50) {
                    run.mail.write(ack);
                    continue;
                }
                world.hosts.forEach(it -> it.machine.disk().setFreeSpace(0));
                assertThatThrownBy(() -> run.mail.write(ack)).isInstanceOf(StorageFailure.class);
                world.hosts.forEach(it -> it.machine.disk().setFreeSpace(1L << 40));
            }
            world.sleep(60);

            var next = new Run(world);
            assertThat(next.facts).hasSize(4);
            assertThat(next.acks()).hasSize(99).doesNotHaveDuplicates().doesNotContain(50L);
        });
    }

    @Test
    void aKeyIsNotAddedToARecordThatAnotherRouterHasErased() throws Exception {
        World.run(Seeds.of(11), world -> {
            var run = new Run(world);
            run.mail.write(List.of(new Fact.Done(List.of(new Key(1, 1, 1, false)))));
            new Run(world).mail.forgetKeys();
            Fact later = new Fact.Done(List.of(new Key(2, 2, 2, false)));

            run.mail.write(List.of(later));

            assertThat(new Run(world).facts).containsExactly(later);
        });
    }

    /** An earlier release wrote both: a parcel's writer took it back, and another run then relied on it. */
    @Test
    void aHostThatStillHasAVoidDoesNotHideAParcelThatWasKept() throws Exception {
        World.run(Seeds.of(12), world -> {
            var run = new Run(world);
            run.store(10);
            Item parcel = run.mail
                    .records()
                    .list(Section.PARCELS, Position.START)
                    .items()
                    .getFirst();
            run.mail.records().write(List.of(new Item(parcel.name(), 1, new byte[0])));
            world.sleep(10);
            assertThat(run.find(parcel.name().position())).isEqualTo(Missing.NEVER_STORED);
            SimMachine behind = world.hosts.getFirst().machine;
            var _ = world.cut(behind, it -> it != run.machine);
            behind.disk().setFreeSpace(0);
            run.mail.records().write(List.of(new Item(parcel.name(), 2, parcel.body())));
            world.hosts.getLast().machine.setPaused(true);

            assertThat(run.find(parcel.name().position())).isInstanceOf(Finding.Stored.class);
        });
    }

    /** A month of a busy chat. A reader's {@code open} fails after 40 s. */
    @Test
    void twentyThousandFactsAreListedInHalfAMinute() throws Exception {
        World.run(Seeds.of(9), world -> {
            new Run(world).mail.write(Collections.nCopies(20_000, ACK));
            world.sleep(120);
            long began = world.now();

            assertThat(new Run(world).facts).hasSize(20_000);
            assertThat(world.now() - began).isLessThan(30_000);
        });
    }

    @Test
    void aStartDoesNotWaitForThePicksOfAMonthsAcknowledgedMail() throws Exception {
        World.run(Seeds.of(9), world -> {
            var run = new Run(world);
            var picks = new ArrayList<Fact>();
            var done = new ArrayList<Key>();
            for (int i = 0; i < 40_000; i++) {
                var copy = new Fact.Pick.Copy(0, new Key(i, i, world.now(), false), new MessageName(i, 0));
                picks.add(new Fact.Pick(new Position(world.now() / 1000, 1, i), i, 1, i, List.of(copy)));
                done.add(copy.key());
            }
            run.mail.write(picks);
            for (int from = 0; from < done.size(); from += 4000)
                run.mail.write(List.of(new Fact.Done(done.subList(from, from + 4000))));
            world.sleep(120);
            world.skipDays(3);
            new MailStore(unlisted(world, world.newMachine()), Scratch::new).raiseFloor(world.now());

            assertThat(run.millisOf(() -> new Run(world))).isLessThan(40_000);
        });
    }

    @Test
    void norForTheLabelsOfAWeeksAnswers() throws Exception {
        World.run(Seeds.of(9), world -> {
            var run = new Run(world);
            List<Fact> labels = writeLabels(run, 40_000);
            acknowledge(run, 40_000);
            world.sleep(120);
            new MailStore(unlisted(world, world.newMachine()), Scratch::new).sweep(true);
            world.skipDays(7);
            long began = world.now();

            var next = new Run(world);

            assertThat(world.now() - began).isLessThan(40_000);
            assertThat(usesIn(next.facts)).isEqualTo(usesIn(labels));
        });
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/busy-mailbox-opens-slowly.md", withExceptions = AssertionError.class)
    void norForThoseOfAnswersThatNobodyHasAcknowledged() throws Exception {
        World.run(Seeds.of(9), world -> assertThat(millisToStart(world, 7)).isLessThan(40_000));
    }

    @Test
    void labelsAreJoinedOnlyIfTheyAreAcknowledgedAndAllThreeHostsTakeThat() throws Exception {
        World.run(Seeds.of(9), world -> {
            var run = new Run(world);
            List<Fact> labels = writeLabels(run, 10);
            world.hosts.getFirst().machine.setPaused(true);
            run.mail.compactLabels(it -> it.stream() < 4);
            assertThat(new Run(world).facts).containsAll(labels);

            world.hosts.getFirst().machine.setPaused(false);
            world.sleep(60);
            run.mail.compactLabels(it -> it.stream() < 4);
            world.sleep(10);

            List<Fact> listed = new Run(world).facts;
            assertThat(listed).containsAll(labels.subList(4, 10)).doesNotContainAnyElementsOf(labels.subList(0, 4));
            assertThat(usesIn(listed)).isEqualTo(usesIn(labels));
        });
    }

    /** The listing is paused after so many milliseconds, which for some falls between its names and their records. */
    @ParameterizedTest
    @ValueSource(ints = {200, 500, 800, 1100, 1400})
    void aListingMissesNoUseOfALabelThatIsJoinedMeanwhile(int millis) throws Exception {
        World.run(Seeds.of(9), world -> {
            var run = new Run(world);
            var reader = new Run(world);
            List<Fact> labels = writeLabels(run, 10);
            var listed = new CompletableFuture<Boolean>();
            World.spawn(reader.process, () -> listed.complete(reader.mail.list(true, reader.facts::add)));
            world.sleep(millis / 1000.0);
            reader.machine.setPaused(true);
            run.mail.compactLabels(_ -> true);
            world.sleep(2);
            reader.machine.setPaused(false);
            world.await("the listing", listed::isDone);

            assertThat(usesIn(reader.facts)).isEqualTo(usesIn(labels));
        });
    }

    /** Each for a stream of its own, from 0. */
    private static List<Fact> writeLabels(Run run, int count) throws StorageFailure {
        long now = run.world.now();
        var labels = new ArrayList<Fact>();
        for (int i = 0; i < count; i++) labels.add(new Fact.Label(new Position(now / 1000, 1, i), "q" + i, i, 0, now));
        run.mail.write(labels);
        return labels;
    }

    private static void acknowledge(Run run, int streams) throws StorageFailure {
        for (int from = 0; from < streams; from += 4000) {
            run.mail.write(List.of(new Fact.Ack(IntStream.range(from, from + 4000)
                    .mapToObj(it -> new Fact.Ack.Entry(it, 0, Long.MAX_VALUE, true))
                    .toList())));
        }
    }

    private static Set<List<Long>> usesIn(List<Fact> facts) {
        var uses = new HashSet<List<Long>>();
        for (Fact fact : facts) if (fact instanceof Fact.Label it) uses.add(List.of(it.number(), it.stream(), it.at()));
        return uses;
    }

    @Test
    void norForThoseOfOlderOnes() throws Exception {
        World.run(Seeds.of(9), world -> assertThat(millisToStart(world, 11)).isLessThan(40_000));
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/long-backlog-is-fetched-twice.md", withExceptions = AssertionError.class)
    void aBacklogThatOutgrowsTheCacheOfRecentRecordsIsFetchedOnce() throws Exception {
        var given = new ArrayList<Position>();
        World.run(1, world -> {
            var writer = new Run(world);
            for (int i = 0; i < 20; i++) writer.store(10);
            var reader = new Run(world);
            var read = new CompletableFuture<Boolean>();
            reader.machine.drawBounds(1);
            World.spawn(reader.machine.launch(), () -> {
                try (LetterFeed feed = reader.mail.letters()) {
                    given.addAll(drainFor(feed, world, 20));
                }
                read.complete(true);
            });
            world.await("the reader", read::isDone);
        });
        assertThat(given).hasSize(20);
    }

    /** So many days after 40,000 answers. */
    private static long millisToStart(World world, int days) throws Exception {
        var run = new Run(world);
        var _ = writeLabels(run, 40_000);
        world.sleep(120);
        world.skipDays(days);
        run.mail.raiseFloor(world.now() / 1000 - Duration.ofDays(2).toSeconds());
        return run.millisOf(() -> new Run(world));
    }

    @Test
    void aPickStaysUntilAllItsKeysAreDoneAndItsBallotIsStillListed() throws Exception {
        World.run(Seeds.of(13), world -> {
            var run = new Run(world);
            var read = new Fact.Pick.Copy(0, new Key(1, 1, world.now(), false), new MessageName(1, 0));
            var unread = new Fact.Pick.Copy(1, new Key(2, 2, world.now(), false), new MessageName(2, 1));
            for (int i = 0; i < 10; i++) run.mail.write(List.of(new Fact.Pick(run.store(10), 1, 5, 1, List.of(read))));
            Fact needed = new Fact.Pick(run.store(10), 2, 5, 2, List.of(read, unread));
            run.mail.write(List.of(needed, new Fact.Done(List.of(read.key()))));
            world.hosts.getLast().machine.kill();

            new MailStore(unlisted(world, world.newMachine()), Scratch::new).raiseFloor(world.now());

            var next = new Run(world);
            assertThat(next.facts).filteredOn(Fact.Pick.class::isInstance).containsExactly(needed);
            assertThat(next.mail.listedBallot()).isGreaterThan(5);
        });
    }

    @ParameterizedTest
    @EnumSource(LyingHost.Lie.class)
    void aLiarHidesNothingThatTheOthersHaveAndStopsNoListing(LyingHost.Lie lie) throws Exception {
        World.run(Seeds.of(3), world -> {
            var first = new Run(world);
            Position kept = first.store(10);
            Position erased = first.store(10);
            first.mail.write(List.of(ACK));
            first.mail.erase(List.of(erased));
            world.sleep(10);
            world.restartAsLiar(lie);

            for (int i = 0; i < 4; i++) {
                var run = new Run(world);
                run.mail.list(true, run.facts::add);
                assertThat(run.facts).containsExactly(ACK);
                assertThat(run.letters()).containsExactly(kept);
                assertThat(run.find(kept)).isInstanceOf(Finding.Stored.class);
                assertThat(run.find(erased)).isEqualTo(Missing.ERASED);
            }
        });
    }

    @Test
    void aPickLearnsOfAHigherBallot() throws Exception {
        World.run(Seeds.of(4), world -> {
            var run = new Run(world);
            var rival = new Run(world);
            var pick = new Fact.Pick(run.store(10), 1, 5, 1, List.of());
            assertThat(run.mail.prepare(5, run.facts::add)).isEqualTo(5);
            assertThat(run.mail.write(List.of(pick))).isEqualTo(5);

            assertThat(rival.mail.prepare(9, rival.facts::add)).isEqualTo(9);

            assertThat(rival.facts).containsExactly(pick);
            assertThat(run.mail.write(List.of(pick))).isEqualTo(9);
            assertThat(run.mail.prepare(7, run.facts::add)).isEqualTo(9);
        });
    }

    @Test
    void aFailedParcelIsGivenByEveryFeedEvenIfOneSilentHostAloneHasIt() throws Exception {
        World.run(Seeds.of(5), world -> {
            var run = new Run(world);
            LetterFeed open = run.mail.letters();
            open.follow(() -> {});
            Position stored = run.store(10);
            world.hosts.subList(0, 2).forEach(it -> it.machine.disk().setFreeSpace(1));
            Position failed = run.offer(10);
            assertThat(run.failures).containsOnlyKeys(failed);
            world.hosts.getLast().machine.setPaused(true);
            LetterFeed later = new Run(world).mail.letters();
            later.follow(() -> {});
            assertThat(drain(later)).containsExactly(stored);
            assertThat(run.find(failed)).isEqualTo(Missing.UNHEARD);
            assertThat(drainFor(later, world, 100)).isEmpty();

            world.hosts.getLast().machine.setPaused(false);

            assertThat(drainFor(later, world, 100)).containsExactly(failed);
            assertThat(drainFor(open, world, 100)).containsExactlyInAnyOrder(stored, failed);
        });
    }

    /** A reader would give up such a letter's pick, and show a resend under another name. */
    @Test
    void aLetterThatAHostHasButHasNotGivenYetIsNotCalledMissing() throws Exception {
        World.run(Seeds.of(5), world -> {
            var run = new Run(world);
            SimMachine behind = world.hosts.getLast().machine;
            Runnable rejoin = world.cut(behind, _ -> true);
            var letters = new ArrayList<Position>();
            for (int i = 0; i < 4; i++) letters.add(run.store(600_000));
            world.hosts.getFirst().machine.kill();
            var _ = world.cut(behind, it -> it == world.hosts.get(1).machine);
            rejoin.run();

            assertThat(new Run(world).mail.find(letters))
                    .containsKey(letters.getFirst())
                    .allSatisfy((_, finding) -> assertThat(finding).isInstanceOf(Finding.Stored.class));
        });
    }

    @Test
    void aFeedThatLagsGetsEachOfTheRunsOwnParcelsOnce() throws Exception {
        World.run(Seeds.of(6), world -> {
            var run = new Run(world);
            LetterFeed feed = run.mail.letters();
            assertThat(drain(feed)).isEmpty();
            var stored = new ArrayList<Position>();
            for (int i = 0; i < 12; i++) stored.add(run.store(300_000));

            assertThat(drain(feed)).isEqualTo(stored);
        });
    }

    @Test
    void aFloorTakesAcksEightDaysAfterTheirMailAndKeysLater() throws Exception {
        World.run(Seeds.of(7), world -> {
            var run = new Run(world);
            Position letter = run.store(10);
            Fact done = new Fact.Done(List.of(new Key(1, 2, 3, false)));
            run.mail.write(List.of(ACK, done));
            assertThat(run.mail.oldestLetter()).hasValue(letter.began());
            run.mail.erase(List.of(letter));
            world.sleep(10);
            assertThat(run.mail.oldestLetter()).hasValue(Long.MAX_VALUE);
            assertThat(run.find(letter.withCount(99))).isEqualTo(Missing.NEVER_STORED);

            for (int days : List.of(7, 9, 33)) {
                var floor =
                        new Fact.Floor(letter.began() + Duration.ofDays(days).toSeconds());
                run.mail.raiseFloor(floor.began());
                List<Fact> left =
                        days == 7 ? List.of(ACK, done, floor) : days == 9 ? List.of(done, floor) : List.of(floor);
                assertThat(new Run(world).facts).containsExactlyInAnyOrderElementsOf(left);
                assertThat(run.find(letter)).isEqualTo(Missing.ERASED);
            }
        });
    }

    @Test
    void hostsWithNoFreeBlockTakeFactsAndErasuresButNoMail() throws Exception {
        World.run(Seeds.of(8), world -> {
            var run = new Run(world);
            Position letter = run.store(10);
            world.hosts.forEach(it -> it.machine.disk().setFreeSpace(1));

            run.offer(10);
            assertThat(run.failures.values()).map(StorageFailure::kind).containsExactly(StorageFailure.Kind.DISK_FULL);
            var big = new Fact.Skip.Range[4096];
            Arrays.fill(big, new Fact.Skip.Range(0, 0));
            assertThatThrownBy(() -> {
                        for (int i = 0; i < 100; i++) run.mail.write(List.of(new Fact.Skip(letter, i, List.of(big))));
                    })
                    .hasMessageContaining("full");
            run.mail.write(List.of(ACK));
            run.mail.erase(List.of(letter));

            assertThat(new Run(world).facts).contains(ACK).hasSizeGreaterThan(15);
            assertThat(run.letters()).isEmpty();
        });
    }

    private static HostedMail unlisted(World world, SimMachine machine) {
        return unlisted(world, machine.launch());
    }

    private static HostedMail unlisted(World world, SimProcess process) {
        return new HostedMail(
                world.join(process), () -> {}, world.root, world.token(8 << 20), new MailConverter(), _ -> {});
    }

    private static List<Position> drain(LetterFeed feed) throws StorageFailure {
        var all = new ArrayList<Position>();
        for (List<StoredLetter> page = feed.next(); !page.isEmpty(); page = feed.next())
            page.forEach(it -> all.add(it.position()));
        return all;
    }

    private static List<Position> drainFor(LetterFeed feed, World world, int seconds) throws Exception {
        var all = new ArrayList<Position>();
        for (int i = 0; i < seconds; i++, world.sleep(1)) all.addAll(drain(feed));
        return all;
    }
}
