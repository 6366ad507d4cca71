package org.hollowmere.core.netdb.record;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.wire.Base32;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.fuzz.ClearCrypto;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;
import org.hollowmere.node.store.ReaderList;

/** A private site's invitations, its list of readers, and their table in its record. */
public final class ReadersTarget implements Target {
    private final Crypto crypto = new ClearCrypto();

    @Override
    public void run(Input in) throws Malformed {
        switch (in.below(4)) {
            case 0 -> SiteInvitation.parse(new String(in.rest(), StandardCharsets.UTF_8));
            case 1 -> SiteInvitation.parse("hollowmere-reader-" + Base32.encode(in.padded(148)));
            case 2 -> ReaderTable.read(crypto, new WireReader(in.rest()), new Seed(new byte[Seed.SIZE]));
            default -> {
                byte[] bytes = in.rest();
                if (!Arrays.equals(bytes, ReaderList.read(new WireReader(bytes)).toBytes()))
                    throw new AssertionError("it changed");
            }
        }
    }
}
