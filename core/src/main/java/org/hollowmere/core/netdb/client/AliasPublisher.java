package org.hollowmere.core.netdb.client;

import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.env.Environment;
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
import org.jspecify.annotations.Nullable;

/**
 * Keeps one alias stored. An alias never changes, but a floodfill that restarts forgets it, and must have it again before
 * its warm-up ends. Each round adds a replica for each that did not acknowledge the last.
 */
final class AliasPublisher {
    static final int MAX_REPLICAS = 2 * Replication.REPLICAS;
    private static final int ACKS_NEEDED = 2;
    private static final long NOT_READY_RETRY_MILLIS = 200;
    private static final long RETRY_MILLIS = 3_000;

    /** With its jitter and two retries, this is within a floodfill's warm-up. */
    private static final long PERIOD_MILLIS = 10_000;

    /** Tomorrow's slot is filled this early, so that a lost round can be repeated before midnight. */
    private static final long AHEAD_MILLIS = 240_000;

    private final Environment env;
    private final FloodfillTable table;
    private final TunnelRpcClient tunnelRpc;
    private final Alias alias;
    private final Address address;
    private final Timer renewal;
    private @Nullable Runnable whenFindable;
    private long roundBeganAt;
    private int round;
    private int wanted;
    private int asked;
    private int acknowledged;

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
        renewal = env.timers().timer(this::renew);
        renewal.after(0);
    }

    void close() {
        renewal.cancel();
        whenFindable = null;
    }

    private void renew() {
        if (!env.time().isSynchronised() || table.size() == 0 || !tunnelRpc.hasTunnels()) {
            renewal.after(env.jitter(NOT_READY_RETRY_MILLIS));
            return;
        }
        wanted = Math.clamp((long) Replication.REPLICAS + wanted - acknowledged, Replication.REPLICAS, MAX_REPLICAS);
        acknowledged = 0;
        round++;
        roundBeganAt = env.now();
        long today = DailyKeys.day(env.time().now());
        asked = store(today, this::onStored);
        if (DailyKeys.day(env.time().now() + AHEAD_MILLIS) > today) store(today + 1, () -> {});
        renewal.after(env.jitter(RETRY_MILLIS));
    }

    /** Returns the number of floodfills that it was sent to. */
    private int store(long day, Runnable onStored) {
        var slot = AliasSlot.of(env.crypto(), alias, day);
        var entry = AliasSlot.Entry.of(env.crypto(), alias, day, address);
        List<RouterInfo> replicas = tunnelRpc.nearest(table, slot.revealPrefix(), wanted);
        var conflicts = new PathConflicts();
        int sent = 0;
        for (int i = 0; i < replicas.size(); i++) {
            TunnelRpcClient.TunnelPair pair = tunnelRpc.choosePair(conflicts, round + i, replicas.get(i));
            if (pair == null) continue;
            ReturnAddress replyTo = tunnelRpc.awaitReply(pair, reply -> {
                if (reply == NetDbReply.Status.STORED) onStored.run();
            });
            tunnelRpc.send(
                    pair,
                    replicas.get(i),
                    new NetDbRequest.StoreAlias(slot, entry, replyTo),
                    TraceTag.of(TraceTag.Purpose.ALIAS));
            sent++;
        }
        return sent;
    }

    private void onStored() {
        // With fewer, the others would be enough to deny it.
        if (++acknowledged == asked / 2 + 1 && renewal.isSet()) renewal.at(roundBeganAt + env.jitter(PERIOD_MILLIS));
        if (acknowledged < Math.min(ACKS_NEEDED, table.subnetCount()) || whenFindable == null) return;
        Runnable first = whenFindable;
        whenFindable = null;
        first.run();
    }
}
