package org.hollowmere.newsroom.host;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.ProofOfWork;
import org.hollowmere.newsroom.protocol.Deletion;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Signal;
import org.hollowmere.store.rpc.Timeouts;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads back all that a host has stored, so that the {@link HostStore} finds damage while another host still has a good
 * copy. It does so at the start, before a host is removed, and daily.
 */
final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger("host");
    private static final Duration PERIOD = Duration.ofDays(1);

    /** The store's lock is not fair, so requests are let in after this many reads. */
    private static final int READS_PER_TURN = 32;

    private final HostStore store;
    private final Runnable onDone;
    private final Signal due = new Signal();

    /** The highest number of a roster that waits for a pass. A repeated {@code publish} must not start it again. */
    private final AtomicLong wanted = new AtomicLong();

    private volatile long checked = -1;
    private long reads;

    Scrubber(HostStore store, Runnable onDone) {
        this.store = store;
        this.onDone = onDone;
    }

    /** False from the start, and from each {@link #checkBefore}, until a whole pass has followed. */
    boolean hasChecked() {
        return checked == wanted.get();
    }

    void checkBefore(int roster) {
        if (wanted.getAndAccumulate(roster, Math::max) < roster) due.raise();
    }

    void run(Timeouts timeouts) {
        try {
            // The store has just checked its structure, and checking again would hold up every request.
            for (boolean isSound = !store.hasFoundDamage(); ; isSound = false) {
                long roster = wanted.get();
                checked = tryPass(isSound) ? roster : -1;
                onDone.run();
                due.await(hasChecked() ? PERIOD : timeouts.response());
            }
        } catch (InterruptedException _) {
            // The host is stopping.
        }
    }

    private boolean tryPass(boolean isSound) throws InterruptedException {
        try {
            if (!isSound) store.checkStructure();
            for (long after = 0; ; ) {
                List<HostStore.Change> page = store.allChanges(after);
                for (HostStore.Change change : page) check(change);
                // Asking again would follow an upload for as long as it lasts.
                if (page.size() < Response.Listing.PAGE) return true;
                after = page.getLast().position();
            }
        } catch (IOException e) {
            LOG.warn("Cannot check the stored mail: {}", e.getMessage());
            return false;
        }
    }

    private void check(HostStore.Change change) throws IOException, InterruptedException {
        onRead();
        Deletion deletion = change.deletion();
        if (deletion != null) {
            if (store.checkTombstone(change.item()))
                checkProof(change.item(), deletion.proof(), ProofOfWork.EFFORT_PER_ITEM);
            return;
        }
        Response.Found found = store.get(change.item()).orElse(null);
        if (found == null) return;
        checkProof(change.item(), found.proof(), ProofOfWork.baseEffort(found.item()));
        for (int index = 0; index < change.chunks(); index++) {
            onRead();
            if (store.chunk(change.item(), index).isEmpty()) break;
        }
        regainChunks(change.item());
    }

    private void regainChunks(ItemId item) throws InterruptedException {
        try {
            while (store.regainChunk(item)) onRead();
        } catch (IOException e) {
            // A host that cannot write must still catch up, or nobody could read what it has.
            LOG.warn("Cannot take back a stored file: {}", e.getMessage());
        }
    }

    /** Any other proof will do, so the item is kept even if no other host has it. */
    private void checkProof(ItemId item, long stored, long effort) throws IOException, InterruptedException {
        long proof = stored;
        for (; ProofOfWork.effort(item, proof) < effort; proof++) onRead();
        if (proof != stored) store.replaceProof(item, proof);
    }

    private void onRead() throws InterruptedException {
        if (++reads % READS_PER_TURN == 0) Platform.current().sleep(Duration.ofMillis(1));
    }
}
