package org.hollowmere.daemon.api;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.hollowmere.client.Json;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Resolver;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.RestartTimers;
import org.hollowmere.core.time.Timer;
import org.hollowmere.node.PatientLookup;
import org.hollowmere.node.RouterLoop;
import org.jspecify.annotations.Nullable;

/**
 * Lookups and pings. They need tunnels too, so a connection gets a throwaway destination for them when it first asks.
 */
final class LookupAndPing implements Destination.Listener {
    static final int MAX_WAITING = 1024;
    private static final long TIMEOUT_MILLIS = 30_000;

    private record PendingRequest(Consumer<Destination> action, ApiReply reply) {}

    private final RouterLoop loop;
    private final List<PendingRequest> waiting = new ArrayList<>();
    private final Pings pings;
    private final Timer timeout;
    private @Nullable Destination throwaway;
    private boolean ready;
    private boolean closed;
    private int lookups;

    LookupAndPing(RouterLoop loop) {
        this.loop = loop;
        pings = new Pings(loop.whileOnline());
        timeout = loop.timer(this::giveUp);
    }

    void lookup(ApiRequest request, @Nullable Destination own) throws Rejection {
        Address address = request.address("address");
        Optional<SiteInvitation> invitation = request.invitation("address");
        ApiReply reply = request.reply();
        if (lookups >= MAX_WAITING) throw Rejection.of(Reason.NO_CAPACITY);
        Consumer<Destination> action = from -> {
            lookups++;
            invitation.ifPresent(from::useInvitation);
            PatientLookup.start(
                    loop.whileOnline(),
                    answer -> {
                        if (!closed) from.resolve(address, Resolver.UNCACHED, answer);
                    },
                    new LookupAnswer(reply, invitation.orElse(null)));
        };
        if (own != null) action.accept(own);
        else whenReady(new PendingRequest(action, reply));
    }

    void ping(ApiRequest request) throws Rejection {
        Address address = request.address("address");
        Optional<SiteInvitation> invitation = request.invitation("address");
        ApiReply reply = request.reply();
        long askedAt = loop.whileOnline().now();
        whenReady(new PendingRequest(
                from -> {
                    invitation.ifPresent(from::useInvitation);
                    ping(from, address, invitation, reply, askedAt);
                },
                reply));
    }

    void close() {
        closed = true;
        pings.close();
        timeout.cancel();
        if (throwaway != null) throwaway.close();
    }

    @Override
    public void onReady() {
        ready = true;
        timeout.cancel();
        for (PendingRequest request : waiting) request.action.accept(Objects.requireNonNull(throwaway));
        waiting.clear();
    }

    @Override
    public void onDelivered(Stream stream, long seq) {
        pings.onDelivered(stream);
    }

    @Override
    public void onFailed(Stream stream, long seq, Outcome outcome, Reason reason) {
        pings.onFailed(stream, reason);
    }

    @Override
    public void onMessage(Stream stream, long seq, Message message, long deadline) {
        stream.abort(Reason.STREAM_CLOSED);
    }

    @Override
    public void onRoom(Stream stream) {
        pings.onRoom(stream);
    }

    @Override
    public void onClosed(Stream stream, Reason reason) {
        pings.onFailed(stream, reason);
    }

    @Override
    public void onPublished(long version) {}

    private void whenReady(PendingRequest request) throws Rejection {
        if (waiting.size() >= MAX_WAITING) throw Rejection.of(Reason.NO_CAPACITY);
        try {
            if (throwaway == null) throwaway = loop.destinations().open(Seed.generate(new SecureRandom()), false, this);
        } catch (Refused e) {
            throw Rejection.of(e.reason());
        }
        if (ready) {
            request.action.accept(throwaway);
        } else {
            waiting.add(request);
            timeout.noLaterThan(loop.now() + TIMEOUT_MILLIS);
        }
    }

    private void ping(
            Destination from, Address address, Optional<SiteInvitation> invitation, ApiReply reply, long askedAt) {
        try {
            Stream stream = from.connect(address);
            stream.awaitRecordOnlyFor(RestartTimers.BRIEF_PATIENCE);
            invitation.ifPresent(stream::useOnly);
            pings.start(stream, reply, askedAt);
        } catch (Refused e) {
            reply.reject(Rejection.of(e.reason()));
        }
    }

    private void giveUp() {
        waiting.forEach(request -> request.reply.reject(Rejection.of(Reason.NOT_READY)));
        waiting.clear();
    }

    private final class LookupAnswer implements Resolver.Answer {
        private final ApiReply reply;
        private final @Nullable SiteInvitation invitation;

        LookupAnswer(ApiReply reply, @Nullable SiteInvitation invitation) {
            this.reply = reply;
            this.invitation = invitation;
        }

        @Override
        public @Nullable SiteInvitation invitation() {
            return invitation;
        }

        @Override
        public void onFound(LeaseSet found) {
            lookups--;
            var leases = found.leases().stream().map(lease -> Json.object("expires_at", lease.expiresAt()));
            var fields = new ArrayList<Object>(List.of("version", found.version(), "leases", leases.toList()));
            if (found.isOneOfSeveral())
                Collections.addAll(
                        fields,
                        "slot",
                        found.slot().number(),
                        "slots",
                        found.slots().numbers());
            reply.ok(fields.toArray());
        }

        @Override
        public void onFailed(Reason reason) {
            lookups--;
            reply.reject(Rejection.of(reason));
        }
    }
}
