package org.hollowmere.newsroom.format;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;

/** What the administrator gives a host. With it, a host whose disk is empty can find the others and catch up. */
public record HostKey(Seed seed, Roster roster) {
    private static final String PREFIX = "hollowmere:host-secret:";

    public static HostKey parse(String text) throws Malformed {
        return Encoding.whole(Encoding.unarmour(PREFIX, text), in -> {
            Encoding.version(in);
            return new HostKey(new Seed(in.bytes(Seed.SIZE)), Roster.read(in));
        });
    }

    public String revealText() {
        return Encoding.armour(
                PREFIX,
                Encoding.bytesOf(out -> roster.write(out.u8(Encoding.VERSION).bytes(seed.reveal()))));
    }

    public Address address() {
        return seed.address(Suite.crypto());
    }
}
