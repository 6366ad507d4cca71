package org.hollowmere.core.netdb.floodfill;

import java.util.List;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.record.BlindedKey;
import org.hollowmere.core.netdb.record.Denial;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.Replication;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.ExpiringMap;

/**
 * A cache node's negative cache for popular keys that are no longer renewed. It <i>watches</i> such a key at one
 * replica, which will push the next record, so lookups need not be forwarded meanwhile. The cache node picks that
 * replica at random. If it used the replica that a reader named, one reader could make every cache node depend on a
 * hostile one.
 */
final class NegativeCache {
    private static final long ANSWER_WITHIN_MILLIS = 2_000;
    static final long WATCH_MILLIS = 30_000;
    /** A lookup after this time renews the watch before it expires. */
    private static final long EXTEND_AFTER_MILLIS = 20_000;

    private static final int MAX_KEYS = 256;

    private record Watch(Link replica, long since, List<Denial> denials) {}

    private final Environment env;
    private final Links links;
    private final FloodfillTable table;
    private final ExpiringMap<BlindedKey, Link> asked;
    private final ExpiringMap<BlindedKey, Watch> watches;

    NegativeCache(Environment env, Links links, FloodfillTable table) {
        this.env = env;
        this.links = links;
        this.table = table;
        asked = new ExpiringMap<>(env.timers(), ANSWER_WITHIN_MILLIS, MAX_KEYS);
        watches = new ExpiringMap<>(env.timers(), WATCH_MILLIS, MAX_KEYS);
    }

    boolean isWatched(BlindedKey key) {
        Watch watch = watches.get(key);
        return watch != null && env.now() < watch.since + WATCH_MILLIS;
    }

    /** The denials to return for a watched key. Also renews the watch if that is due. */
    List<Denial> denialsFor(BlindedKey key) {
        Watch watch = watches.get(key);
        if (watch == null) return List.of();
        if (env.now() >= watch.since + EXTEND_AFTER_MILLIS && !asked.has(key)) watch(key);
        return watch.denials;
    }

    void onDenials(Link from, BlindedKey key, List<Denial> denials) {
        Watch watch = watches.get(key);
        if (watch != null && watch.replica == from) watches.put(key, new Watch(from, watch.since, denials));
    }

    /** QUIET from the chosen replica confirms the watch. From another replica it only prompts choosing one. */
    void onQuiet(Link from, BlindedKey key) {
        Link drawn = asked.get(key);
        if (drawn == from) {
            Watch last = watches.get(key);
            watches.put(key, new Watch(from, env.now(), last == null ? List.of() : last.denials));
        } else if (drawn == null && !isWatched(key) && isReplica(from, key)) {
            watch(key);
        }
    }

    void onRenewed(BlindedKey key) {
        watches.remove(key);
        asked.remove(key);
    }

    private boolean isReplica(Link link, BlindedKey key) {
        return replicas(key).stream()
                .anyMatch(replica -> replica.contact().endpoint().equals(link.endpoint()));
    }

    private void watch(BlindedKey key) {
        List<RouterInfo> replicas = replicas(key);
        if (replicas.isEmpty()) return;
        RouterInfo replica = replicas.get(env.random().nextInt(replicas.size()));
        Link link = replica.id().equals(links.id()) ? null : links.dialPrompted(replica.contact());
        if (link == null) return;
        asked.put(key, link);
        link.send(NetDbFrame.of(NetDbFrame.WATCH, key.reveal()));
    }

    private List<RouterInfo> replicas(BlindedKey key) {
        return table.closest(key.revealPrefix(), Replication.REPLICAS);
    }
}
