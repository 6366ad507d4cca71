package org.hollowmere.core.garlic;

import java.util.Locale;
import java.util.zip.CRC32C;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Base32;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.Pasted;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** All that one of a private site's {@link Readers} needs to reach it. It is a secret. */
public record SiteInvitation(Address site, Seed siteSecret, Seed readerSecret) {
    /** It has no colon, so that it can be the password in a proxy's URL. */
    private static final String PREFIX = "hollowmere-reader-";

    private static final int VERSION = 1;
    private static final int LENGTH = 180;

    /** Room for the line breaks and quotes that pasting adds, in any encoding. */
    public static final int MAX_TEXT = 1_024;

    /** Whether the text is meant as one, even if it is mistyped. */
    public static boolean isMeant(String text) {
        return text.length() <= MAX_TEXT
                && !text.endsWith(Address.SUFFIX)
                && normal(text).startsWith(PREFIX);
    }

    /** The exception's message is suitable for showing to a user. */
    public static SiteInvitation parse(String text) throws Malformed {
        if (!isMeant(text)) throw new Malformed("an invitation is one word that begins with " + PREFIX);
        String word = normal(text);
        if (word.length() != LENGTH) throw new Malformed("an invitation has " + LENGTH + " characters");
        var in = new WireReader(Base32.decode(word.substring(PREFIX.length())));
        if (in.u8() != VERSION) throw new Malformed("it is mistyped, or of a version that this router does not know");
        var invitation = new SiteInvitation(
                new Address(in.bytes(Id.SIZE)), new Seed(in.bytes(Id.SIZE)), new Seed(in.bytes(Id.SIZE)));
        if (!invitation.revealText().equals(word)) throw new Malformed("its checksum is wrong, so it was mistyped");
        return invitation;
    }

    public String revealText() {
        WireWriter out = new WireWriter()
                .u8(VERSION)
                .bytes(site.reveal())
                .bytes(siteSecret.reveal())
                .bytes(readerSecret.reveal());
        var checksum = new CRC32C();
        checksum.update(out.toBytes());
        return PREFIX + Base32.encode(out.u32(checksum.getValue()).toBytes());
    }

    private static String normal(String text) {
        return Pasted.token(text).toLowerCase(Locale.ROOT);
    }
}
