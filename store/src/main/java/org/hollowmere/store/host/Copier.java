package org.hollowmere.store.host;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.client.HostChannel;
import org.hollowmere.store.disk.Bulk;
import org.hollowmere.store.disk.Overdue;
import org.hollowmere.store.disk.Policy;
import org.hollowmere.store.disk.Reads;
import org.hollowmere.store.disk.Shelf;
import org.hollowmere.store.disk.Trust;
import org.hollowmere.store.disk.Upkeep;
import org.hollowmere.store.disk.Writer;
import org.hollowmere.store.group.Run;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.Days;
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
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.store.rpc.Timeouts;
import org.jspecify.annotations.Nullable;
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

    /** A request names twice as many records as the last answer had, and at least so many. */
    private static final int LEAST_ASKED = 64;

    /** Fewer records than this are not worth another thread's start. */
    private static final int CHECKED_PER_THREAD = 16;

    private record Asked(HostChannel.Call call, List<Listed> lines) {}

    /** What a copier works with. */
    record Parts(RpcTransport network, Seat seat, Shelf shelf, Writer writer, Bulk bulk, Policy policy, long quota) {}

    private final Parts host;
    private final Timeouts timeouts;
    private final Address address;
    private final Optional<Run> run;
    private final Peer peer;
    private final Reads reads;
    private final ChunkCopier chunks;
    private final Handover handover;
    private final Signal due = Signal.raised();
    private final Signal awaited = new Signal();
    private final AtomicBoolean hasNews = new AtomicBoolean(true);
    private Place copied = Place.START;

    /** Up to here it has at least the records that may have replaced another. */
    private Place skimmed = Place.START;

    /** The view in which the peer served, if it did, when it had only what has been copied. */
    private Optional<View> servedIn = Optional.empty();

    private long comparedAt;
    private final AtomicBoolean isComparisonDue = new AtomicBoolean();

    /** Where this host's log ended when the comparison began, if it served. A later trace may have overtaken its record. */
    private volatile long tracedUpTo;

    /** Whether an overdue record was left, because the peer had yet to serve. */
    private volatile boolean hasLeftOverdue;

    /** Whether the policy has declined an expired record since the last comparison. */
    private volatile boolean hasDeclinedExpired;

    /** Whether an overdue record has been stored since. The policy may keep others for its sake, as it does a letter's files. */
    private boolean hasStoredOverdue;

    /** Why this pass could not store a record. It then goes on only for those that may make room. */
    private HostChannel.@Nullable Declined noRoom;

    private OptionalLong soughtRoomAt = OptionalLong.empty();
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
        handover = new Handover(host, new Peer(host, address, excess));
        Platform.current().start(this::repeat);
    }

    void wake() {
        due.raise();
    }

    void compareAgain() {
        isComparisonDue.set(true);
        wake();
    }

    void onAwaited() {
        awaited.raise();
        wake();
    }

    void onOwnChange() {
        hasNews.set(true);
        wake();
    }

    Peer peer() {
        return peer;
    }

    Handover handover() {
        return handover;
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
        handover.close();
        wake();
    }

    private void repeat() {
        Duration pause = timeouts.retry();
        try {
            for (Duration wait = Duration.ZERO; !closed; ) {
                due.await(wait);
                try {
                    copy();
                    rest();
                    wait = host.seat.awaits(address)
                            ? timeouts.retry()
                            : timeouts.response().dividedBy(2);
                    pause = timeouts.retry();
                } catch (IOException e) {
                    LOG.debug("Cannot copy between hosts: {}", e.getMessage());
                    if (peer.lacksRoom() && host.policy.allowsArbiters()) offerArbiter();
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

    private void offerArbiter() {
        Standing own = host.seat.standing(false, 0);
        if (run.isEmpty() || !own.state().isCatchingUp()) return;

        try {
            HostChannel.Answer answer = peer.send(new Request.OfferArbiter(own)).await(timeouts.response());
            host.seat.onOfferAnswered(
                    run.get(), address, answer.standing(), answer.response() instanceof Response.Done);
        } catch (IOException _) {
            // It offers again after the next pass.
        }
    }

    /** Under load, a pause lets the clients' own copies arrive first. A round of catching up ends it. */
    private void rest() throws InterruptedException {
        Duration pause = timeouts.retry().dividedBy(2);
        while (!host.seat.awaits(address) && awaited.await(pause)) {}
    }

    private void copy() throws IOException {
        host.seat.farewellFor(address).ifPresent(it -> peer.tell(new Request.TakeFarewell(it)));
        if (run.isEmpty()) {
            var _ = peer.ask(new Request.Hello(false), Response.Done.class);
            return;
        }
        // What was refused may have replaced a record, so that skimming does not count.
        if (noRoom != null) skimmed = copied;
        noRoom = null;
        Seat.Round round = host.seat.round();
        boolean isAwaited = host.seat.awaits(address);
        HostChannel.Call joining = isAwaited ? peer.send(new Request.Join(host.seat.standing(false, 0))) : null;
        if (hasNews.getAndSet(false)) peer.tell(new Request.Hello(true));
        if (isComparisonDue.getAndSet(false)) copied = Place.START;
        if (copied.equals(Place.START) || Futures.hasPassed(COMPARE_AGAIN, comparedAt)) compare();
        Standing standing = follow();
        if (hasLeftOverdue && standing.state() == Standing.State.SERVING) {
            hasLeftOverdue = false;
            standing = copyAnew();
        }
        if (hasDeclinedExpired && hasStoredOverdue) standing = copyAnew();
        requireRoom();
        peer.onCopiedAll();

        chunks.wake();
        if (joining == null) return;
        HostChannel.Answer joined = joining.await(timeouts.response());
        if (joined.response() instanceof Response.BreakAge(long millis))
            host.seat.onBreakAge(address, joined.standing(), millis);
        Set<RecordId> gone = round.isLast ? findGone(standing) : Set.of();
        host.seat.onCopied(run.get(), round, address, standing, gone, host.network.now());
    }

    /** Seeking room costs a whole comparison, and a host may stay full for long. */
    private boolean maySeekRoom() {
        return soughtRoomAt.stream().allMatch(at -> Futures.hasPassed(timeouts.response(), at));
    }

    /** Until it serves, this host's policy may lack what it decides by. So an overdue record goes only if the peer has let it go too. */
    private void requireRoom() throws IOException {
        HostChannel.Declined refusal = noRoom;
        if (refusal == null) return;
        for (Selection urgent : host.policy.urgent().stream().toList()) copyOutOfTurn(urgent);
        soughtRoomAt = OptionalLong.of(Platform.current().nanoTime());
        if (host.seat.awaits(address)) {
            Seat.Round round = host.seat.round();
            Set<RecordId> gone = findGone(peer.standing().orElseThrow());
            new Upkeep(host.shelf, host.bulk).erase(host.seat.onGoneWhileFull(round, address, gone));
            Today today = host.network.today();
            var overdue = Overdue.by(today.latest(), host.policy);
            new Upkeep(host.shelf, host.bulk).expire(today, it -> !overdue.includes(it) || gone.contains(it.id()));
        }
        throw refusal;
    }

    /** What one answer has no space for comes with the next pass. */
    private void copyOutOfTurn(Selection selection) throws IOException {
        for (Place at = Place.START; ; ) {
            Response.Listing page = peer.ask(new Request.ListLog(new byte[0], selection, at), Response.Listing.class);
            List<RecordId> ids = reads.lacking(page.lines()).stream()
                    .map(Listed::id)
                    .limit(Entry.MAX_BATCH)
                    .toList();
            if (!ids.isEmpty()) {
                List<byte[]> given =
                        peer.ask(new Request.Get(ids), Response.Records.class).each();
                store(
                        given.stream().filter(bytes -> bytes.length > 0).toList(),
                        peer.servesIn().isPresent());
            }
            if (!page.more()) return;
            at = page.next();
        }
    }

    private Standing copyAnew() throws IOException {
        copied = Place.START;
        compare();
        return follow();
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
        if (gone.isEmpty()) return gone;

        // A host that has no third to outvote it may be lying, and one that has yet to serve may have an old disk.
        Today today = host.network.today();
        boolean isBelieved = standing.state() == Standing.State.SERVING
                && host.seat.view().runs().size() == Seating.SEATS;
        int lossDay = isBelieved ? Days.of(Math.max(0, standing.unbrokenSince())) : today.latest();
        gone.removeAll(host.shelf.read(holdings -> host.policy.neverDeletedAmong(gone, lossDay, holdings, today)));
        return gone;
    }

    /** What the peer stores meanwhile comes later in its log. So each range is compared once, however busy it is. */
    private void compare() throws IOException {
        hasDeclinedExpired = hasStoredOverdue = false;
        tracedUpTo = host.seat.serves() ? host.shelf.endOfLog() : 0;
        boolean hasCopiedFirst = false;
        Place began = null;
        Optional<View> beganIn = Optional.empty();
        for (Range.Key at = Range.Key.FIRST; Range.Key.LAST.isAfter(at); ) {
            var ranges = new ArrayList<Range>();
            for (;
                    ranges.size() < Request.MAX_RANGES && Range.Key.LAST.isAfter(at);
                    at = ranges.getLast().upTo()) ranges.add(reads.rangeAfter(at));
            Response.Differences differences = peer.ask(new Request.Compare(ranges), Response.Differences.class);
            if (differences.each().size() != ranges.size()) throw new IOException("its answer is for other ranges");
            if (began == null) {
                began = differences.end();
                beganIn = peer.servesIn();
            }
            for (int i = 0; i < ranges.size(); i++) {
                if (!differences.each().get(i)) continue;

                if (!hasCopiedFirst) copyFirst();
                hasCopiedFirst = true;
                copyRange(ranges.get(i));
            }
        }
        requireRoom();
        copied = skimmed = requireNonNull(began);
        servedIn = beganIn;
        comparedAt = Platform.current().nanoTime();
    }

    /** A peer that declines to list them gives them with the rest. */
    private void copyFirst() throws IOException {
        Selection first = host.policy.copiedFirst().orElse(null);
        if (first == null) return;

        for (Place at = Place.START; ; ) {
            Response.Listing page;
            try {
                page = peer.ask(new Request.ListLog(new byte[0], first, at), Response.Listing.class);
            } catch (HostChannel.Declined _) {
                return;
            }
            var _ = fetch(new ArrayDeque<>(reads.lacking(page.lines())), () -> false);
            if (!page.more()) return;

            at = page.next();
        }
    }

    /** Two donors' copiers begin a page at opposite ends. So each fetches about half, and neither waits for the other. */
    private void copyRange(Range range) throws IOException {
        boolean isLastDonor = host.seat.view().hosts().reversed().stream()
                .filter(it -> !it.equals(host.network.address()))
                .limit(1)
                .anyMatch(address::equals);
        for (Optional<Range.Key> at = Optional.of(range.after()); at.isPresent(); ) {
            Response.RangeListing page =
                    peer.ask(new Request.ListRange(at.get(), range.upTo()), Response.RangeListing.class);
            List<Listed> lacking = reads.lacking(page.lines());
            var _ = fetch(new ArrayDeque<>(isLastDonor ? lacking.reversed() : lacking), () -> false);
            at = page.next();
        }
    }

    /**
     * Reads the log to its end, and returns what the peer said of itself there. What a peer takes while it serves in this
     * host's view, no earlier run of this seat can have confirmed. So catching up leaves that for later, unless it may have
     * replaced something, and ends however fast mail arrives.
     *
     * <p>If a floor has erased a record since it was listed, that floor is later in the log. Nothing erases a floor, so reading
     * to the end once more is enough.
     */
    private Standing follow() throws IOException {
        Standing atEnd = null;
        boolean hadAll = true;
        while (true) {
            boolean skims = maySkim();
            Response.Listing page = peer.ask(
                    new Request.ListLog(new byte[0], Selection.EVERYTHING, skims ? skimmed : copied),
                    Response.Listing.class);
            Standing standing = peer.standing().orElseThrow();
            if (page.next().log() != copied.log()) {
                copied = Place.START;
                throw new IOException("it has opened its disk anew");
            }
            var wanted = new ArrayDeque<>(reads.lacking(page.lines()));
            if (skims) wanted.removeIf(line -> line.version() == 0);
            hadAll &= fetch(wanted, () -> !skims && maySkim());
            if (!wanted.isEmpty() || (!skims && noRoom != null)) continue;
            // A listing is good only for the disk that then gave the records, so an answer from another asks for it
            // again.
            if (!peer.isSameRunAs(standing)) throw new IOException("it has restarted");
            skimmed = page.next();
            if (!skims) copied = skimmed;
            if (page.more()) continue;
            if (atEnd != null) return atEnd;
            atEnd = standing;
            if (!skims) servedIn = Optional.of(standing.view()).filter(_ -> standing.state() == Standing.State.SERVING);
            if (hadAll) return atEnd;
        }
    }

    /** While it waits for the other donor, which may be down for long, it copies everything. */
    private boolean maySkim() {
        return noRoom != null || (host.seat.awaits(address) && servedIn.equals(Optional.of(host.seat.view())));
    }

    /**
     * Empties {@code wanted}, unless it must give way first. False if the peer has erased one of them since. If a floor did
     * that, it is later in the log.
     */
    private boolean fetch(Deque<Listed> wanted, BooleanSupplier givesWay) throws IOException {
        boolean hadAll = true;
        var asked = new ArrayDeque<Asked>();
        ask(wanted, Math.ceilDiv(wanted.size(), WINDOW), asked);
        while (!asked.isEmpty()) {
            var records = new ArrayList<byte[]>();
            boolean peerServes = true;
            List<byte[]> given;
            do {
                Asked next = asked.remove();
                given = peer.await(next.call, Response.Records.class).each();
                if (given.isEmpty() || given.size() > next.lines.size())
                    throw new IOException("its answer is for other records");
                records.addAll(given);
                peerServes &= peer.servesIn().isPresent();
                next.lines.subList(given.size(), next.lines.size()).reversed().forEach(wanted::addFirst);
            } while (!asked.isEmpty()
                    && (wanted.isEmpty() || asked.element().call.done().isDone()));
            if (!givesWay.getAsBoolean()) ask(wanted, Math.max(LEAST_ASKED, 2 * given.size()), asked);
            hadAll &= !records.removeIf(bytes -> bytes.length == 0);
            store(records, peerServes);
        }
        return hadAll;
    }

    /** Fills the window with requests for those that have not come from elsewhere meanwhile. */
    private void ask(Deque<Listed> wanted, int perRequest, Deque<Asked> asked) throws IOException {
        if (noRoom != null) wanted.removeIf(line -> line.version() == 0);
        while (!wanted.isEmpty() && asked.size() < WINDOW) {
            List<Listed> lines = reads.lacking(Stream.generate(wanted::remove)
                    .limit(Math.min(Math.min(perRequest, Entry.MAX_BATCH), wanted.size()))
                    .toList());
            if (!lines.isEmpty())
                asked.add(new Asked(
                        peer.send(new Request.Get(lines.stream().map(Listed::id).toList())), lines));
        }
    }

    private void store(List<byte[]> records, boolean peerServes) throws IOException {
        Today today = host.network.today();
        Overdue doubted = peerServes ? Overdue.NONE : Overdue.by(today.earliest(), host.policy);
        List<Writer.Offer> offers =
                Futures.mapOnAllCores(records, CHECKED_PER_THREAD, bytes -> verify(bytes, doubted, today)).stream()
                        .flatMap(Optional::stream)
                        .map(entry -> new Writer.Offer(entry, peer.admission(entry)))
                        .toList();
        // A trace may be copied before its record. If this run ends in between, the next must not take the record for
        // gone.
        if (offers.stream().map(Writer.Offer::entry).anyMatch(host.policy::isTrace)
                && !host.seat.knowsWhatIsGoneFor(address)
                && host.shelf.trust() == Trust.USED
                && host.seat.awaits(address)) host.shelf.setTrust(Trust.REOPENED);
        if (offers.stream().map(Writer.Offer::entry).anyMatch(Overdue.by(today.earliest(), host.policy)::includes)) {
            hasStoredOverdue = true;
            chunks.onMoreToCopy();
        }
        List<Holding> holdings = host.writer.store(offers);
        try {
            peer.checkTaken(holdings);
        } catch (HostChannel.Declined e) {
            if (!maySeekRoom()) throw e;
            noRoom = e;
        }
    }

    /** On any thread. Empty if the record is sound, but is not to be stored. */
    private Optional<Entry> verify(byte[] record, Overdue doubted, Today today) throws IOException {
        try {
            Entry entry = host.policy.verify(record);
            if (doubted.includes(entry)
                    && (host.seat.knowsWhatIsGoneFor(address) || host.shelf.hasServedSince(entry.id(), tracedUpTo))) {
                hasLeftOverdue = true;
                return Optional.empty();
            }
            // While catching up, the policy may lack the records by which it decides.
            if (today.hasExpired(entry.expires())
                    && !host.seat.awaits(address)
                    && !host.shelf.read(holdings -> host.policy.keeps(entry, holdings, today))) {
                hasDeclinedExpired = true;
                return Optional.empty();
            }
            host.policy.verifyCopy(entry);
            return Optional.of(entry);
        } catch (Malformed e) {
            throw new IOException("it has given a record that does not verify", e);
        }
    }
}
