package org.hollowmere.core.networkfile;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Base32;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * A network file that may still lack signatures, as it goes from keeper to keeper. Those that it has are verified, and all its
 * roots but the last are complete. Every error's message is fit to show people.
 */
public final class Draft {
    private static final int FORMAT = 1;
    private static final int MAX_ROOTS = 64;
    private static final int FINGERPRINT_BYTES = 20;
    private static final int SIGNATURE_BYTES = Crypto.KEY + Crypto.SIGNATURE;
    private static final byte[] LABEL = Bytes.ascii("hollowmere 1 network listing");

    private final List<Root> roots;
    private final Listing listing;
    private final Signatures signatures;

    private Draft(List<Root> roots, Listing listing, Signatures signatures) {
        this.roots = List.copyOf(roots);
        this.listing = listing;
        this.signatures = signatures;
    }

    /** The first file of a new network. */
    public static Draft first(Keepers keepers, Listing listing, Crypto crypto) throws Malformed {
        return unsigned(List.of(Root.unsigned(null, keepers, crypto)), listing, crypto);
    }

    /** With other keepers than those of {@code earlier}, it adds a root. */
    public static Draft after(NetworkFile earlier, Keepers keepers, Listing listing, Crypto crypto) throws Malformed {
        var roots = new ArrayList<>(earlier.signed().roots);
        if (!keepers.equals(roots.getLast().keepers())) roots.add(Root.unsigned(roots.getLast(), keepers, crypto));
        Draft draft = unsigned(roots, listing, crypto);
        if (!draft.edition().isNewerThan(earlier.edition()))
            throw new Malformed("its serial number is no higher than the last, which only a change of keepers allows");
        return draft;
    }

    public static Draft parse(byte[] text, Crypto crypto) throws Malformed {
        if (text.length > NetworkFile.MAX_TEXT_BYTES) throw tooLong();
        return read(Armour.unwrap(text), crypto);
    }

    static Draft read(byte[] bytes, Crypto crypto) throws Malformed {
        if (bytes.length > NetworkFile.MAX_BYTES) throw tooLong();
        var in = new WireReader(bytes);
        if (in.u8() != FORMAT) throw new Malformed("it is of a format that this program does not know");
        int count = in.u8();
        if (count < 1 || count > MAX_ROOTS) throw new Malformed("it must have 1 to " + MAX_ROOTS + " sets of keepers");
        var roots = new ArrayList<>(List.of(Root.read(in, null, crypto)));
        while (roots.size() < count) {
            if (!roots.getLast().isComplete())
                throw new Malformed("too few keepers have signed an earlier set of keepers");
            roots.add(Root.read(in, roots.getLast(), crypto));
        }
        byte[] listing = in.blob();
        Root last = roots.getLast();
        Signatures signatures = in.end(Signatures.read(
                in, digest(last, listing, crypto), last.keepers().keys()::contains, crypto));
        return new Draft(roots, Listing.read(listing, crypto), signatures);
    }

    /** A former keeper signs only the change of keepers. */
    public Draft signedBy(Crypto.Signer signer) throws Malformed {
        KeeperKey key = KeeperKey.of(signer);
        Root last = roots.getLast();
        boolean signsRoot = !last.isComplete() && last.maySign(key);
        boolean signsListing = keepers().keys().contains(key);
        if (!signsRoot && !signsListing) throw new Malformed("that key is not one of its keepers'");
        var signed = new ArrayList<>(roots);
        if (signsRoot) signed.set(roots.size() - 1, last.signedBy(signer));
        return new Draft(signed, listing, signsListing ? signatures.with(signer) : signatures);
    }

    /** How many more of its keepers must sign. */
    public int lacking() {
        return Math.max(
                keepers().lacking(signatures), keepers().lacking(roots.getLast().signatures()));
    }

    /** How many more of the keepers whom it replaces must sign. */
    public int lackingOfFormer() {
        return roots.size() == 1
                ? 0
                : roots.getLast().former().lacking(roots.getLast().signatures());
    }

    /** Those whom it replaces, until it is complete. */
    public Optional<Keepers> formerKeepers() {
        boolean changesKeepers = roots.size() > 1 && !roots.getLast().isComplete();
        return changesKeepers ? Optional.of(roots.getLast().former()) : Optional.empty();
    }

    public boolean isSignedBy(KeeperKey key) {
        return signatures.has(key);
    }

    public Keepers keepers() {
        return roots.getLast().keepers();
    }

    public Listing listing() {
        return listing;
    }

    public Edition edition() {
        return new Edition(roots.size(), listing.serial());
    }

    /** Names the network for good: it is of the first keepers. */
    public String fingerprint() {
        return Base32.encode(Arrays.copyOf(roots.getFirst().digest(), FINGERPRINT_BYTES));
    }

    public String toText() {
        return Armour.wrap(toBytes());
    }

    /** Whether one chain of keepers is the beginning of the other. */
    boolean sharesChainWith(Draft other) {
        int last = Math.min(roots.size(), other.roots.size()) - 1;
        return Arrays.equals(roots.get(last).digest(), other.roots.get(last).digest());
    }

    /** Whether both say the same, whichever keepers have signed. */
    boolean saysTheSameAs(Draft other) {
        return Arrays.equals(signatures.digest(), other.signatures.digest());
    }

    byte[] toBytes() {
        var out = new WireWriter().u8(FORMAT).u8(roots.size());
        roots.forEach(root -> root.write(out));
        signatures.write(out.blob(listing.toBytes()));
        return out.toBytes();
    }

    /** It is read back, so that a draft meets the same limits as a file, with room for every keeper's signatures. */
    private static Draft unsigned(List<Root> roots, Listing listing, Crypto crypto) throws Malformed {
        Root last = roots.getLast();
        byte[] bytes = new Draft(roots, listing, new Signatures(digest(last, listing.toBytes(), crypto))).toBytes();
        int signatures = last.former().keys().size() + 2 * last.keepers().keys().size();
        if (bytes.length + signatures * SIGNATURE_BYTES > NetworkFile.MAX_BYTES) throw tooLong();
        return read(bytes, crypto);
    }

    private static byte[] digest(Root root, byte[] listing, Crypto crypto) {
        return crypto.hash(LABEL, root.digest(), listing);
    }

    private static Malformed tooLong() {
        return new Malformed("it holds more than " + NetworkFile.MAX_BYTES / 1024 + " KiB");
    }
}
