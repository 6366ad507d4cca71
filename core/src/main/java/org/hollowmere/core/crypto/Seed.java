package org.hollowmere.core.crypto;

import java.util.random.RandomGenerator;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;

/** The 32 secret bytes from which a router's or a destination's long-term keys are derived. */
public final class Seed extends Id implements Comparable<Seed> {
    public Seed(byte[] bytes) {
        super(bytes);
    }

    public static Seed generate(RandomGenerator random) {
        return new Seed(Bytes.random(random, SIZE));
    }

    /** The address of the destination that has this seed. */
    public Address address(Crypto crypto) {
        return new Address(crypto.signer(reveal()).publicKey());
    }

    @Override
    public int compareTo(Seed other) {
        return compareBytes(other);
    }
}
