package org.hollowmere.core.netdb.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.record.Alias;
import org.hollowmere.core.netdb.record.AliasSlot;
import org.hollowmere.core.netdb.record.DailyKeys;
import org.hollowmere.core.netdb.record.NetDbReply;
import org.hollowmere.core.netdb.record.NetDbRequest;
import org.hollowmere.core.netdb.record.Replication;
import org.hollowmere.core.netdb.record.ReturnAddress;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.tunnel.cell.Nack;
import org.hollowmere.core.tunnel.client.PathConflicts;
import org.hollowmere.core.tunnel.client.TraceTag;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one alias stored. An alias never changes, so a replica that has acknowledged it is taken to hold it. But a
 * floodfill that restarts forgets it, and most must have it again before their warm-up ends.
 *
 * <p>So each time that all replicas of the lease set have been renewed, a round <i>checks</i> two holders, in the same cell: it stores the alias
 * there again, and asks for no reply. If they had it, readers find it there, whatever the others say. If one lacked it
 * or is dead, a NACK comes, and the alias is stored everywhere anew. Without such rounds, it is stored anew each time.
 */
final class AliasPublisher {
    static final int MAX_REPLICAS = 2 * Replication.REPLICAS;
    private static final int ACKS_NEEDED = 2;
    private static final int CHECKED = 2;
    private static final long NOT_READY_RETRY_MILLIS = 200;
    private static final long RETRY_MILLIS = 2_000;

    /** With its jitter and two retries, this is within a floodfill's warm-up. */
    private static final long PERIOD_MILLIS = 2 * Publisher.RENEW_EVERY_MILLIS;

    /** Tomorrow's slot is filled this early, so that a lost round can be repeated before midnight. */
    private static final long AHEAD_MILLIS = 240_000;

    private final Environment env;
    private final FloodfillTable table;
    private final TunnelRpcClient tunnelRpc;
    private final Alias alias;
    private final Address address;
    private final Timer overdue;
    private final Timer retry;
    private final TreeMap<Long, Day> days = new TreeMap<>();
    private @Nullable Runnable whenFindable;
    private long checkDueAt = Long.MIN_VALUE;
    private int turn;

    AliasPublisher(
            Environment env,
            FloodfillTable table,
            TunnelRpcClient tunnelRpc,
            Alias alias,
            Address address,
            Runnable whenFindable) {
        this.env = env;
        this.table = table;
        this.tunnelRpc = tunnelRpc;
        this.alias = alias;
        this.address = address;
        this.whenFindable = whenFindable;
        overdue = env.timers().after(0, this::storeAnew);
        retry = env.timers().timer(this::storeWhereMissing);
    }

    /** A round of renewals is leaving through the tunnel whose turn that is. */
    void onRenewals(int outboundTurn, boolean toAll) {
        if (days.isEmpty() || (env.now() < checkDueAt && !toAll)) return;
        startPeriod();
        for (Day day : days.values()) day.check(outboundTurn);
        if (!retry.isSet()) storeWhereMissing();
    }

    /** An endpoint can forge NACKs, so each check is good for one. */
    void onNack(long target, Nack nack) {
        if (nack == Nack.BUSY || nack == Nack.DELAYED) return;
        if (days.values().stream().anyMatch(day -> day.checked.contains(target))) storeAnew();
    }

    void close() {
        overdue.cancel();
        retry.cancel();
        days.clear();
        whenFindable = null;
    }

    private void startPeriod() {
        checkDueAt = env.now() + PERIOD_MILLIS * 9 / 16;
        overdue.after(PERIOD_MILLIS + env.jitter(RETRY_MILLIS / 2));
    }

    private void storeAnew() {
        startPeriod();
        for (Day day : days.values()) {
            day.holders.clear();
            day.checked.clear();
        }
        storeWhereMissing();
    }

    private void storeWhereMissing() {
        if (!env.time().isSynchronised() || table.size() == 0 || !tunnelRpc.hasTunnels()) {
            retry.after(env.jitter(NOT_READY_RETRY_MILLIS));
            return;
        }
        long today = DailyKeys.day(env.time().now());
        long last = DailyKeys.day(env.time().now() + AHEAD_MILLIS);
        days.keySet().removeIf(day -> day < today || day > last);
        turn++;
        for (long day = today; day <= last; day++)
            days.computeIfAbsent(day, Day::new).storeWhereMissing();
        if (!isHeldByMost()) retry.after(env.jitter(RETRY_MILLIS));
    }

    /** With fewer, the others would be enough to deny it. */
    private boolean isHeldByMost() {
        return days.values().stream().allMatch(day -> 2 * day.holders.size() > day.replicas.size());
    }

    private void onStored() {
        if (isHeldByMost()) retry.cancel();
        if (whenFindable == null) return;
        Day today = days.firstEntry().getValue();
        if (today.holders.size() < Math.clamp(today.replicas.size(), 1, ACKS_NEEDED)) return;
        Runnable first = whenFindable;
        whenFindable = null;
        first.run();
    }

    /** One day's slot. It gets one more replica for each that did not acknowledge the last store. */
    private final class Day {
        /** The one that was checked longest ago comes first. */
        final SequencedMap<RouterId, RouterInfo> holders = new LinkedHashMap<>();

        /** Those of the last check, as NACKs name them. */
        final List<Long> checked = new ArrayList<>(CHECKED);

        List<RouterInfo> replicas = List.of();
        private final AliasSlot slot;
        private final AliasSlot.Entry entry;
        private int unanswered;

        Day(long day) {
            slot = AliasSlot.of(env.crypto(), alias, day);
            entry = AliasSlot.Entry.of(env.crypto(), alias, day, address);
        }

        void check(int outboundTurn) {
            checked.clear();
            var conflicts = new PathConflicts();
            for (RouterInfo holder : inOrderOfChecks(outboundTurn)) {
                TunnelRpcClient.TunnelPair pair = tunnelRpc.choosePair(conflicts, outboundTurn, holder);
                if (pair == null) continue;
                store(pair, holder, null);
                holders.putLast(holder.id(), holder);
                checked.add(holder.id().revealPrefix());
                if (checked.size() == CHECKED) return;
            }
        }

        /** Last come those that the renewals' tunnel may not reach, such as its own hops: they would need another cell. */
        private List<RouterInfo> inOrderOfChecks(int outboundTurn) {
            return holders.values().stream()
                    .sorted(Comparator.comparing(holder -> !tunnelRpc.reaches(outboundTurn, holder)))
                    .toList();
        }

        void storeWhereMissing() {
            int wanted = Replication.REPLICAS + Math.clamp(unanswered, 0, MAX_REPLICAS - Replication.REPLICAS);
            replicas = table.replicas(slot.revealPrefix(), wanted);
            holders.keySet().retainAll(replicas.stream().map(RouterInfo::id).toList());
            unanswered = replicas.size() - holders.size();
            var conflicts = new PathConflicts();
            for (int i = 0; i < replicas.size(); i++) {
                RouterInfo replica = replicas.get(i);
                TunnelRpcClient.TunnelPair pair =
                        holders.containsKey(replica.id()) ? null : tunnelRpc.choosePair(conflicts, turn + i, replica);
                if (pair != null) store(pair, replica, tunnelRpc.awaitReply(pair, reply -> onReply(replica, reply)));
            }
        }

        private void onReply(RouterInfo replica, NetDbReply reply) {
            if (reply != NetDbReply.Status.STORED || holders.put(replica.id(), replica) != null) return;
            unanswered--;
            onStored();
        }

        private void store(TunnelRpcClient.TunnelPair pair, RouterInfo replica, @Nullable ReturnAddress replyTo) {
            var request = new NetDbRequest.StoreAlias(slot, entry, replyTo);
            tunnelRpc.send(pair, replica, request, TraceTag.of(TraceTag.Purpose.ALIAS));
        }
    }
}
