package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.core.Vectors.assertSameFields;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.hollowmere.core.Vectors;
import org.hollowmere.core.stream.send.ReplyLeases;
import org.hollowmere.core.stream.wire.Ack;
import org.hollowmere.core.stream.wire.Cloves;
import org.hollowmere.core.stream.wire.Fragment;
import org.hollowmere.core.stream.wire.MessageFrame;
import org.hollowmere.core.stream.wire.Renewal;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.junit.jupiter.api.Test;

class StreamVectorsTest {
    private final Vectors vectors = new Vectors("streams");

    @Test
    void writesAndReadsThePublishedVectors() throws Exception {
        vectors.section(
                "An ack of the counters 69, 68, 66 and 38. Counter 68 came last, 15 ms ago. 3 receipts, and full.");
        var ack = new Ack(70, 68, 15, 3, true, new byte[] {0b1011, 0, 0, (byte) 0x80});
        assertThat(IntStream.range(0, 100).filter(ack::covers)).containsExactly(38, 66, 68, 69);
        cloves("ack", new Cloves(ack, null, List.of(), List.of(), List.of(), null));

        vectors.section("The asks.");
        for (Cloves.Ask ask : Cloves.Ask.values()) {
            cloves(
                    "ask " + ask.name().toLowerCase(Locale.ROOT),
                    new Cloves(null, ask, List.of(), List.of(), List.of(), null));
        }

        vectors.section("A list of one lease.");
        List<Lease> leases = List.of(vectors.lease());
        cloves("leases", new Cloves(null, null, leases, List.of(), List.of(), null));

        vectors.section("That lease, named as one that the sender has looked up.");
        List<Integer> known = List.of(ReplyLeases.shortId(leases.getFirst()));
        cloves("known leases", new Cloves(null, null, List.of(), known, List.of(), null));

        vectors.section("A message in two fragments.");
        int seq = vectors.number("seq", 7);
        var frame = new MessageFrame(
                vectors.number("deadline", Vectors.NOW + 45_000),
                new Message(vectors.input("data", 1_000), vectors.input("key", 4)));
        var joined = new WireWriter();
        for (int index = 0; index < 2; index++) {
            Fragment fragment = frame.fragment(seq, index);
            cloves("fragment " + index, new Cloves(null, null, List.of(), List.of(), List.of(fragment), null));
            joined.bytes(fragment.bytes());
        }
        assertSameFields(MessageFrame.read(joined.toBytes()), frame);

        vectors.section("An end with stream_closed, 3 receipts and 4 messages handed over.");
        var end = new Cloves.End(Reason.STREAM_CLOSED, 3, 4);
        cloves("end", new Cloves(null, null, List.of(), List.of(), List.of(), end));

        vectors.section("The ack, the ask \"once\", the leases, fragment 1 and the end in one datagram.");
        cloves("all cloves", new Cloves(ack, Cloves.Ask.ONCE, leases, List.of(), List.of(frame.fragment(seq, 1)), end));

        vectors.section("A notice with the nonce 5 and the effort 12, and the stamp 1,000.");
        cloves("notice", new Cloves(null, null, List.of(), List.of(), List.of(), null, new Renewal.Notice(5, 12)));
        cloves("stamp", new Cloves(null, null, List.of(), List.of(), List.of(), null, new Renewal.Stamp(1_000)));
        vectors.assertPublished();
    }

    private void cloves(String name, Cloves cloves) throws Malformed {
        assertSameFields(Cloves.read(new WireReader(vectors.hex(name, cloves.toBytes()))), cloves);
    }
}
