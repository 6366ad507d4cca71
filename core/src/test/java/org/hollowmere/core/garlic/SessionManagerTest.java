package org.hollowmere.core.garlic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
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
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;

class SessionManagerTest {
    private static final byte[] CLOVES = {42};

    private final Crypto crypto = new SodiumCrypto();
    private final Random random = new Random(Seeds.of(1));
    private final Timers timers = new Timers(0);
    private final End alice = new End(Seed.generate(random));
    private final End bob = new End(Seed.generate(random));

    private final class End implements SessionManager.Acceptor, SessionManager.Reader {
        final Seed seed;
        final Address address;
        final long incarnation = random.nextLong();
        final PreKeys keys = new PreKeys(crypto, random, timers, () -> this.rotations++);
        final SessionManager sessions;
        final List<GarlicSession> accepted = new ArrayList<>();
        final List<Address> peers = new ArrayList<>();
        final List<Integer> counters = new ArrayList<>();
        int rotations;

        End(Seed seed) {
            this.seed = seed;
            this.address = seed.address(crypto);
            this.sessions = new SessionManager(
                    new Environment(crypto, random, timers, new FixedTime()),
                    CryptoWorkers.inPlace(crypto),
                    seed,
                    incarnation,
                    keys,
                    this);
        }

        GarlicSession open(End peer) throws Malformed {
            return sessions.open(
                    peer.address, new LeaseSet(1, peer.incarnation, 1, peer.keys.current(), List.of()), this);
        }

        void take(List<byte[]> datagrams) {
            datagrams.forEach(sessions::onDatagram);
        }

        @Override
        public boolean hasRoom() {
            return true;
        }

        @Override
        public SessionManager.Reader accept(GarlicSession session, Address peer, long peerIncarnation) {
            accepted.add(session);
            peers.add(peer);
            return this;
        }

        @Override
        public boolean onGarlic(int counter, WireReader cloves) {
            return counters.add(counter);
        }
    }

    @Test
    void garlicMayOvertakeItsOpeningWhichNamesTheSender() throws Malformed {
        GarlicSession session = alice.open(bob);
        bob.take(List.of(session.seal(CLOVES)));
        bob.take(session.initDatagrams(random).reversed());
        assertThat(bob.peers).containsExactly(alice.address);
        assertThat(bob.counters).containsExactly(0);
        alice.take(List.of(bob.accepted.getFirst().seal(CLOVES)));
        assertThat(session.initDatagrams(random)).isEmpty();
    }

    @Test
    void anOpeningIsAcceptedOnceEvenAfterItsSessionIsGoneAndItsKeyReplaced() throws Malformed {
        GarlicSession session = alice.open(bob);
        bob.take(session.initDatagrams(random));
        bob.sessions.forget(bob.accepted.getFirst());
        for (int minute = 0; minute < 15; minute++) {
            bob.take(session.initDatagrams(random));
            pass(60_000);
        }
        assertThat(bob.rotations).isPositive();
        assertThat(bob.accepted).hasSize(1);
    }

    @Test
    void aPeerCannotReopenASessionUnderAnotherTag() throws Malformed {
        var target = new SessionInit.Party(bob.address, bob.incarnation);
        SessionInit init = make(alice.address, alice.seed, target).init();
        bob.take(init.datagrams(7, new Envelope(crypto, bob.address, bob.incarnation), random));
        assertThat(bob.accepted).isEmpty();
    }

    @Test
    void nobodyCanOpenInAnothersName() throws Malformed {
        var target = new SessionInit.Party(bob.address, bob.incarnation);
        var envelope = new Envelope(crypto, bob.address, bob.incarnation);
        for (Seed holder : List.of(Seed.generate(random), alice.seed)) {
            assertThat(bob.accepted).isEmpty();
            SessionInit.Made made = make(alice.address, holder, target);
            bob.take(new GarlicSession(crypto, timers, envelope, made.secret(), made.init()).initDatagrams(random));
        }
        assertThat(bob.accepted).hasSize(1);
    }

    @Test
    void anOldKeyWorksForTwoMinutesAndAnOldIncarnationNever() throws Malformed {
        GarlicSession prompt = alice.open(bob);
        GarlicSession late = alice.open(bob);
        var restarted = new End(bob.seed);
        restarted.take(prompt.initDatagrams(random));
        while (bob.rotations == 0) pass(1_000);
        pass(110_000);
        bob.take(prompt.initDatagrams(random));
        pass(10_000);
        bob.take(late.initDatagrams(random));
        assertThat(bob.accepted).hasSize(1);
        assertThat(restarted.accepted).isEmpty();
    }

    @Test
    void aKeyIsReplacedWithALeaseOnlyOnceItIsFiveMinutesOld() {
        pass(299_000);
        bob.keys.rotateIfOld();
        assertThat(bob.rotations).isZero();
        pass(1_000);
        bob.keys.rotateIfOld();
        bob.keys.rotateIfOld();
        assertThat(bob.rotations).isOne();
        pass(600_000);
        assertThat(bob.rotations).as("with no new lease").isEqualTo(2);
    }

    @Test
    void aKeyWhoseMemoryFillsIsReplacedEarlyAndThenStopsAccepting() {
        int keyId = SessionInit.keyId(bob.keys.current());
        long tag = 0;
        for (PreKeys.Secret secret; (secret = bob.keys.forNewInit(keyId, tag)) != null; timers.run()) {
            bob.keys.remember(secret, tag++);
        }
        assertThat(bob.rotations).isOne();
        assertThat(tag).isEqualTo(390_000);
    }

    @Test
    void anyChangedByteSpoilsADatagramAndLeavesTheTrueOneUsable() throws Malformed {
        GarlicSession session = alice.open(bob);
        List<byte[]> datagrams = new ArrayList<>(session.initDatagrams(random));
        datagrams.add(session.seal(CLOVES));
        for (int at = 0; at < datagrams.get(1).length; at++) {
            boolean inStamp = at >= 248 && at < 256; // The sender itself changes that between resends.
            if (!inStamp) bob.take(List.of(datagrams.get(0), spoilt(datagrams.get(1), at)));
        }
        assertThat(bob.accepted).isEmpty();
        bob.take(datagrams.subList(0, 2));
        for (int at = 0; at < datagrams.get(2).length; at++) bob.take(List.of(spoilt(datagrams.get(2), at)));
        assertThat(bob.counters).isEmpty();
        bob.take(datagrams);
        assertThat(bob.counters).containsExactly(0);
    }

    @Test
    void noiseDoesNotPushOutHalfAnOpening() throws Malformed {
        List<byte[]> parts = alice.open(bob).initDatagrams(random);
        bob.take(parts.subList(0, 1));
        for (int i = 0; i < 10_000; i++) bob.take(List.of(Bytes.random(random, 128)));
        bob.take(parts.subList(1, 2));
        assertThat(bob.accepted).hasSize(1);
    }

    @Test
    void aRoomfulOfForgedHalvesBetweenTheTwoLeavesAnOpeningAChance() throws Malformed {
        var envelope = new Envelope(crypto, bob.address, bob.incarnation);
        SessionInit forged = make(alice.address, alice.seed, new SessionInit.Party(bob.address, bob.incarnation))
                .init();
        List<List<byte[]>> honest = new ArrayList<>();
        while (honest.size() < 100) honest.add(alice.open(bob).initDatagrams(random));
        honest.forEach(parts -> bob.take(parts.subList(0, 1)));
        for (int i = 0; i < 5_000; i++)
            bob.take(forged.datagrams(random.nextLong(), envelope, random).subList(1, 2));
        honest.forEach(parts -> bob.take(parts.subList(1, 2)));
        System.out.printf("%d of 100 openings outlived 5,000 forged halves in 0 ms%n", bob.accepted.size());
        assertThat(bob.accepted).hasSizeGreaterThan(10);
    }

    @Test
    void datagramsAreReadOnceInAnyOrderAcrossEpochs() throws Malformed {
        GarlicSession session = alice.open(bob);
        bob.take(session.initDatagrams(random));
        var all = new ArrayList<byte[]>();
        for (int round = 0; round < 20; round++) {
            var batch = new ArrayList<byte[]>();
            for (int i = 0; i < 500; i++) batch.add(session.seal(CLOVES));
            bob.take(batch.reversed().subList(0, 400));
            session.onAcknowledged(session.counter() - 1);
            pass(31_000);
            batch.add(session.seal(CLOVES));
            bob.take(batch.reversed());
            all.addAll(batch);
        }
        bob.take(all);
        assertThat(bob.counters).hasSize(all.size()).doesNotHaveDuplicates();
    }

    @Test
    void theKeyOfAnOldEpochIsErased() throws Malformed {
        GarlicSession session = alice.open(bob);
        bob.take(session.initDatagrams(random));
        byte[] withheld = session.seal(CLOVES);
        for (int minute = 0; minute < 3; minute++) {
            bob.take(List.of(session.seal(CLOVES)));
            session.onAcknowledged(session.counter() - 1);
            pass(60_000);
        }
        bob.take(List.of(withheld));
        assertThat(bob.counters).containsExactly(1, 2, 3);
    }

    @Test
    void noTwoDatagramsOfASessionHaveEightBytesInCommon() throws Malformed {
        GarlicSession session = alice.open(bob);
        var seen = new HashSet<Long>();
        for (int i = 0; i < 20; i++) {
            var datagrams = new ArrayList<>(session.initDatagrams(random));
            datagrams.add(session.seal(CLOVES));
            for (byte[] datagram : datagrams) {
                for (int at = 0; at < datagram.length; at += 8) {
                    assertThat(seen.add(Bytes.i64(datagram, at))).isTrue();
                }
            }
        }
    }

    private SessionInit.Made make(Address claimed, Seed holder, SessionInit.Party target) throws Malformed {
        byte[] secret = crypto.agreementSecretOf(holder.reveal());
        return SessionInit.make(
                crypto, random, new SessionInit.Party(claimed, 1), secret, target, bob.keys.current(), null);
    }

    private static byte[] spoilt(byte[] datagram, int at) {
        byte[] copy = datagram.clone();
        copy[at] ^= 1;
        return copy;
    }

    private void pass(long millis) {
        timers.advance(timers.now() + millis);
        timers.run();
    }
}
