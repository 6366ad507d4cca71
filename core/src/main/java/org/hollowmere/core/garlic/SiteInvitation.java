package org.hollowmere.core.garlic;

import java.util.Locale;
import java.util.zip.CRC32C;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Base32;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.Pasted;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** All that one of a private site's {@link Readers} needs to reach it. It is a secret. The site signs it, or a stranger could write one under which nothing is found. */
public record SiteInvitation(Address site, Seed siteSecret, Seed readerSecret, byte[] signature) {
    /** It has no colon, so that it can be the password in a proxy's URL. */
    private static final String PREFIX = "hollowmere-reader-";

    private static final int VERSION = 1;
    /** All that a SOCKS password can have. */
    private static final int LENGTH = 255;

    private static final int CHECKSUM_BYTES = 3;

    /** Room for the line breaks and quotes that pasting adds, in any encoding. */
    public static final int MAX_TEXT = 1_024;

    /** Unsigned, which serves only for the site's own lookups. */
    public SiteInvitation(Address site, Seed siteSecret, Seed readerSecret) {
        this(site, siteSecret, readerSecret, new byte[Crypto.SIGNATURE]);
    }

    public static SiteInvitation sign(Crypto crypto, Seed siteKeys, Seed siteSecret, Seed readerSecret) {
        Address site = siteKeys.address(crypto);
        byte[] signed = new SiteInvitation(site, siteSecret, readerSecret).signedBytes();
        return new SiteInvitation(
                site, siteSecret, readerSecret, crypto.signer(siteKeys.reveal()).sign(signed));
    }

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
                new Address(in.bytes(Id.SIZE)),
                Readers.siteSecretOf(in.bytes(Readers.SITE_SECRET_BYTES)),
                new Seed(in.bytes(Id.SIZE)),
                in.bytes(Crypto.SIGNATURE));
        if (!invitation.revealText().equals(word)) throw new Malformed("its checksum is wrong, so it was mistyped");
        return invitation;
    }

    /** As {@link #parse}, and it must have its site's signature. */
    public static SiteInvitation parseAuthentic(String text, Crypto crypto) throws Malformed {
        SiteInvitation invitation = parse(text);
        if (!invitation.isAuthentic(crypto)) throw new Malformed("its site has not signed it");
        return invitation;
    }

    public String revealText() {
        WireWriter out = writeFields(new WireWriter()).bytes(signature);
        var checksum = new CRC32C();
        checksum.update(out.toBytes());
        byte[] sum = new WireWriter().u32(checksum.getValue()).toBytes();
        return PREFIX + Base32.encode(out.bytes(sum, 0, CHECKSUM_BYTES).toBytes());
    }

    public boolean isAuthentic(Crypto crypto) {
        return crypto.verify(site.reveal(), signedBytes(), signature);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SiteInvitation that && revealText().equals(that.revealText());
    }

    @Override
    public int hashCode() {
        return readerSecret.hashCode();
    }

    private byte[] signedBytes() {
        return writeFields(new WireWriter().bytes(Bytes.ascii("hollowmere 1 site invitation")))
                .toBytes();
    }

    private WireWriter writeFields(WireWriter out) {
        return out.u8(VERSION)
                .bytes(site.reveal())
                .bytes(siteSecret.reveal(), 0, Readers.SITE_SECRET_BYTES)
                .bytes(readerSecret.reveal());
    }

    private static String normal(String text) {
        return Pasted.token(text).toLowerCase(Locale.ROOT);
    }
}
