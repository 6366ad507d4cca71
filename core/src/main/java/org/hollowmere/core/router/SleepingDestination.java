package org.hollowmere.core.router;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.garlic.Readers;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.garlic.SlotSet;
import org.hollowmere.core.netdb.client.Aliases;
import org.hollowmere.core.netdb.client.Invitations;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.Timers;
import org.jspecify.annotations.Nullable;

/**
 * An unpublished address on a device that sleeps. It is hosted anew for each call that needs it. In between, its streams and lookups wait,
 * so no message is accepted whose 60 s could run out during a sleep.
 */
final class SleepingDestination implements Destination {
    /** Of streams, and of lookups, that wait for a call. More are refused. */
    static final int MAX_WAITING = 4_096;

    /** Time for a peer to answer a request that it has acknowledged, or for our application to follow one up. */
    private static final long QUIET_MILLIS = 3_000;

    interface Host {
        HostedDestination open(Listener listener) throws Refused;
    }

    private final Timers timers;
    private final Calls calls;
    private final Runnable onClosed;
    private final Host host;
    private final Address address;
    private final Listener listener;
    private final Set<SleepingStream> waitingStreams = new LinkedHashSet<>();
    private final Queue<Lookup> waitingLookups = new ArrayDeque<>(0);
    private final Invitations invitations = new Invitations();
    private @Nullable Call call;

    /** Whether the last call that hosted it had a use for it, as each has for the one that polls a mailbox. */
    private boolean wasUsed;

    private boolean closed;

    SleepingDestination(Timers timers, Calls calls, Host host, Address address, Listener listener, Runnable onClosed) {
        this.timers = timers;
        this.calls = calls;
        this.host = host;
        this.address = address;
        this.listener = listener;
        this.onClosed = onClosed;
        timers.defer(() -> {
            if (!closed) listener.onReady();
        });
    }

    @Override
    public Address address() {
        return address;
    }

    @Override
    public Stream connect(Address peer) throws Refused {
        if (closed) throw new Refused(Reason.STREAM_CLOSED);
        if (waitingStreams.size() >= MAX_WAITING) throw new Refused(Reason.NO_CAPACITY);
        var stream = new SleepingStream(this, peer);
        waitingStreams.add(stream);
        return stream;
    }

    /** The time for the answer counts from the next call. */
    @Override
    public void resolve(Address peer, long newerThan, Answer answer) {
        needTunnels();
        Call current = usableCall();
        if (current != null) current.start(new Lookup(peer, newerThan, answer));
        else if (closed || waitingLookups.size() >= MAX_WAITING) timers.defer(() -> answer.onFailed(Reason.NOT_READY));
        else waitingLookups.add(new Lookup(peer, newerThan, answer));
    }

    /** It takes requests at any time. */
    @Override
    public boolean isReady() {
        return !closed;
    }

    @Override
    public boolean lacksSafeRoute() {
        return call != null && call.hosted.lacksSafeRoute();
    }

    @Override
    public void takeSlot(Slot slot) {
        throw new UnsupportedOperationException("a device that sleeps publishes nothing");
    }

    @Override
    public void admitOnly(Readers readers) {
        throw new UnsupportedOperationException("a device that sleeps publishes nothing");
    }

    @Override
    public void useInvitation(SiteInvitation invitation) {
        invitations.add(invitation);
        if (call != null) call.hosted.useInvitation(invitation);
    }

    @Override
    public Aliases aliases() {
        throw new UnsupportedOperationException("aliases are for SAM, which a device that sleeps does not offer");
    }

    @Override
    public RouterStatus.OfDestination status() {
        RouterStatus.OfDestination now =
                call == null ? new RouterStatus.OfDestination(false, 0, 0, 0, false) : call.hosted.status();
        int waiting =
                (int) waitingStreams.stream().filter(SleepingStream::wantsRoom).count();
        return new RouterStatus.OfDestination(
                isReady(),
                now.inboundTunnels(),
                now.outboundTunnels(),
                now.streams() + waitingStreams.size(),
                false,
                SlotSet.NONE,
                now.waiting() + waiting,
                now.heldBackBy());
    }

    @Override
    public void close() {
        if (closed) return;
        closed = true;
        onClosed.run();
        if (call != null) call.hosted.close();
        call = null;
        List.copyOf(waitingStreams).forEach(stream -> stream.abort(Reason.STREAM_CLOSED));
        waitingLookups.forEach(lookup -> timers.defer(() -> lookup.answer.onFailed(Reason.NOT_READY)));
        waitingLookups.clear();
    }

    void onOnline() {
        if (wasUsed || !waitingLookups.isEmpty() || waitingStreams.stream().anyMatch(SleepingStream::wantsRoom))
            needTunnels();
        serveWaiting();
    }

    boolean isHosted() {
        return call != null;
    }

    /** A stream that has carried nothing waits for the next call. The others end. */
    void endCall() {
        if (call != null) call.end();
        call = null;
    }

    private void serveWaiting() {
        Call current = usableCall();
        if (current == null) return;
        while (!waitingLookups.isEmpty()) current.start(waitingLookups.remove());
        for (SleepingStream stream : List.copyOf(waitingStreams)) offerRoom(stream);
        for (SleepingStream stream : List.copyOf(current.streams.values())) offerRoom(stream);
    }

    boolean awaitsTunnels() {
        return call != null && !call.hasHadTunnels;
    }

    boolean awaitsOutcomes() {
        return call != null
                && (call.lookups > 0 || call.streams.values().stream().anyMatch(SleepingStream::awaitsOutcome));
    }

    boolean isTalking() {
        long now = timers.now();
        return call != null
                && (Math.max(call.readyAt, call.hosted.heardPeerAt()) > now - QUIET_MILLIS
                        || call.streams.values().stream().anyMatch(stream -> stream.isInUse(now)));
    }

    /** If it does not, it gets the tunnels for that as soon as it can. */
    boolean takesMessages() {
        needTunnels();
        return usableCall() != null;
    }

    /** Gives a waiting stream one of this call's. */
    Stream bind(SleepingStream waiting) throws Refused {
        Call current = usableCall();
        if (current == null) throw new Refused(Reason.NO_CAPACITY);
        Stream stream = current.hosted.connect(waiting.peer());
        waitingStreams.remove(waiting);
        wasUsed = true;
        current.streams.put(stream, waiting);
        return stream;
    }

    void onEndedWhileWaiting(SleepingStream stream, Reason reason) {
        waitingStreams.remove(stream);
        timers.defer(() -> listener.onClosed(stream, reason));
    }

    private void needTunnels() {
        if (call != null || closed || !calls.takesMessages()) return;
        try {
            call = new Call();
            wasUsed = false;
        } catch (Refused _) {
            // A busy destination has grown into its tunnels. The next call hosts all that wait before any can grow.
        }
    }

    private @Nullable Call usableCall() {
        return call != null && call.hasHadTunnels && calls.takesMessages() ? call : null;
    }

    private void offerRoom(SleepingStream stream) {
        if (stream.takeRoomWanted()) listener.onRoom(stream);
    }

    private record Lookup(Address peer, long newerThan, Answer answer) {}

    /** The destination as one call hosts it. */
    private final class Call implements Listener {
        final HostedDestination hosted;
        final Map<Stream, SleepingStream> streams = new LinkedHashMap<>();
        int lookups;
        long readyAt = Long.MIN_VALUE;
        boolean hasHadTunnels;
        boolean ended;

        Call() throws Refused {
            hosted = host.open(this);
            invitations.all().forEach(hosted::useInvitation);
        }

        void start(Lookup lookup) {
            lookups++;
            hosted.resolve(lookup.peer, lookup.newerThan, new Answer() {
                @Override
                public @Nullable SiteInvitation invitation() {
                    return lookup.answer.invitation();
                }

                @Override
                public boolean givesUpEarly() {
                    return lookup.answer.givesUpEarly();
                }

                @Override
                public boolean isUrgent() {
                    return lookup.answer.isUrgent();
                }

                @Override
                public void onFound(LeaseSet leaseSet) {
                    lookups--;
                    lookup.answer.onFound(leaseSet);
                }

                @Override
                public void onFailed(Reason reason) {
                    lookups--;
                    lookup.answer.onFailed(reason);
                }
            });
        }

        void end() {
            ended = true;
            streams.values().removeIf(stream -> stream.unbindIfUnused() && waitingStreams.add(stream));
            hosted.close();
        }

        @Override
        public void onReady() {
            hasHadTunnels = true;
            readyAt = timers.now();
            serveWaiting();
        }

        @Override
        public void onPublished(long version) {}

        /** Nobody can open a stream to an address that has published no prekey. */
        @Override
        public void onMessage(Stream stream, long seq, Message message, long deadline) {
            SleepingStream own = streams.get(stream);
            if (own == null) return;
            own.onHandedOver(seq, deadline);
            listener.onMessage(own, seq, message, deadline);
        }

        @Override
        public void onDelivered(Stream stream, long seq) {
            listener.onDelivered(settle(stream), seq);
        }

        @Override
        public void onFailed(Stream stream, long seq, Outcome outcome, Reason reason) {
            listener.onFailed(settle(stream), seq, outcome, reason);
        }

        @Override
        public void onRoom(Stream stream) {
            SleepingStream own = streams.get(stream);
            if (own != null) offerRoom(own);
        }

        /** Applications take STREAM_CLOSED for the peer's doing. */
        @Override
        public void onClosed(Stream stream, Reason reason) {
            SleepingStream own = streams.remove(stream);
            if (own == null) return;
            own.onClosed();
            listener.onClosed(own, ended && reason == Reason.STREAM_CLOSED ? Reason.NOT_READY : reason);
        }

        private SleepingStream settle(Stream stream) {
            SleepingStream own = Objects.requireNonNull(streams.get(stream));
            own.onOutcome();
            return own;
        }
    }
}
