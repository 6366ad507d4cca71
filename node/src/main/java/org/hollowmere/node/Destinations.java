package org.hollowmere.node;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.garlic.Readers;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.garlic.SlotSet;
import org.hollowmere.core.netdb.client.Aliases;
import org.hollowmere.core.router.CoverDestination;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.router.Router;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.core.router.RouterStatus;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Opens destinations for every part of the daemon. It ensures that no key pair is online twice, answers pings, and
 * refuses byte streams for an owner that accepts only messages.
 */
public final class Destinations implements Opener {
    public static final String DUPLICATE_WARNING =
            "One of this router's addresses is also online at another router, which gets some of what is sent to it."
                    + " Close it at one of the two, or give each a slot of its own."
                    + " If the other is not yours, the keys are stolen: announce a new address.";

    public static String foreignSlotWarning(List<Integer> slots) {
        return "One of this router's addresses is also online in slots that you have not said are yours: " + slots
                + ". If they are, give each router its slot as K/N, where N is the number of routers."
                + " If not, the keys are stolen: announce a new address.";
    }

    /** As {@link Router#open}. */
    @FunctionalInterface
    interface Host {
        Destination open(Seed keys, boolean publish, Destination.Listener listener) throws Refused;
    }

    private final Host router;
    private final LongPredicate hasPassed;
    private final Map<Seed, Hosted> online = new HashMap<>();
    /** The addresses that are published. */
    private final Set<Seed> places = new HashSet<>();

    private final CrowdRest rest = new CrowdRest();

    private int maxAddresses = RouterConfig.SHARED_MEMORY;
    private boolean stopping;
    private @Nullable Destination cover;

    Destinations(Host router, LongPredicate hasPassed) {
        this.router = router;
        this.hasPassed = hasPassed;
    }

    @Override
    public boolean isOpen(Seed keys) {
        return online.containsKey(keys);
    }

    /** Refuses with NO_CAPACITY past the limit on tunnels, and also if the keys are {@link #isOpen open}. */
    @Override
    public Destination open(Seed keys, boolean publish, Destination.Listener owner) throws Refused {
        if (stopping) throw new Refused(Reason.NOT_READY);
        if (isOpen(keys)) throw new Refused(Reason.NO_CAPACITY);
        closeCover();
        if (publish) reserve(keys);
        try {
            return new Hosted(keys, publish, owner);
        } finally {
            release(keys);
        }
    }

    @Override
    public boolean isAtAddressLimit() {
        return maxAddresses != RouterConfig.SHARED_MEMORY && places.size() >= maxAddresses;
    }

    /** Gives a router that has no destination some tunnels, until {@link #closeCover} or until another is opened. */
    public void openCover() {
        if (cover != null || stopping || !online.isEmpty()) return;
        try {
            cover = router.open(Seed.generate(new SecureRandom()), false, new CoverDestination());
        } catch (Refused _) {
            // Its operator allows it no tunnels.
        }
    }

    public void closeCover() {
        if (cover != null) cover.close();
        cover = null;
    }

    /** The one that has these keys online. */
    public Optional<Destination> find(Seed keys) {
        return Optional.ofNullable(online.get(keys));
    }

    /** As in {@link RouterConfig}. */
    public void limitAddresses(int count) {
        maxAddresses = count;
    }

    /** See {@link CrowdRest#takeMillis}. */
    long takeRestMillis() {
        return rest.takeMillis();
    }

    /** Takes one of the limited places for published addresses. */
    private void reserve(Seed keys) throws Refused {
        if (maxAddresses == RouterConfig.SHARED_MEMORY || places.contains(keys)) return;
        if (isAtAddressLimit()) throw new Refused(Reason.NO_CAPACITY);
        places.add(keys);
    }

    /** Has no effect on an address that is published. */
    private void release(Seed keys) {
        Hosted hosted = online.get(keys);
        if (hosted == null || !hosted.published) places.remove(keys);
    }

    /** Closes every destination, so that peers learn of it at once and do not wait for their 60 s deadline. */
    public void closeAll() {
        stopping = true;
        closeCover();
        List.copyOf(online.values()).forEach(Destination::close);
    }

    /** Applications take {@code stream_closed} for the peer's doing. */
    private Reason blame(Reason reason) {
        return stopping && reason == Reason.STREAM_CLOSED ? Reason.NOT_READY : reason;
    }

    private final class Hosted implements Destination, Destination.Listener {
        private final Seed keys;
        private final boolean published;
        private final Destination.Listener owner;
        private final Destination destination;
        private final Set<Stream> known = new HashSet<>();

        /** Streams that are handled here, and never shown to the owner. */
        private final Set<Stream> hidden = new HashSet<>();

        /** Streams with a message that was too late. The owner sees no more of theirs. */
        private final Set<Stream> late = new HashSet<>();

        private boolean warnedOfDuplicate;
        private boolean closed;

        Hosted(Seed keys, boolean publish, Destination.Listener owner) throws Refused {
            this.keys = keys;
            this.published = publish;
            this.owner = owner;
            destination = router.open(keys, publish, this);
            online.put(keys, this);
        }

        @Override
        public Address address() {
            return destination.address();
        }

        @Override
        public Stream connect(Address peer) throws Refused {
            if (stopping) throw new Refused(Reason.NOT_READY);
            Stream stream = destination.connect(peer);
            known.add(stream);
            return stream;
        }

        @Override
        public void resolve(Address address, long newerThan, Answer answer) {
            destination.resolve(address, newerThan, answer);
        }

        @Override
        public boolean lacksSafeRoute() {
            return destination.lacksSafeRoute();
        }

        @Override
        public void takeSlot(Slot slot) {
            destination.takeSlot(slot);
        }

        @Override
        public void setRefusesNewStreams(boolean refuses) {
            destination.setRefusesNewStreams(refuses);
        }

        @Override
        public void watchSlots(SlotSet foreign) {
            destination.watchSlots(foreign);
        }

        @Override
        public void onForeignSlot(int number) {
            LoggerFactory.getLogger("router").warn(foreignSlotWarning(List.of(number)));
        }

        @Override
        public void admitOnly(Readers readers) {
            if (published) destination.admitOnly(readers);
        }

        @Override
        public void useInvitation(SiteInvitation invitation) {
            destination.useInvitation(invitation);
        }

        @Override
        public Aliases aliases() {
            return destination.aliases();
        }

        @Override
        public boolean isReady() {
            return destination.isReady();
        }

        @Override
        public boolean awaitsPublication() {
            return destination.awaitsPublication();
        }

        @Override
        public RouterStatus.OfDestination status() {
            return destination.status();
        }

        @Override
        public void close() {
            if (closed) return;
            closed = true;
            online.remove(keys);
            release(keys);
            destination.close();
        }

        @Override
        public void onMessage(Stream stream, long seq, Message message, long deadline) {
            rest.onMessage(known.size());
            if (hidden.contains(stream) || late.contains(stream)) return;
            // The core has checked by the clock of this turn, but the process may have been frozen since that was read.
            if (hasPassed.test(deadline)) {
                (known.contains(stream) ? late : hidden).add(stream);
                stream.abort(Reason.TIMEOUT);
                return;
            }
            StreamKind kind = known.add(stream) ? StreamKind.of(message) : StreamKind.MESSAGES;
            if (kind == StreamKind.PING) {
                hidden.add(stream);
                stream.ack(seq);
                stream.close();
            } else if (kind == StreamKind.BYTES && !(owner instanceof ByteStreamListener)) {
                hidden.add(stream);
                stream.abort(Reason.STREAM_CLOSED);
            } else {
                owner.onMessage(stream, seq, message, deadline);
            }
        }

        @Override
        public void onDelivered(Stream stream, long seq) {
            owner.onDelivered(stream, seq);
        }

        @Override
        public void onFailed(Stream stream, long seq, Outcome outcome, Reason reason) {
            owner.onFailed(stream, seq, outcome, blame(reason));
        }

        @Override
        public void onRoom(Stream stream) {
            if (!hidden.contains(stream)) owner.onRoom(stream);
        }

        @Override
        public void onClosed(Stream stream, Reason reason) {
            known.remove(stream);
            late.remove(stream);
            if (!hidden.remove(stream)) owner.onClosed(stream, blame(reason));
        }

        @Override
        public void onReady() {
            owner.onReady();
        }

        @Override
        public void onStillReady() {
            owner.onStillReady();
        }

        @Override
        public void onDuplicate() {
            if (!warnedOfDuplicate) LoggerFactory.getLogger("router").warn(DUPLICATE_WARNING);
            warnedOfDuplicate = true;
            owner.onDuplicate();
        }

        @Override
        public void onPublished(long version) {
            owner.onPublished(version);
        }
    }
}
