package org.hollowmere.daemon.bytes;

import java.util.function.Predicate;
import org.hollowmere.core.crypto.Address;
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
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/** A destination that is soon ready, and whose every lookup and stream fails after a while. */
final class FailingDestination implements Destination, Aliases {
    private static final long DELAY_MILLIS = 100;

    private final Address address;
    private final Listener listener;
    private final Timers timers;
    private final Timer building;

    FailingDestination(Address address, Listener listener, Timers timers) {
        this.address = address;
        this.listener = listener;
        this.timers = timers;
        building = timers.after(DELAY_MILLIS, listener::onReady);
    }

    @Override
    public Address address() {
        return address;
    }

    @Override
    public End connect(Address peer) {
        return new End(peer);
    }

    @Override
    public boolean isReady() {
        return !building.isSet();
    }

    @Override
    public boolean lacksSafeRoute() {
        return false;
    }

    @Override
    public void takeSlot(Slot slot) {}

    @Override
    public void admitOnly(Readers readers) {}

    @Override
    public void useInvitation(SiteInvitation invitation) {}

    @Override
    public Aliases aliases() {
        return this;
    }

    @Override
    public RouterStatus.OfDestination status() {
        return new RouterStatus.OfDestination(isReady(), 2, 2, 0, false);
    }

    @Override
    public void close() {
        building.cancel();
    }

    @Override
    public void resolve(Address wanted, long newerThan, Resolver.Answer answer) {
        timers.after(DELAY_MILLIS, () -> answer.onFailed(Reason.NOT_FOUND));
    }

    @Override
    public void publish(Alias alias, Runnable whenFindable) {
        timers.after(DELAY_MILLIS, whenFindable);
    }

    @Override
    public void lookUp(Alias alias, Predicate<Address> isNamed, Aliases.Answer answer) {
        timers.after(DELAY_MILLIS, () -> answer.onFailed(LookupClient.Failure.NOT_FOUND));
    }

    final class End implements Stream {
        private final Address peer;
        private final Timer timeout = timers.after(OUTCOME_WITHIN_MILLIS, () -> abort(Reason.TIMEOUT));
        private long sent;
        private long received;
        private boolean ended;

        private End(Address peer) {
            this.peer = peer;
        }

        void receive(byte[] data) {
            if (!ended) listener.onMessage(this, received++, new Message(data), Timers.NEVER);
        }

        @Override
        public Address peer() {
            return peer;
        }

        @Override
        public boolean hasRoomFor(int dataBytes) {
            return !ended;
        }

        @Override
        public long send(Message message) throws Refused {
            if (ended) throw new Refused(Reason.STREAM_CLOSED);
            return sent++;
        }

        @Override
        public long bytesAcknowledged() {
            return 0;
        }

        @Override
        public void ack(long seq) {}

        @Override
        public void close() {
            abort(Reason.STREAM_CLOSED);
        }

        @Override
        public void abort(Reason reason) {
            if (!ended) timers.defer(() -> listener.onClosed(this, reason));
            ended = true;
            timeout.cancel();
        }
    }
}
