package org.hollowmere.core.networkfile;

import java.time.LocalDate;
import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/**
 * A file that enough of its own keepers have signed, with an unbroken chain back to its first ones. Anyone can found a network,
 * so that says nothing of whose it is: a program begins with one that it trusts, and takes another only after {@link
 * #checkSuccessor}. Every error's message is fit to show people.
 */
public final class NetworkFile {
    public static final int MAX_BYTES = 64 << 10;

    /** Room for the longest in UTF-16, with a mail program's quotation marks. */
    public static final int MAX_TEXT_BYTES = 256 << 10;

    private static final long DAY_MILLIS = 86_400_000;

    private final Draft signed;
    private final byte[] bytes;

    private NetworkFile(Draft signed) {
        this.signed = signed;
        bytes = signed.toBytes();
    }

    public static NetworkFile of(Draft draft) throws Malformed {
        if (draft.lackingOfFormer() > 0)
            throw new Malformed("it changes the keepers, and " + draft.lackingOfFormer()
                    + " more of the former ones must sign that");
        if (draft.lacking() > 0) throw new Malformed(draft.lacking() + " more of its keepers must sign it");
        return new NetworkFile(draft);
    }

    /** Reads {@link #toBytes}. */
    public static NetworkFile read(byte[] bytes, Crypto crypto) throws Malformed {
        return of(Draft.read(bytes, crypto));
    }

    /** Reads {@link #toText}, saved in any encoding that has ASCII in it. */
    public static NetworkFile parse(byte[] text, Crypto crypto) throws Malformed {
        return of(Draft.parse(text, crypto));
    }

    /** Whether that text begins as a network file does. */
    public static boolean isMeant(byte[] text) {
        return Armour.isMeant(text);
    }

    /** Refuses a file that may not replace this one at {@code now}, in Unix milliseconds. This one may have expired. */
    public void checkSuccessor(NetworkFile offered, long now) throws Malformed {
        checkSameNetwork(offered);
        checkNotOlder(offered);
        offered.checkUnexpired(now);
    }

    public void checkNotOlder(NetworkFile offered) throws Malformed {
        if (edition().isNewerThan(offered.edition()))
            throw new Malformed("it is edition " + offered.edition() + ", which is older than edition " + edition());
        if (!offered.isNewerThan(this) && !signed.saysTheSameAs(offered.signed))
            throw new Malformed("its keepers have signed two different files as edition " + edition());
    }

    public void checkSameNetwork(NetworkFile other) throws Malformed {
        if (isOfSameNetwork(other)) return;
        throw new Malformed(
                fingerprint().equals(other.fingerprint())
                        ? "it names other successors of this network's keepers, so former keepers' keys may have been stolen"
                        : "this network's keepers did not sign it, so it is forged or of another network");
    }

    public void checkUnexpired(long now) throws Malformed {
        if (hasExpired(now))
            throw new Malformed("it expired on " + expiryDate() + ", and by this computer today is " + date(now));
    }

    public boolean isOfSameNetwork(NetworkFile other) {
        return signed.sharesChainWith(other.signed);
    }

    public boolean isNewerThan(NetworkFile other) {
        return edition().isNewerThan(other.edition());
    }

    public boolean hasExpired(long now) {
        return now >= listing().expiresAt();
    }

    public LocalDate expiryDate() {
        return date(listing().expiresAt());
    }

    public Listing listing() {
        return signed.listing();
    }

    public Edition edition() {
        return signed.edition();
    }

    public String fingerprint() {
        return signed.fingerprint();
    }

    public Draft signed() {
        return signed;
    }

    /** The caller must not change them. */
    public byte[] toBytes() {
        return bytes;
    }

    public String toText() {
        return signed.toText();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof NetworkFile file && Arrays.equals(bytes, file.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    private static LocalDate date(long unixMillis) {
        return LocalDate.ofEpochDay(Math.floorDiv(unixMillis, DAY_MILLIS));
    }
}
