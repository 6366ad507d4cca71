package org.hollowmere.core.netdb;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.tunnel.Essentials;
import org.jspecify.annotations.Nullable;

/**
 * A home's work for a popular key that is absent. It collects the {@link Denial}s of all of the key's homes, and pushes
 * them to the fronts that watch it, so that the homes' load does not grow with the number of readers.
 */
final class DenialCollector {
    /** Half of the time for which a denial is fresh. */
    private static final long INTERVAL_MILLIS = Proof.GOOD_FOR_MILLIS / 2;

    private static final long ANSWER_WITHIN_MILLIS = 1_500;
    private static final int MAX_KEYS = 16;

    private final Essentials essentials;
    private final Links links;
    private final FloodfillTable table;
    private final HotKeys hotKeys;
    private final Function<BlindedKey, @Nullable Denial> ownDenial;
    private final Map<BlindedKey, Collection> collections = new HashMap<>();

    DenialCollector(
            Essentials essentials,
            Links links,
            FloodfillTable table,
            HotKeys hotKeys,
            Function<BlindedKey, @Nullable Denial> ownDenial) {
        this.essentials = essentials;
        this.links = links;
        this.table = table;
        this.hotKeys = hotKeys;
        this.ownDenial = ownDenial;
    }

    void onWatch(Link front, BlindedKey key) {
        Collection collection = collections.get(key);
        if (collection != null) {
            collection.wantedUntil = essentials.now() + Vigils.VIGIL_MILLIS;
            if (!collection.latest.isEmpty()) hotKeys.send(front, Denial.frame(key, collection.latest));
        } else if (collections.size() < MAX_KEYS) {
            collection = new Collection(key);
            collections.put(key, collection);
            collection.ask();
        }
    }

    /** Only readers check signatures. Here a home can spoil no denial but its own. */
    void onDenial(Link home, BlindedKey key, Denial denial) {
        Collection collection = collections.get(key);
        if (collection != null && collection.asked.remove(denial.place(), home))
            collection.answers.put(denial.place(), denial);
    }

    private final class Collection {
        final Map<Long, Link> asked = new HashMap<>();
        final Map<Long, Denial> answers = new LinkedHashMap<>();
        List<Denial> latest = List.of();
        long wantedUntil = essentials.now() + Vigils.VIGIL_MILLIS;
        private final BlindedKey key;

        Collection(BlindedKey key) {
            this.key = key;
        }

        void ask() {
            if (essentials.now() >= wantedUntil) {
                collections.remove(key);
                return;
            }
            essentials.timers().after(INTERVAL_MILLIS, this::ask);
            Denial own = ownDenial.apply(key);
            if (own == null) return;
            for (RouterCard home : table.closest(key.revealPrefix(), Publication.REPLICAS)) {
                if (home.id().equals(links.id())) {
                    answers.put(own.place(), own);
                    continue;
                }
                Link link = links.dialPrompted(home.contact());
                if (link == null) continue;
                asked.put(table.place(home), link);
                hotKeys.send(link, NetDbFrame.of(NetDbFrame.ATTEST, key.reveal()));
            }
            essentials.timers().after(ANSWER_WITHIN_MILLIS, this::push);
        }

        private void push() {
            latest = List.copyOf(answers.values());
            asked.clear();
            answers.clear();
            hotKeys.sendToSubscribers(key, Denial.frame(key, latest));
        }
    }
}
