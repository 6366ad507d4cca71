package org.hollowmere.core.netdb.membership;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.LinkListener;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.link.ZeroRttKey;
import org.hollowmere.core.netdb.membership.rpc.PeerRpc;
import org.hollowmere.core.netdb.membership.rpc.SignedCall;
import org.hollowmere.core.netdb.membership.server.DialBackServer;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.FreshnessSignature;
import org.hollowmere.core.netdb.record.LeaseRecord;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.NetDbRequest;
import org.hollowmere.core.netdb.record.RequestEnvelope;
import org.hollowmere.core.netdb.record.ReturnAddress;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.BuildRecord;
import org.hollowmere.core.tunnel.cell.BuildReply;
import org.hollowmere.core.tunnel.cell.BuildRequest;
import org.hollowmere.core.tunnel.cell.CellFormat;
import org.hollowmere.core.tunnel.cell.DeliveryInstruction;
import org.hollowmere.core.tunnel.cell.HopCipher;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.tunnel.cell.Onion;
import org.hollowmere.core.tunnel.cell.RateClass;
import org.hollowmere.core.tunnel.cell.TunnelFrame;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The attacks of {@link AmplificationTest} on a real floodfill, for {@code verify/harness}, which counts the packets.
 * Arguments: the attack, the floodfill's contact card, our own IP address, and those that it should be made to send to.
 */
public final class RealMisdirection implements LinkListener, NetworkTime {
    private static final int BYSTANDER_PORT = 53;
    private static final int ROUNDS = 30;
    private static final long ROUND_MILLIS = 500;

    private final Crypto crypto = new SodiumCrypto();
    private final Timers timers = new Timers(now());
    private final Environment env = new Environment(crypto, new SplittableRandom(), timers, this);
    private final DatagramChannel socket = DatagramChannel.open();
    private final Contact victim;
    private final Links links;

    private byte[] buildSecret = new byte[0];
    private byte[] buildKey = new byte[0];
    private long hopId;
    private @Nullable HopCipher endpointCipher;

    private RealMisdirection(String card, String ownAddress) throws IOException, Malformed {
        victim = RouterInfo.parse(card, crypto).contact();
        socket.bind(new InetSocketAddress(ownAddress, 0)).configureBlocking(false);
        links = new Links(env, Internet.PUBLIC, Seed.generate(env.random()), 100_000, this::sendPacket, this);
    }

    public static void main(String[] args) throws Exception {
        var attacker = new RealMisdirection(args[1], args[2]);
        List<String> targets = Stream.of(args).skip(3).toList();
        for (int round = 0; round < ROUNDS; round++) {
            byte[] address =
                    InetAddress.ofLiteral(targets.get(round % targets.size())).getAddress();
            attacker.attack(args[0], Endpoint.of(address, BYSTANDER_PORT));
            attacker.run(ROUND_MILLIS);
        }
        attacker.run(5_000);
    }

    private void attack(String how, Endpoint target) throws IOException, Malformed {
        byte[] secret = env.randomKey();
        Crypto.Signer signer = crypto.signer(secret);
        var named =
                new Contact(new RouterId(signer.publicKey()), target, new ZeroRttKey(crypto.agreementPublic(secret)));
        switch (how) {
            case "builds" -> build(named);
            case "datagrams" -> deliver(named);
            case "replies" -> lookUp(signer, named);
            case "probes" -> send(DialBackServer.probe(target, env.random().nextLong()));
            case "calls" -> {
                var call = new SignedCall(env.random().nextLong(), NetDbFrame.PING, new byte[0]);
                send(PeerRpc.frame(NetDbFrame.FORWARD, call.id(), call.requestFor(named)));
            }
            case "announcements" ->
                announce(RouterInfo.issue(signer, named, FloodfillPolicy.ALWAYS, 8_000, now(), crypto));
            default -> throw new IllegalArgumentException("no such attack");
        }
    }

    private void build(@Nullable Contact next) throws Malformed {
        buildSecret = env.randomKey();
        hopId = env.random().nextLong();
        var order = new BuildRecord(false, RateClass.CHAT, now() / 60_000, next);
        Onion.Layer layer = BuildRequest.layer(crypto, buildSecret, victim.id(), order);
        buildKey = layer.key();
        byte[] request = Onion.wrap(crypto, Collections.nCopies(Onion.HOPS, layer), new byte[0]);
        send(TunnelFrame.start(TunnelFrame.BUILD, hopId).bytes(request).toBytes());
    }

    /** The victim is the endpoint of a tunnel of one hop. */
    private void deliver(Contact to) throws IOException, Malformed {
        if (endpointCipher == null) {
            build(null);
            run(ROUND_MILLIS);
        }
        if (endpointCipher == null) return;
        byte[] instruction = new DeliveryInstruction(to, DeliveryInstruction.TO_FLOODFILL, new byte[900]).toBytes();
        byte[] cell = new byte[CellFormat.MAX_SIZE];
        System.arraycopy(instruction, 0, cell, HopCipher.OUTWARD_PAYLOAD_AT, instruction.length);
        Onion.Layer layer = endpointCipher.outwardLayer();
        crypto.seal(
                layer.key(), layer.nonce(), cell, 0, 0, HopCipher.OUTWARD_PAYLOAD_AT + CellFormat.OUTWARD.maxPayload());
        System.arraycopy(layer.clear(), 0, cell, cell.length - layer.clear().length, layer.clear().length);
        send(TunnelFrame.start(TunnelFrame.CELL, hopId).bytes(cell).toBytes());
    }

    /** Stores the longest record, and asks for it many times. */
    private void lookUp(Crypto.Signer owner, Contact gateway) throws Malformed {
        byte[] ciphertext = new byte[LeaseRecord.MAX_CIPHERTEXT];
        var record =
                new LeaseRecord(FreshnessSignature.make(owner, Slot.SOLE, 1, now(), ciphertext, crypto), ciphertext);
        post(new NetDbRequest.Store(record, null));
        long replica = new FloodfillTable(Internet.PUBLIC).position(victim.endpoint());
        var replyTo = new ReturnAddress(new Lease(gateway, 1, 0), env.randomKey());
        for (int i = 0; i < 10; i++)
            post(new NetDbRequest.Lookup(record.freshness().key(), replica, replyTo));
    }

    private void post(NetDbRequest request) throws Malformed {
        for (byte[] part : new RequestEnvelope(env, victim.id()).seal(request.toBytes()))
            send(NetDbFrame.of(NetDbFrame.POST, part));
    }

    private void announce(RouterInfo invented) {
        byte[] question = new MembershipSync.Question(0, new int[1], false, true, invented.toBytes()).toBytes();
        send(new WireWriter().u8(NetDbFrame.SYNC).i64(0).bytes(question).toBytes());
        send(NetDbFrame.of(NetDbFrame.REGISTER, invented.toBytes()));
    }

    private void send(byte[] frame) {
        requireNonNull(links.dial(victim)).send(frame);
    }

    @Override
    public void onFrame(Link link, byte[] buffer, int offset, int length) throws Malformed {
        var in = new WireReader(buffer, offset, length);
        if (in.u8() != TunnelFrame.ANSWER || in.i64() != hopId) return;
        if (BuildReply.unwrap(crypto, buildKey, in.rest()) instanceof BuildReply.Accepted accepted) {
            byte[] shared = crypto.agree(buildSecret, accepted.ephemeral());
            endpointCipher = new HopCipher(crypto, buildKey, shared, RateClass.CHAT);
        }
    }

    private void run(long millis) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(2048);
        for (long end = now() + millis; now() < end; LockSupport.parkNanos(5_000_000)) {
            timers.advance(now());
            while (socket.receive(buffer.clear()) instanceof InetSocketAddress from)
                links.receive(
                        Endpoint.of(from.getAddress().getAddress(), from.getPort()), buffer.array(), buffer.position());
            timers.run();
        }
    }

    private void sendPacket(Endpoint to, byte[] packet, int length) {
        try {
            var address = new InetSocketAddress(InetAddress.getByAddress(to.revealAddress()), to.port());
            socket.send(ByteBuffer.wrap(packet, 0, length), address);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void onClosed(Link link, boolean failed) {}

    @Override
    public boolean isSynchronised() {
        return true;
    }

    @Override
    public long now() {
        return System.currentTimeMillis();
    }
}
