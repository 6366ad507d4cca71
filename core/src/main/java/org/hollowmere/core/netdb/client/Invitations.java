package org.hollowmere.core.netdb.client;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.garlic.SiteInvitation;

/**
 * The invitations that serve one destination's requests for a bare address: the last few that it was given for that site,
 * newest first. So a revoked one does not hide the site.
 */
public final class Invitations {
    /** The site that was named longest ago is forgotten for another. */
    private static final int MAX_SITES = 256;

    private static final int MAX_PER_SITE = 4;

    private final LinkedHashMap<Address, List<SiteInvitation>> bySite = new LinkedHashMap<>(0);

    public void add(SiteInvitation invitation) {
        bySite.putLast(
                invitation.site(),
                Stream.concat(Stream.of(invitation), to(invitation.site()).stream())
                        .distinct()
                        .limit(MAX_PER_SITE)
                        .toList());
        if (bySite.size() > MAX_SITES) bySite.pollFirstEntry();
    }

    /** In an order in which adding them makes a copy. */
    public List<SiteInvitation> all() {
        return bySite.values().stream()
                .flatMap(known -> known.reversed().stream())
                .toList();
    }

    /** In the order in which to try them. */
    List<SiteInvitation> to(Address site) {
        return bySite.getOrDefault(site, List.of());
    }
}
