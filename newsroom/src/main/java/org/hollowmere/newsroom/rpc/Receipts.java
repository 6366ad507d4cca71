package org.hollowmere.newsroom.rpc;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Receipt;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.node.problem.Problem;
import org.jspecify.annotations.Nullable;

/**
 * Counts the hosts that have had some items at one and the same moment. Two receipts alone do not show that: a host may
 * lose its disk, and catch up with the other, between them. So this is the double collect of Afek et al. (1993): every
 * host is asked again after all have answered, and counts if it signs again in the same run. It must also still be in
 * the roster that the others then show, since no lineage covers what it signs for after they have removed it.
 *
 * @param items asked about in this order
 * @param unless a host counts only if it knows nothing of these, when it is asked after the items
 */
public record Receipts(HostGroup hosts, List<ItemId> items, List<ItemId> unless) {
    /** A host that has merely restarted gets another chance. */
    private static final int ROUNDS = 2;

    @FunctionalInterface
    private interface Question {
        void ask(HostClient host) throws IOException;
    }

    public Receipts(HostGroup hosts, List<ItemId> items) {
        this(hosts, items, List.of());
    }

    public int count() {
        return confirm(collect(hosts.addresses(), _ -> {}));
    }

    /** These hosts have each given a receipt, in these runs. Whatever has become of it since, one was true. */
    int confirm(Map<Address, Long> runs) {
        Map<Address, Long> last = runs;
        for (int round = 0; round < ROUNDS && last.size() > 1; round++) {
            Map<Address, Long> before = last;
            var rosters = new ConcurrentLinkedQueue<Roster>();
            last = collect(
                    hosts.addresses().stream().filter(before::containsKey).toList(),
                    host -> rosters.add(rosterOf(host)));
            List<Address> members = rosters.stream()
                    .reduce(Roster::merge)
                    .map(roster -> roster.terms().countedHosts())
                    .orElse(List.of());
            long same = last.entrySet().stream()
                    .filter(before.entrySet()::contains)
                    .filter(host -> host.getValue() != Response.Progress.RECOVERING)
                    .filter(host -> members.contains(host.getKey()))
                    .count();
            if (same > 1) return (int) same;
        }
        return Math.min(1, runs.size());
    }

    private Map<Address, Long> collect(List<Address> asked, Question lastly) {
        var runs = new ConcurrentHashMap<Address, Long>();
        try {
            var _ = hosts.ask(asked, host -> {
                var seen = new HashSet<Long>();
                for (ItemId item : items) {
                    Response.Progress progress = host.ask(new Request.GetProgress(item), Response.Progress.class);
                    if (!isValid(progress.receipt(), host.address(), item)) return false;
                    seen.add(progress.run());
                }
                if (!knowsNone(host)) return false;
                // It is asked again, as after any failure.
                if (seen.size() > 1) throw new IOException("the host has restarted");
                lastly.ask(host);
                seen.forEach(run -> runs.put(host.address(), run));
                return true;
            });
        } catch (Problem _) {
            // Nobody has signed.
        }
        return Map.copyOf(runs);
    }

    private static Roster rosterOf(HostClient host) throws IOException {
        return host.ask(new Request.GetDirectory(0, 0), Response.Published.class)
                .directory()
                .roster();
    }

    private boolean knowsNone(HostClient host) throws IOException {
        for (ItemId item : unless) {
            if (!host.ask(new Request.GetProgress(item)).equals(new Response.Refused(Response.Refusal.NOT_HELD)))
                return false;
        }
        return true;
    }

    private static boolean isValid(@Nullable Receipt receipt, Address host, ItemId item) {
        try {
            if (receipt != null) receipt.verify(host, item);
            return receipt != null;
        } catch (Malformed _) {
            return false;
        }
    }
}
