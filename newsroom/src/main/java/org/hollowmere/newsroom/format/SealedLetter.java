package org.hollowmere.newsroom.format;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.DecryptionKey;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.EncryptionKey;
import org.hollowmere.store.wire.Suite;

/**
 * Turns a {@link Letter} into an {@link Item} and back. The letter is signed, padded and encrypted once, under a
 * content key that is wrapped for each reader. The signature and the encryption both cover every other byte of the
 * item, so only its author can make a second item that opens as the same letter.
 */
public final class SealedLetter {

    private static final int MAX_SLOTS = Roster.MAX_JOURNALISTS + 1;
    private static final int MEMO = Memo.SIZE + Crypto.TAG;

    /** A tip's last slot is random, up to its {@link SeenTips}. */
    private static final int SEEN_AT = EncryptionKey.SLOT - SeenTips.MAX_BYTES - Crypto.TAG;

    private static final int MIN_BODY = 4096;

    static final int MIN_PAYLOAD = MEMO + Crypto.KEY + Short.BYTES + MIN_BODY + Crypto.TAG;

    static final int MAX_PAYLOAD = 192 << 10;

    /**
     * A letter whose signature is its stated author's. Whether a journalist is in the roster is not yet checked.
     *
     * @param erasure what it asks, if it is no message for people
     */
    public record Opened(Letter letter, Tombstone tombstone, SeenTips seen, Optional<Erasure> erasure) {}

    /** What comes before the encrypted letter. */
    private record Preamble(byte[] memo, byte[] commitment, List<byte[]> slots) {
        static Preamble read(WireReader in, ItemFormat format) throws Malformed {
            return new Preamble(
                    in.bytes(format == ItemFormat.EARLY_1 ? Integer.BYTES + Crypto.TAG : MEMO),
                    in.bytes(Crypto.KEY),
                    Encoding.list(in, MAX_SLOTS, _ -> in.bytes(EncryptionKey.SLOT)));
        }

        void write(WireWriter out) {
            Encoding.writeList(out.bytes(memo).bytes(commitment), slots, (slot, _) -> out.bytes(slot));
        }

        byte[] context(NewsroomId newsroom, Item.Header header) {
            return Suite.hash("letter context", newsroom.reveal(), header.hashedBytes(), Encoding.bytesOf(this::write));
        }
    }

    /** The parts of the preamble in which tips and replies differ. */
    private record Own(byte[] memo, List<byte[]> slots) {}

    private SealedLetter() {}

    /** The source cannot open it again, but can read its {@link #memo}. */
    public static Item tip(
            Letter letter, SourceKeys source, KeyDirectory directory, boolean provisional, RandomGenerator random) {
        return tip(letter, source, directory, provisional, SeenTips.UNKNOWN, random);
    }

    /** It has one more slot than it has readers, as a reply does. */
    public static Item tip(
            Letter letter,
            SourceKeys source,
            KeyDirectory directory,
            boolean provisional,
            SeenTips seen,
            RandomGenerator random) {
        byte[] memo = Encoding.bytesOf(Memo.of(letter, source.newsroom())::write);
        BiFunction<Item.Header, byte[], Own> own = (header, contentKey) ->
                new Own(Suite.seal(source.ownKey(header), 0, memo), List.of(lastSlot(seen, contentKey, random)));
        return seal(letter, source.signer(), source.boxKey(letter.day()), provisional, directory, own, random);
    }

    /** The journalists can open it too, so that each sees the whole thread. */
    public static Item reply(Letter letter, Seed journalist, KeyDirectory directory, RandomGenerator random) {
        BiFunction<Item.Header, byte[], Own> own = (_, contentKey) -> {
            byte[] forSource = letter.thread().replyKey().wrap(contentKey, random);
            return new Own(Bytes.random(random, MEMO), List.of(forSource));
        };
        return seal(letter, journalist, letter.thread().replyBoxKey(letter.day()), false, directory, own, random);
    }

    /** Its last slot is random, so that it has as many as a reply. */
    public static Item erasure(
            Erasure erasure, Seed journalist, int day, KeyDirectory directory, RandomGenerator random) {
        Letter letter = erasure.toLetter(JournalistId.of(journalist), day);
        BiFunction<Item.Header, byte[], Own> own =
                (_, _) -> new Own(Bytes.random(random, MEMO), List.of(Bytes.random(random, EncryptionKey.SLOT)));
        return seal(letter, journalist, erasure.carrier().erasureBoxKey(day), false, directory, own, random);
    }

    /** Of one of this source's own tips. */
    public static Memo memo(Item tip, SourceKeys source) throws Malformed {
        byte[] sealed =
                Preamble.read(new WireReader(tip.payload()), tip.header().format()).memo;
        return Encoding.whole(Suite.open(source.ownKey(tip.header()), 0, sealed), Memo::read);
    }

    public static Opened open(Item item, DecryptionKey key) throws Malformed {
        Item.Header header = item.header();
        if (header.kind() != Item.Kind.LETTER) throw new Malformed("it is not a letter");
        var payload = new WireReader(item.payload());
        Preamble preamble = Preamble.read(payload, header.format());
        byte[] contentKey = key.unwrap(preamble.slots);
        // Poly1305 does not commit to its key: without this, two readers could be shown different letters.
        if (!MessageDigest.isEqual(preamble.commitment, commitment(contentKey))) {
            throw new Malformed("the content key is not the committed one");
        }
        byte[] context = preamble.context(item.newsroom(), header);
        byte[] body = Suite.open(bodyKey(contentKey, context), 0, payload.rest());

        var in = new WireReader(body);
        byte[] signature = in.bytes(Crypto.SIGNATURE);
        var deleteToken = new Seed(in.bytes(Seed.SIZE));
        Letter letter = Letter.read(in, header.format());
        byte[] plain = Encoding.bytesOf(letter::write);
        if (!Arrays.equals(body, body(signature, deleteToken, plain))) throw new Malformed("it is not canonical");
        Suite.verify(letter.authorKey(), signature, "letter", context, plain);
        boolean inReplyBox = letter.thread().isInReplyBox(header);
        boolean isErasure = letter.isReply()
                && !inReplyBox
                && header.listedBox().equals(MailboxTag.of(letter.thread().erasureBoxKey(letter.day())));
        if (letter.day() != header.day()
                || letter.isReply() != (inReplyBox || isErasure)
                || !header.unlockedBy(deleteToken)) {
            throw new Malformed("the letter does not belong to its header");
        }
        return new Opened(
                letter,
                item.tombstone(deleteToken),
                seenIn(preamble.slots.getLast(), contentKey),
                isErasure ? Optional.of(Erasure.in(letter)) : Optional.empty());
    }

    private static Item seal(
            Letter letter,
            Seed author,
            Seed boxKey,
            boolean provisional,
            KeyDirectory directory,
            BiFunction<Item.Header, byte[], Own> forAuthor,
            RandomGenerator random) {
        Roster roster = directory.roster();
        Seed deleteToken = DeleteToken.of(boxKey, letter.number(), Seed.generate(random));
        byte[] contentKey = Bytes.random(random, Crypto.KEY);
        int day = letter.day();
        var header = Item.Header.of(Item.Kind.LETTER, MailboxTag.of(boxKey), day, roster.expiryOfItem(day), deleteToken)
                .withProvisional(provisional);

        var slots = new ArrayList<byte[]>();
        for (EncryptionKey reader : directory.recipients(day).values()) slots.add(reader.wrap(contentKey, random));
        Own own = forAuthor.apply(header, contentKey);
        slots.addAll(own.slots);
        var preamble = new Preamble(own.memo, commitment(contentKey), slots);

        byte[] context = preamble.context(roster.newsroom(), header);
        byte[] plain = Encoding.bytesOf(letter::write);
        byte[] body = body(Suite.sign(author, "letter", context, plain), deleteToken, plain);
        var payload = new WireWriter();
        preamble.write(payload);
        payload.bytes(Suite.seal(bodyKey(contentKey, context), 0, body));
        return Item.inBox(roster.newsroom(), header, payload.toBytes(), boxKey);
    }

    private static byte[] lastSlot(SeenTips seen, byte[] contentKey, RandomGenerator random) {
        byte[] list = Arrays.copyOf(Encoding.bytesOf(seen::write), SeenTips.MAX_BYTES);
        return new WireWriter()
                .bytes(Bytes.random(random, SEEN_AT))
                .bytes(Suite.seal(seenKey(contentKey), 0, list))
                .toBytes();
    }

    private static SeenTips seenIn(byte[] lastSlot, byte[] contentKey) {
        try {
            byte[] sealed = Arrays.copyOfRange(lastSlot, SEEN_AT, lastSlot.length);
            return SeenTips.read(new WireReader(Suite.open(seenKey(contentKey), 0, sealed)));
        } catch (Malformed _) {
            return SeenTips.UNKNOWN;
        }
    }

    private static byte[] seenKey(byte[] contentKey) {
        return Suite.derive(contentKey, "seen tips");
    }

    /** Padded with zeros to a power of two. */
    private static byte[] body(byte[] signature, Seed deleteToken, byte[] letter) {
        var out = new WireWriter().bytes(signature).bytes(deleteToken.reveal()).bytes(letter);
        int padded = Math.max(MIN_BODY, Integer.highestOneBit(2 * out.length() - 1));
        return out.zeros(padded - out.length()).toBytes();
    }

    private static byte[] commitment(byte[] contentKey) {
        return Suite.derive(contentKey, "letter commitment");
    }

    private static byte[] bodyKey(byte[] contentKey, byte[] context) {
        return Suite.derive(contentKey, "letter key", context);
    }
}
