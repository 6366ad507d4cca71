package org.hollowmere.newsroom.rpc;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Manifest;
import org.hollowmere.newsroom.format.ProofOfWork;
import org.hollowmere.newsroom.format.Receipt;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.newsroom.text.Text;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Task;
import org.hollowmere.store.rpc.Timeouts;
import org.jspecify.annotations.Nullable;

/**
 * Stores one item until two hosts have signed for it. Every host is sent the item, but only one at a time its chunks;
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
            return Text.of("stage_" + name().toLowerCase(Locale.ROOT), Text.size(bytes), Text.size(total));
        }
    }

    /** Told often, whether or not anything has changed. */
    @FunctionalInterface
    public interface ProgressListener {
        ProgressListener NONE = (_, _, _) -> {};

        void on(Stage stage, long bytes, long total);
    }

    /** What is known of one host. Guarded by the upload. */
    private static final class Replica {
        boolean holds;
        boolean proving;
        boolean confirmed;
        long run;
        int chunks;
        int failures;
        Response.@Nullable Refusal refusal;

        /** Its most chunks, so that a host that keeps losing them is not taken to be moving. */
        int furthest = -1;

        long movedAt = Platform.current().nanoTime();
    }

    private final HostGroup hosts;
    private final Timeouts timeouts;
    private final Item item;
    private final ItemId id;
    private final Chunks chunks;
    private final StallTimeout stall;
    private final Map<Address, Replica> replicas = new LinkedHashMap<>();
    /** The one host that is being sent chunks now. */
    private @Nullable Replica receiving;

    private @Nullable Problem unreadable;
    private long movedAt = Platform.current().nanoTime();
    private long confirmedAt;
    private volatile boolean over;

    private Upload(HostGroup hosts, Item item, Chunks chunks) {
        this.hosts = hosts;
        this.item = item;
        this.chunks = chunks;
        timeouts = hosts.network().timeouts();
        id = item.id();
        stall = new StallTimeout(timeouts);
        for (Address address : hosts.addresses()) replicas.put(address, new Replica());
    }

    /** For an item that has no chunks. */
    public static int store(HostGroup hosts, Item item, ProgressListener listener) throws Problem {
        return store(hosts, item, _ -> new byte[0], listener);
    }

    /** Returns how many hosts gave a receipt: at least one. Calling it again goes on where it stopped. */
    public static int store(HostGroup hosts, Item item, Chunks chunks, ProgressListener listener) throws Problem {
        try {
            int receipts = offer(hosts, item, chunks, listener);
            if (receipts == 0) throw interruption(hosts);
            return receipts;
        } catch (InterruptedIOException _) {
            throw Text.problem("stopped");
        }
    }

    /** What to say of an item that has no receipt. */
    public static Problem interruption(HostGroup hosts) {
        if (hosts.network().refusesToCall()) return Text.problem("interrupted_unsafe");
        return Text.problem(hosts.network().isOffline() ? "interrupted_here" : "interrupted");
    }

    /** Like {@link #store}, but returns 0 if the item may have arrived without a receipt, as it may after an interrupt. */
    public static int offer(HostGroup hosts, Item item, ProgressListener listener) throws Problem {
        try {
            return offer(hosts, item, _ -> new byte[0], listener);
        } catch (InterruptedIOException _) {
            return 0;
        }
    }

    private static int offer(HostGroup hosts, Item item, Chunks chunks, ProgressListener listener)
            throws Problem, InterruptedIOException {
        var receipts = new Receipts(hosts, List.of(item.id()));
        Upload first = run(hosts, item, chunks, listener);
        Map<Address, Long> signed = first.signers();
        if (signed.isEmpty()) first.checkNotRefused();
        int copies = receipts.confirm(signed);
        if (copies >= Math.min(signed.size(), hosts.copiesWanted())) return copies;
        // A host has gone, or has lost the item, since it signed.
        Map<Address, Long> again = run(hosts, item, chunks, listener).signers();
        copies = Math.max(copies, receipts.confirm(again));
        // An upload ends with its first two signers, and a hostile host may be one of them every time.
        boolean othersMayCount =
                copies < again.size() && again.size() < hosts.addresses().size();
        return othersMayCount ? Math.max(copies, receipts.count()) : copies;
    }

    private static Upload run(HostGroup hosts, Item item, Chunks chunks, ProgressListener listener)
            throws Problem, InterruptedIOException {
        var upload = new Upload(hosts, item, chunks);
        var tasks = new ArrayList<Task>();
        try (var proof = new ProofSearch(item.id(), ProofOfWork.baseEffort(item))) {
            upload.replicas.forEach((address, replica) ->
                    tasks.add(Platform.current().start(() -> upload.storeAt(address, replica, proof))));
            while (!upload.isOver(listener)) Futures.sleep(POLL);
            return upload;
        } finally {
            upload.over = true;
            tasks.forEach(Task::interrupt);
        }
    }

    /**
     * The loop for one host, on a thread of its own. It sends the item once the proof of work meets the host's price,
     * then polls until the host has signed or refused. In between it sends chunks, if {@link #claim} chooses this host.
     */
    private void storeAt(Address address, Replica replica, ProofSearch search) {
        try (HostClient host = hosts.connect(address)) {
            int price = 1;
            int pricePaid = 0;
            while (!over && !isSettled(replica)) {
                try {
                    Optional<ProofSearch.Proof> proof = search.paying(price);
                    if (proof.isEmpty() && price == 1) {
                        setProving(replica, true);
                        Futures.sleep(POLL);
                        continue;
                    }
                    setProving(replica, proof.isEmpty());
                    // While its price is being paid, a host may get the item from another.
                    boolean put = proof.isPresent() && (!holds(replica) || pricePaid < price);
                    Request request = put ? new Request.Put(proof.get().nonce(), item) : new Request.GetProgress(id);
                    Response response = host.ask(request, Response.class);
                    if (put) pricePaid = price;
                    if (response instanceof Response.Price(int times)) price = Math.max(price, times);
                    else record(address, replica, response);
                    setProving(replica, pricePaid < price);
                    if (claim(replica)) sendChunks(host, replica);
                } catch (IOException e) {
                    onFailure(replica, e);
                }
                if (!isSettled(replica)) Futures.sleep(timeouts.retry());
            }
        } catch (InterruptedIOException _) {
            // The upload is over.
        }
    }

    private void sendChunks(HostClient host, Replica replica) throws IOException {
        try {
            int total = item.manifest().chunks();
            host.setStallTimeout(() -> hasAlternative(replica) ? stall.current() : timeouts.response());
            host.pipeline(chunksAt(replica), total, this::putChunk, (index, response) -> {
                record(host.address(), replica, response);
                if (chunksAt(replica) <= index) throw new HostClient.BadResponse("a chunk was not kept");
                stall.onChunk();
            });
            if (!isSettled(replica)) throw new HostClient.BadResponse("there is no receipt");
        } catch (IOException e) {
            stall.onFailure();
            throw e;
        } finally {
            host.setStallTimeout(null);
            synchronized (this) {
                receiving = null;
            }
        }
    }

    private Request putChunk(int index) throws IOException {
        try {
            return new Request.PutChunk(id, index, chunks.get(index));
        } catch (Problem e) {
            synchronized (this) {
                unreadable = e;
            }
            throw new IOException(e);
        }
    }

    private synchronized void record(Address address, Replica replica, Response response) throws IOException {
        Response.Progress progress = HostClient.as(Response.Progress.class, response);
        replica.holds = true;
        replica.chunks = Math.min(progress.chunks(), item.manifest().chunks());
        if (replica.chunks > replica.furthest) {
            replica.furthest = replica.chunks;
            replica.movedAt = movedAt = Platform.current().nanoTime();
        }
        Receipt receipt = progress.receipt();
        if (receipt == null) return;
        try {
            receipt.verify(address, id);
        } catch (Malformed _) {
            throw new HostClient.BadResponse("the receipt is forged");
        }
        if (copies() == 0) confirmedAt = Platform.current().nanoTime();
        replica.confirmed = true;
        replica.run = progress.run();
    }

    private synchronized void onFailure(Replica replica, IOException failure) {
        replica.holds = false;
        replica.failures++;
        if (failure instanceof HostClient.Refusal refusal) {
            switch (refusal.why) {
                case FULL, DELETED, WRONG_DATE -> replica.refusal = refusal.why;
                default -> {}
            }
        }
    }

    /** The chunks go to the host that has failed least, and of those to the one that needs fewest. */
    private synchronized boolean claim(Replica replica) {
        if (receiving != null) return false;
        if (copies() > 0 && mayStillCopy(replica)) return false;
        Optional<Replica> best = replicas.values().stream()
                .filter(each -> each.holds && !each.proving && !each.confirmed)
                .min(Comparator.<Replica>comparingInt(each -> each.failures).thenComparingInt(each -> -each.chunks));
        if (best.orElse(null) == replica) receiving = replica;
        return receiving == replica;
    }

    /** The wait counts from the first receipt too, since until then the last chunk was not there to be copied. */
    private boolean mayStillCopy(Replica replica) {
        return !Futures.hasPassed(timeouts.straggler(), replica.movedAt)
                || !Futures.hasPassed(timeouts.straggler(), confirmedAt);
    }

    /** A host that has yet to answer counts, since the first chunks are sent as soon as any host has. */
    private synchronized boolean hasAlternative(Replica to) {
        return replicas.values().stream()
                .anyMatch(each -> each != to && !each.confirmed && (each.holds || each.failures == 0));
    }

    private synchronized boolean isOver(ProgressListener listener) throws Problem {
        if (unreadable != null) throw unreadable;
        if (signers().keySet().stream().filter(hosts::counts).count() >= hosts.copiesWanted()
                || replicas.values().stream().allMatch(this::isSettled)) return true;
        Collection<Replica> all = replicas.values();
        int sent = all.stream().mapToInt(each -> each.furthest).max().orElse(0);
        boolean proving = all.stream().noneMatch(each -> each.holds && !each.proving)
                && all.stream().anyMatch(each -> each.proving);
        if (proving) movedAt = Platform.current().nanoTime();
        boolean stalled = Futures.hasPassed(timeouts.straggler(), movedAt);
        Stage stage = proving ? Stage.PROVING : copies() > 0 ? Stage.COPYING : stalled ? Stage.WAITING : Stage.SENDING;
        if (stage == Stage.WAITING && hosts.network().isOffline()) stage = Stage.OFFLINE;
        long total = item.manifest().length();
        listener.on(stage, Math.clamp((long) sent * Manifest.CHUNK, 0, total), total);

        if (copies() == 0) {
            boolean awaitsLine = sent > 0 && !(stalled && hosts.network().refusesToCall());
            return Futures.hasPassed(awaitsLine ? timeouts.outage() : timeouts.response(), movedAt);
        }
        return Futures.hasPassed(receiving != null ? timeouts.response() : secondCopyTimeout(), movedAt);
    }

    /** Chunks are sent directly only after one {@link Timeouts#straggler}, so files need two. */
    private Duration secondCopyTimeout() {
        return timeouts.straggler().multipliedBy(item.manifest().chunks() > 0 ? 2 : 1);
    }

    /** "Not sent" needs a refusal from every host. Files are different: without them no letter is sent. */
    private synchronized void checkNotRefused() throws Problem {
        boolean full = replicas.values().stream().anyMatch(each -> each.refusal == Response.Refusal.FULL);
        if (full && item.header().kind() == Item.Kind.FILES) throw Text.problem("full_of_files");
        boolean refusedByAll = replicas.values().stream()
                .allMatch(each -> each.refusal != null && each.refusal != Response.Refusal.DELETED);
        if (refusedByAll) throw Text.problem(full ? "full" : "refused");
    }

    /** The hosts that have given a receipt, with their runs. */
    private synchronized Map<Address, Long> signers() {
        var runs = new LinkedHashMap<Address, Long>();
        replicas.forEach((address, replica) -> {
            if (replica.confirmed) runs.put(address, replica.run);
        });
        return runs;
    }

    private int copies() {
        return (int) replicas.values().stream().filter(each -> each.confirmed).count();
    }

    private synchronized boolean isSettled(Replica replica) {
        return replica.confirmed || replica.refusal != null;
    }

    private synchronized boolean holds(Replica replica) {
        return replica.holds;
    }

    private synchronized int chunksAt(Replica replica) {
        return replica.chunks;
    }

    private synchronized void setProving(Replica replica, boolean proving) {
        replica.proving = proving;
    }
}
