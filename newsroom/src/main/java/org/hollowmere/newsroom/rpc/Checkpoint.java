package org.hollowmere.newsroom.rpc;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.Changes;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.protocol.Cursor;
import org.hollowmere.newsroom.protocol.Lineage;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.store.wire.Encoding;

/**
 * The hosts at one moment, from which a reader can later notice that every copy of some mail may have been lost. For each
 * pair of hosts, one of the two must show a {@link Lineage} that goes back to one of these runs. So one hostile host can
 * neither raise the warning by itself, nor hide what two others have lost.
 *
 * @param roster its number
 * @param runs for each host that it is known of, one that had begun by then
 */
public record Checkpoint(int roster, List<Address> hosts, Map<Address, Long> runs) {
    public static Checkpoint of(DirectoryView view) {
        var runs = new LinkedHashMap<Address, Long>();
        view.answers().forEach((host, answer) -> runs.put(host, answer.run()));
        return new Checkpoint(
                view.rosterNumber(), view.directory().roster().terms().hosts(), runs);
    }

    /**
     * A pair of hosts that were both silent needs a run too, so the others are asked which they saw last. A liar can name a
     * run that does not exist, but none that has yet to begin.
     */
    public static Checkpoint of(DirectoryView view, HostGroup group) {
        Checkpoint heard = of(view);
        if (heard.hosts.size() - heard.runs.size() < 2) return heard;
        var runs = new LinkedHashMap<>(heard.runs);
        var request = new Request.ListBoxes(Cursor.START, List.of());
        try {
            Map<Address, Response.Listing> pages =
                    group.ask(List.copyOf(heard.runs.keySet()), host -> host.ask(request, Response.Listing.class));
            for (Response.Listing page : pages.values()) {
                page.lineage().inherited().forEach((peer, seen) -> {
                    if (heard.hosts.contains(peer) && !seen.isEmpty()) runs.putIfAbsent(peer, seen.getFirst());
                });
            }
        } catch (Problem _) {
            // At worst the source is warned once too often.
        }
        return new Checkpoint(heard.roster, heard.hosts, runs);
    }

    /** With only the runs of these hosts, if that leaves every pair a run. A pair without one would always be warned of. */
    public Checkpoint relyingOn(List<Address> some) {
        if (some.isEmpty() || hosts.size() - some.size() > 1) return this;
        var kept = new LinkedHashMap<>(runs);
        kept.keySet().retainAll(some);
        return new Checkpoint(roster, hosts, kept);
    }

    public static Checkpoint read(WireReader in) throws Malformed {
        return new Checkpoint(
                Encoding.number(in),
                Encoding.list(in, Roster.MAX_HOSTS, _ -> new Address(in.bytes(Id.SIZE))),
                readRuns(in));
    }

    public void write(WireWriter out) {
        Encoding.writeIds(out.u32(roster), hosts);
        writeRuns(out, runs);
    }

    public static Map<Address, Long> readRuns(WireReader in) throws Malformed {
        var runs = new LinkedHashMap<Address, Long>();
        Encoding.list(in, Roster.MAX_HOSTS, _ -> Map.entry(new Address(in.bytes(Id.SIZE)), in.i64()))
                .forEach(host -> runs.put(host.getKey(), host.getValue()));
        return runs;
    }

    public static void writeRuns(WireWriter out, Map<Address, Long> runs) {
        Encoding.writeList(
                out,
                runs.entrySet(),
                (host, _) -> out.bytes(host.getKey().reveal()).i64(host.getValue()));
    }

    /** For a desk, whose checkpoint moves on at each check, and who knows which changes are new {@code since}. */
    public boolean mayHaveLost(Roster now, Collection<Changes.Change> since, Map<Address, Lineage> lineages) {
        return mayHaveLost(now.terms(), since, lineages, List.of());
    }

    /** For a source, whose checkpoint is as old as their tip, and so must outlast its hosts. */
    public boolean mayHaveLost(Roster now, Map<Address, Lineage> lineages) {
        List<Changes.Change> since = now.terms().changes().oldestFirst().stream()
                .filter(change -> change.roster() > roster)
                .toList();
        return mayHaveLost(now.terms(), since, lineages, lineages.values());
    }

    /** A host that is in the roster and has not answered may yet vouch for its pairs. */
    private boolean mayHaveLost(
            Roster.Terms now,
            Collection<Changes.Change> since,
            Map<Address, Lineage> lineages,
            Collection<Lineage> successors) {
        var all = new LinkedHashSet<>(hosts);
        all.addAll(lineages.keySet());
        for (Changes.Change change : since) {
            if (change.kind() == Changes.Kind.HOST_REMOVED) all.add((Address) change.subject());
        }
        // Any two changes that are not listed may have added a host and removed it again.
        int unseen = (now.changes().since() - roster) / 2;
        boolean alone = all.size() == 1 && now.hosts().size() == 1;
        all.removeIf(host -> now.hosts().contains(host) && !lineages.containsKey(host));
        for (Address host : all) {
            Lineage lineage = lineages.get(host);
            if (lineage != null && Long.valueOf(lineage.run()).equals(runs.get(host))) continue;
            if (alone || unseen > 0) return true;
            for (Address peer : all) {
                boolean kept = isKept(host, peer, now, lineages)
                        || isKept(peer, host, now, lineages)
                        || (!now.hosts().contains(peer) && isHandedOver(host, peer, successors))
                        || (!now.hosts().contains(host) && isHandedOver(peer, host, successors));
                if (!kept && !peer.equals(host)) return true;
            }
        }
        return unseen > 1;
    }

    /** Whether the host still has all that it and its peer have both signed for since then. */
    private boolean isKept(Address host, Address peer, Roster.Terms now, Map<Address, Lineage> lineages) {
        Lineage lineage = lineages.get(host);
        if (lineage == null) return false;
        boolean addedAfterPeerLeft = hosts.contains(peer)
                && !hosts.contains(host)
                && !lineage.firstHosts().contains(peer)
                && !hasStayed(peer, host, now);
        return addedAfterPeerLeft || startsOf(host, peer).anyMatch(lineage.runsWith(peer)::contains);
    }

    /**
     * A key from another copy of the administrator's folder may lack a peer that it never knew, and that had not left. Each
     * copy numbers its own rosters, and a signer's clock may be wrong, so neither order is enough by itself.
     */
    private static boolean hasStayed(Address peer, Address added, Roster.Terms now) {
        return now.hosts().contains(peer)
                || Stream.<ToLongFunction<Changes.Change>>of(Changes.Change::roster, Changes.Change::at)
                        .anyMatch(order -> last(Changes.Kind.HOST_REMOVED, peer, now, order)
                                > last(Changes.Kind.HOST_ADDED, added, now, order));
    }

    /** 0 if the change is too old to be listed. */
    private static long last(Changes.Kind kind, Address host, Roster.Terms now, ToLongFunction<Changes.Change> order) {
        return now.changes()
                .of(kind)
                .filter(change -> change.subject().equals(host))
                .mapToLong(order)
                .max()
                .orElse(0);
    }

    private boolean isHandedOver(Address host, Address removed, Collection<Lineage> successors) {
        return startsOf(host, removed)
                .anyMatch(run -> successors.stream().anyMatch(each -> each.hasTakenOver(host, removed, run)));
    }

    /** The runs that go back far enough for this pair. */
    private Stream<Long> startsOf(Address host, Address peer) {
        return Stream.of(Lineage.BEGINNING, runs.get(host), runs.get(peer)).filter(Objects::nonNull);
    }
}
