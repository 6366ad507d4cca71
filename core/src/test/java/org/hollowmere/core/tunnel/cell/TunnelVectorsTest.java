package org.hollowmere.core.tunnel.cell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.core.Vectors.assertSameFields;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.hollowmere.core.Vectors;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.ZeroRttKey;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.junit.jupiter.api.Test;

/** Builds one tunnel, and sends cells and a notice through it. Hop 1 is the guard. */
class TunnelVectorsTest {
    private final Vectors vectors = new Vectors("tunnels");
    private final Crypto crypto = vectors.env().crypto();
    private final List<Hop> hops = new ArrayList<>();

    private record Hop(String name, Seed seed, Contact contact, byte[] ownerSecret, byte[] hopSecret) {}

    @Test
    void writesAndReadsThePublishedVectors() throws Exception {
        vectors.section("The three hops, from the guard out. The owner draws e, and the hop draws f.");
        for (int number = 1; number <= Onion.HOPS; number++) {
            String name = "hop " + number;
            Seed seed = vectors.seed(name);
            hops.add(new Hop(
                    name,
                    seed,
                    vectors.contact(name, seed, number),
                    vectors.input(name + " e secret", Crypto.KEY),
                    vectors.input(name + " f secret", Crypto.KEY)));
        }
        List<byte[]> buildKeys = buildRequest();
        buildReply(buildKeys);
        otherReplies(buildKeys.getFirst());
        byte[] instructions = deliveryInstructions();
        outwardCell(ciphers(buildKeys), ciphers(buildKeys), instructions);
        inward(ciphers(buildKeys), ciphers(buildKeys));
        long hopId = plainFrames();
        wholeFrames(hopId);
        vectors.assertPublished();
    }

    private List<byte[]> buildRequest() throws Malformed {
        vectors.section("The body of BUILD on each link, for an inbound tunnel of class 1.");
        long minute = vectors.number("minute", Vectors.NOW / 60_000);
        var records = new ArrayList<BuildRecord>();
        var layers = new ArrayList<Onion.Layer>();
        for (Hop hop : hops) {
            Contact next = hop == hops.getLast()
                    ? null
                    : hops.get(layers.size() + 1).contact.withoutZeroRttKey();
            records.add(new BuildRecord(true, RateClass.BUSY, minute, next));
            layers.add(BuildRequest.layer(crypto, hop.ownerSecret, hop.contact.id(), records.getLast()));
            vectors.hex(hop.name + " build record", records.getLast().toBytes());
            vectors.hex(hop.name + " build key", layers.getLast().key());
        }
        byte[] message = Onion.wrap(crypto, layers, new byte[0]);
        for (Hop hop : hops) {
            var in = new WireReader(vectors.hex("build to " + hop.name, message));
            BuildRequest request = BuildRequest.open(crypto, crypto.agreementSecretOf(hop.seed.reveal()), in);
            assertThat(request.record()).isEqualTo(records.removeFirst());
            message = request.onward();
        }
        return layers.stream().map(Onion.Layer::key).toList();
    }

    private void buildReply(List<byte[]> buildKeys) throws Malformed {
        vectors.section("The body of ANSWER on each link. All accept, and each gives the 0-RTT key of its contact.");
        var replies = new ArrayList<BuildReply>();
        byte[] message = new byte[BuildReply.SIZE];
        for (Hop hop : hops.reversed()) {
            replies.addFirst(new BuildReply.Accepted(
                    crypto.agreementPublic(hop.hopSecret),
                    vectors.id(hop.name + " lease id"),
                    Objects.requireNonNull(hop.contact.zeroRttKey()),
                    BuildReply.Room.AMPLE));
            vectors.willDraw(hop.name + " salt", BuildReply.SALT);
            message = vectors.hex(
                    "answer from " + hop.name,
                    replies.getFirst().wrap(crypto, vectors.env().random(), buildKeys.get(hops.indexOf(hop)), message));
        }
        for (byte[] key : buildKeys) assertSameFields(BuildReply.unwrap(crypto, key, message), replies.removeFirst());
    }

    private void otherReplies(byte[] buildKey) throws Malformed {
        vectors.section("Other answers from hop 1, with zeros as `further`. The refusal is for quota, for 10 s.\n"
                + "The answer while shedding load has the same fields as hop 1's above, but lease id 1.");
        Hop guard = hops.getFirst();
        ZeroRttKey zeroRttKey = Objects.requireNonNull(guard.contact.zeroRttKey());
        reply("refused", buildKey, new BuildReply.Refused(BuildRefusal.QUOTA, 10));
        reply("next declined", buildKey, new BuildReply.NextDeclined());
        reply("next unreachable", buildKey, new BuildReply.NextUnreachable());
        reply(
                "shedding",
                buildKey,
                new BuildReply.Accepted(
                        crypto.agreementPublic(guard.hopSecret), 1, zeroRttKey, BuildReply.Room.SHEDDING));
    }

    private void reply(String name, byte[] buildKey, BuildReply reply) throws Malformed {
        vectors.willDraw(name + " salt", BuildReply.SALT);
        byte[] message = reply.wrap(crypto, vectors.env().random(), buildKey, new byte[BuildReply.SIZE]);
        assertSameFields(BuildReply.unwrap(crypto, buildKey, vectors.hex(name + " answer", message)), reply);
    }

    /** Returns the first instruction. */
    private byte[] deliveryInstructions() throws Malformed {
        vectors.section("A lease, the delivery instructions, and the frame that an endpoint sends for each.\n"
                + "The gateway's contact also serves as the floodfill's.");
        Lease lease = vectors.lease();
        assertThat(Lease.read(new WireReader(vectors.hex("lease", lease::write))))
                .isEqualTo(lease);
        vectors.hex("NACK target", lease.nackTarget(crypto));
        byte[] datagram = vectors.input("datagram", 24);
        byte[] small = vectors.input("128-byte datagram", CellFormat.SMALL_DATAGRAM);
        List<DeliveryInstruction> instructions = List.of(
                new DeliveryInstruction(lease.gateway(), lease.id(), datagram),
                new DeliveryInstruction(lease.gateway(), DeliveryInstruction.TO_FLOODFILL, datagram),
                new DeliveryInstruction(lease.gateway(), lease.id(), small),
                new DeliveryInstruction(lease.gateway(), lease.id(), small));
        var encoder = new InstructionEncoder(RateClass.CHAT);
        var decoder = new InstructionDecoder(RateClass.CHAT);
        for (DeliveryInstruction instruction : instructions) {
            byte[] bytes = encoder.encode(instruction, instruction.target(crypto), true, 0);
            vectors.hex("instruction " + bytes[0], bytes);
            vectors.hex("frame for instruction " + bytes[0], instruction.frame());
            assertSameFields(decoder.decode(new WireReader(bytes)).deliveries().getFirst(), instruction);
        }
        var request = new DeliveryInstruction(
                lease.gateway().withoutZeroRttKey(),
                DeliveryInstruction.TO_FLOODFILL,
                vectors.input("48-byte request", 48));
        for (long now : new long[] {0, InstructionEncoder.IDLE_MILLIS}) {
            byte[] bytes = encoder.encode(request, request.target(crypto), false, now);
            vectors.hex("instruction " + bytes[0], bytes);
            assertSameFields(decoder.decode(new WireReader(bytes)).deliveries().getFirst(), request);
        }
        return instructions.getFirst().toBytes();
    }

    private void outwardCell(List<HopCipher> owner, List<HopCipher> relays, byte[] instructions) {
        vectors.section("The first outward cell under these hops' keys, on each link. It holds instruction 1.");
        byte[] payload = Arrays.copyOf(instructions, CellFormat.OUTWARD.payloadFor(instructions.length));
        List<Onion.Layer> layers = owner.stream().map(HopCipher::outwardLayer).toList();
        for (int i = 0; i < Onion.HOPS; i++) {
            vectors.hex(hops.get(i).name + " hop key", layers.get(i).key());
            vectors.number(hops.get(i).name + " first number", layers.get(i).nonce());
        }
        byte[] cell = Onion.wrap(crypto, layers, vectors.hex("outward payload", payload));
        byte[] peeled = cell;
        for (int i = 0; i < Onion.HOPS; i++) {
            peeled = vectors.hex("cell to " + hops.get(i).name, cell);
            assertThat(relays.get(i).peel(peeled, 0, peeled.length)).isTrue();
            relays.get(i).passOutward(peeled, 0, peeled.length, cell, 0);
        }
        assertThat(slice(peeled, HopCipher.OUTWARD_PAYLOAD_AT, payload.length)).isEqualTo(payload);
    }

    private void inward(List<HopCipher> owner, List<HopCipher> relays) throws Malformed {
        vectors.section("The first inward cell, on each link.");
        byte[] datagram =
                new WireWriter().blob(vectors.input("inward datagram", 24)).toBytes();
        byte[] payload =
                vectors.hex("inward payload", Arrays.copyOf(datagram, CellFormat.INWARD.payloadFor(datagram.length)));
        byte[] cell = new WireWriter()
                .zeros(HopCipher.INWARD_PAYLOAD_AT)
                .bytes(payload)
                .zeros(Crypto.TAG)
                .toBytes();
        relays.getLast().startInward(cell, 0, cell.length);
        assertThat(carryInward("cell", cell, owner, relays)).isEqualTo(payload);

        vectors.section(
                "After that cell, hop 2 sends the notice \"congested\" with a wait of 250 ms. The body on each link.");
        Notice notice = Notice.congested(250);
        byte[] body = slice(notice.frame(0, relays.get(1)), TunnelFrame.HEADER, Notice.SIZE);
        assertThat(Notice.read(new WireReader(carryInward("notice", body, owner, relays.subList(0, 2)))))
                .isEqualTo(notice);
    }

    /** Takes what the last of the relays has started to the owner, and returns the payload that the owner reads. */
    private byte[] carryInward(String name, byte[] body, List<HopCipher> owner, List<HopCipher> relays) {
        int origin = relays.size() - 1;
        for (int i = origin; i >= 0; i--) {
            if (i < origin) relays.get(i).passInward(body, 0, body.length, body, 0);
            vectors.hex(name + " from " + hops.get(i).name, body);
        }
        int number = 0;
        for (int i = 0; i <= origin; i++) number = owner.get(i).unmask(body, 0, body.length);
        assertThat(owner.get(origin).openInward(number, body, 0, body.length)).isTrue();
        return slice(body, HopCipher.INWARD_PAYLOAD_AT, body.length - HopCipher.INWARD_OVERHEAD);
    }

    private long plainFrames() {
        vectors.section(
                "Frames that have no cryptography of their own. The NACK says \"busy\", with a wait of 700 ms.");
        long hopId = vectors.id("hop id");
        vectors.hex("DECLINE", TunnelFrame.bare(TunnelFrame.DECLINE, hopId));
        vectors.hex("ECHO", TunnelFrame.bare(TunnelFrame.ECHO, hopId));
        vectors.hex("CLOSE", TunnelFrame.bare(TunnelFrame.CLOSE, hopId));
        vectors.hex("NACK", TunnelFrame.nack(vectors.id("start of the refused datagram"), Nack.BUSY, 700));
        vectors.hex("KEEPALIVE", TunnelFrame.bare(TunnelFrame.KEEPALIVE, 0));
        credit(hopId);
        return hopId;
    }

    private void wholeFrames(long hopId) {
        vectors.section("Whole frames with that hop id and bodies from above: the build to hop 1, its answer, and the\n"
                + "cell to it. The inward NOTICE is the notice from hop 2.");
        vectors.hex("BUILD", frame(TunnelFrame.BUILD, hopId, "build to hop 1"));
        vectors.hex("ANSWER", frame(TunnelFrame.ANSWER, hopId, "answer from hop 1"));
        sendCell(hopId, vectors.listed("cell to hop 1"));
        vectors.hex("inward NOTICE", frame(TunnelFrame.NOTICE, hopId, "notice from hop 2"));
        vectors.hex("outward NOTICE", TunnelFrame.bare(TunnelFrame.NOTICE, hopId));
    }

    private void sendCell(long hopId, byte[] cell) {
        Timers timers = vectors.env().timers();
        var listener = (CellSender.Listener) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {CellSender.Listener.class}, (_, _, _) -> null);
        byte[] frame = new WireWriter().zeros(TunnelFrame.HEADER).bytes(cell).toBytes();
        new CellSender(timers, vectors.link("CELL"), hopId, RateClass.BUSY, CellPriority.own(timers, () -> 0), listener)
                .send(frame, 0, frame.length);
    }

    private byte[] frame(int type, long hopId, String body) {
        return TunnelFrame.start(type, hopId).bytes(vectors.listed(body)).toBytes();
    }

    private void credit(long hopId) {
        var sent = new ArrayList<byte[]>();
        InvocationHandler recorder = (_, method, arguments) ->
                method.getName().equals("roundTripMillis") ? (Object) 100 : sent.add((byte[]) arguments[0]);
        var link = (Link) Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Link.class}, recorder);
        var window = new CreditWindow(vectors.env().timers(), link, hopId, RateClass.CHAT, () -> 8_000);
        while (sent.isEmpty() && window.admit()) window.onDeparted();
        vectors.section("The first CREDIT, whose limit is 129 cells.");
        vectors.hex("CREDIT", sent.getFirst());
    }

    private List<HopCipher> ciphers(List<byte[]> buildKeys) throws Malformed {
        var ciphers = new ArrayList<HopCipher>();
        for (Hop hop : hops) {
            byte[] shared = crypto.agree(hop.ownerSecret, crypto.agreementPublic(hop.hopSecret));
            ciphers.add(new HopCipher(crypto, buildKeys.get(ciphers.size()), shared, RateClass.BUSY));
        }
        return ciphers;
    }

    private static byte[] slice(byte[] bytes, int at, int length) {
        return Arrays.copyOfRange(bytes, at, at + length);
    }
}
