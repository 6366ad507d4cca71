package org.hollowmere.lab.history;

import static org.hollowmere.lab.history.HistoryWriter.NOBODY;
import static org.hollowmere.lab.history.HistoryWriter.bit;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.client.LookupObserver;
import org.hollowmere.core.router.Instruments;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.tunnel.cell.Notice;
import org.hollowmere.core.tunnel.client.TraceTag;
import org.hollowmere.lab.history.Exposures.Overlap;
import org.hollowmere.lab.history.Exposures.Part;
import org.hollowmere.lab.history.Kind.Role;
import org.jspecify.annotations.Nullable;

/** Records the tunnels, publications and lookups of one incarnation of a destination. */
final class DestinationRecorder implements Instruments.OfDestination {
    /** A tunnel may still be used, or named in a lease set, for a while after it has left service. */
    private static final long REMEMBER_MS = 90_000;

    /** Several replicas may acknowledge one round. */
    private static final long ROUND_MS = 4_000;

    private final int destination;
    private final HistoryWriter history;
    private final Names names;
    private final Timebase time;
    private final Runnable countDatagram;
    private final TrafficMeter meter;
    private final LookupObserver driver;
    private final Tracing tracing;
    private final List<Path> paths = new ArrayList<>(6);
    private final Exposures exposures = new Exposures();
    private long renewedAt = Long.MIN_VALUE;

    private static final class Path {
        final int tunnel;
        final int[] hops;
        long leaseId;
        long forgetAt = Long.MAX_VALUE;

        Path(int tunnel, int[] hops) {
            this.tunnel = tunnel;
            this.hops = hops;
        }
    }

    DestinationRecorder(
            int destination,
            HistoryWriter history,
            Names names,
            Timebase time,
            Runnable countDatagram,
            TrafficMeter meter,
            LookupObserver driver,
            Tracing tracing) {
        this.tracing = tracing;
        this.driver = driver;
        this.destination = destination;
        this.history = history;
        this.names = names;
        this.time = time;
        this.countDatagram = countDatagram;
        this.meter = meter;
    }

    @Override
    public void onNeeded() {
        history.add(Kind.NEEDED, destination, now());
    }

    @Override
    public void onBuildStarted(int tunnel, boolean inbound, List<Contact> contacts) {
        long now = now();
        paths.removeIf(path -> path.forgetAt < now);
        int[] hops = {NOBODY, NOBODY, NOBODY};
        for (int i = 0; i < contacts.size(); i++) {
            hops[i] = names.router(contacts.get(i).endpoint());
        }
        paths.add(new Path(tunnel, hops));
        history.add(Kind.BUILD_STARTED, destination, now, tunnel, bit(inbound), hops[0], hops[1], hops[2]);
    }

    @Override
    public void onBuildEnded(int tunnel, BuildResult result) {
        if (result != BuildResult.BUILT) paths.remove(path(tunnel));
        history.add(Kind.BUILD_ENDED, destination, now(), tunnel, result.ordinal());
    }

    @Override
    public void onInService(int tunnel, long leaseId) {
        Path path = path(tunnel);
        if (path != null) path.leaseId = leaseId;
        history.add(Kind.IN_SERVICE, destination, now(), tunnel);
    }

    @Override
    public void onOutOfService(int tunnel, Ending ending) {
        Path path = path(tunnel);
        if (path != null) path.forgetAt = now() + REMEMBER_MS;
        history.add(Kind.OUT_OF_SERVICE, destination, now(), tunnel, ending.ordinal());
    }

    /** An endpoint sees the lease that it delivers to, but a request to a floodfill is encrypted. */
    @Override
    public void onSent(int tunnel, Contact to, boolean toGateway, int length, TraceTag label) {
        countDatagram.run();
        if (tracing.onePairIn() > 0 && now() >= 0) trace(tunnel, to, label);
        meter.onDatagram(label.purpose(), length, toGateway ? 2 : 1);
        int[] hops = Objects.requireNonNull(path(tunnel), "a datagram in a tunnel that is long out of service").hops;
        var parts = new ArrayList<Part>(3);
        parts.add(new Part(hops[0], Role.FIRST_HOP, tunnel));
        parts.add(new Part(names.router(to.endpoint()), toGateway ? Role.GATEWAY : Role.FLOODFILL, tunnel));
        if (toGateway) parts.add(new Part(hops[2], Role.ENDPOINT, tunnel));
        Contact replica = label.passedTo();
        if (replica != null && !replica.id().equals(to.id()))
            parts.add(new Part(names.router(replica.endpoint()), Role.REPLICA, tunnel));
        for (Overlap overlap : exposures.add(label, parts, now())) {
            Part shown = overlap.shown();
            history.add(
                    Kind.LINKED,
                    destination,
                    now(),
                    label.purpose().ordinal(),
                    shown.router(),
                    overlap.firstHop().tunnel(),
                    shown.role().ordinal(),
                    shown.tunnel());
        }
    }

    private void trace(int tunnel, Contact to, TraceTag label) {
        int peer = label.owner() instanceof Stream stream ? names.destination(stream.peer()) : NOBODY;
        if (!tracing.everything() && (peer == NOBODY || !tracing.covers(destination, peer))) return;
        history.add(
                Kind.SENT,
                destination,
                now(),
                label.purpose().ordinal(),
                tunnel,
                names.router(to.endpoint()),
                peer,
                label.numbers().stream().min(Long::compare).orElse((long) NOBODY),
                label.passedTo() == null
                        ? NOBODY
                        : names.router(label.passedTo().endpoint()),
                label.replyTo() == null ? NOBODY : tunnelOf(label.replyTo()));
    }

    @Override
    public void onNotice(int tunnel, Notice notice, Contact from) {
        if (!tracing.everything() || now() < 0) return;
        int hop = names.router(from.endpoint());
        history.add(Kind.NOTICE, destination, now(), tunnel, notice.kind().ordinal(), hop, notice.waitMillis());
    }

    @Override
    public void onEmptyCell() {
        meter.onEmptyCell();
    }

    @Override
    public void onPublishing(LeaseSet leaseSet) {
        for (Lease lease : leaseSet.leases()) {
            long expires = lease.expiresAt() - time.unixZero();
            history.add(Kind.LEASE, destination, now(), leaseSet.version(), tunnelOf(lease), expires);
        }
    }

    @Override
    public void onAcknowledged() {
        if (now() < renewedAt + ROUND_MS) return;
        renewedAt = now();
        history.add(Kind.RENEWED, destination, renewedAt);
    }

    @Override
    public void onResolved(Address address, LeaseSet leaseSet, long requestedAt, boolean cached) {
        int target = names.destinationIn(address, leaseSet.slot());
        if (target == NOBODY) return;
        long firstExpiry = Long.MAX_VALUE;
        for (Lease lease : leaseSet.leases()) firstExpiry = Math.min(firstExpiry, lease.expiresAt() - time.unixZero());
        long took = since(requestedAt);
        history.add(Kind.RESOLVED, target, now(), destination, took, bit(cached), leaseSet.version(), firstExpiry);
    }

    @Override
    public void onNotFound(Address address, long requestedAt) {
        history.add(Kind.DENIED, destination, now(), names.destination(address), since(requestedAt));
    }

    /** Not history, but a driver needs it to find the hot destinations' floodfills. */
    @Override
    public void onReplicas(List<Contact> floodfills) {
        driver.onReplicas(floodfills);
    }

    private int tunnelOf(Lease lease) {
        for (Path path : paths) if (path.leaseId == lease.id()) return path.tunnel;
        return NOBODY;
    }

    private @Nullable Path path(int tunnel) {
        for (Path path : paths) if (path.tunnel == tunnel) return path;
        return null;
    }

    private long since(long monotonic) {
        return Math.max(0, now() - (monotonic - time.monotonicZero()));
    }

    private long now() {
        return time.now().getAsLong();
    }
}
