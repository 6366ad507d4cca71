package org.hollowmere.core.link;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Link.Priority;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/** One router's links on a test {@link Network}. Its frames are a number, repeated to fill them. */
final class Node implements LinkListener, NetworkTime {
    /** The longest that fits behind an initiation. */
    static final int ZERO_RTT_FRAME = 1109;

    Endpoint endpoint;
    final Seed seed;
    final ArrayDeque<Network.Packet> socket = new ArrayDeque<>();
    final List<Integer> received = new ArrayList<>();
    final List<Boolean> closings = new ArrayList<>();
    final List<Boolean> suspicions = new ArrayList<>();
    final Line uplink;
    final Line downlink = new Line(Integer.MAX_VALUE);
    Links links;

    /** It takes effect at the next restart. */
    Crypto crypto;

    boolean frozen;
    boolean sure = true;
    long clockError;

    private final Network network;
    private final int upKbit;
    private Timers timers;
    private @Nullable Link lastHeardOn;

    Node(Network network, Endpoint endpoint, Seed seed, int upKbit) {
        this.network = network;
        this.endpoint = endpoint;
        this.seed = seed;
        this.upKbit = upKbit;
        crypto = network.crypto;
        uplink = new Line(upKbit);
        restart();
    }

    void restart() {
        timers = new Timers(network.now);
        links = new Links(
                new Environment(crypto, network.random.split(), timers, this, network.memory),
                Internet.TESTNET,
                seed,
                upKbit,
                (to, packet, length) -> network.send(this, to, packet, length),
                this);
    }

    Contact contact() {
        return new Contact(links.id(), endpoint, links.zeroRttKey());
    }

    Link dial(Node other) {
        return dial(other.contact());
    }

    Link dial(Contact contact) {
        timers.advance(network.now);
        return requireNonNull(links.dialPrompted(contact));
    }

    /** As a router dials a floodfill of its own choice, which may make it a reflector. */
    Link choose(Node other) {
        timers.advance(network.now);
        return requireNonNull(links.dial(other.contact()));
    }

    /** A link whose handshake is over. */
    Link connect(Node other) {
        Link link = dial(other);
        network.run(1_000);
        return link;
    }

    Link lastHeardOn() {
        return requireNonNull(lastHeardOn);
    }

    long counter(String name) {
        Map<String, Long> counters = new HashMap<>();
        links.addCounters(counters);
        return requireNonNull(counters.get(name));
    }

    static byte[] frame(int number, int length) {
        byte[] frame = new byte[length];
        for (int at = 0; at + Integer.BYTES <= length; at += Integer.BYTES) Bytes.putI32(frame, at, number);
        return frame;
    }

    /** Sends frames that nearly fill a packet, numbered from {@code from} up to but not including {@code to}. */
    static void send(Link link, int from, int to, Priority priority) {
        for (int i = from; i < to; i++) link.send(frame(i, ZERO_RTT_FRAME), 0, ZERO_RTT_FRAME, priority, null);
    }

    void turn() {
        if (frozen) return;
        timers.advance(network.now);
        while (!socket.isEmpty()) {
            Network.Packet packet = socket.remove();
            links.receive(packet.from(), packet.bytes().clone(), packet.bytes().length);
        }
        timers.run();
    }

    @Override
    public void onFrame(Link link, byte[] buffer, int offset, int length) throws Malformed {
        if (length < Integer.BYTES) throw new Malformed("no number");
        int number = Bytes.i32(buffer, offset);
        for (int at = 0; at + Integer.BYTES <= length; at += Integer.BYTES) {
            if (Bytes.i32(buffer, offset + at) != number) throw new AssertionError("a frame was changed");
        }
        received.add(number);
        lastHeardOn = link;
    }

    @Override
    public void onSuspected(Link link) {
        suspicions.add(true);
    }

    @Override
    public void onRecovered(Link link) {
        suspicions.add(false);
    }

    @Override
    public void onClosed(Link link, boolean failed) {
        closings.add(failed);
    }

    @Override
    public boolean isSynchronised() {
        return sure;
    }

    @Override
    public long now() {
        return 1_800_000_000_000L + network.now + clockError;
    }
}
