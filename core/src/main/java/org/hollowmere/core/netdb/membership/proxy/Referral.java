package org.hollowmere.core.netdb.membership.proxy;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.tunnel.path.RelayRoles;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * A contact card's answer to a source that has not dialled it yet. A card that may be a far end must not see the
 * source's address, so it names relays that can be proxies in its place.
 *
 * @param substitutes in random order; none if the card itself is to be dialled
 */
public record Referral(List<Contact> substitutes) {
    /** How many of its peers a card chooses among. */
    public static final int PEERS = 64;

    /** The source's other cards, or their substitutes, may be two of them. */
    private static final int MAX_SUBSTITUTES = 3;

    public static final Referral NONE = new Referral(List.of());

    /**
     * What a card answers.
     *
     * @param relays all that the card knows
     * @param publicPeers those that it may name, in random order
     */
    public static Referral of(Contact card, List<Contact> relays, List<Contact> publicPeers, Internet internet) {
        if (RelayRoles.staysBelowMidpoint(card, relays, internet)) return NONE;
        List<Contact> low = RelayRoles.likelyGuards(publicPeers, MAX_SUBSTITUTES, internet);
        return new Referral(publicPeers.stream()
                .filter(peer -> low.contains(peer) && RelayRoles.staysBelowMidpoint(peer, relays, internet))
                .limit(MAX_SUBSTITUTES)
                .toList());
    }

    static Referral read(WireReader in) throws Malformed {
        int count = in.u8();
        if (count > MAX_SUBSTITUTES) throw new Malformed("too many substitutes");
        var substitutes = new ArrayList<Contact>();
        while (substitutes.size() < count) substitutes.add(Contact.read(in).withoutZeroRttKey());
        return in.end(new Referral(substitutes));
    }

    public byte[] toBytes() {
        var out = new WireWriter().u8(substitutes.size());
        substitutes.forEach(substitute -> substitute.write(out));
        return out.toBytes();
    }
}
