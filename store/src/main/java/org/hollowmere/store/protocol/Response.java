package org.hollowmere.store.protocol;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.group.View;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/** What a host answers. */
public sealed interface Response {
    /** The most lines in a listing, which are for another host. */
    int MAX_LINES = 8192;

    /** One with {@link Holdings} is a receipt, and is signed. */
    record Envelope(Standing standing, Response response) {
        private static final String LABEL = "store receipt";

        public static Envelope parse(byte[] bytes, View known, Address host) throws Malformed {
            var in = new WireReader(bytes);
            Encoding.version(in, Request.VERSION, Request.VERSION);
            var envelope = new Envelope(Standing.read(in, known), read(in));
            if (envelope.response instanceof Holdings) {
                byte[] signed = Arrays.copyOf(bytes, bytes.length - in.remaining());
                Suite.verify(host.reveal(), in.bytes(Crypto.SIGNATURE), LABEL, signed);
            }
            return in.end(envelope);
        }

        public byte[] toBytes(Seed host) {
            var out = new WireWriter().u8(Request.VERSION);
            standing.write(out);
            response.write(out);
            if (response instanceof Holdings) out.bytes(Suite.sign(host, LABEL, out.toBytes()));
            return out.toBytes();
        }
    }

    record Done() implements Response {}

    record Declined(Refusal refusal) implements Response {
        public static Declined as(Refusal.Reason reason) {
            return new Declined(Refusal.of(reason));
        }
    }

    /** One for each record or id of the request. */
    record Holdings(List<Holding> each) implements Response {}

    /** Without {@code more}, {@code next} is the end of the log. */
    record Listing(List<Listed> lines, Place next, boolean more) implements Response {}

    /** For the first ids of the request, and at least one. A record that is not held is empty. */
    record Records(List<byte[]> each) implements Response {}

    record Chunk(byte[] bytes) implements Response {}

    /** The end is that of the log, before the ranges were compared. */
    record Differences(List<Boolean> each, Place end) implements Response {}

    /** It says where to go on, unless the range has ended. */
    record RangeListing(List<Listed> lines, Optional<Range.Key> next) implements Response {}

    record Status(HostStatus status) implements Response {}

    /** How long ago the break in its standing was, at least, by monotonic clocks. */
    record BreakAge(long millis) implements Response {}

    private static Response read(WireReader in) throws Malformed {
        return switch (in.u8()) {
            case 1 -> new Done();
            case 2 -> new Declined(Refusal.read(in));
            case 3 -> new Holdings(Encoding.list(in, Entry.MAX_BATCH, Holding::read));
            case 4 -> new Listing(Encoding.list(in, MAX_LINES, Listed::read), Place.read(in), in.flag());
            case 5 -> new Records(Encoding.list(in, Entry.MAX_BATCH, _ -> Encoding.longBlob(in, Entry.MAX_BYTES)));
            case 6 -> new Chunk(in.rest());
            case 7 -> new Differences(Encoding.list(in, Range.SIZE, WireReader::flag), Place.read(in));
            case 8 ->
                new RangeListing(Encoding.list(in, MAX_LINES, Listed::read), Encoding.optional(in, Range.Key::read));
            case 9 -> new Status(HostStatus.read(in));
            case 10 -> new BreakAge(in.i64());
            default -> throw new Malformed("unknown response");
        };
    }

    private void write(WireWriter out) {
        switch (this) {
            case Done() -> out.u8(1);
            case Declined(Refusal refusal) -> refusal.write(out.u8(2));
            case Holdings(List<Holding> each) -> Encoding.writeList(out.u8(3), each, Holding::write);
            case Listing(List<Listed> lines, Place next, boolean more) -> {
                Encoding.writeList(out.u8(4), lines, Listed::write);
                next.write(out);
                out.flag(more);
            }
            case Records(List<byte[]> each) ->
                Encoding.writeList(out.u8(5), each, (bytes, _) -> Encoding.writeLongBlob(out, bytes));
            case Chunk(byte[] bytes) -> out.u8(6).bytes(bytes);
            case Differences(List<Boolean> each, Place end) -> {
                Encoding.writeList(out.u8(7), each, (differs, _) -> out.flag(differs));
                end.write(out);
            }
            case RangeListing(List<Listed> lines, Optional<Range.Key> next) -> {
                Encoding.writeList(out.u8(8), lines, Listed::write);
                Encoding.writeOptional(out, next, Range.Key::write);
            }
            case Status(HostStatus status) -> status.write(out.u8(9));
            case BreakAge(long millis) -> out.u8(10).i64(millis);
        }
    }
}
