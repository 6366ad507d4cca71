package org.hollowmere.core.garlic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.CryptoWorkers;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;

/** The workers are late, so a session can change while they have its slice. */
class PowSolverTest implements CryptoWorkers {
    private final Crypto crypto = new SodiumCrypto();
    private final Timers timers = new Timers(0);
    private final ArrayDeque<Runnable> slices = new ArrayDeque<>();
    private final PowSolver solver = new PowSolver(this, timers);
    private final List<String> solved = new ArrayList<>();
    private final Envelope envelope = new Envelope(
            crypto, Seed.generate(new SplittableRandom(Seeds.of(1))).address(crypto), 1);
    private final GarlicSession session = new GarlicSession(crypto, timers, envelope, new byte[Crypto.KEY], null);

    @Override
    public <T> void run(Function<Crypto, T> job, Consumer<T> onDone) {
        slices.add(() -> onDone.accept(job.apply(crypto)));
    }

    @Test
    void busyWorkersAreGivenOneSliceAtATime() {
        solve("hard", 30);
        for (int milli = 0; milli < 100; milli++) {
            solve("hard", 30);
            pass(1);
        }

        assertThat(slices).hasSize(1);
    }

    @Test
    void aStampForAnEarlierChallengeIsNotTakenForTheNewOne() {
        solve("first", 2);
        Puzzle second = solve("second", 12);
        finishSlices();

        assertThat(solved).containsExactly("second");
        assertThat(crypto.work(challenge("second"), second.stamp())).isGreaterThanOrEqualTo(12);
    }

    @Test
    void aSessionThatWasForgottenIsNotTold() {
        solve("first", 2);
        solver.forget(session);
        finishSlices();

        assertThat(solved).isEmpty();
    }

    private Puzzle solve(String name, int effort) {
        Puzzle puzzle = session.puzzleFor(challenge(name));
        solver.solve(session, puzzle, effort, () -> solved.add(name));
        return puzzle;
    }

    private byte[] challenge(String name) {
        return crypto.hash(Bytes.ascii(name));
    }

    private void finishSlices() {
        for (; !slices.isEmpty(); pass(10)) slices.remove().run();
    }

    private void pass(long millis) {
        timers.advance(timers.now() + millis);
        timers.run();
    }
}
