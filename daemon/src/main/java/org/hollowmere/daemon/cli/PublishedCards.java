package org.hollowmere.daemon.cli;

import java.util.List;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.tunnel.path.RelayRoles;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.text.Problem;

/** The contact cards that a network file or an invitation hands to sources. */
final class PublishedCards {
    private PublishedCards() {}

    /** A source calls nobody once a far end has seen it start, so it needs one card that is none. A testnet's are not judged. */
    static void requireOneThatIsNoFarEnd(List<RouterInfo> cards) throws Problem {
        List<Contact> contacts = cards.stream()
                .map(RouterInfo::contact)
                .filter(card -> Internet.PUBLIC.mayDial(card.endpoint()))
                .toList();
        if (contacts.size() > 1
                && RelayRoles.unlikelyFarEnds(contacts, 0, Internet.PUBLIC).isEmpty()) {
            throw new Problem(
                    "Each of those relays may be the far end of a tunnel, so a source could join safely through none.",
                    "Add the cards of relays in other subnets. Twelve subnets or more are best.");
        }
    }
}
