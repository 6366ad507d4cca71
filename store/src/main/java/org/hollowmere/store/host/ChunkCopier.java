package org.hollowmere.store.host;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.hollowmere.store.client.ChunkPipeline;
import org.hollowmere.store.client.HostChannel;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Signal;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.RecordId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies chunks from one other host, on a stream of its own, so that neither a letter nor catching up waits for files. */
final class ChunkCopier implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger("store");

    /** Of one record, before the next has its turn. */
    private static final int CHUNKS_PER_TURN = 128;

    private final Copier.Parts host;
    private final Peer peer;
    private final Signal due = new Signal();
    private volatile boolean hasAll;
    private volatile boolean closed;
    private boolean started;

    ChunkCopier(Copier.Parts host, Peer peer) {
        this.host = host;
        this.peer = peer;
    }

    /** The peer's records have just been copied. */
    void wake() {
        due.raise();
        if (!started) Platform.current().start(this::repeat);
        started = true;
    }

    void onMoreToCopy() {
        hasAll = false;
    }

    boolean hasAll() {
        return hasAll;
    }

    boolean lacksRoom() {
        return peer.lacksRoom();
    }

    @Override
    public void close() {
        closed = true;
        peer.close();
        due.raise();
    }

    private void repeat() {
        try {
            while (!closed) {
                due.await(Duration.ofHours(1));
                try {
                    while (copySome()) hasAll = false;
                    hasAll = true;
                    peer.onCopiedAll();
                } catch (IOException e) {
                    LOG.debug("Cannot copy files between hosts: {}", e.getMessage());
                }
            }
        } catch (InterruptedException _) {
            // The process is ending.
        }
    }

    /** False if the peer has nothing more. A record that it fails to give does not hold up the others. */
    private boolean copySome() throws IOException {
        boolean progressed = false;
        IOException failure = null;
        for (List<Holding> ours = host.bulk().list(Optional.empty(), true);
                !ours.isEmpty();
                ours = host.bulk().list(Optional.of(ours.getLast().id()), true)) {
            var theirs = new ArrayList<>(
                    peer.ask(new Request.Check(ours.stream().map(Holding::id).toList()), Response.Holdings.class)
                            .each());
            // Or the copiers from two hosts would fetch the same chunks side by side.
            Collections.shuffle(theirs, Platform.current().random());
            int today = host.network().today().earliest();
            for (Holding held : theirs) {
                try {
                    if (held.keepsChunksUntil() > today) progressed |= copy(held);
                } catch (HostChannel.Declined e) {
                    failure = e;
                }
            }
        }
        if (failure != null && !progressed) throw failure;
        return progressed;
    }

    private boolean copy(Holding theirs) throws IOException {
        RecordId id = theirs.id();
        Holding ours = host.shelf().read(holdings -> holdings.holding(id));
        int end = Math.min(theirs.chunks(), ours.chunks() + CHUNKS_PER_TURN);
        if (ours.whole() || ours.version() != theirs.version() || ours.chunks() >= end) return false;
        hasAll = false;
        var calls = new ChunkPipeline(ours.chunks(), end, index -> peer.send(new Request.GetChunk(id, index)));
        for (int index = ours.chunks(); index < end; index++) {
            byte[] chunk = peer.await(calls.next(), Response.Chunk.class).bytes();
            Holding now = host.bulk().put(id, index, chunk, peer.admission(chunk.length), theirs.keepsChunksUntil());
            peer.checkTaken(List.of(now));
            // The record may have gone, or another host may be giving its chunks faster.
            if (now.whole() || now.chunks() <= index || now.chunks() > index + ChunkPipeline.LEAST_WINDOW) break;
        }
        return true;
    }
}
