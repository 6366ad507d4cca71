package org.hollowmere.core.garlic;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.CryptoWorkers;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A destination that is flooded with openings. */
class PowDifficultyTest {
    private long stampsTried;
    private final Crypto crypto = countingStamps(new SodiumCrypto(), tries -> stampsTried += tries);
    private long stampsTriedByWorkers;
    private final Crypto workersCrypto = countingStamps(new SodiumCrypto(), tries -> stampsTriedByWorkers += tries);
    private final SplittableRandom random = new SplittableRandom(Seeds.of(1));
    private final Timers timers = new Timers(0);
    private final End site = new End();
    private final End mob = new End();
    private final End newcomer = new End();

    private final class End implements SessionManager.Acceptor {
        final Seed seed = Seed.generate(random);
        final Address address = seed.address(crypto);
        final PreKeys keys = new PreKeys(crypto, random, timers, () -> {});
        final SessionManager sessions = new SessionManager(
                new Environment(crypto, random, timers, new FixedTime()),
                CryptoWorkers.inPlace(workersCrypto),
                seed,
                1,
                keys,
                this);
        final List<Address> accepted = new ArrayList<>();
        boolean crowded;

        LeaseSet leaseSet() {
            return new LeaseSet(1, 1, 1, keys.current(), List.of());
        }

        GarlicSession open(LeaseSet leaseSet) throws Malformed {
            return sessions.open(site.address, leaseSet, (_, _) -> true);
        }

        @Override
        public boolean hasRoom() {
            return true;
        }

        @Override
        public boolean isCrowded() {
            return crowded;
        }

        @Override
        public SessionManager.Reader accept(GarlicSession session, Address peer, long incarnation) {
            accepted.add(peer);
            return (_, _) -> true;
        }
    }

    @Test
    void aPeerThatSendsNoticeAfterNoticeDoesNotStopTheWorkForOthers() throws Malformed {
        GarlicSession hostile = newcomer.open(site.leaseSet());
        site.keys.ask(14);
        var honest = new ArrayList<GarlicSession>();
        for (int i = 0; i < 5; i++) honest.add(newcomer.open(site.leaseSet()));
        for (int milli = 0; milli < 3_000; milli++, pass(1))
            newcomer.sessions.startRenewal(hostile, milli, 23, _ -> {});

        assertThat(honest).allMatch(session -> session.initWork() >= 14);
    }

    /** A thread tries about two million stamps a second. */
    @Test
    void aSiteThatManyDestinationsCallTakesUnderHalfOfTheirRoutersThread() throws Malformed {
        site.keys.ask(28);
        for (int i = 0; i < 6; i++) new End().open(site.leaseSet());
        for (int milli = 0; milli < 1_000; milli++) pass(1);

        assertThat(stampsTried).isLessThan(1_000_000);
        assertThat(stampsTriedByWorkers).isGreaterThan(6 * 400_000);
    }

    /** Three workers try about six million stamps a second, and the SOCKS proxy keeps 24 destinations. */
    @Test
    @ExpectedToFail("journal/bugs/work-shows-shared-cores.md")
    void norDoAsManyAsTheProxyKeepsAskMoreThanItsWorkersCanDo() throws Malformed {
        site.keys.ask(28);
        for (int i = 0; i < 24; i++) new End().open(site.leaseSet());
        for (int milli = 0; milli < 100; milli++) pass(1);

        assertThat(stampsTriedByWorkers).isLessThan(600_000);
    }

    @Test
    void aThousandOpeningsASecondAreAskedForNothing() {
        var difficulty = new PowDifficulty(timers, site.keys, site::placesPerSecond);
        for (int milli = 0; milli < 300_000; milli++) {
            assertThat(difficulty.admits(0, false, 0)).isTrue();
            pass(1);
        }
        assertThat(effort()).isZero();
    }

    @Test
    void aCrowdThatHasNotHeardOfThePowStillGetsWhatIsLeftOver() {
        var difficulty = new PowDifficulty(timers, site.keys, site::placesPerSecond);
        int admitted = 0;
        for (int milli = 0; milli < 9_000; milli++) {
            for (int i = 0; i < 16; i++) if (difficulty.admits(0, false, 0) && milli >= 4_000) admitted++;
            pass(1);
        }
        assertThat(effort()).isPositive();
        assertThat(admitted).isBetween(36_000, 40_400);
    }

    /** The attacker pays what is asked, as often as ten million hashes a second allow, and sends more unpaid. */
    @Test
    void theEffortRisesUntilTheFloodLeavesRoomAndFallsToNothingAfterIt() {
        var difficulty = new PowDifficulty(timers, site.keys, site::placesPerSecond);
        int hashes = 0;
        int tries = 0;
        int admitted = 0;
        for (int milli = 0; milli < 360_000; milli++) {
            hashes += effort() == 0 ? 0 : 10_000;
            for (; hashes >= 1 << effort(); hashes -= 1 << effort()) difficulty.admits(effort(), true, 0);
            for (int unpaid = 0; unpaid < 3; unpaid++) difficulty.admits(0, true, 0);
            if (milli >= 60_000 && milli % 997 == 0) {
                tries++;
                if (difficulty.admits(effort(), true, 0)) admitted++;
            }
            pass(1);
        }
        System.out.printf("Against 10 million hashes a second, %d of %d honest tries get in%n", admitted, tries);
        assertThat(admitted).isGreaterThan(tries / 2);
        for (int second = 0; second < 90; second++) pass(1_000);
        assertThat(effort()).isZero();
    }

    @Test
    void aNewcomerGetsInByPayingEvenIfItsLeaseSetWasFromBeforeTheFlood() throws Malformed {
        LeaseSet stale = site.leaseSet();
        GarlicSession session = newcomer.open(stale);
        site.crowded = true;
        for (int i = 0; i < 600; i++) deliver(mob.open(stale));
        assertThat(site.accepted).hasSizeLessThan(250);
        assertThat(effort()).isPositive();
        site.keys.ask(16);
        pass(1_000);
        deliver(session);
        assertThat(site.accepted).doesNotContain(newcomer.address);

        newcomer.sessions.startProofOfWork(session, site.leaseSet());
        for (int step = 0; step < 400; step++) pass(5);
        deliver(session);
        assertThat(site.accepted).contains(newcomer.address);
    }

    @Test
    void aStampPaysForOneOpeningEvenIfThatIsForged() throws Malformed {
        site.crowded = true;
        site.keys.ask(4);
        SessionInit genuine = requireNonNull(mob.open(site.leaseSet()).unansweredInit());
        var forged = new SessionInit(genuine.keyId(), Bytes.random(random, genuine.body().length));
        while (crypto.work(forged.challenge(crypto, 7), forged.stamp()) < 4) forged.restamp(random.nextLong());
        var envelope = new Envelope(crypto, site.address, 1);
        for (int i = 0; i < 1_000; i++) forged.datagrams(7, envelope, random).forEach(site.sessions::onDatagram);
        deliver(newcomer.open(site.leaseSet()));
        assertThat(site.accepted).containsExactly(newcomer.address);
    }

    @Test
    void aDestinationCannotAskForEndlessWork() {
        PreKey greedy = site.keys.current().withTerms(PreKey.MAX_EFFORT + 1, PreKey.FULL_SHARE);
        var in = new WireReader(greedy.write(new WireWriter()).toBytes());
        assertThatThrownBy(() -> PreKey.read(in)).isInstanceOf(Malformed.class);
    }

    private int effort() {
        return site.keys.current().effort();
    }

    private void deliver(GarlicSession session) {
        session.initDatagrams(random).forEach(site.sessions::onDatagram);
    }

    private static Crypto countingStamps(Crypto real, LongConsumer onTries) {
        return (Crypto) Proxy.newProxyInstance(
                Crypto.class.getClassLoader(), new Class<?>[] {Crypto.class}, (_, method, arguments) -> {
                    Object result = method.invoke(real, arguments);
                    if (method.getName().equals("findStamp")) onTries.accept((long) result - (long) arguments[2]);
                    return result;
                });
    }

    private void pass(long millis) {
        timers.advance(timers.now() + millis);
        timers.run();
    }
}
