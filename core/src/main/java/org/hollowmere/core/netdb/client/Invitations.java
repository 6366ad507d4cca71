package org.hollowmere.core.netdb.client;

import java.util.LinkedHashMap;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.garlic.SiteInvitation;

/**
 * The invitations that serve one destination's requests for a bare address: the last that it was given for that site, and
 * then the last that the site admitted. So a revoked one does not hide the site.
 */
public final class Invitations {
    /** The site that was named longest ago is forgotten for another. */
    private static final int MAX_SITES = 256;

    private final LinkedHashMap<Address, List<SiteInvitation>> bySite = new LinkedHashMap<>(0);

    public void add(SiteInvitation invitation) {
        List<SiteInvitation> known = to(invitation.site());
        bySite.putLast(invitation.site(), both(invitation, known.isEmpty() ? invitation : known.getLast()));
        if (bySite.size() > MAX_SITES) bySite.pollFirstEntry();
    }

    /** In an order in which adding them makes a copy. */
    public List<SiteInvitation> all() {
        return bySite.values().stream()
                .flatMap(known -> known.reversed().stream())
                .toList();
    }

    void onAdmitted(SiteInvitation invitation) {
        bySite.computeIfPresent(invitation.site(), (_, known) -> both(known.getFirst(), invitation));
    }

    /** In the order in which to try them. */
    List<SiteInvitation> to(Address site) {
        return bySite.getOrDefault(site, List.of());
    }

    private static List<SiteInvitation> both(SiteInvitation latest, SiteInvitation fallback) {
        return latest.equals(fallback) ? List.of(latest) : List.of(latest, fallback);
    }
}
