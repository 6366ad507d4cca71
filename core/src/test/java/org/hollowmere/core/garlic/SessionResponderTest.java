package org.hollowmere.core.garlic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.CryptoWorkers;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;

/** What may happen between handing an opening to a worker and getting its result. */
class SessionResponderTest implements SessionManager.Acceptor, CryptoWorkers {
    private final Crypto crypto = new SodiumCrypto();
    private final SplittableRandom random = new SplittableRandom(Seeds.of(1));
    private final Timers timers = new Timers(0);
    private final Environment env = new Environment(crypto, random, timers, new FixedTime());
    private final Seed seed = Seed.generate(random);
    private final PreKeys keys = new PreKeys(crypto, random, timers, () -> {});
    private final SessionManager receiver = new SessionManager(env, this, seed, 1, keys, this);
    private final SessionManager sender =
            new SessionManager(env, CryptoWorkers.inPlace(crypto), Seed.generate(random), 2, keys, this);
    private final List<Runnable> results = new ArrayList<>();
    private final List<Integer> counters = new ArrayList<>();
    private final GarlicSession session;
    private int accepted;
    private boolean room = true;

    /** Sends openings until one goes to a worker. */
    SessionResponderTest() throws Malformed {
        GarlicSession last;
        do last = deliver(open());
        while (results.isEmpty());
        session = last;
        accepted = 0;
    }

    @Test
    void aCopyOpensNoSecondSessionAndGarlicWaitsForTheFirst() {
        receiver.onDatagram(session.seal(new byte[] {1}));
        deliver(session);
        receiver.onDatagram(session.seal(new byte[] {2}));
        assertThat(results).hasSize(1);
        finishJobs();
        deliver(session);
        finishJobs();
        assertThat(accepted).isOne();
        assertThat(counters).containsExactly(0, 1);
    }

    @Test
    void anOpeningWhoseKeyWasErasedMeanwhileIsNotAccepted() {
        keys.close();
        finishJobs();
        assertThat(accepted).isZero();
    }

    @Test
    void norOneForADestinationThatHasClosed() {
        receiver.dropWaiting();
        finishJobs();
        assertThat(accepted).isZero();
    }

    @Test
    void oneThatFindsNoRoomMayComeAgain() {
        room = false;
        finishJobs();
        assertThat(accepted).isZero();
        room = true;
        deliver(session);
        finishJobs();
        assertThat(accepted).isOne();
    }

    @Test
    void theWorkersQueueIsBoundedAndAFullOneAsksForWork() throws Malformed {
        for (int i = 0; i < SessionResponder.MAX_VERIFYING + 5; i++) deliver(open());
        assertThat(results).hasSize(SessionResponder.MAX_VERIFYING);
        assertThat(keys.current().effort()).isPositive();
    }

    @Override
    public <T> void run(Function<Crypto, T> job, Consumer<T> onDone) {
        T result = job.apply(crypto);
        results.add(() -> onDone.accept(result));
    }

    @Override
    public boolean hasRoom() {
        return room;
    }

    @Override
    public SessionManager.Reader accept(GarlicSession opened, Address peer, long incarnation) {
        accepted++;
        return (counter, _) -> counters.add(counter);
    }

    private GarlicSession open() throws Malformed {
        return sender.open(seed.address(crypto), new LeaseSet(1, 1, 1, keys.current(), List.of()), (_, _) -> true);
    }

    private GarlicSession deliver(GarlicSession opened) {
        opened.initDatagrams(random).forEach(receiver::onDatagram);
        return opened;
    }

    private void finishJobs() {
        while (!results.isEmpty()) results.removeFirst().run();
    }
}
