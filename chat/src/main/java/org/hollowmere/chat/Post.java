package org.hollowmere.chat;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.LongUnaryOperator;
import org.hollowmere.client.Event;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;

/**
 * One message to a drop. A file takes several, which differ only in {@code part} and {@code data}.
 *
 * @param id random, and the same for every recipient and every try
 * @param group the group's key, or empty
 * @param number one more than that of the sender's last message to this recipient. The first is random
 * @param previous the {@link #tagOf tag} of that last message, or 0. A restored history gives its numbers out again
 * @param lastStored the last of the sender's messages, or this one, that the recipient's hosts are known to have
 * @param seen what the sender has whole from the recipient
 * @param text the words, or the name of the file or group
 */
record Post(
        String id,
        Kind kind,
        String group,
        long number,
        long previous,
        Stored lastStored,
        List<Seen> seen,
        String text,
        int part,
        int parts,
        byte[] data) {
    static final int MAX_TEXT_BYTES = 60_000;
    static final int MAX_FILE_BYTES = 25 << 20;
    /** One crosses a slow line in time, and four fill a letter. */
    static final int PART_BYTES = 30 << 10;

    static final int MAX_SEEN = 8;
    static final long NO_NUMBER = 0;
    static final long MAX_NUMBER = 1L << 62;

    /** Numbers that are further apart are from two machines, whose order is unknown. */
    static final long SEQUENCE_SPAN = 1_000_000;

    /** No text begins so, since UTF-8 never has 0xff. */
    private static final byte[] MAGIC = {(byte) 0xff, 'c', 'h', 'a', 't'};

    private static final int VERSION = 4;
    private static final int MAX_PARTS = Math.ceilDiv(MAX_FILE_BYTES, PART_BYTES);
    private static final int MAX_DATA_BYTES = 256 << 10;
    private static final int MAX_ID_BYTES = 128;

    enum Kind {
        TEXT,
        FILE,
        /** From a group's founder. Its data is a {@link MemberList}. */
        MEMBERS,
        /** Its data is a {@link Leave}. */
        LEAVE
    }

    /** The message with the id {@code last}, and those just before it: {@code count} in all. */
    record Seen(String last, long count) {}

    /** A message's number, and when its first part expires, in Unix milliseconds. */
    record Stored(long number, long until) {
        static final Stored NONE = new Stored(NO_NUMBER, 0);

        boolean hasExpired(Instant now) {
            return number != NO_NUMBER && until <= now.toEpochMilli();
        }
    }

    /** One that follows no other. */
    Post(
            String id,
            Kind kind,
            String group,
            long number,
            List<Seen> seen,
            String text,
            int part,
            int parts,
            byte[] data) {
        this(id, kind, group, number, 0, Stored.NONE, seen, text, part, parts, data);
    }

    /** Ids are random, and only their sender could be deceived, so a plain hash will do. */
    static long tagOf(String id) {
        return Integer.toUnsignedLong(id.hashCode());
    }

    static String newId() {
        return UUID.randomUUID().toString();
    }

    /** What another program, or a later version, has sent is kept as a text if it is one, and otherwise as a file. */
    static Post of(Event.Message message) {
        byte[] data = message.data();
        try {
            return Encoding.whole(data, Post::read);
        } catch (Malformed _) {
            String id = message.stream() + "/" + message.seq();
            String text = new String(data, StandardCharsets.UTF_8);
            return data.length <= MAX_TEXT_BYTES && Arrays.equals(data, text.getBytes(StandardCharsets.UTF_8))
                    ? new Post(id, Kind.TEXT, "", NO_NUMBER, List.of(), text, 0, 1, new byte[0])
                    : new Post(id, Kind.FILE, "", NO_NUMBER, List.of(), "message.bin", 0, 1, data);
        }
    }

    Post withData(byte[] other) {
        return new Post(id, kind, group, number, previous, lastStored, seen, text, part, parts, other);
    }

    /** Between the numbers that are sent, and those that are {@linkplain Columns#storedNumber stored}. */
    Post renumbered(LongUnaryOperator change) {
        var stored = new Stored(change.applyAsLong(lastStored.number), lastStored.until);
        return new Post(id, kind, group, change.applyAsLong(number), previous, stored, seen, text, part, parts, data);
    }

    byte[] toBytes() {
        var out = new WireWriter().bytes(MAGIC).u8(VERSION).u8(kind.ordinal());
        Encoding.writeText(out, id);
        Encoding.writeText(out, group);
        out.i64(number).u32(previous).i64(lastStored.number).i64(lastStored.until);
        Encoding.writeList(out, seen, (range, _) -> {
            Encoding.writeText(out, range.last);
            out.u32(range.count);
        });
        Encoding.writeText(out, text);
        return out.u16(part).u16(parts).bytes(data).toBytes();
    }

    /** Posts of earlier versions may still wait at the hosts. */
    private static Post read(WireReader in) throws Malformed {
        if (!Arrays.equals(in.bytes(MAGIC.length), MAGIC)) throw new Malformed("it is not a post");
        int version = Encoding.version(in, 1, VERSION);
        boolean isFirst = version == 1;
        Kind kind = in.oneOf(Kind.values());
        var post = new Post(
                Encoding.text(in, MAX_ID_BYTES),
                kind,
                Encoding.text(in, MAX_ID_BYTES),
                isFirst ? NO_NUMBER : in.i64(),
                version < 3 ? 0 : in.u32(),
                version < 4 ? Stored.NONE : new Stored(in.i64(), in.i64()),
                isFirst
                        ? List.of(new Seen(Encoding.text(in, MAX_ID_BYTES), 1))
                        : Encoding.list(in, MAX_SEEN, _ -> new Seen(Encoding.text(in, MAX_ID_BYTES), in.u32())),
                Encoding.text(in, MAX_TEXT_BYTES),
                isFirst ? in.u8() : in.u16(),
                isFirst ? in.u8() : in.u16(),
                in.rest());
        for (long number : List.of(post.number, post.lastStored.number)) {
            if (number < 0 || number > MAX_NUMBER) throw new Malformed("its number is out of range");
        }
        if (post.part >= post.parts || post.parts > (kind == Kind.FILE ? MAX_PARTS : 1))
            throw new Malformed("it has too many parts");
        if (post.data.length > MAX_DATA_BYTES) throw new Malformed("its part is too long");
        return post;
    }
}
