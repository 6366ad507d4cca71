package org.hollowmere.core.garlic;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.CryptoWorkers;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.flow.SharedBuffer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;

/** The destinations of one router, with little memory for their handshakes. */
class HandshakeMemoryTest implements SessionManager.Acceptor {
    private final Crypto crypto = new SodiumCrypto();
    private final SplittableRandom random = new SplittableRandom(Seeds.of(1));
    private final Timers timers = new Timers(0);
    private final Environment env = new Environment(crypto, random, timers, new FixedTime());
    private final SharedBuffer memory = new SharedBuffer(1 << 20);
    private final Seed seed = Seed.generate(random);
    private final PreKeys keys = newKeys();
    private final SessionManager receiver = destination(seed, keys);
    private final SessionManager sender = destination(Seed.generate(random), newKeys());
    private int accepted;

    @Test
    void noiseAtManyDestinationsStaysWithinItAndKeepsNobodyOut() throws Malformed {
        for (int i = 0; i < 20; i++) {
            SessionManager flooded = destination(Seed.generate(random), newKeys());
            for (int datagram = 0; datagram < 1_000; datagram++) flooded.onDatagram(Bytes.random(random, 976));
        }
        assertThat(memory.used()).isBetween(memory.capacity() / 2, memory.capacity() + 20 * 1_200);

        open();
        assertThat(accepted).isOne();
    }

    @Test
    void aReplayCacheThatOutgrowsItsPartSlowsAdmissionUntilItIsErased() throws Malformed {
        PreKeys.Secret secret = requireNonNull(keys.forNewInit(SessionInit.keyId(keys.current()), 0));
        for (long tag = 1; tag < 40_000; tag++) keys.remember(secret, tag);

        for (int i = 0; i < 300; i++) open();
        assertThat(accepted).isBetween(100, 200);
        assertThat(keys.current().effort()).isPositive();

        keys.close();
        receiver.dropWaiting();
        assertThat(memory.used()).isZero();
    }

    @Override
    public boolean hasRoom() {
        return true;
    }

    @Override
    public SharedBuffer handshakeMemory() {
        return memory;
    }

    @Override
    public SessionManager.Reader accept(GarlicSession session, Address peer, long incarnation) {
        accepted++;
        return (_, _) -> true;
    }

    private void open() throws Malformed {
        var leaseSet = new LeaseSet(1, 1, 1, keys.current().withTerms(0, PreKey.FULL_SHARE), List.of());
        sender.open(seed.address(crypto), leaseSet, (_, _) -> true)
                .initDatagrams(random)
                .forEach(receiver::onDatagram);
    }

    private PreKeys newKeys() {
        return new PreKeys(crypto, random, timers, () -> {});
    }

    private SessionManager destination(Seed of, PreKeys preKeys) {
        return new SessionManager(env, CryptoWorkers.inPlace(crypto), of, 1, preKeys, this);
    }
}
