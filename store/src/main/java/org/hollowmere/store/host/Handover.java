package org.hollowmere.store.host;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.client.ChunkPipeline;
import org.hollowmere.store.client.HostChannel;
import org.hollowmere.store.disk.Overdue;
import org.hollowmere.store.disk.Reads;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.protocol.Place;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Selection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pushes to one other host all that it lacks of this disk. Hosts otherwise pull, but a call to a twin's address may reach
 * either machine. It is one pass, for one run of each host. {@link HandoverReceiver} is the other end.
 */
final class Handover implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger("store");

    private final Copier.Parts host;
    private final Peer peer;
    private final Reads reads;
    private Place handedUpTo = Place.START;
    private boolean started;
    private volatile boolean isDone;
    private volatile boolean closed;

    Handover(Copier.Parts host, Peer peer) {
        this.host = host;
        this.peer = peer;
        reads = new Reads(host.shelf());
    }

    void start() {
        if (!started) Platform.current().start(this::repeat);
        started = true;
    }

    boolean isDone() {
        return isDone;
    }

    /** Whether its last call reached a machine that the holder's own twin has ousted. */
    boolean isMisdirected() {
        return peer.standing().filter(it -> it.state() == Standing.State.OUSTED).isPresent();
    }

    @Override
    public void close() {
        closed = true;
        peer.close();
    }

    private void repeat() {
        try {
            while (!closed && !isDone) {
                try {
                    handOverPage();
                } catch (IOException | Malformed e) {
                    LOG.debug("Cannot hand mail over: {}", e.getMessage());
                    peer.reset();
                    Platform.current().sleep(host.network().timeouts().straggler());
                }
            }
        } catch (InterruptedException _) {
            // The process is ending.
        }
    }

    private void handOverPage() throws IOException, Malformed {
        Response.Listing page = reads.list(Selection.EVERYTHING, handedUpTo, Entry.MAX_BATCH, 0);
        List<RecordId> ids = page.lines().stream().map(Listed::id).toList();
        var theirs = new HashMap<RecordId, Holding>();
        ask(new Request.Check(ids), theirs);

        List<RecordId> lacking = page.lines().stream()
                .filter(line -> holding(theirs, line.id()).version() < line.version())
                .map(Listed::id)
                .toList();
        for (int at = 0; at < lacking.size(); ) {
            List<byte[]> records =
                    reads.get(lacking.subList(at, lacking.size())).each();
            ask(new Request.TakeRecords(worthHandingOver(records)), theirs);
            at += records.size();
        }

        for (Holding ours : reads.check(ids)) handOverChunks(ours, holding(theirs, ours.id()));
        handedUpTo = page.next();
        isDone = !page.more();
    }

    /** A machine that has stopped serving may have missed a deletion whose tombstone has expired since. */
    private List<byte[]> worthHandingOver(List<byte[]> records) throws IOException, Malformed {
        Today today = host.network().today();
        Overdue doubted = host.seat().hasServedLately() ? Overdue.NONE : Overdue.by(today.earliest(), host.policy());
        var worth = new ArrayList<byte[]>();
        for (byte[] bytes : records) {
            if (bytes.length == 0) continue;

            Entry entry = host.policy().verify(bytes);
            if (!doubted.includes(entry)
                    && (!today.hasExpired(entry.expires())
                            || host.shelf().read(holdings -> host.policy().keeps(entry, holdings, today))))
                worth.add(bytes);
        }
        return worth;
    }

    private void handOverChunks(Holding ours, Holding theirs) throws IOException {
        if (ours.version() != theirs.version() || theirs.chunks() >= ours.chunks()) return;

        RecordId id = ours.id();
        var calls = new ChunkPipeline(theirs.chunks(), ours.chunks(), index -> {
            byte[] chunk = host.bulk().get(id, index).orElseThrow(() -> new IOException("a chunk has gone"));
            return peer.send(new Request.TakeChunk(id, index, ours.keepsChunksUntil(), chunk));
        });
        for (int index = theirs.chunks(); index < ours.chunks(); index++)
            requireTaken(peer.await(calls.next(), Response.Holdings.class).each());
    }

    private void ask(Request request, Map<RecordId, Holding> theirs) throws IOException {
        List<Holding> holdings = peer.ask(request, Response.Holdings.class).each();
        requireTaken(holdings);
        holdings.forEach(each -> theirs.put(each.id(), each));
    }

    /** A host that has yet to serve may be a twin that is about to be switched off, or may erase what it has. */
    private void requireTaken(List<Holding> holdings) throws IOException {
        if (peer.servesIn().isEmpty()) throw new IOException("it does not serve");

        for (Holding each : holdings) {
            if (each.refusal().isPresent())
                throw new HostChannel.Declined(each.refusal().get());
        }
    }

    private static Holding holding(Map<RecordId, Holding> known, RecordId id) {
        return known.getOrDefault(id, Holding.absent(id));
    }
}
