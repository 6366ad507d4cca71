package org.hollowmere.daemon.chat;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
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
 * @param seen the id of the last whole message that the sender has from the recipient, or empty
 * @param text the words, or the name of the file or group
 */
record Post(String id, Kind kind, String group, String seen, String text, int part, int parts, byte[] data) {
    static final int MAX_TEXT_BYTES = 60_000;
    static final int PART_BYTES = 256 << 10;
    static final int MAX_PARTS = 100;
    static final int MAX_MEMBERS = 20;

    /** No text begins so, since UTF-8 never has 0xff. */
    private static final byte[] MAGIC = {(byte) 0xff, 'c', 'h', 'a', 't'};

    private static final int VERSION = 1;
    private static final int MAX_ID_BYTES = 128;

    enum Kind {
        TEXT,
        FILE,
        /** From a group's founder. Its data has the cards of all members. */
        MEMBERS,
        LEAVE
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
                    ? new Post(id, Kind.TEXT, "", "", text, 0, 1, new byte[0])
                    : new Post(id, Kind.FILE, "", "", "message.bin", 0, 1, data);
        }
    }

    static byte[] writeCards(List<Card> cards) {
        return Encoding.bytesOf(
                out -> Encoding.writeList(out, cards, (card, _) -> Encoding.writeText(out, card.drop())));
    }

    static List<Card> readCards(byte[] data) throws Malformed {
        return Encoding.whole(data, in -> Encoding.list(in, MAX_MEMBERS, _ -> Card.parse(Encoding.text(in))));
    }

    byte[] toBytes() {
        var out = new WireWriter().bytes(MAGIC).u8(VERSION).u8(kind.ordinal());
        for (String field : List.of(id, group, seen, text)) Encoding.writeText(out, field);
        return out.u8(part).u8(parts).bytes(data).toBytes();
    }

    private static Post read(WireReader in) throws Malformed {
        if (!Arrays.equals(in.bytes(MAGIC.length), MAGIC)) throw new Malformed("it is not a post");
        Encoding.version(in, VERSION, VERSION);
        Kind kind = in.oneOf(Kind.values());
        var post = new Post(
                Encoding.text(in, MAX_ID_BYTES),
                kind,
                Encoding.text(in, MAX_ID_BYTES),
                Encoding.text(in, MAX_ID_BYTES),
                Encoding.text(in, MAX_TEXT_BYTES),
                in.u8(),
                in.u8(),
                in.rest());
        if (post.part >= post.parts || post.parts > (kind == Kind.FILE ? MAX_PARTS : 1))
            throw new Malformed("it has too many parts");
        if (post.data.length > PART_BYTES) throw new Malformed("its part is too long");
        return post;
    }
}
