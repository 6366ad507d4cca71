package org.hollowmere.mail.box;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Asker;
import org.hollowmere.mail.facts.Key;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StoredLetter;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/**
 * Some messages of one stream, in order. They are one record, so a host has all of them or none.
 *
 * @param previous the parcel before it on its stream, which has had its receipt. It is the start if none is known.
 * @param header that of its stream's first message
 */
public record Parcel(
        Position position,
        Object label,
        Address from,
        long storedAt,
        List<Letter> letters,
        Asker asker,
        Position previous,
        byte[] header) {
    /** That of the records of a file that was converted, which are older than any others. */
    public static final long EPOCH_OF_IMPORTS = 1;

    /** The time of such a file's parcels. They have no keys of their own, and so hold back the expiry of none. */
    public static final long UNDATED = Long.MAX_VALUE;

    /** What a letter adds to a parcel besides its data, at most. */
    static final int LETTER_OVERHEAD = 32;

    private static final int VERSION = 1;

    // Each adds so much to the version. Only earlier releases wrote the first, which is skipped.
    private static final int HAS_ATTEMPT = 1;
    private static final int HAS_ASKER = 2;
    private static final int HAS_PREVIOUS = 4;
    private static final int HAS_HEADER = 8;
    private static final int HAS_ERASED = 16;
    /** In the place of the length of a letter's data. */
    private static final long ERASED = 0xffff_ffffL;

    private static final int BYTES_ON_DISK = 8 << 10;

    /** Its digest is empty if it has no key. */
    public record Letter(long seq, byte[] digest, byte[] data, boolean isErased) {
        public Letter(long seq, byte[] digest, byte[] data) {
            this(seq, digest, data, false);
        }

        private static Letter read(WireReader in, boolean mayBeErased) throws Malformed {
            long seq = in.i64();
            byte[] digest = in.bytes(in.u8());
            long length = in.u32();
            boolean isErased = mayBeErased && length == ERASED;
            if (!isErased && length > Message.MAX_DATA) throw new Malformed("a message is too long");

            var it = new Letter(seq, digest, in.bytes(isErased ? 0 : (int) length), isErased);
            if (it.digest.length != 0 && it.digest.length != MessageKey.DIGEST_BYTES)
                throw new Malformed("a digest's length is wrong");
            return it;
        }
    }

    /** With no letters yet. */
    public Parcel(Position position, Object label, Address from, long storedAt) {
        this(position, label, from, storedAt, new ArrayList<>(), Asker.UNKNOWN, Position.START, new byte[0]);
    }

    public Parcel at(Position other) {
        return new Parcel(other, label, from, storedAt, letters, asker, previous, header);
    }

    public Parcel askedBy(Asker reader) {
        return new Parcel(position, label, from, storedAt, letters, reader, previous, header);
    }

    public Parcel after(Position other) {
        return new Parcel(position, label, from, storedAt, letters, asker, other, header);
    }

    Parcel withHeader(byte[] other) {
        return new Parcel(position, label, from, storedAt, letters, asker, previous, other);
    }

    /** As it is read from hosts, or else from a file. */
    public StoredLetter toLetter(boolean isRemote) {
        long sentAt = isUndated() ? 0 : storedAt;
        return new StoredLetter(
                position,
                streamOf(label.toString(), position, asker, isRemote),
                hasReadersLabel() ? label : null,
                asker,
                from,
                sentAt,
                previous,
                true,
                header,
                letters.stream()
                        .map(it -> new StoredLetter.Part(
                                it.seq,
                                it.digest.length == 0 ? null : Key.of(it.digest, sentAt, false),
                                it.data,
                                it.isErased))
                        .toList());
    }

    /** An earlier release recorded no asker. The runs of a file follow each other, so there the label alone names the stream. */
    public static long streamOf(String label, Position position, Asker asker, boolean isRemote) {
        if (StreamLabels.isRouters(label)) return StreamLabels.numberOf(label);
        long writer = isRemote && asker.equals(Asker.UNKNOWN) && !position.isMoved() ? position.writer() : 0;
        byte[] text = label.getBytes(StandardCharsets.UTF_8);
        return Bytes.i64(Suite.hash("mail label", Bytes.of(writer), asker.toBytes(), text), 0);
    }

    public Item toItem() {
        boolean hasAsker = !asker.equals(Asker.UNKNOWN);
        boolean hasPrevious = !previous.equals(Position.START);
        int parts = (hasAsker ? HAS_ASKER : 0) + (hasPrevious ? HAS_PREVIOUS : 0);
        if (header.length > 0) parts += HAS_HEADER;
        if (letters.stream().anyMatch(Letter::isErased)) parts += HAS_ERASED;
        var out = new WireWriter(size()).u8(VERSION + parts).flag(label instanceof Long);
        Encoding.writeText(out, label.toString());
        out.bytes(from.reveal()).i64(storedAt);
        if (hasPrevious) out.bytes(previous.toBytes());
        if (hasAsker) out.bytes(asker.toBytes());
        if (header.length > 0) out.blob(header);
        for (Letter letter : letters) {
            out.i64(letter.seq).u8(letter.digest.length).bytes(letter.digest);
            out.u32(letter.isErased ? ERASED : letter.data.length).bytes(letter.data);
        }
        return new Item(new Name(Section.PARCELS, position), 0, out.toBytes());
    }

    /** A disk writes a parcel anew for each ack of a part, so it keeps them short. */
    public boolean hasRoomOnDiskFor(StoredMessage message) {
        return size() + message.data().length <= BYTES_ON_DISK;
    }

    /** The letters with those {@code seq}s are marked as erased, and keep only their keys. */
    Parcel withoutDataOf(LongPredicate seqs) {
        List<Letter> left = letters.stream()
                .map(it -> seqs.test(it.seq) ? new Letter(it.seq, it.digest, new byte[0], true) : it)
                .toList();
        return new Parcel(position, label, from, storedAt, left, asker, previous, header);
    }

    /** Whether it was converted from a file that had no times. */
    public boolean isUndated() {
        return storedAt == UNDATED;
    }

    public boolean hasReadersLabel() {
        return !StreamLabels.isRouters(label.toString());
    }

    /** A little more than its length as bytes. */
    public int size() {
        return (previous.equals(Position.START) && asker.equals(Asker.UNKNOWN) ? 64 : 112)
                + 3 * label.toString().length()
                + header.length
                + letters.stream()
                        .mapToInt(it -> it.data.length + LETTER_OVERHEAD)
                        .sum();
    }

    public static Parcel of(Item item) throws StorageFailure {
        return StorageFailure.unlessMalformed(() -> parse(item));
    }

    static Parcel parse(Item item) throws Malformed {
        var in = new WireReader(item.body());
        int parts = Encoding.version(
                        in, VERSION, VERSION + HAS_ATTEMPT + HAS_ASKER + HAS_PREVIOUS + HAS_HEADER + HAS_ERASED)
                - VERSION;
        Object label = in.flag() ? number(Encoding.text(in)) : Encoding.text(in);
        Address from = new Address(in.bytes(Address.SIZE));
        long storedAt = in.i64();
        if ((parts & HAS_ATTEMPT) != 0) in.skip(2 * Long.BYTES);
        Position previous = (parts & HAS_PREVIOUS) == 0 ? Position.START : Position.read(in);
        Asker asker = (parts & HAS_ASKER) != 0 ? Asker.of(in.bytes(Asker.SIZE), 0) : Asker.UNKNOWN;
        byte[] header = (parts & HAS_HEADER) != 0 ? in.blob() : new byte[0];
        var letters = new ArrayList<Letter>();
        do letters.add(Letter.read(in, (parts & HAS_ERASED) != 0));
        while (in.remaining() > 0);
        return new Parcel(item.name().position(), label, from, storedAt, letters, asker, previous, header);
    }

    private static Object number(String digits) throws Malformed {
        try {
            return Long.valueOf(digits);
        } catch (NumberFormatException _) {
            throw new Malformed("a label is not a number");
        }
    }
}
