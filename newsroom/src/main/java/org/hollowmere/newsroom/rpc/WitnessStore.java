package org.hollowmere.newsroom.rpc;

import java.time.Duration;
import java.util.Optional;
import org.hollowmere.core.router.Router;
import org.hollowmere.node.KernelKey;
import org.hollowmere.text.Problem;

/**
 * Hands from one {@link ClientRouter} to the next who has lately seen this machine's address. One that saw the first
 * router start must not see the second one call.
 */
public interface WitnessStore {
    /** No bytes if none were saved. */
    byte[] load() throws Problem;

    void save(byte[] witnesses);

    /** For a program that writes no file. Testnets come and go, and their relays must not count against each other. */
    static WitnessStore offDisk(BootstrapOptions joining) {
        return joining.isPrivateNetwork() ? inMemory() : inKernel("recent-peers");
    }

    /**
     * Also hands them to this user's next program, where the system has {@linkplain KernelKey memory for that}. They are
     * gone when a router would have forgotten the last of them.
     */
    static WitnessStore inKernel(String name) {
        Optional<KernelKey> key = KernelKey.named(name);
        Duration lifetime = Duration.ofMillis(Router.WITNESSES_MATTER_MILLIS);
        return new WitnessStore() {
            private volatile Optional<byte[]> refused = Optional.empty();

            @Override
            public byte[] load() {
                return refused.or(() -> key.flatMap(KernelKey::read)).orElse(new byte[0]);
            }

            @Override
            public void save(byte[] own) {
                byte[] witnesses = Router.mergeWitnesses(own, load()); // Another program may be running.
                boolean kept = key.isPresent() && key.get().write(witnesses, lifetime);
                refused = kept ? Optional.empty() : Optional.of(witnesses);
            }
        };
    }

    static WitnessStore inMemory() {
        return new WitnessStore() {
            private volatile byte[] saved = new byte[0];

            @Override
            public byte[] load() {
                return saved;
            }

            @Override
            public void save(byte[] witnesses) {
                saved = witnesses;
            }
        };
    }
}
