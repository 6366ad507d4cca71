package org.hollowmere.newsroom.rpc;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.newsroom.format.BaseEffort;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.Manifest;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.client.Receipts;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Task;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Refusal.Reason;
import org.hollowmere.store.rpc.Timeouts;
import org.hollowmere.store.work.ProofSearch;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;

/**
 * Stores one item until it is confirmed, or no host that answers has more to do. Every host is sent the item, but only one at a time its chunks;
 * the others copy those from it. A host that stops getting them that way is sent the rest directly.
 */
public final class Upload {
    private static final Duration POLL = Duration.ofMillis(20);

    /** Makes the item's chunks. */
    @FunctionalInterface
    public interface Chunks {
        byte[] get(int index) throws Problem;
    }

    public enum Stage {
        /** Reading and encrypting the files. */
        PREPARING,
        /** Finding the proof of work. */
        PROVING,
        SENDING,
        /** No host is answering. */
        WAITING,
        /** Nor is any router: the fault is at this end. */
        OFFLINE,
        /** One host has it, and a second is copying it. */
        COPYING,
        /** A journalist is downloading files. */
        FETCHING;

        public String describe(long bytes, long total) {
            if (this == SENDING && total == 0) return Text.of("stage_sending_text");
            return Text.of("stage_" + name().toLowerCase(Locale.ROOT), Text.size(bytes), Text.size(total));
        }
    }

    /** Told often, whether or not anything has changed. */
    @FunctionalInterface
    public interface ProgressListener {
        ProgressListener NONE = (_, _, _) -> {};

        void on(Stage stage, long bytes, long total);
    }

    /** What one host has last said of the item. */
    private static final class Replica {
        Holding holding;
        int price = 1;
        int failures;

        /** Its most chunks, so that a host that keeps losing them is not taken to be moving. */
        int furthest = -1;

        long movedAt = Platform.current().nanoTime();

        Replica(Holding holding) {
            this.holding = holding;
        }

        boolean isWhole() {
            return holding.whole() && !holding.isDeleted();
        }

        boolean isRefusedAs(Reason... reasons) {
            return holding.refusal()
                    .filter(why -> List.of(reasons).contains(why.reason()))
                    .isPresent();
        }

        boolean isFull() {
            return isRefusedAs(Reason.QUOTA, Reason.DISK_FULL);
        }

        boolean hasRefused() {
            return !isWhole() && (isFull() || isRefusedAs(Reason.WRONG_DATE));
        }

        boolean isSettled() {
            return isWhole() || holding.isDeleted() || hasRefused();
        }
    }

    private final HostGroup hosts;
    private final Timeouts timeouts;
    private final Item item;
    private final RecordId id;
    private final Chunks chunks;
    private final ProofSearch proofs;
    private final StallTimeout stall;

    // One thread talks to the hosts, while the caller's reports and keeps the time. They share these under the lock.
    private final Map<Address, Replica> replicas = new LinkedHashMap<>();
    private Assurance assurance = Assurance.NONE;
    private boolean proving = true;
    private boolean sendingChunks;
    private boolean finished;
    private @Nullable Problem unreadable;
    private long movedAt = Platform.current().nanoTime();
    private long firstCopyAt;

    private Upload(HostGroup hosts, Item item, Chunks chunks, ProofSearch proofs) {
        this.hosts = hosts;
        this.item = item;
        this.chunks = chunks;
        this.proofs = proofs;
        timeouts = hosts.network().timeouts();
        id = Records.idOf(item.id());
        stall = new StallTimeout(timeouts);
    }

    /** For an item that has no chunks. */
    public static Assurance store(HostGroup hosts, Item item, ProgressListener listener) throws Problem {
        return store(hosts, item, _ -> new byte[0], listener);
    }

    /** At least one host has the item when it returns. Calling it again goes on where it stopped. */
    public static Assurance store(HostGroup hosts, Item item, Chunks chunks, ProgressListener listener) throws Problem {
        try {
            Assurance assurance = run(hosts, item, chunks, listener);
            if (assurance == Assurance.NONE) throw interruption(hosts);
            return assurance;
        } catch (InterruptedIOException _) {
            throw Text.problem("stopped");
        }
    }

    /** What to say of an item that has no receipt. */
    public static Problem interruption(HostGroup hosts) {
        if (hosts.network().refusesToCall()) return Text.problem("interrupted_unsafe");
        return Text.problem(hosts.network().isOffline() ? "interrupted_here" : "interrupted");
    }

    /** Like {@link #store}, but also returns if the item may have arrived without a receipt, as it may after an interrupt. */
    public static Assurance offer(HostGroup hosts, Item item, ProgressListener listener) throws Problem {
        try {
            return run(hosts, item, _ -> new byte[0], listener);
        } catch (InterruptedIOException _) {
            return Assurance.NONE;
        }
    }

    private static Assurance run(HostGroup hosts, Item item, Chunks chunks, ProgressListener listener)
            throws Problem, InterruptedIOException {
        try (var proofs = new ProofSearch(item.id(), BaseEffort.of(item))) {
            var upload = new Upload(hosts, item, chunks, proofs);
            Task task = Platform.current().start(upload::talkToHosts);
            try {
                while (!upload.isOver(listener)) Futures.sleep(POLL);
                return upload.outcome();
            } finally {
                task.interrupt();
            }
        }
    }

    /** Offers the item for as long as a host lacks it, and otherwise asks how far they have come. */
    private void talkToHosts() {
        try {
            long offered = 0;
            for (boolean first = true; ; first = false) {
                long proof = proofs.await(1, Duration.ZERO);
                boolean offers = shouldOffer(first || proof != offered);
                offered = proof;
                if (isFinishedBy(
                        offers ? offer(proof) : hosts.client().check(List.of(id), patience(Assurance.ALL)), offers))
                    return;
                Optional<Address> next = chooseReceiver();
                if (next.isEmpty() || !sendChunks(next.get(), proof)) Futures.sleep(timeouts.retry());
            }
        } catch (InterruptedIOException _) {
            // The upload is over.
        }
    }

    private Receipts offer(long proof) throws InterruptedIOException {
        Entry entry = hosts.records().entryOf(new NewsroomRecord.Mail(proof, item));
        return hosts.client().write(List.of(entry), new byte[0], patience(Assurance.CONFIRMED));
    }

    private Patience patience(Assurance wanted) {
        return new Patience(wanted, Assurance.ONE_HOST, timeouts.response());
    }

    /** While its price is being paid, a host may get the item from another. */
    private synchronized boolean shouldOffer(boolean hasNewProof) {
        if (replicas.isEmpty()) proving = false;
        return replicas.isEmpty()
                || replicas.values().stream()
                        .anyMatch(each -> each.holding.isAbsent()
                                && !each.isSettled()
                                && (each.price == 1 || hasNewProof || proofs.pays(each.price)));
    }

    private synchronized boolean isFinishedBy(Receipts receipts, boolean offered) {
        receipts.holdings().forEach((host, holdings) -> {
            // A check does not repeat a refusal.
            Replica known = replicas.get(host);
            if (offered
                    || known == null
                    || !known.hasRefused()
                    || holdings.getFirst().whole()) record(host, holdings.getFirst());
        });
        Assurance now = receipts.whole(0).assurance();
        if (assurance == Assurance.NONE) firstCopyAt = Platform.current().nanoTime();
        assurance = Collections.max(List.of(assurance, now));
        List<Replica> answering =
                receipts.holdings().keySet().stream().map(this::replicaOf).toList();
        proving = answering.stream().anyMatch(each -> !each.isSettled() && !proofs.pays(each.price))
                && answering.stream().noneMatch(each -> each.isWhole() || mayTakeChunks(each));
        boolean allSettled = answering.stream().allMatch(Replica::isSettled);
        // A host that did not answer the offer may have copied the item since. Files take longer.
        boolean gaveOthersTime = now.isAtLeast(Assurance.TWO_HOSTS)
                || (!offered
                        && (item.manifest().chunks() == 0 || Futures.hasPassed(timeouts.straggler(), firstCopyAt)));
        finished = now.isAtLeast(Assurance.CONFIRMED)
                || (allSettled
                        && (receipts.answered().failures().isEmpty() || (now != Assurance.NONE && gaveOthersTime)));
        return finished;
    }

    private synchronized void record(Address host, Holding holding) {
        Replica replica = replicas.computeIfAbsent(host, _ -> new Replica(holding));
        replica.holding = holding;
        replica.price = Math.max(
                replica.price, holding.refusal().map(ProofSearch::priceIn).orElse(1));
        int chunksHeld = holding.isAbsent()
                ? -1
                : Math.min(holding.chunks(), item.manifest().chunks());
        if (chunksHeld > replica.furthest) {
            replica.furthest = chunksHeld;
            replica.movedAt = movedAt = Platform.current().nanoTime();
        }
    }

    /** The chunks go to the host that has failed least, and of those to the one that needs fewest. */
    private synchronized Optional<Address> chooseReceiver() {
        return replicas.entrySet().stream()
                .filter(each -> mayTakeChunks(each.getValue()) && !mayStillCopy(each.getValue()))
                .min(Map.Entry.comparingByValue(Comparator.<Replica>comparingInt(each -> each.failures)
                        .thenComparingInt(each -> -each.holding.chunks())))
                .map(Map.Entry::getKey);
    }

    private boolean mayTakeChunks(Replica replica) {
        return !replica.holding.isAbsent()
                && !replica.isSettled()
                && replica.holding.chunks() < item.manifest().chunks()
                && proofs.pays(replica.price);
    }

    /** The wait counts from the first copy too, since until then the last chunk was not there to be copied. */
    private boolean mayStillCopy(Replica replica) {
        return assurance != Assurance.NONE
                && !(Futures.hasPassed(timeouts.straggler(), replica.movedAt)
                        && Futures.hasPassed(timeouts.straggler(), firstCopyAt));
    }

    /** Says whether the host has taken them all. Its price may have risen, so each comes with the best proof. */
    private boolean sendChunks(Address address, long proof) throws InterruptedIOException {
        Replica replica = replicaOf(address);
        int from;
        synchronized (this) {
            sendingChunks = true;
            from = replica.holding.chunks();
        }
        try (var host = new HostClient(hosts, address)) {
            host.setStallTimeout(() -> hasAlternativeTo(address) ? stall.current() : timeouts.response());
            host.pipeline(
                    from,
                    item.manifest().chunks(),
                    index -> new Request.PutChunk(Bytes.of(proof), id, index, chunk(index)),
                    (index, answer) -> {
                        List<Holding> holdings =
                                answer.as(Response.Holdings.class).each();
                        if (holdings.size() != 1) throw new IOException("the answer is for other records");
                        record(address, holdings.getFirst());
                        if (holdings.getFirst().chunks() <= index) throw new IOException("a chunk was not kept");
                        stall.onChunk();
                    });
            return true;
        } catch (InterruptedIOException e) {
            throw e;
        } catch (IOException _) {
            stall.onFailure();
            return false;
        } finally {
            synchronized (this) {
                sendingChunks = false;
                if (!replica.isWhole()) replica.failures++;
            }
        }
    }

    private byte[] chunk(int index) throws IOException {
        try {
            return chunks.get(index);
        } catch (Problem e) {
            synchronized (this) {
                unreadable = e;
            }
            throw new IOException(e);
        }
    }

    /** A host that has yet to answer counts, since the first chunks are sent as soon as any host has. */
    private synchronized boolean hasAlternativeTo(Address receiver) {
        return hosts.client().hosts().stream()
                .anyMatch(host -> !host.equals(receiver)
                        && !(replicas.containsKey(host) && replicaOf(host).isSettled()));
    }

    private synchronized boolean isOver(ProgressListener listener) throws Problem {
        if (unreadable != null) throw unreadable;
        if (finished || hosts.network().hasStopped()) return true;
        if (proving) movedAt = Platform.current().nanoTime();
        int sent =
                replicas.values().stream().mapToInt(each -> each.furthest).max().orElse(0);
        boolean stored = assurance != Assurance.NONE;
        boolean stalled = Futures.hasPassed(timeouts.straggler(), movedAt);
        Stage stage = proving ? Stage.PROVING : stored ? Stage.COPYING : stalled ? Stage.WAITING : Stage.SENDING;
        if (stage == Stage.WAITING && hosts.network().isOffline()) stage = Stage.OFFLINE;
        long total = item.manifest().length();
        listener.on(stage, Math.clamp((long) sent * Manifest.CHUNK, 0, total), total);

        if (stored) return Futures.hasPassed(secondCopyTimeout(), movedAt);
        boolean awaitsLine = sent > 0 && !(stalled && hosts.network().refusesToCall());
        return Futures.hasPassed(awaitsLine ? timeouts.outage() : timeouts.response(), movedAt);
    }

    /** Chunks are sent to a second host only after one straggler's time, and asking the hosts may take another. */
    private Duration secondCopyTimeout() {
        if (sendingChunks) return timeouts.response();
        return timeouts.straggler().multipliedBy(replicas.values().stream().anyMatch(this::mayTakeChunks) ? 3 : 1);
    }

    /** "Not sent" needs a refusal from every host. Files are different: without them no letter is sent. */
    private synchronized Assurance outcome() throws Problem {
        if (assurance != Assurance.NONE) return assurance;
        boolean full = replicas.values().stream().anyMatch(Replica::isFull);
        if (full && item.header().kind() == Item.Kind.FILES) throw Text.problem("full_of_files");
        if (hosts.client().hosts().stream()
                .allMatch(host -> replicas.containsKey(host) && replicaOf(host).hasRefused()))
            throw Text.problem(full ? "full" : "refused");
        return assurance;
    }

    private synchronized Replica replicaOf(Address host) {
        return requireNonNull(replicas.get(host));
    }
}
