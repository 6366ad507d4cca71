package org.hollowmere.core.tunnel.path;

import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * What a router's paths must keep to, fixed when it starts.
 *
 * @param maxGuards how many guards large or many tunnels may bring into use
 * @param exposure null in a router that does not hide its address
 */
public record PathPolicy(
        int maxGuards, GuardRule guards, @Nullable Exposure exposure) {
    public static final PathPolicy LISTED = new PathPolicy(GuardSet.IN_USE, GuardRule.RENEWABLE, null);

    /** Each guard that is drawn sees the router's address, so the fewer draws the better. */
    public enum GuardRule {
        /** It has reserves, and replaces guards that were drawn from a provisional list. */
        RENEWABLE,
        /** It has reserves, but keeps those guards. */
        FIRST_AND_RESERVES,
        /** It keeps those guards, and adds none when they refuse it. */
        FIRST_ONLY
    }

    /**
     * Who sees an unlisted router's address besides its guards, and so must not see where its tunnels lead. Such a
     * router also draws no guard while its own line may be down.
     *
     * @param cards the contact cards that it has dialled; the set may grow
     * @param holders of its backups; they are more, so the rule gives way for them first
     * @param bridges the addresses of those that it uses, or lately did; the rule never gives way for a relay beside one
     * @param errand null unless the router is a source's or a desk's
     */
    public record Exposure(
            Set<Contact> cards,
            Supplier<List<Contact>> holders,
            Supplier<List<Endpoint>> bridges,
            @Nullable Errand errand) {}

    /**
     * A router whose start dates its call makes no call that a witness could see answered.
     *
     * @param witnesses those that see its address, or lately did
     * @param known relays that it takes to be only cut off while they are missing, like all that it sees listed
     */
    public record Errand(Supplier<List<Endpoint>> witnesses, Set<Contact> known) {}

    public List<Endpoint> bridges() {
        return exposure == null ? List.of() : exposure.bridges.get();
    }

    public @Nullable Errand errand() {
        return exposure == null ? null : exposure.errand;
    }
}
