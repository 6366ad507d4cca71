package org.hollowmere.core.netdb.client;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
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
import org.hollowmere.core.tunnel.client.PathConflicts;
import org.hollowmere.core.tunnel.client.TraceTag;

/**
 * One lookup of an alias. It asks the nearest floodfills, then all that could hold it, and takes any entry that
 * verifies.
 */
final class AliasLookup {
    /** Enough for a new destination to build its first tunnels as well. */
    private static final long GIVE_UP_MILLIS = 20_000;

    private static final long MARGIN_MILLIS = 450;
    private static final long NOT_READY_RETRY_MILLIS = 100;

    private final Environment env;
    private final FloodfillTable table;
    private final TunnelRpcClient tunnelRpc;
    private final Alias alias;
    private final Predicate<Address> isNamed;
    private final Aliases.Answer answer;
    private final Set<RouterId> asked = new HashSet<>();
    private final Set<RouterId> saidNo = new HashSet<>();
    private final PathConflicts conflicts = new PathConflicts();
    private final Timer timer;
    private final long startedAt;
    private int rounds;
    private long today;
    /** Only these can deny the alias. The others hold it only if the owner could not reach these. */
    private List<RouterInfo> nearest = List.of();

    AliasLookup(
            Environment env,
            FloodfillTable table,
            TunnelRpcClient tunnelRpc,
            Alias alias,
            Predicate<Address> isNamed,
            Aliases.Answer answer) {
        this.env = env;
        this.table = table;
        this.tunnelRpc = tunnelRpc;
        this.alias = alias;
        this.isNamed = isNamed;
        this.answer = answer;
        startedAt = env.now();
        timer = env.timers().timer(this::round);
        timer.after(0);
    }

    void fail(LookupClient.Failure failure) {
        timer.cancel();
        answer.onFailed(failure);
    }

    private void round() {
        if (rounds > 1 && isDenied()) {
            fail(LookupClient.Failure.NOT_FOUND);
        } else if (env.now() - startedAt >= GIVE_UP_MILLIS) {
            fail(rounds == 0 ? LookupClient.Failure.NOT_READY : LookupClient.Failure.TIMEOUT);
        } else {
            long timeout =
                    env.time().isSynchronised() ? ask(DailyKeys.day(env.time().now())) : 0;
            if (timeout > 0 || rounds > 0) rounds++;
            timer.after(rounds == 0 ? NOT_READY_RETRY_MILLIS : timeout + rounds * MARGIN_MILLIS);
        }
    }

    private boolean isDenied() {
        int denials = countNearest(saidNo);
        return table.isComplete()
                && 2 * denials > nearest.size()
                && Replication.areSure(denials, countNearest(asked) - denials);
    }

    private int countNearest(Set<RouterId> among) {
        return (int)
                nearest.stream().map(RouterInfo::id).filter(among::contains).count();
    }

    /** Sends one round of requests. Returns how long the replies should take, or 0 if nothing could be sent. */
    private long ask(long day) {
        if (day != today) saidNo.clear();
        today = day;
        var slot = AliasSlot.of(env.crypto(), alias, day);
        long position = slot.revealPrefix();
        List<RouterInfo> replicas =
                table.replicas(position, rounds == 0 ? Replication.REPLICAS : AliasPublisher.MAX_REPLICAS);
        nearest = replicas.subList(0, Math.min(Replication.REPLICAS, replicas.size()));
        long timeout = 0;
        for (int i = 0; i < replicas.size(); i++) {
            RouterInfo replica = replicas.get(i);
            TunnelRpcClient.TunnelPair pair =
                    saidNo.contains(replica.id()) ? null : tunnelRpc.choosePair(conflicts, rounds + i, replica);
            if (pair == null) continue;
            asked.add(replica.id());
            ReturnAddress replyTo = tunnelRpc.awaitReply(pair, reply -> onReply(replica, day, reply));
            tunnelRpc.send(
                    pair, replica, new NetDbRequest.FindAlias(slot, replyTo), TraceTag.of(TraceTag.Purpose.ALIAS));
            timeout = Math.max(timeout, Math.max(1, pair.expectedMillis()));
        }
        return timeout;
    }

    private void onReply(RouterInfo replica, long day, NetDbReply reply) {
        if (!timer.isSet() || !(reply instanceof NetDbReply.AliasEntries(List<AliasSlot.Entry> entries))) return;
        for (AliasSlot.Entry entry : entries) {
            Address claimed = entry.claimedAddress(env.crypto(), alias, day);
            if (isNamed.test(claimed)) {
                timer.cancel();
                answer.onFound(claimed);
                return;
            }
        }
        // A full slot may have had no room for the true entry.
        boolean denies = entries.size() < AliasSlot.MAX_ENTRIES && day == today;
        if (denies && table.isComplete()) saidNo.add(replica.id());
    }
}
