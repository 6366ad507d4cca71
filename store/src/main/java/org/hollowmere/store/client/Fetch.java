package org.hollowmere.store.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.protocol.Place;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Format;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.rpc.Timeouts;

/**
 * Gets the records that hosts have listed. Each is asked of one host, and the hosts get equal shares, so one that is slow or
 * lists junk costs only its own. What it fails to give is asked of another.
 */
final class Fetch {
    private static final int ROUNDS = 8;

    private final GroupClient group;
    private final Format format;
    private final Selection selection;
    private final byte[] credential;
    private final Broadcast.Result<Response.Listing> listings;
    private final Timeouts timeouts;

    /** What each host has listed, is wanted, and has yet to be had from anyone. */
    private final Map<Address, Map<RecordId, Listed>> missing = new LinkedHashMap<>();

    private final Map<RecordId, Entry> had = new LinkedHashMap<>();
    private final Map<Address, Refusal> failures = new LinkedHashMap<>();

    /** Hosts that have listed what they did not have. A floor that is later in their log may just have erased it, or they may list junk for ever. */
    private final Set<Address> emptyHanded = new HashSet<>();

    Fetch(
            GroupClient group,
            Format format,
            Selection selection,
            byte[] credential,
            Broadcast.Result<Response.Listing> listings,
            Predicate<Listed> wanted) {
        this.group = group;
        this.format = format;
        this.selection = selection;
        this.credential = credential;
        this.listings = listings;
        timeouts = group.network().timeouts();
        listings.values().forEach((host, listing) -> {
            var lines = new LinkedHashMap<RecordId, Listed>();
            listing.lines().stream().filter(wanted).forEach(line -> lines.put(line.id(), line));
            missing.put(host, lines);
        });
    }

    Page run(Cursor after) throws InterruptedIOException {
        for (Address host : missing.keySet()) {
            for (Listed line : List.copyOf(missingAt(host).values())) {
                if (line.bytes().length > 0 && missingAt(host).containsKey(line.id())) take(host, line, line.bytes());
            }
        }
        for (int round = 0; round < ROUNDS; round++) ask(deal());

        var places = new TreeMap<>(after.places());
        places.keySet().retainAll(group.hosts());
        listings.values()
                .forEach((host, listing) -> places.put(
                        host,
                        missingAt(host).values().stream()
                                .findFirst()
                                .map(line -> new Place(listing.next().log(), line.position() - 1))
                                .orElse(listing.next())));
        Quorum answered = listings.quorum().withoutEmptyDisks();
        boolean more = missing.keySet().stream()
                .anyMatch(host -> !isDone(host)
                        && !failures.containsKey(host)
                        && !(emptyHanded.contains(host) && listsMore(host)));
        Quorum complete = answered.without(host -> isDone(host)
                ? Optional.empty()
                : Optional.of(failures.getOrDefault(host, Refusal.of(Refusal.Reason.UNREACHABLE))));
        return new Page(found(), new Cursor(places), answered, complete, more);
    }

    /** Hosts choose in turn, each its earliest line of which nobody who can still be asked has listed a higher version. */
    private Map<Address, List<Listed>> deal() {
        var hands = new LinkedHashMap<Address, List<Listed>>();
        var rests = new LinkedHashMap<Address, Iterator<Listed>>();
        var highest = new HashMap<RecordId, Long>();
        missing.forEach((host, lines) -> {
            if (failures.containsKey(host)) return;
            rests.put(host, lines.values().iterator());
            lines.values().forEach(line -> highest.merge(line.id(), line.version(), Math::max));
        });
        while (rests.values().stream().anyMatch(Iterator::hasNext)) {
            rests.forEach((host, rest) -> {
                while (rest.hasNext()) {
                    Listed line = rest.next();
                    if (!highest.remove(line.id(), line.version())) continue;
                    hands.computeIfAbsent(host, _ -> new ArrayList<>()).add(line);
                    return;
                }
            });
        }
        hands.replaceAll((_, lines) -> lines.subList(0, Math.min(lines.size(), Entry.MAX_BATCH)));
        return hands;
    }

    private void ask(Map<Address, List<Listed>> hands) throws InterruptedIOException {
        if (hands.isEmpty()) return;
        var calls = new LinkedHashMap<Address, HostChannel.Call>();
        hands.forEach((host, lines) -> calls.put(
                host,
                group.channel(host)
                        .send(new Request.Get(
                                credential, lines.stream().map(Listed::id).toList()))));
        CompletableFuture<?>[] all =
                calls.values().stream().map(HostChannel.Call::done).toArray(CompletableFuture<?>[]::new);
        // If all are slow, the line is probably ours. If not, or if another host is idle, the rest get a moment longer.
        if (hands.keySet().stream().noneMatch(host -> hasIdleTwin(host, hands)))
            Futures.completesWithin(CompletableFuture.anyOf(all), timeouts.response());
        Futures.completesWithin(CompletableFuture.allOf(all), timeouts.straggler());
        for (Map.Entry<Address, HostChannel.Call> each : calls.entrySet()) {
            Address host = each.getKey();
            List<Listed> lines = requireNonNull(hands.get(host));
            try {
                HostChannel.Answer answer = each.getValue().await(Duration.ZERO);
                List<byte[]> records = answer.as(Response.Records.class).each();
                Standing listed = requireNonNull(listings.quorum().standings().get(host));
                if (!answer.standing().view().runOf(host).equals(listed.view().runOf(host)))
                    throw new HostChannel.Declined(Refusal.of(Refusal.Reason.CATCHING_UP));
                if (records.isEmpty() || records.size() > lines.size())
                    throw new HostChannel.Declined(Refusal.of(Refusal.Reason.FORGED));
                for (int i = 0; i < records.size(); i++) take(host, lines.get(i), records.get(i));
            } catch (InterruptedIOException e) {
                throw e;
            } catch (IOException e) {
                failures.put(
                        host,
                        e instanceof HostChannel.Declined declined
                                ? declined.refusal()
                                : Refusal.of(Refusal.Reason.UNREACHABLE));
                group.suspect(host);
            }
        }
    }

    private boolean hasIdleTwin(Address host, Map<Address, List<Listed>> hands) {
        RecordId first = requireNonNull(hands.get(host)).getFirst().id();
        return missing.keySet().stream()
                .anyMatch(other -> !hands.containsKey(other)
                        && !failures.containsKey(other)
                        && missingAt(other).containsKey(first));
    }

    private void take(Address host, Listed line, byte[] bytes) {
        if (failures.containsKey(host)) return;
        if (bytes.length == 0) {
            missingAt(host).remove(line.id());
            emptyHanded.add(host);
            return;
        }
        try {
            Entry entry = format.verify(bytes);
            // A higher version may have come since, of another kind.
            boolean isListed =
                    entry.version() == line.version() ? selection.includes(entry) : entry.version() > line.version();
            if (!entry.id().equals(line.id()) || !isListed) throw new Malformed("it is another record");
            had.merge(entry.id(), entry, (a, b) -> a.version() >= b.version() ? a : b);
            for (Map<RecordId, Listed> lines : missing.values())
                lines.computeIfPresent(entry.id(), (_, other) -> other.version() <= entry.version() ? null : other);
        } catch (Malformed _) {
            failures.put(host, Refusal.of(Refusal.Reason.FORGED));
        }
    }

    private List<Found> found() {
        var holders = new HashMap<RecordId, Set<Address>>();
        listings.values().forEach((host, listing) -> {
            for (Listed line : listing.lines()) {
                Entry entry = had.get(line.id());
                if (entry != null && entry.version() == line.version())
                    holders.computeIfAbsent(line.id(), _ -> new HashSet<>()).add(host);
            }
        });
        // A host can list any record under a lower version, as if it had been in the selection then.
        return had.values().stream()
                .filter(selection::includes)
                .map(entry -> new Found(
                        entry,
                        Math.max(1, holders.getOrDefault(entry.id(), Set.of()).size())))
                .toList();
    }

    private boolean isDone(Address host) {
        return missingAt(host).isEmpty() && !emptyHanded.contains(host) && !listsMore(host);
    }

    private boolean listsMore(Address host) {
        return requireNonNull(listings.values().get(host)).more();
    }

    private Map<RecordId, Listed> missingAt(Address host) {
        return requireNonNull(missing.get(host));
    }
}
