package org.hollowmere.store.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.store.FakeBootMemory;
import org.hollowmere.store.disk.Fingerprint;
import org.hollowmere.store.disk.Trust;
import org.hollowmere.store.group.Run;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.Seats;
import org.hollowmere.store.group.View;
import org.hollowmere.store.protocol.Standing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whom a host copies from, and against whom its lack of an overdue record counts. */
class SeatTest {
    private static final Fingerprint DISK = new Fingerprint(1, 1, 1, 0, true);

    private final FakeBootMemory memory = new FakeBootMemory();
    private final Seed root = new Seed(new byte[Seed.SIZE]);
    private final List<SeatKey> keys = SeatKey.found("test", root, 3);
    private final View all = keys.getFirst().view();

    @TempDir
    private Path folder;

    @Test
    void notAgainstAThirdHostThatTwoHaveOpenedWithoutUntilItServes() throws Exception {
        View two = View.of(all.group(), all.seatings().subList(0, 2));
        Seat seat = serving(new SeatKey("test", keys.getFirst().seed(), two), Standing.State.CATCHING_UP, 1000);
        Address third = keys.getLast().address();
        seat.learn(all);

        assertThat(seat.knowsWhatIsGoneFor(keys.get(1).address())).isTrue();
        assertThat(seat.knowsWhatIsGoneFor(third)).isFalse();
        seat.onHeard(third, standing(seat, Standing.State.SERVING));
        assertThat(seat.knowsWhatIsGoneFor(third)).isTrue();
    }

    @Test
    void aRestartForgetsNeitherThatNorThatItHasServed() throws Exception {
        var key = new SeatKey(
                "test",
                keys.getFirst().seed(),
                View.of(all.group(), all.seatings().subList(0, 2)));
        Address third = keys.getLast().address();
        serving(key, Standing.State.CATCHING_UP, 1000).learn(all);

        for (int restarts = 0; restarts < 3; restarts++) {
            assertThat(restarted(key).knowsWhatIsGoneFor(third)).isFalse();
        }
        Seat seat = restarted(key);
        assertThat(seat.knowsWhatIsGoneFor(keys.get(1).address())).isTrue();
        seat.onHeard(third, standing(seat, Standing.State.SERVING));
        for (int restarts = 0; restarts < 3; restarts++) {
            assertThat(restarted(key).knowsWhatIsGoneFor(third)).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({"SERVING,true", "CATCHING_UP,false"})
    void againstAFormerOnlyIfThereHasBeenNoBreakSince(Standing.State donors, boolean counts) throws Exception {
        Seats.Change change = Seats.of(all).replace("test", root, 0, false);

        Seat seat = serving(change.key(), donors, change.seating().rank() + 1000);

        assertThat(seat.knowsWhatIsGoneFor(keys.getFirst().address())).isEqualTo(counts);
    }

    /** Its answers still say that it is catching up, from which the new run concludes that it will be a donor. */
    @Test
    void aHostThatHearsOfANewRunJustBeforeItServesCopiesFromThatToo() throws Exception {
        Seat seat = caughtUp(keys.getFirst(), Standing.State.SERVING, 1000);
        SeatKey peer = keys.getLast();

        seat.learn(all.with(List.of(all.runs().getLast().next(peer.seed(), 2000))));

        assertThat(seat.readyToServe()).isEmpty();
        assertThat(seat.awaits(peer.address())).isTrue();
    }

    /** Calls to that address may still reach the earlier machine, so only its own request can lift the doubt. */
    @Test
    void aTwinThatStartsAfterABreakIsNamedOnceItAsksToCatchUp() throws Exception {
        Seat seat = serving(keys.getFirst(), Standing.State.CATCHING_UP, 1000);
        Run twin = all.runs().getLast().next(keys.getLast().seed(), 2000);

        seat.learn(all.with(List.of(twin)));
        assertThat(seat.standing(true, 0).view().runs()).doesNotContain(twin);
        seat.onHeard(twin.host(), standing(seat, Standing.State.EMPTY));

        assertThat(seat.standing(true, 0).view().runs()).contains(twin);
    }

    @Test
    void aResumedRunKeepsItsBreakItsDoubtsAndItsViewThoughTheViewsFileIsLost() throws Exception {
        Seat before = serving(keys.getFirst(), Standing.State.CATCHING_UP, 1000);
        Run doubted = all.runs().get(1).next(keys.get(1).seed(), 500);
        before.learn(all.with(List.of(doubted)));
        Standing shown = before.standing(true, 0);
        Files.delete(folder.resolve("view"));

        Seat after = open(keys.getFirst(), keys.getFirst().view());
        assertThat(after.resume(1000, Trust.USED)).isTrue();
        after.learn(all.with(List.of(doubted)));

        assertThat(shown.view().runs()).doesNotContain(doubted);
        assertThat(after.standing(true, 0)).isEqualTo(shown);
    }

    @Test
    void aRunIsNotResumedOnceATwinOrANewRunHasBegun() throws Exception {
        SeatKey key = keys.getFirst();
        Run first = serving(key, Standing.State.SERVING, 1000).run().orElseThrow();
        Seat restarted = open(key, key.view());
        assertThat(restarted.mayResume(1000, Trust.USED)).isTrue();

        restarted.learn(all.with(List.of(first.next(key.seed(), 1500))));
        assertThat(restarted.mayResume(1000, Trust.USED)).isFalse();

        restarted.start(2000, Trust.USED);
        Files.delete(folder.resolve("view"));
        assertThat(open(key, key.view()).mayResume(2000, Trust.USED)).isFalse();
    }

    @Test
    void anOustedHostDoesNotResumeItsTwinsRun() throws Exception {
        SeatKey key = keys.getFirst();
        Seat ousted = serving(key, Standing.State.SERVING, 1000);
        ousted.learn(all.with(List.of(ousted.run().orElseThrow().next(key.seed(), 1500))));

        assertThat(open(key, key.view()).mayResume(1000, Trust.USED)).isFalse();
    }

    @Test
    void aRestartedHostWhoseOwnLastRunStillHasTheSeatBidsNoFarewell() throws Exception {
        SeatKey key = keys.getFirst();
        Seat first = serving(key, Standing.State.SERVING, 1000);
        first.onTime(1_000_000);
        first.onServedClient(first.view());
        Seat restarted = open(key, key.view());
        for (int seat = 1; seat < 3; seat++)
            restarted.learn(
                    all.with(List.of(all.runs().get(seat).next(keys.get(seat).seed(), 1_001_000))));

        restarted.onTime(1_002_000);

        assertThat(restarted.farewellFor(keys.getLast().address())).isEmpty();
    }

    /** An old folder replaces it as seized, and then replaces that successor before any host has heard. */
    @Test
    void aSeizedHolderIsNotTakenForOverlooked() throws Exception {
        Seats present =
                Seats.of(all).numberedAbove(9).replace("test", root, 1, false).seats();
        var seat = open(keys.getFirst(), present.planned());
        Seats old = Seats.of(all).replace("test", root, 1, true).seats();
        for (int times = 0; times < 2; times++)
            old = old.replace("test", root, 1, false).seats();

        seat.learn(old.planned());

        assertThat(seat.view().hosts()).isEqualTo(old.planned().hosts());
        assertThat(seat.formers()).doesNotContain(present.planned().hosts().get(1));
    }

    @Test
    void aKeyForAVacantSeatIsNotTakenForASeizure() {
        Seats added = Seats.of(View.of(all.group(), all.seatings().subList(0, 2)))
                .replace("test", root, 2, false)
                .seats();

        assertThat(added.replace("test", root, 2, false).seating().formers())
                .containsExactly(added.planned().hosts().getLast());
    }

    private Seat open(SeatKey key, View known) throws IOException {
        var checkpoint = new Checkpoint(memory, known);
        checkpoint.onChange(DISK, DISK);
        return new Seat(key, new ViewFile(folder.resolve("view"), known), checkpoint, () -> {});
    }

    private Seat restarted(SeatKey key) throws IOException {
        var seat = open(key, key.view());
        seat.start(2000, Trust.USED);
        return seat;
    }

    private Seat serving(SeatKey key, Standing.State donors, long now) throws IOException {
        Seat seat = caughtUp(key, donors, now);
        assertThat(seat.serve(seat.readyToServe().orElseThrow())).isTrue();
        return seat;
    }

    private Seat caughtUp(SeatKey key, Standing.State donors, long now) throws IOException {
        var seat = open(key, key.view());
        seat.start(now, Trust.EMPTY);
        Run run = seat.run().orElseThrow();
        for (int rounds = 0; rounds < 2; rounds++) {
            for (Address donor : seat.view().hosts()) {
                if (!donor.equals(key.address()))
                    seat.onCopied(run, seat.round(), donor, standing(seat, donors), Set.of(), now);
            }
        }
        return seat;
    }

    private static Standing standing(Seat seat, Standing.State state) {
        return new Standing(seat.view(), state, 0, false, true, 0);
    }
}
