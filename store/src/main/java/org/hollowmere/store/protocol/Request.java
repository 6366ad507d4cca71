package org.hollowmere.store.protocol;

import java.util.List;
import java.util.Optional;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.group.Farewell;
import org.hollowmere.store.group.View;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.record.Tag;
import org.hollowmere.store.wire.Encoding;

/** What a host is asked. Each is one message on a stream, and gets one {@link Response}, in order. */
public sealed interface Request {
    /** Of requests and responses alike. The newsroom's own protocol had 1 to 3. */
    int VERSION = 4;

    int MAX_CREDENTIAL = 2048;
    int MAX_RANGES = 32;

    /** A request, and what the caller knows of the seats, which the host takes first. That view may be empty. */
    record Envelope(View view, Request request) {
        public static Envelope parse(byte[] bytes, View known) throws Malformed {
            var in = new WireReader(bytes);
            Encoding.version(in, VERSION, VERSION);
            return in.end(new Envelope(View.read(in, known), read(in, known)));
        }

        public byte[] toBytes() {
            var out = new WireWriter().u8(VERSION);
            view.write(out);
            request.write(out);
            return out.toBytes();
        }
    }

    /** Exchanges views. With {@code news}, the calling host has something to copy. */
    record Hello(boolean news) implements Request {}

    record Put(byte[] credential, List<byte[]> records) implements Request {}

    record Check(byte[] credential, List<RecordId> ids) implements Request {
        public Check(List<RecordId> ids) {
            this(new byte[0], ids);
        }
    }

    record ListLog(byte[] credential, Selection selection, Place after) implements Request {}

    /** For records of at most {@code bytes} together, but at least one. Without {@code bodies}, only a floor's is sent. */
    record Scan(byte[] credential, Tag box, Optional<RecordId> after, int bytes, boolean bodies) implements Request {
        public Scan withBodies() {
            return new Scan(credential, box, after, bytes, true);
        }
    }

    /**
     * As {@link ListLog}, for a short response with the records in it. While there are none, the host may hold it for that
     * long. A place in another log means the end of this one, and is answered at once.
     */
    record Watch(byte[] credential, Selection selection, Place after, int seconds) implements Request {
        public static final int MAX_SECONDS = 300;

        public static boolean canHave(Selection selection) {
            return !selection.kinds().isEmpty() && selection.boxes().size() == 1;
        }

        private static Watch read(WireReader in) throws Malformed {
            var watch = new Watch(Request.credential(in), Selection.read(in), Place.read(in), in.u16());
            if (!canHave(watch.selection) || watch.seconds > MAX_SECONDS) throw new Malformed("a watch asks too much");
            return watch;
        }

        public Watch notBefore(long position) {
            return new Watch(
                    credential, selection, new Place(after.log(), Math.max(after.position(), position)), seconds);
        }
    }

    record Get(byte[] credential, List<RecordId> ids) implements Request {
        public Get(List<RecordId> ids) {
            this(new byte[0], ids);
        }
    }

    record PutChunk(byte[] credential, RecordId id, int index, byte[] chunk) implements Request {}

    record GetChunk(RecordId id, int index) implements Request {}

    /** For the group's hosts: in which of these ranges the records differ. */
    record Compare(List<Range> ranges) implements Request {}

    /** For the group's hosts. */
    record ListRange(Range.Key after, Range.Key upTo) implements Request {}

    /** For the group's hosts: which of these records it knows to have expired, and to be gone. */
    record FindGone(List<Range.Key> keys) implements Request {}

    /** For the group's hosts: the caller begins a round of catching up from this one. */
    record Join(Standing standing) implements Request {}

    /** For the group's hosts: the caller has no room to catch up from this one, and could be its arbiter. */
    record OfferArbiter(Standing standing) implements Request {}

    /** From an ousted host, or from one that passes it on. */
    record TakeFarewell(Farewell farewell) implements Request {}

    /** From a machine that the host copies from, but may be unable to call. */
    record TakeRecords(List<byte[]> records) implements Request {}

    /** The same, for a record's next chunk. */
    record TakeChunk(RecordId id, int index, int keepUntil, byte[] chunk) implements Request {}

    /** For the operator: an empty disk is to count as one that has caught up, because the group is new or a loss is accepted. */
    record Open(byte[] warrant, boolean founding) implements Request {}

    /** For the operator. */
    record GetStatus(byte[] warrant) implements Request {}

    private static Request read(WireReader in, View known) throws Malformed {
        return switch (in.u8()) {
            case 1 -> new Hello(in.flag());
            case 2 ->
                new Put(
                        credential(in),
                        Encoding.list(in, Entry.MAX_BATCH, _ -> Encoding.longBlob(in, Entry.MAX_BYTES)));
            case 3 -> new Check(credential(in), Encoding.list(in, Entry.MAX_BATCH, RecordId::read));
            case 4 -> new ListLog(credential(in), Selection.read(in), Place.read(in));
            case 5 -> new Get(credential(in), Encoding.list(in, Entry.MAX_BATCH, RecordId::read));
            case 6 -> new PutChunk(credential(in), RecordId.read(in), Encoding.number(in), in.rest());
            case 7 -> new GetChunk(RecordId.read(in), Encoding.number(in));
            case 8 -> new Compare(Encoding.list(in, MAX_RANGES, Range::read));
            case 9 -> new ListRange(Range.Key.read(in), Range.Key.read(in));
            case 10 -> new Open(credential(in), in.flag());
            case 11 -> new GetStatus(credential(in));
            case 12 ->
                new Scan(
                        credential(in),
                        Tag.read(in),
                        Encoding.optional(in, RecordId::read),
                        Encoding.number(in),
                        in.flag());
            case 13 -> new FindGone(Encoding.list(in, Range.SIZE, Range.Key::read));
            case 14 -> Watch.read(in);
            case 15 -> new Join(Standing.read(in, known));
            case 16 -> new TakeFarewell(Farewell.read(in));
            case 17 -> new TakeRecords(Encoding.list(in, Entry.MAX_BATCH, _ -> Encoding.longBlob(in, Entry.MAX_BYTES)));
            case 18 -> new TakeChunk(RecordId.read(in), Encoding.number(in), Encoding.number(in), in.rest());
            case 19 -> new OfferArbiter(Standing.read(in, known));
            default -> throw new Malformed("unknown request");
        };
    }

    private static byte[] credential(WireReader in) throws Malformed {
        byte[] credential = in.blob();
        if (credential.length > MAX_CREDENTIAL) throw new Malformed("a credential is too long");
        return credential;
    }

    private void write(WireWriter out) {
        switch (this) {
            case Hello(boolean news) -> out.u8(1).flag(news);
            case Put(byte[] credential, List<byte[]> records) ->
                Encoding.writeList(
                        out.u8(2).blob(credential), records, (bytes, _) -> Encoding.writeLongBlob(out, bytes));
            case Check(byte[] credential, List<RecordId> ids) ->
                Encoding.writeIds(out.u8(3).blob(credential), ids);
            case ListLog(byte[] credential, Selection selection, Place after) -> {
                selection.write(out.u8(4).blob(credential));
                after.write(out);
            }
            case Scan(byte[] credential, Tag box, Optional<RecordId> after, int bytes, boolean bodies) -> {
                Encoding.writeOptional(
                        out.u8(12).blob(credential).bytes(box.reveal()), after, (id, _) -> out.bytes(id.reveal()));
                out.u32(bytes).flag(bodies);
            }
            case Watch(byte[] credential, Selection selection, Place after, int seconds) -> {
                selection.write(out.u8(14).blob(credential));
                after.write(out);
                out.u16(seconds);
            }
            case Get(byte[] credential, List<RecordId> ids) ->
                Encoding.writeIds(out.u8(5).blob(credential), ids);
            case PutChunk(byte[] credential, RecordId id, int index, byte[] chunk) ->
                out.u8(6).blob(credential).bytes(id.reveal()).u32(index).bytes(chunk);
            case GetChunk(RecordId id, int index) ->
                out.u8(7).bytes(id.reveal()).u32(index);
            case Compare(List<Range> ranges) -> Encoding.writeList(out.u8(8), ranges, Range::write);
            case ListRange(Range.Key after, Range.Key upTo) -> {
                after.write(out.u8(9));
                upTo.write(out);
            }
            case FindGone(List<Range.Key> keys) -> Encoding.writeList(out.u8(13), keys, Range.Key::write);
            case Join(Standing standing) -> standing.write(out.u8(15));
            case OfferArbiter(Standing standing) -> standing.write(out.u8(19));
            case TakeFarewell(Farewell farewell) -> farewell.write(out.u8(16));
            case TakeRecords(List<byte[]> records) ->
                Encoding.writeList(out.u8(17), records, (bytes, _) -> Encoding.writeLongBlob(out, bytes));
            case TakeChunk(RecordId id, int index, int keepUntil, byte[] chunk) ->
                out.u8(18).bytes(id.reveal()).u32(index).u32(keepUntil).bytes(chunk);
            case Open(byte[] warrant, boolean founding) ->
                out.u8(10).blob(warrant).flag(founding);
            case GetStatus(byte[] warrant) -> out.u8(11).blob(warrant);
        }
    }
}
