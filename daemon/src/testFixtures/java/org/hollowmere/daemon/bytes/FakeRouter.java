package org.hollowmere.daemon.bytes;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.garlic.PreKey;
import org.hollowmere.core.garlic.Readers;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.netdb.client.Aliases;
import org.hollowmere.core.netdb.client.LookupClient;
import org.hollowmere.core.netdb.record.Alias;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.router.RouterStatus;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Resolver;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.OutcomeDeadline;
import org.hollowmere.core.time.Timer;
import org.hollowmere.node.Opener;
import org.hollowmere.node.Reactor;
import org.jspecify.annotations.Nullable;

/** Destinations and streams that keep the router's contract, with a fixed delay in place of everything below. */
public final class FakeRouter implements Opener {
    public static final long ONE_WAY_MILLIS = 500;
    public static final long BUILD_MILLIS = 3_000;
    private static final int WINDOW_MESSAGES = 256;

    public final Crypto crypto = new SodiumCrypto();

    /** Every message that any stream accepted, in order. */
    public final List<byte[]> messages = new ArrayList<>();

    public int maxDestinations = Integer.MAX_VALUE;

    /** As in a congested network, streams have room only for messages of some lengths. */
    public IntPredicate admitsLength = _ -> true;

    public long buildMillis = BUILD_MILLIS;
    public boolean storesAliases = true;
    public LookupClient.Failure failureOfAliases = LookupClient.Failure.NOT_FOUND;

    private final Reactor reactor;
    private final Map<Address, FakeDestination> destinations = new HashMap<>();
    private final Map<Alias, Address> named = new HashMap<>();
    private final ArrayDeque<Runnable> inFlight = new ArrayDeque<>();
    private final ArrayDeque<Runnable> news = new ArrayDeque<>();

    /** What {@link Destination#setRefusesNewStreams} was last told. It has no effect here. */
    public boolean someoneRefuses;

    public FakeRouter(Reactor reactor) {
        this.reactor = reactor;
    }

    @Override
    public Destination open(Seed keys, boolean publish, Destination.Listener listener) throws Refused {
        if (destinations.size() >= maxDestinations) throw new Refused(Reason.NO_CAPACITY);
        var place = new FakeDestination(keys.address(crypto), publish, listener);
        destinations.put(place.address, place);
        return place;
    }

    @Override
    public boolean isOpen(Seed keys) {
        return destinations.containsKey(keys.address(crypto));
    }

    public Set<Address> online() {
        return Set.copyOf(destinations.keySet());
    }

    /** As if its router had lost power: nothing more comes from it. */
    public void kill(Address address) {
        FakeDestination place = destinations.remove(address);
        if (place != null) place.ends.forEach(end -> end.dead = true);
    }

    /** Calls back the streams of a destination after {@link #admitsLength} has changed. The one that sent last comes last. */
    public void offerRoom(Address address) {
        FakeDestination place = Objects.requireNonNull(destinations.get(address));
        place.ends.stream()
                .sorted(Comparator.comparingInt(end -> end.lastMessage))
                .toList()
                .forEach(place.listener::onRoom);
    }

    /** A queue keeps arrivals in order, which timers with the same deadline do not. */
    private void deliverLater(Runnable arrival) {
        inFlight.add(arrival);
        reactor.after(ONE_WAY_MILLIS, () -> inFlight.remove().run());
    }

    private void tell(Runnable event) {
        news.add(event);
        reactor.after(0, () -> news.remove().run());
    }

    private final class FakeDestination implements Destination, Aliases {
        final Address address;
        final boolean published;
        final Listener listener;
        final Set<End> ends = new LinkedHashSet<>();
        final ArrayDeque<Runnable> waitingForTunnels = new ArrayDeque<>();
        final Timer building = reactor.after(buildMillis, this::becomeReady);

        FakeDestination(Address address, boolean published, Listener listener) {
            this.address = address;
            this.published = published;
            this.listener = listener;
        }

        void send(Runnable arrival) {
            if (isReady()) deliverLater(arrival);
            else waitingForTunnels.add(arrival);
        }

        private void becomeReady() {
            waitingForTunnels.forEach(FakeRouter.this::deliverLater);
            listener.onReady();
        }

        @Override
        public Address address() {
            return address;
        }

        @Override
        public Stream connect(Address peer) {
            return new End(this, peer);
        }

        @Override
        public boolean lacksSafeRoute() {
            return false;
        }

        @Override
        public void takeSlot(Slot slot) {}

        @Override
        public void setRefusesNewStreams(boolean refuses) {
            someoneRefuses = refuses;
        }

        @Override
        public void admitOnly(Readers readers) {}

        @Override
        public void useInvitation(SiteInvitation invitation) {}

        @Override
        public Aliases aliases() {
            return this;
        }

        @Override
        public void publish(Alias alias, Runnable whenFindable) {
            if (!storesAliases) return;
            send(() -> {
                named.put(alias, address);
                whenFindable.run();
            });
        }

        @Override
        public void lookUp(Alias alias, Predicate<Address> isNamed, Aliases.Answer answer) {
            send(() -> {
                Address found = named.get(alias);
                if (destinations.get(address) != this) answer.onFailed(LookupClient.Failure.NOT_READY);
                else if (found != null && isNamed.test(found)) answer.onFound(found);
                else answer.onFailed(failureOfAliases);
            });
        }

        @Override
        public boolean isReady() {
            return !building.isSet();
        }

        @Override
        public RouterStatus.OfDestination status() {
            return new RouterStatus.OfDestination(isReady(), 2, 2, ends.size(), false);
        }

        @Override
        public void close() {
            building.cancel();
            destinations.remove(address, this);
            List.copyOf(ends).forEach(end -> end.abort(Reason.STREAM_CLOSED));
        }

        @Override
        public void resolve(Address wanted, long newerThan, Resolver.Answer answer) {
            tell(() -> {
                var preKey = new PreKey(new byte[0], new byte[0]);
                if (destinations.containsKey(wanted)) answer.onFound(new LeaseSet(1, 1, 1, preKey, List.of()));
                else answer.onFailed(Reason.NOT_FOUND);
            });
        }
    }

    private final class End implements Stream {
        final FakeDestination place;
        final Address peer;
        final ArrayDeque<Timer> deadlines = new ArrayDeque<>();

        @Nullable
        End other;

        int lastMessage;
        long sent;
        long delivered;
        boolean closing;
        boolean dead;

        End(FakeDestination place, Address peer) {
            this.place = place;
            this.peer = peer;
            place.ends.add(this);
        }

        @Override
        public Address peer() {
            return peer;
        }

        @Override
        public boolean hasRoomFor(int dataBytes) {
            return !closing && !dead && sent - delivered < WINDOW_MESSAGES && admitsLength.test(dataBytes);
        }

        @Override
        public long send(Message message) throws Refused {
            if (!hasRoomFor(message.data().length))
                throw new Refused(closing || dead ? Reason.STREAM_CLOSED : Reason.NO_CAPACITY);
            long seq = sent++;
            messages.add(message.data());
            lastMessage = messages.size();
            deadlines.add(reactor.after(OUTCOME_WITHIN_MILLIS, () -> abort(Reason.TIMEOUT)));
            place.send(() -> arrive(seq, message));
            return seq;
        }

        @Override
        public long bytesAcknowledged() {
            return 0;
        }

        @Override
        public void ack(long seq) {
            End sender = other;
            if (!dead && sender != null) deliverLater(() -> sender.confirm(seq));
        }

        @Override
        public void checkPeer() {
            if (other == null || other.dead)
                reactor.after(OutcomeDeadline.FAIL_AFTER_MILLIS, () -> abort(Reason.TIMEOUT));
        }

        @Override
        public void close() {
            closing = true;
            if (delivered == sent) abort(Reason.STREAM_CLOSED);
        }

        @Override
        public void abort(Reason reason) {
            if (dead) return;
            end(reason);
            place.send(() -> {
                if (other != null) other.end(reason);
            });
        }

        private void arrive(long seq, Message message) {
            FakeDestination far = destinations.get(peer);
            if (other == null && far != null && far.published) {
                other = new End(far, place.address);
                other.other = this;
            }
            if (other == null) deliverLater(() -> end(Reason.NOT_FOUND));
            else if (!other.dead) other.place.listener.onMessage(other, seq, message, Long.MAX_VALUE);
        }

        private void confirm(long seq) {
            while (!dead && delivered <= seq) {
                boolean wasFull = !hasRoom();
                deadlines.remove().cancel();
                place.listener.onDelivered(this, delivered++);
                if (wasFull && hasRoom()) place.listener.onRoom(this);
            }
            if (closing) close();
        }

        private void end(Reason reason) {
            if (dead) return;
            dead = true;
            deadlines.forEach(Timer::cancel);
            place.ends.remove(this);
            tell(() -> place.listener.onClosed(this, reason));
        }
    }
}
