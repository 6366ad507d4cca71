package org.hollowmere.newsroom.format;

import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/**
 * What the administrator gives a host. With it, a host whose disk is empty can find the others and catch up.
 *
 * <p>Whoever has a signed roster can publish it, with any removal that was signed before it and that is not yet safe. So
 * an added host gets the signature only encrypted, under that of the roster before, which it learns once that is published.
 *
 * @param roster the one that added the host. If the signature is sealed, this has zeros for it and must not be sent.
 * @param sealedSignature empty for the first hosts, whose roster replaces none
 */
public record HostKey(Seed seed, Roster roster, byte[] sealedSignature) {
    private static final String PREFIX = "hollowmere:host-secret:";
    private static final int SEALED_VERSION = 3;

    public static HostKey ofFirstHost(Seed seed, Roster roster) {
        return new HostKey(seed, roster, new byte[0]);
    }

    public static HostKey ofAddedHost(Seed seed, Roster roster, Roster before) {
        byte[] sealed = Suite.seal(sealingKey(roster.signed(), before), 0, roster.signature());
        return new HostKey(seed, unsigned(roster.newsroom(), roster.signed()), sealed);
    }

    public static HostKey parse(String text) throws Malformed {
        return Encoding.whole(Encoding.unarmour(PREFIX, text), in -> {
            int version = Encoding.version(in, NewsroomFormat.VERSION, SEALED_VERSION);
            var seed = new Seed(in.bytes(Seed.SIZE));
            if (version != SEALED_VERSION) return ofFirstHost(seed, Roster.read(in));
            Roster roster = unsigned(new NewsroomId(in.bytes(Id.SIZE)), Encoding.whole(in.blob(), Roster.Terms::read));
            return new HostKey(seed, roster, in.bytes(Crypto.SIGNATURE + Crypto.TAG));
        });
    }

    public String revealText() {
        return Encoding.armour(PREFIX, Encoding.bytesOf(out -> {
            boolean sealed = sealedSignature.length > 0;
            out.u8(sealed ? SEALED_VERSION : NewsroomFormat.VERSION).bytes(seed.reveal());
            if (sealed)
                out.bytes(roster.newsroom().reveal())
                        .blob(roster.signed().toBytes())
                        .bytes(sealedSignature);
            else roster.write(out);
        }));
    }

    /** The roster with its signature, if all that it does is to add this host to the one that is {@code shown}. */
    public Optional<Roster> rosterAfter(Roster shown) {
        if (sealedSignature.length == 0) return Optional.empty();
        try {
            byte[] signature = Suite.open(sealingKey(roster.signed(), shown), 0, sealedSignature);
            return Optional.of(new Roster(roster.newsroom(), roster.signed(), signature));
        } catch (Malformed _) {
            return Optional.empty();
        }
    }

    public Address address() {
        return seed.address(Suite.crypto());
    }

    private static Roster unsigned(NewsroomId newsroom, Roster.Terms terms) {
        return new Roster(newsroom, terms, new byte[Crypto.SIGNATURE]);
    }

    private static byte[] sealingKey(Roster.Terms terms, Roster before) {
        return Suite.hash("host key", before.signature(), terms.toBytes());
    }
}
