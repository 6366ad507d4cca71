package org.hollowmere.core.netdb;

import java.util.List;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.time.Expiring;
import org.hollowmere.core.tunnel.Essentials;

/**
 * A front's wait for news of popular keys whose owners have fallen silent. One home has promised to push the next
 * record, so meanwhile there is no need to ask. The front draws that home itself: readers name the homes that it
 * fetches from, and a reader could otherwise make every front rely on one liar.
 */
final class Vigils {
    private static final long ANSWER_WITHIN_MILLIS = 2_000;
    static final long VIGIL_MILLIS = 30_000;
    /** While readers keep asking, the next vigil is arranged before this one ends. */
    private static final long EXTEND_AFTER_MILLIS = 20_000;

    private static final int MOST_KEYS = 256;

    private record Vigil(Link home, long since, List<Denial> denials) {}

    private final Essentials essentials;
    private final Links links;
    private final FloodfillTable table;
    private final Expiring<BlindedKey, Link> asked;
    private final Expiring<BlindedKey, Vigil> kept;

    Vigils(Essentials essentials, Links links, FloodfillTable table) {
        this.essentials = essentials;
        this.links = links;
        this.table = table;
        asked = new Expiring<>(essentials.timers(), ANSWER_WITHIN_MILLIS, MOST_KEYS);
        kept = new Expiring<>(essentials.timers(), VIGIL_MILLIS, MOST_KEYS);
    }

    boolean isKept(BlindedKey key) {
        Vigil vigil = kept.get(key);
        return vigil != null && essentials.now() < vigil.since + VIGIL_MILLIS;
    }

    /** What to hand to a reader who asks during a vigil, which that prolongs. */
    List<Denial> denialsFor(BlindedKey key) {
        Vigil vigil = kept.get(key);
        if (vigil == null) return List.of();
        if (essentials.now() >= vigil.since + EXTEND_AFTER_MILLIS && !asked.has(key)) watch(key);
        return vigil.denials;
    }

    void onDenials(Link from, BlindedKey key, List<Denial> denials) {
        Vigil vigil = kept.get(key);
        if (vigil != null && vigil.home == from) kept.put(key, new Vigil(from, vigil.since, denials));
    }

    /** From the home that was drawn this starts a vigil. From any other it is only a reason to draw one. */
    void onQuiet(Link from, BlindedKey key) {
        Link drawn = asked.get(key);
        if (drawn == from) {
            Vigil last = kept.get(key);
            kept.put(key, new Vigil(from, essentials.now(), last == null ? List.of() : last.denials));
        } else if (drawn == null && !isKept(key) && isHome(from, key)) {
            watch(key);
        }
    }

    void onRenewed(BlindedKey key) {
        kept.remove(key);
        asked.remove(key);
    }

    private boolean isHome(Link link, BlindedKey key) {
        return homes(key).stream().anyMatch(home -> home.contact().endpoint().equals(link.endpoint()));
    }

    private void watch(BlindedKey key) {
        List<RouterCard> homes = homes(key);
        RouterCard home = homes.get(essentials.random().nextInt(homes.size()));
        Link link = home.id().equals(links.id()) ? null : links.dialPrompted(home.contact());
        if (link == null) return;
        asked.put(key, link);
        link.send(NetDbFrame.of(NetDbFrame.WATCH, key.reveal()));
    }

    private List<RouterCard> homes(BlindedKey key) {
        return table.closest(key.revealPrefix(), Publication.REPLICAS);
    }
}
