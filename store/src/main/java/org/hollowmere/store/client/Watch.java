package org.hollowmere.store.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Signal;
import org.hollowmere.store.protocol.Place;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Format;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.store.rpc.Timeouts;

/**
 * A long poll at every host of a group, for the records that come to one box from now on. Each is on a stream of its own. It
 * is only a fast path: that it brings nothing shows nothing. One thread takes its news, and any may close it.
 */
public final class Watch implements AutoCloseable {
    /**
     * One answer of one host.
     *
     * @param entries verified, in the order in which that host has stored them. The other hosts will give them too.
     * @param omitted the ids of records that it had no room to give, on that host's word
     * @param mayHaveMissed the watch at that host has just begun
     */
    public record News(Address host, List<Entry> entries, List<RecordId> omitted, boolean mayHaveMissed) {}

    private final GroupClient group;
    private final Format format;
    private final Selection selection;
    private final byte[] credential;
    private final Timeouts timeouts;
    private final Duration hold;
    private final Map<Address, Poll> polls = new LinkedHashMap<>();
    /** At most one of each host, since no host is asked again until all have been taken. */
    private final Deque<News> untaken = new ArrayDeque<>();

    private final Signal changed = new Signal();
    private boolean closed;

    Watch(GroupClient group, Format format, Selection selection, byte[] credential) {
        this.group = group;
        this.format = format;
        this.selection = selection;
        this.credential = credential;
        timeouts = group.network().timeouts();
        hold = timeouts.response().multipliedBy(2);
    }

    /** Empty after the limit, or once it is closed. The polls are renewed only in here. */
    public Optional<News> next(Duration limit) throws InterruptedIOException {
        for (long began = Platform.current().nanoTime(); ; ) {
            var waits = new ArrayList<>(List.of(limit.minus(Futures.since(began))));
            synchronized (this) {
                if (closed) return Optional.empty();
                if (untaken.isEmpty()) {
                    followSeatings();
                    for (Poll poll : polls.values()) waits.add(poll.advance());
                }
                if (!untaken.isEmpty() || !waits.getFirst().isPositive()) return Optional.ofNullable(untaken.poll());
                if (!polls.keySet().containsAll(group.hosts())) continue;
            }
            Futures.await(changed, Collections.min(waits));
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        polls.values().forEach(poll -> poll.channel.close());
        changed.raise();
    }

    private void followSeatings() {
        List<Address> hosts = group.hosts();
        polls.forEach((host, poll) -> {
            if (!hosts.contains(host)) poll.channel.close();
        });
        polls.keySet().retainAll(hosts);
        for (Address host : hosts) polls.computeIfAbsent(host, Poll::new);
    }

    private final class Poll {
        final HostChannel channel;
        /** It keeps several at the host, so that no record waits for the next. The host goes on where its last answer on this stream ended. */
        final Deque<HostChannel.Call> calls = new ArrayDeque<>();

        Place asked = Place.START;
        Place place = Place.START;
        long sentAt = Platform.current().nanoTime();
        /** From one request to the next. It doubles while a host fails, or answers at once with nothing. */
        Duration pause = Duration.ZERO;

        Poll(Address host) {
            channel = group.connect(host);
        }

        /** Returns how soon it has something to do, if no answer comes. */
        Duration advance() {
            Duration overdue = hold.plus(timeouts.straggler());
            HostChannel.Call sent = calls.peek();
            if (sent != null && (sent.done().isDone() || Futures.hasPassed(overdue, sentAt))) {
                calls.remove();
                pause = collect(sent)
                        ? Duration.ZERO
                        : Collections.min(List.of(pause.multipliedBy(2).plus(timeouts.retry()), timeouts.response()));
                if (!calls.isEmpty()) sentAt = Platform.current().nanoTime();
            }
            while (calls.size() < (pause.isZero() && !place.equals(Place.START) ? RpcTransport.MAX_HELD : 1)
                    && Futures.hasPassed(pause, sentAt)) {
                if (calls.isEmpty()) {
                    sentAt = Platform.current().nanoTime();
                    asked = place;
                }
                HostChannel.Call call =
                        channel.send(new Request.Watch(credential, selection, asked, (int) hold.toSeconds()));
                calls.add(call);
                var _ = call.done().whenComplete((_, _) -> changed.raise());
            }
            if (!calls.isEmpty() && calls.element().done().isDone()) return Duration.ZERO;
            return (calls.isEmpty() ? pause : overdue).minus(Futures.since(sentAt));
        }

        /** Whether the host may be asked again at once. */
        private boolean collect(HostChannel.Call sent) {
            try {
                if (!sent.done().isDone()) throw new IOException("it is overdue");
                Response.Listing listing = sent.await(Duration.ZERO).as(Response.Listing.class);
                var entries = new ArrayList<Entry>();
                var omitted = new ArrayList<RecordId>();
                for (Listed line : listing.lines()) {
                    if (line.bytes().length > 0) entries.add(format.verify(line.bytes()));
                    else omitted.add(line.id());
                }
                if (listing.next().equals(Place.START) || !entries.stream().allMatch(selection::includes))
                    throw new Malformed("it is not what was watched");
                boolean isFirst = place.equals(Place.START);
                boolean mayHaveMissed = listing.next().log() != place.log();
                place = listing.next();

                if (mayHaveMissed && !calls.isEmpty()) beginAgain();
                if (mayHaveMissed || !listing.lines().isEmpty())
                    untaken.add(new News(channel.address(), entries, omitted, mayHaveMissed));
                return isFirst || !listing.lines().isEmpty() || Futures.hasPassed(timeouts.response(), sentAt);
            } catch (IOException | Malformed _) {
                beginAgain();

                return false;
            }
        }

        /** On a new stream, where the host goes by the place that it is given. */
        private void beginAgain() {
            channel.reset();
            calls.clear();
        }
    }
}
