package org.hollowmere.newsroom.rpc;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.ProofOfWork;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.protocol.Cursor;
import org.hollowmere.newsroom.protocol.Freshness;
import org.hollowmere.newsroom.protocol.Lineage;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.rpc.Timeouts;

/**
 * Reads every host's log from a cursor, and fetches the items that are wanted and that no host has deleted.
 *
 * <p>It works in rounds. Each host that has nothing pending lists some more, and then each has one turn of limited length
 * to hand over what it listed, oldest first. So a host that is slow, or lists junk, takes only its own share of the time.
 */
public final class LogFetcher {
    /** Of one host in one round. */
    private static final int MAX_PAGES = 32;

    /**
     * A fetch may take one response timeout, and this much more for each try of work that its items stand for. So a real
     * backlog is read on, at about 250 kB/s or more, and a hostile host must pay to keep a reader waiting.
     */
    private static final Duration TIME_PER_EFFORT = Duration.ofMillis(1);

    /** In response timeouts. The next fetch goes on from there, and also asks the hosts that had nothing more. */
    private static final int MAX_TIMEOUTS = 10;

    public interface Reader {
        Request list(Address host, Cursor after);

        /** It is also asked from other threads. */
        boolean wants(ItemId item);

        /** False leaves the item, and the host's cursor, for another time. */
        boolean accept(Item item);

        default void onDeleted(ItemId item) {}

        /** Of one batch of a host's log, once its items have been accepted, and before {@link #onReadUpTo}. */
        default void onTombstones(List<Tombstone> tombstones) {}

        /** Everything in the host's log up to there has been accepted or was not wanted. */
        default void onReadUpTo(Address host, Cursor cursor) {}

        default Cursor cursorAt(Address host) {
            return Cursor.START;
        }
    }

    /**
     * How much is known.
     *
     * @param readAll whether every host's log was read to its end, with all that was wanted of it
     * @param caughtUp whether every host that answered had caught up
     * @param lineages of each host that answered, as of its last page
     */
    public record Outcome(boolean readAll, boolean caughtUp, Map<Address, Lineage> lineages, int percentFull) {
        /** Only then may anyone be told that there is nothing more. */
        public boolean isComplete() {
            return readAll && caughtUp;
        }

        /**
         * Logs are read at different moments, so a letter can escape them all while hosts lose their disks and copy it back.
         * A full host never catches up, so it also does if none has restarted since that view.
         */
        public boolean hasAllStoredAt(DirectoryView before) {
            Map<Address, Long> runs = Checkpoint.of(before).runs();
            boolean sameRuns = lineages.entrySet().stream()
                    .allMatch(host -> Long.valueOf(host.getValue().run()).equals(runs.get(host.getKey())));
            return readAll && (caughtUp || sameRuns);
        }
    }

    private record Batch(Set<ItemId> items, List<Tombstone> tombstones, Response.Listing lastPage) {}

    /** Where we are in one host's log. */
    private static final class Position {
        final Set<ItemId> pending = new LinkedHashSet<>();
        List<Tombstone> tombstones = List.of();
        Cursor cursor;
        boolean more = true;

        Position(Cursor cursor) {
            this.cursor = cursor;
        }
    }

    private final HostGroup hosts;
    private final Timeouts timeouts;
    private final Reader reader;
    private final Map<Address, Position> busy = new LinkedHashMap<>();
    private final Map<Address, Lineage> lineages = new LinkedHashMap<>();
    private boolean readAll = true;
    private boolean caughtUp = true;
    private int percentFull;
    private long effortAccepted;

    private LogFetcher(HostGroup hosts, Reader reader) {
        this.hosts = hosts;
        this.reader = reader;
        timeouts = hosts.network().timeouts();
        for (Address host : hosts.responsiveFirst()) busy.put(host, new Position(reader.cursorAt(host)));
    }

    /** Fails if no host answers. */
    public static Outcome fetch(HostGroup hosts, Reader reader) throws Problem {
        return new LogFetcher(hosts, reader).run();
    }

    private Outcome run() throws Problem {
        long startedAt = Platform.current().nanoTime();
        for (boolean first = true; !busy.isEmpty(); first = false) {
            if (Futures.hasPassed(timeouts.response().plus(TIME_PER_EFFORT.multipliedBy(effortAccepted)), startedAt)
                    || Futures.hasPassed(timeouts.response().multipliedBy(MAX_TIMEOUTS), startedAt)) {
                return new Outcome(false, caughtUp, lineages, percentFull);
            }
            listMore(first);
            for (Address host : List.copyOf(busy.keySet())) takeTurn(host, requireNonNull(busy.get(host)));
        }
        return new Outcome(readAll, caughtUp, lineages, percentFull);
    }

    private void listMore(boolean first) throws Problem {
        var idle = new LinkedHashMap<>(busy);
        idle.values().removeIf(position -> !position.more || !position.pending.isEmpty());
        if (idle.isEmpty()) return;
        Map<Address, Batch> batches = Map.of();
        try {
            batches = hosts.ask(List.copyOf(idle.keySet()), host -> {
                // Later it may be the only one that is asked, while the others wait for their turns.
                if (!first) host.setResponseTimeout(timeouts::straggler);
                return list(host, requireNonNull(idle.get(host.address())).cursor);
            });
        } catch (Problem e) {
            if (first) throw e;
        }
        batches.forEach((host, batch) -> lineages.put(host, batch.lastPage.lineage()));
        Set<ItemId> deleted = deletedAmong(batches);
        for (Map.Entry<Address, Position> each : idle.entrySet()) {
            Batch batch = batches.get(each.getKey());
            if (batch == null) giveUp(each.getKey());
            else take(batch, deleted, each.getValue());
        }
    }

    /** It goes on through pages that have nothing wanted, as they all do after the host has restarted. */
    private Batch list(HostClient host, Cursor from) throws IOException {
        long startedAt = Platform.current().nanoTime();
        var items = new LinkedHashSet<ItemId>();
        var tombstones = new ArrayList<Tombstone>();
        Cursor cursor = from;
        for (int pages = 1; ; pages++) {
            Response.Listing page = host.ask(reader.list(host.address(), cursor), Response.Listing.class);
            hosts.onAnswering(host.address());
            page.entries().stream()
                    .map(Response.Listing.Entry::item)
                    .filter(reader::wants)
                    .forEach(items::add);
            page.deletions().forEach(deletion -> tombstones.add(deletion.tombstone()));
            boolean enough = pages == MAX_PAGES
                    || items.size() >= Response.Listing.PAGE
                    || Futures.hasPassed(timeouts.straggler().dividedBy(2), startedAt);
            if (enough || !page.more()) return new Batch(items, tombstones, page);
            cursor = page.next();
        }
    }

    /** A tombstone can lie anywhere in another host's log, so they are asked, unless all of them list the item. */
    private Set<ItemId> deletedAmong(Map<Address, Batch> batches) throws Problem {
        boolean fromAll = batches.keySet().containsAll(hosts.addresses());
        List<ItemId> doubtful = batches.values().stream()
                .flatMap(batch -> batch.items.stream())
                .distinct()
                .filter(item -> !fromAll || !batches.values().stream().allMatch(batch -> batch.items.contains(item)))
                .toList();
        return doubtful.isEmpty() ? Set.of() : hosts.deletedAmong(doubtful);
    }

    private void take(Batch batch, Set<ItemId> deleted, Position position) {
        batch.tombstones.forEach(tombstone -> reader.onDeleted(tombstone.item(hosts.newsroom())));
        position.tombstones = batch.tombstones;
        batch.items.stream().filter(item -> !deleted.contains(item)).forEach(position.pending::add);
        position.cursor = batch.lastPage.next();
        position.more = batch.lastPage.more();
        // A stale host leaves provisional letters out.
        readAll &= batch.lastPage.freshness() != Freshness.STALE;
        caughtUp &= batch.lastPage.freshness() == Freshness.CAUGHT_UP;
        percentFull = Math.max(percentFull, batch.lastPage.percentFull());
    }

    private void takeTurn(Address address, Position position) {
        position.pending.removeIf(item -> !reader.wants(item));
        List<ItemId> ids = List.copyOf(position.pending);
        var declined = new ArrayList<ItemId>();
        try (HostClient host = hosts.connect(address)) {
            host.endAfter(timeouts.straggler());
            host.setResponseTimeout(() -> timeouts.straggler().multipliedBy(2));
            host.getItems(ids, (i, found) -> {
                // Or a host could fill a journalist's disk for nothing.
                if (ProofOfWork.effort(ids.get(i), found.proof()) < ProofOfWork.baseEffort(found.item())) {
                    throw new HostClient.BadResponse("an item has no proof of work");
                }
                if (!reader.accept(found.item())) declined.add(ids.get(i));
                position.pending.remove(ids.get(i));
                if (!reader.wants(ids.get(i))) effortAccepted += ProofOfWork.baseEffort(found.item());
            });
        } catch (HostClient.OutOfTime _) {
            if (declined.isEmpty()) return;
        } catch (IOException _) {
            giveUp(address);
            return;
        }
        if (!declined.isEmpty()) {
            giveUp(address);
            return;
        }
        // The host no longer has the rest. A stranger can cause that by deleting junk, so it must not end the fetch.
        readAll &= position.pending.isEmpty();
        position.pending.clear();
        reader.onTombstones(position.tombstones);
        reader.onReadUpTo(address, position.cursor);
        if (!position.more) busy.remove(address);
    }

    private void giveUp(Address host) {
        busy.remove(host);
        readAll = false;
    }
}
