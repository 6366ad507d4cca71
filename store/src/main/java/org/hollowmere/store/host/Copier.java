package org.hollowmere.store.host;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.client.HostChannel;
import org.hollowmere.store.disk.Bulk;
import org.hollowmere.store.disk.Overdue;
import org.hollowmere.store.disk.Policy;
import org.hollowmere.store.disk.Reads;
import org.hollowmere.store.disk.Shelf;
import org.hollowmere.store.disk.Writer;
import org.hollowmere.store.group.Run;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Signal;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.protocol.Place;
import org.hollowmere.store.protocol.Range;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.store.rpc.Timeouts;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies from one other host whatever this one lacks, and tells it when there is something to copy back. It lasts for one
 * run of each. First it compares hashes of ranges, each once, and from then on it follows the other's log.
 */
final class Copier implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger("store");

    /** For records that the policy has come to keep, or that there was no room for. */
    private static final Duration COMPARE_AGAIN = Duration.ofHours(6);

    /** Requests for records that wait at once. */
    private static final int WINDOW = 4;

    /** What a copier works with. */
    record Parts(RpcTransport network, Seat seat, Shelf shelf, Writer writer, Bulk bulk, Policy policy, long quota) {}

    private final Parts host;
    private final Timeouts timeouts;
    private final Address address;
    private final Optional<Run> run;
    private final Peer peer;
    private final Reads reads;
    private final ChunkCopier chunks;
    private final Signal due = Signal.raised();
    private final AtomicBoolean hasNews = new AtomicBoolean(true);
    private Place copied = Place.START;
    private long comparedAt;

    /** Whether an overdue record was left, because the peer had yet to serve. */
    private boolean hasLeftOverdue;

    private volatile boolean closed;

    /** @param run this host's. Without one, it only exchanges views. */
    Copier(Parts host, Optional<Run> run, Address address, AtomicLong excess) {
        this.host = host;
        this.run = run;
        this.address = address;
        timeouts = host.network.timeouts();
        peer = new Peer(host, address, excess);
        reads = new Reads(host.shelf);
        chunks = new ChunkCopier(host, new Peer(host, address, excess));
        Platform.current().start(this::repeat);
    }

    void wake() {
        due.raise();
    }

    void onOwnChange() {
        hasNews.set(true);
        wake();
    }

    Peer peer() {
        return peer;
    }

    boolean hasAllChunks() {
        return chunks.hasAll();
    }

    boolean lacksRoom() {
        return peer.lacksRoom() || chunks.lacksRoom();
    }

    @Override
    public void close() {
        closed = true;
        peer.close();
        chunks.close();
        wake();
    }

    private void repeat() {
        Duration pause = timeouts.retry();
        try {
            for (Duration wait = Duration.ZERO; !closed; ) {
                due.await(wait);
                try {
                    boolean isAwaited = copy();
                    // Under load, a pause lets the clients' own copies arrive first.
                    if (!isAwaited) Platform.current().sleep(timeouts.retry().dividedBy(2));
                    wait = host.seat.awaits(address)
                            ? timeouts.retry()
                            : timeouts.response().dividedBy(2);
                    pause = timeouts.retry();
                } catch (IOException e) {
                    LOG.debug("Cannot copy between hosts: {}", e.getMessage());
                    Platform.current().sleep(timeouts.retry());
                    // A former holder may come back from a backup at any time, and must then learn that it was
                    // replaced.
                    boolean isNeeded =
                            run.isPresent() && host.seat.view().runOf(address).isPresent();
                    wait = pause = Collections.min(List.of(
                            pause.multipliedBy(2),
                            isNeeded ? timeouts.straggler().dividedBy(2) : timeouts.response()));
                }
            }
        } catch (InterruptedException _) {
            // The process is ending.
        }
    }

    /** Says whether catching up was waiting for it. */
    private boolean copy() throws IOException {
        if (run.isEmpty()) {
            var _ = peer.ask(new Request.Hello(false), Response.Done.class);
            return false;
        }
        Seat.Round round = host.seat.round();
        boolean isAwaited = host.seat.awaits(address);
        if (hasNews.getAndSet(false)) peer.tell(new Request.Hello(true));
        if (copied.equals(Place.START) || Futures.hasPassed(COMPARE_AGAIN, comparedAt)) compare();
        Standing standing = follow();
        if (hasLeftOverdue && standing.state() == Standing.State.SERVING) {
            hasLeftOverdue = false;
            copied = Place.START;
            compare();
            standing = follow();
        }
        peer.onCopiedAll();

        chunks.wake();
        if (!isAwaited) return false;
        Set<RecordId> gone = round.isLast ? findGone(standing) : Set.of();
        host.seat.onCopied(run.get(), round, address, standing, gone, host.network.now());
        return true;
    }

    /** This disk's overdue records that the peer has let go. The peer judges by its own clocks, which may be past midnight. */
    private Set<RecordId> findGone(Standing standing) throws IOException {
        var gone = new LinkedHashSet<RecordId>();
        var overdue = Overdue.by(host.network.today().latest() + 1, host.policy);
        for (List<Range.Key> keys = reads.overdueAfter(Range.Key.FIRST, overdue);
                !keys.isEmpty();
                keys = reads.overdueAfter(keys.getLast(), overdue)) {
            List<Boolean> each = peer.ask(new Request.FindGone(keys), Response.Differences.class)
                    .each();
            if (each.size() != keys.size()) throw new IOException("its answer is for other records");
            if (!peer.isSameRunAs(standing)) throw new IOException("it has restarted");
            for (int i = 0; i < keys.size(); i++) {
                if (each.get(i)) gone.add(new RecordId(keys.get(i).id()));
            }
        }
        return gone;
    }

    /** What the peer stores meanwhile comes later in its log. So each range is compared once, however busy it is. */
    private void compare() throws IOException {
        Place began = null;
        for (Range.Key at = Range.Key.FIRST; Range.Key.LAST.isAfter(at); ) {
            var ranges = new ArrayList<Range>();
            for (;
                    ranges.size() < Request.MAX_RANGES && Range.Key.LAST.isAfter(at);
                    at = ranges.getLast().upTo()) ranges.add(reads.rangeAfter(at));
            Response.Differences differences = peer.ask(new Request.Compare(ranges), Response.Differences.class);
            if (differences.each().size() != ranges.size()) throw new IOException("its answer is for other ranges");
            if (began == null) began = differences.end();
            for (int i = 0; i < ranges.size(); i++) {
                if (differences.each().get(i)) copyRange(ranges.get(i));
            }
        }
        copied = requireNonNull(began);
        comparedAt = Platform.current().nanoTime();
    }

    private void copyRange(Range range) throws IOException {
        for (Optional<Range.Key> at = Optional.of(range.after()); at.isPresent(); ) {
            Response.RangeListing page =
                    peer.ask(new Request.ListRange(at.get(), range.upTo()), Response.RangeListing.class);
            var _ = fetch(page.lines());
            at = page.next();
        }
    }

    /** Reads the log to its end, and returns what the peer said of itself there. */
    private Standing follow() throws IOException {
        while (true) {
            Response.Listing page =
                    peer.ask(new Request.ListLog(new byte[0], Selection.EVERYTHING, copied), Response.Listing.class);
            Standing standing = peer.standing().orElseThrow();
            if (page.next().log() != copied.log()) {
                copied = Place.START;
                throw new IOException("it has opened its disk anew");
            }
            boolean hadAll = fetch(page.lines());
            // A listing is good only for the disk that then gave the records, so an answer from another asks for it
            // again.
            if (!peer.isSameRunAs(standing)) throw new IOException("it has restarted");
            copied = page.next();
            if (!page.more() && hadAll) return standing;
        }
    }

    /** False if the peer has erased one of them since. If a floor did that, it is later in the log. */
    private boolean fetch(List<Listed> lines) throws IOException {
        boolean hadAll = true;
        var wanted =
                new ArrayDeque<>(reads.lacking(lines).stream().map(Listed::id).toList());
        int perRequest = Math.min(Entry.MAX_BATCH, Math.ceilDiv(wanted.size(), WINDOW));
        while (!wanted.isEmpty()) {
            var asked = new LinkedHashMap<HostChannel.Call, List<RecordId>>();
            while (!wanted.isEmpty() && asked.size() < WINDOW) {
                List<RecordId> ids = Stream.generate(wanted::remove)
                        .limit(Math.min(perRequest, wanted.size()))
                        .toList();
                asked.put(peer.send(new Request.Get(ids)), ids);
            }
            var records = new ArrayList<byte[]>();
            boolean peerServes = true;
            for (Map.Entry<HostChannel.Call, List<RecordId>> each : asked.entrySet()) {
                List<byte[]> given =
                        peer.await(each.getKey(), Response.Records.class).each();
                List<RecordId> ids = each.getValue();
                if (given.isEmpty() || given.size() > ids.size())
                    throw new IOException("its answer is for other records");
                records.addAll(given);
                peerServes &= peer.standing().orElseThrow().state() == Standing.State.SERVING;
                wanted.addAll(ids.subList(given.size(), ids.size()));
            }
            hadAll &= !records.removeIf(bytes -> bytes.length == 0);
            store(records, peerServes);
        }
        return hadAll;
    }

    private void store(List<byte[]> records, boolean peerServes) throws IOException {
        var offers = new ArrayList<Writer.Offer>();
        Today today = host.network.today();
        Overdue doubted =
                peerServes || !host.seat.knowsWhatIsGone() ? Overdue.NONE : Overdue.by(today.earliest(), host.policy);
        for (byte[] bytes : records) {
            try {
                Entry entry = host.policy.verify(bytes);
                if (doubted.includes(entry)) {
                    hasLeftOverdue = true;
                    continue;
                }
                // While catching up, the policy may lack the records by which it decides.
                if (today.hasExpired(entry.expires())
                        && !host.seat.awaits(address)
                        && !host.shelf.read(holdings -> host.policy.keeps(entry, holdings, today))) continue;
                host.policy.verifyCopy(entry);
                offers.add(new Writer.Offer(entry, peer.admission(entry.isTombstone() ? 0 : entry.size())));
            } catch (Malformed e) {
                throw new IOException("it has given a record that does not verify", e);
            }
        }
        peer.checkTaken(host.writer.store(offers));
    }
}
