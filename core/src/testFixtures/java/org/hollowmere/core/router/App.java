package org.hollowmere.core.router;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Resolver;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.RestartTimers;
import org.hollowmere.core.tunnel.cell.Notice;
import org.hollowmere.core.tunnel.client.TraceTag;
import org.hollowmere.core.tunnel.client.Tunnels;
import org.hollowmere.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** An application that acknowledges everything at once, and a witness of what its destination does. */
public final class App implements Destination.Listener, Instruments.OfDestination {
    public final Seed keys;
    public final List<byte[]> received = new ArrayList<>();
    /** Of every build, from the guard out. */
    public final List<List<Contact>> paths = new ArrayList<>();
    /** Every floodfill that it has ever published to. */
    public final Set<Contact> replicas = new LinkedHashSet<>();

    /** Every gateway that it has sent to. */
    final Set<Endpoint> gateways = new LinkedHashSet<>();

    final List<LeaseSet> published = new ArrayList<>();
    final List<Long> announced = new ArrayList<>();
    final List<Long> deliveredAt = new ArrayList<>();
    final List<Outcome> failures = new ArrayList<>();
    public final List<Reason> failureReasons = new ArrayList<>();
    final List<Reason> closeReasons = new ArrayList<>();
    final Set<Stream> heardOn = new LinkedHashSet<>();
    final Set<Stream> openStreams = new LinkedHashSet<>();
    public final Set<Notice.Kind> notices = EnumSet.noneOf(Notice.Kind.class);
    final List<String> readers = new ArrayList<>();
    boolean acknowledges = true;
    int answersFromCache;
    int datagramsToGateways;
    int datagramsWithoutFragments;
    long lastSentAt;

    private final VirtualNetwork network;
    private final Map<Stream, byte[]> unsent = new HashMap<>();
    private @Nullable Destination destination;

    App(VirtualNetwork network, Seed keys) {
        this.network = network;
        this.keys = keys;
    }

    void use(Destination opened) {
        destination = opened;
    }

    public Destination destination() {
        return requireNonNull(destination);
    }

    /** Those that it publishes, if it does. */
    public Tunnels tunnels() {
        return ((HostedDestination) destination()).pools().getFirst();
    }

    /** Those of the streams that it has opened. */
    public Tunnels callingTunnels() {
        return ((HostedDestination) destination()).pools().getLast();
    }

    /** Outbound and inbound tunnels in use: those that it publishes, and then those that it calls through. */
    public List<Integer> tunnelCounts() {
        return List.of(
                tunnels().outbound().size(),
                tunnels().inbound().size(),
                callingTunnels().outbound().size(),
                callingTunnels().inbound().size());
    }

    public LeaseSet leaseSet() {
        return published.getLast();
    }

    public Stream connect(App peer) throws Refused {
        return destination().connect(peer.destination().address());
    }

    /** Sends a byte on a new stream, with the patience of a ping or a browser. */
    public void visit(Address address) throws Refused {
        Stream stream = destination().connect(address);
        stream.awaitRecordOnlyFor(RestartTimers.BRIEF_PATIENCE);
        sendWhenThereIsRoom(stream, new byte[1]);
    }

    /** What a new stream would be told of the peer. */
    LeaseSet resolve(App peer) {
        return resolve(peer, -1);
    }

    LeaseSet resolve(App peer, long newerThan) {
        var found = new ArrayList<LeaseSet>();
        destination().resolve(peer.destination().address(), newerThan, new Resolver.Answer() {
            @Override
            public void onFound(LeaseSet leaseSet) {
                found.add(leaseSet);
            }

            @Override
            public void onFailed(Reason reason) {
                destination().resolve(peer.destination().address(), newerThan, this);
            }
        });
        network.runUntil(() -> !found.isEmpty());
        return found.getFirst();
    }

    void sendWhenThereIsRoom(Stream stream, byte[] data) {
        unsent.put(stream, data);
        if (stream.hasRoomFor(data.length)) onRoom(stream);
    }

    /** Sends on a new stream, and says how long the receipt took. */
    public long tell(App peer, byte[] data) throws Refused {
        long start = network.now();
        int before = deliveredAt.size();
        connect(peer).send(new Message(data));
        network.runUntil(() -> deliveredAt.size() > before);
        return network.now() - start;
    }

    @Override
    public void onMessage(Stream stream, long seq, Message message, long deadline) {
        received.add(message.data());
        heardOn.add(stream);
        if (stream.reader() != null) readers.add(stream.reader());
        if (acknowledges) stream.ack(seq);
    }

    @Override
    public void onDelivered(Stream stream, long seq) {
        deliveredAt.add(network.now());
    }

    @Override
    public void onBuildStarted(int tunnel, boolean inbound, List<Contact> hops) {
        paths.add(hops);
    }

    @Override
    public void onSent(int tunnel, Contact to, boolean toGateway, int length, TraceTag tag) {
        lastSentAt = network.now();
        if (toGateway) gateways.add(to.endpoint());
        if (toGateway) datagramsToGateways++;
        if (tag.purpose() == TraceTag.Purpose.ACK) datagramsWithoutFragments++;
    }

    @Override
    public void onNotice(int tunnel, Notice notice, Contact from) {
        notices.add(notice.kind());
    }

    @Override
    public void onReplicas(List<Contact> floodfills) {
        replicas.addAll(floodfills);
    }

    @Override
    public void onPublishing(LeaseSet leaseSet) {
        published.add(leaseSet);
    }

    @Override
    public void onResolved(Address address, LeaseSet leaseSet, long requestedAt, boolean cached) {
        if (cached) answersFromCache++;
    }

    @Override
    public void onFailed(Stream stream, long seq, Outcome outcome, Reason reason) {
        failures.add(outcome);
        failureReasons.add(reason);
    }

    @Override
    public void onRoom(Stream stream) {
        byte[] data = unsent.remove(stream);
        try {
            if (data != null) stream.send(new Message(data));
        } catch (Refused refused) {
            throw new AssertionError(refused);
        }
    }

    @Override
    public void onClosed(Stream stream, Reason reason) {
        openStreams.remove(stream);
        closeReasons.add(reason);
    }

    @Override
    public void onReady() {}

    @Override
    public void onPublished(long version) {
        announced.add(version);
    }
}
