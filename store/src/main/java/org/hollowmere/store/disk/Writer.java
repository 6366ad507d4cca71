package org.hollowmere.store.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.record.Tag;
import org.hollowmere.store.sql.Database;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores records, with group commit: one caller at a time leads, and commits all that are waiting, so those that arrive
 * during one sync share the next. The others never take the disk's lock. Any thread may use it, and its callers bound the queue.
 */
public final class Writer {
    private static final Logger LOG = LoggerFactory.getLogger("store");
    private static final int ERASED_AT_ONCE = 256;

    public record Offer(Entry entry, Policy.Admission admission) {}

    private static final class Job {
        final Offer offer;

        @Nullable
        Holding result;

        /** Set when all that must precede its receipt is done. */
        volatile boolean isSettled;

        boolean stored;

        /** The position of its row, if that is new and has a deadline. */
        long provisionalAt;

        Job(Offer offer) {
            this.offer = offer;
        }

        boolean isLate() {
            return provisionalAt > 0
                    && offer.admission instanceof Policy.Timed timed
                    && timed.isLate().getAsBoolean();
        }
    }

    private final Shelf shelf;
    private final Runnable onChange;
    private final Queue<Job> waiting = new ConcurrentLinkedQueue<>();
    /** Records of the last batch that the policy has yet to hear of. Only the leader uses it. */
    private final Deque<Entry> untold = new ArrayDeque<>();

    /** It completes when the present leader has finished. */
    private final AtomicReference<@Nullable CompletableFuture<Void>> turn = new AtomicReference<>();

    private volatile OptionalLong failedAt = OptionalLong.empty();

    public Writer(Shelf shelf, Runnable onChange) {
        this.shelf = shelf;
        this.onChange = onChange;
    }

    /** Returns once they are synced, and whatever they delete is overwritten. */
    public List<Holding> store(List<Offer> offers) throws IOException {
        List<Job> jobs = offers.stream().map(Job::new).toList();
        waiting.addAll(jobs);
        try {
            do {
                var mine = new CompletableFuture<Void>();
                CompletableFuture<Void> leaders = turn.compareAndExchange(null, mine);
                if (leaders == null) lead(jobs, mine);
                else Futures.await(leaders);
            } while (!jobs.stream().allMatch(job -> job.isSettled));
            return jobs.stream().map(job -> requireNonNull(job.result)).toList();
        } catch (IOException | RuntimeException e) {
            waiting.removeAll(new HashSet<>(jobs));
            throw e;
        }
    }

    /** Whether a commit has failed within the last minute. */
    public boolean isFailing() {
        return failedAt.stream().anyMatch(at -> !Futures.hasPassed(Duration.ofMinutes(1), at));
    }

    /** Finishes what a crash has interrupted. */
    public void eraseBelowFloors() throws IOException {
        for (Tag box : shelf.use(RecordTable::boxesWithFloors)) {
            var _ = shelf.use(table -> eraseBelowFloor(table, box));
        }
    }

    /** If it fails, the others lead in turn, and so each finds out whether the disk is still open. */
    private void lead(List<Job> jobs, CompletableFuture<Void> mine) throws IOException {
        try {
            var _ = shelf.use(table -> {
                while (jobs.stream().anyMatch(job -> job.result == null)) settle(commit(table));
                settle(jobs);
                return true;
            });
        } finally {
            turn.set(null);
            mine.complete(null);
        }
    }

    private static void settle(List<Job> jobs) {
        assert jobs.stream().allMatch(job -> job.result != null);
        for (Job job : jobs) job.isSettled = true;
    }

    private List<Job> commit(RecordTable table) throws IOException {
        var batch = new ArrayList<Job>(List.of(waiting.remove()));
        var results = new ArrayList<Holding>();
        try {
            table.settleProvisional(Set.of()); // The last batch may have failed between its two commits.
            finish(table, List.of());
            shelf.change(table, () -> {
                results.add(apply(table, batch.getFirst()));
                for (Job job; !table.isTransactionFull() && (job = waiting.poll()) != null; ) {
                    batch.add(job);
                    results.add(apply(table, job));
                }
                table.markProvisional(batch.stream()
                        .map(job -> job.provisionalAt)
                        .filter(at -> at > 0)
                        .toList());
            });
            keepTimely(table, batch, results);
            finish(table, batch);
        } catch (IOException | RuntimeException e) {
            Refusal refusal = Refusal.of(table.freeDisk() == 0 ? Refusal.Reason.DISK_FULL : Refusal.Reason.FAILING);
            for (Job job : batch)
                job.result = Holding.absent(job.offer.entry.id()).refusing(refusal);
            if (e instanceof Database.Damaged || e instanceof RuntimeException) throw e;
            if (!isFailing()) LOG.warn("Cannot store mail: {}", e.getMessage());
            failedAt = OptionalLong.of(Platform.current().nanoTime());
            return batch;
        }
        assert results.size() == batch.size();
        for (int i = 0; i < batch.size(); i++) batch.get(i).result = results.get(i);
        return batch;
    }

    /** What must follow a commit, and precede its receipts. Whatever fails here is done again with the write's repeat. */
    private void finish(RecordTable table, List<Job> batch) throws IOException {
        List<Entry> stored = batch.stream()
                .filter(job -> job.stored)
                .map(job -> job.offer.entry)
                .toList();
        if (!stored.isEmpty()) onChange.run();
        stored.forEach(shelf.watchers()::onStored);
        untold.addAll(stored);
        for (Entry entry; (entry = untold.poll()) != null; ) {
            try {
                shelf.policy().onStored(entry, table);
            } catch (Database.Damaged e) {
                untold.clear(); // The policy reads the whole disk when that is opened again.
                throw e;
            } catch (IOException e) {
                untold.addFirst(entry);
                throw e;
            }
        }
        for (Job job : batch) {
            if (job.offer.entry.floor().isPresent()) eraseBelowFloor(table, job.offer.entry.box());
        }
    }

    /** The second commit. Only a clock that is read after the first shows that a record was on the disk by its deadline. */
    private static void keepTimely(RecordTable table, List<Job> batch, List<Holding> results) throws IOException {
        var timely = new HashSet<Long>();
        var late = new HashSet<RecordId>();
        for (Job job : batch) {
            if (job.isLate()) late.add(job.offer.entry.id());
            else timely.add(job.provisionalAt);
        }
        table.settleProvisional(timely);
        for (int i = 0; i < batch.size(); i++) {
            RecordId id = batch.get(i).offer.entry.id();
            if (!late.contains(id)) continue;
            results.set(i, table.holding(id).refusing(Refusal.of(Refusal.Reason.WRONG_DATE)));
            batch.get(i).stored &= timely.contains(batch.get(i).provisionalAt);
        }
    }

    private Holding apply(RecordTable table, Job job) throws IOException {
        Entry entry = job.offer.entry;
        Holding held = table.holding(entry.id());
        if (held.version() >= entry.version()) return held;
        if (entry.floor().isEmpty()
                && table.floorOf(entry.box())
                        .filter(it -> isBelow(entry.id(), it))
                        .isPresent()) {
            return new Holding(entry.id(), Entry.TOMBSTONE, 0, true, 0, Optional.empty());
        }
        boolean makesRoom = entry.floor().isPresent() || (entry.isTombstone() && !held.isAbsent());
        Optional<Refusal> refusal = job.offer.admission.refusal(table);
        if (refusal.isPresent()) return held.refusing(refusal.get());
        // A deletion may have to begin with the tombstone of something that is not held.
        long room = entry.isTombstone() || shelf.policy().mayUseReserve(entry)
                ? table.freeForTombstones()
                : table.freeDisk();
        if (held.isAbsent()) room -= shelf.policy().leavesFree(entry);
        if (!makesRoom && entry.bytes().length > room) return held.refusing(Refusal.of(Refusal.Reason.DISK_FULL));
        table.put(entry.chargedTo(shelf.policy().accountOf(entry, table)));
        job.stored = true;
        if (held.isAbsent() && job.offer.admission instanceof Policy.Timed)
            job.provisionalAt = table.end().position();
        return new Holding(entry.id(), entry.version(), 0, entry.chunks().count() == 0, 0, Optional.empty());
    }

    private boolean eraseBelowFloor(RecordTable table, Tag box) throws IOException {
        Row floor = table.floorOf(box).orElse(null);
        while (floor != null) {
            List<RecordId> ids = table.idsIn(box, new byte[0], floor.floor(), ERASED_AT_ONCE);
            if (ids.isEmpty()) return true;
            shelf.change(table, () -> {
                for (int i = 0; i < ids.size() && !table.isTransactionFull(); i++) {
                    table.erase(table.row(ids.get(i))
                            .filter(row -> row.box().equals(box) && isBelow(row.id(), floor))
                            .orElseThrow(() -> new Database.Damaged("an index names the wrong row")));
                }
            });
        }
        return false;
    }

    private static boolean isBelow(RecordId id, Row floor) {
        return Arrays.compareUnsigned(id.reveal(), floor.floor()) <= 0;
    }
}
