package org.hollowmere.node.bridge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.hollowmere.core.backup.BackupFormat;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.link.NoiseChannel;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.fuzz.ClearCrypto;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;

/**
 * A bridge's clients, and anyone who can send to its ports: hellos, records and answers to its probes. A client reads
 * records with the same code. An endpoint that has sent nothing must get nothing but the bridge's own initiations.
 */
public final class BridgeTarget implements Target {
    private static final Endpoint[] ENDPOINTS = {
        Endpoint.ipv4(0x2c000001, 7470),
        Endpoint.ipv4(0x2c010001, 53),
        Endpoint.ipv4(0x7f000001, 7470),
        new Endpoint(0x2a00L << 48, 1, 7470)
    };

    private final Crypto crypto = new ClearCrypto();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Timers timers = new Timers(0);
    private final byte[] secret = new byte[Crypto.KEY];
    private final List<Client> clients = new ArrayList<>();
    private final List<Port> ports = new ArrayList<>();
    private final Set<Endpoint> haveSpoken = new HashSet<>();
    private final Bridge bridge = new Bridge(
            new Bridge.Parts(timers, crypto, random, Internet.PUBLIC, this::open), secret, BridgeLimits.of(10_000));

    @Override
    public void run(Input in) throws Malformed {
        while (in.hasMore()) {
            switch (in.below(7)) {
                case 0 -> connect(in);
                case 1 -> {
                    var _ = bridge.admit(in.chunk(127), null);
                }
                case 2 -> sendRecord(in, in.chunk(255));
                case 3 -> sendRecord(in, new BridgeRecord(in.u8(), in.flag(), List.of(parcel(in))).toBytes(0));
                case 4 -> sendPacket(in);
                case 5 -> {
                    if (!clients.isEmpty())
                        clients.get(in.below(clients.size())).hangUp();
                }
                default -> timers.advance(timers.now() + in.pause());
            }
            timers.run();
        }
    }

    private void connect(Input in) throws Malformed {
        byte[] payload = in.flag() ? in.chunk(63) : new Hello(token(in), token(in)).toBytes();
        var dial = new NoiseChannel.Dial(crypto, random, crypto.agreementPublic(secret), payload);
        var visit = bridge.admit(dial.message(), in.flag() ? in.oneOf(ENDPOINTS) : null);
        if (visit.isEmpty()) return;
        var client = new Client();
        client.listener = visit.get().apply(client);
        client.channel = dial.finish(client.first);
        clients.add(client);
    }

    private void sendRecord(Input in, byte[] plain) {
        if (clients.isEmpty()) return;
        Client client = clients.get(in.below(clients.size()));
        try {
            if (client.open) client.listener.onMessage(client.channel.seal(plain));
        } catch (Malformed _) {
            client.hangUp();
        }
    }

    /** It may start like the last packet that left that port, as an answer would. */
    private void sendPacket(Input in) {
        if (ports.isEmpty()) return;
        Port port = ports.get(in.below(ports.size()));
        Endpoint from = in.oneOf(ENDPOINTS);
        byte[] packet = packet(in);
        if (in.flag() && packet.length > 9) System.arraycopy(port.last, 1, packet, 1, 8);
        haveSpoken.add(from);
        port.receiver.accept(from, packet);
    }

    private static Parcel parcel(Input in) {
        return new Parcel(
                in.oneOf(ENDPOINTS), in.flag() ? new RouterId(Arrays.copyOf(token(in), 32)) : null, packet(in));
    }

    private static byte[] packet(Input in) {
        return Arrays.copyOf(in.chunk(15), in.oneOf(new Integer[] {0, 1, 25, 58, 89, 1_232, 1_233}));
    }

    private static byte[] token(Input in) {
        return Arrays.copyOf(new byte[] {(byte) in.below(32)}, Hello.TOKEN);
    }

    private UdpPort open(int preferred, BiConsumer<Endpoint, byte[]> receiver) {
        ports.add(new Port(receiver));
        return ports.getLast();
    }

    private final class Port implements UdpPort {
        final BiConsumer<Endpoint, byte[]> receiver;
        byte[] last = new byte[9];

        Port(BiConsumer<Endpoint, byte[]> receiver) {
            this.receiver = receiver;
        }

        @Override
        public void send(Endpoint to, byte[] packet, int length) {
            if (!Internet.PUBLIC.mayDial(to)) throw new AssertionError("a packet for a private address");
            if (!Links.isFromDialler(packet) && !BackupFormat.isRequest(packet, length))
                throw new AssertionError("a packet of a kind that no client sends");
            // A client's packets here are mostly zeros, and the bridge's own have a random key.
            boolean isProbe = length == 89 && !Arrays.equals(packet, 16, 32, new byte[16], 0, 16);
            if (!isProbe && !haveSpoken.contains(to)) throw new AssertionError("a client's bytes for a bystander");
            last = Arrays.copyOf(packet, 9);
        }

        @Override
        public void close() {
            ports.remove(this);
        }
    }

    @SuppressWarnings("NullAway.Init") // It is filled in as it connects.
    private static final class Client implements Connection {
        byte[] first = {};
        Listener listener;
        NoiseChannel channel;
        boolean open = true;

        void hangUp() {
            boolean wasOpen = open;
            open = false;
            if (wasOpen) listener.onClosed("it hung up");
        }

        @Override
        public void send(byte[] message) {
            if (message.length > BridgeRecord.MAX_SIZE) throw new AssertionError("a record that no client would take");
            if (first.length == 0) first = message;
        }

        @Override
        public boolean isWritable() {
            return open;
        }

        @Override
        public void close() {
            open = false;
        }
    }
}
