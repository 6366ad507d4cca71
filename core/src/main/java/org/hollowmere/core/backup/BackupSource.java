package org.hollowmere.core.backup;

import java.util.List;
import java.util.function.Consumer;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;

/** What backing up and restoring need of the rest of the router. */
public interface BackupSource {
    /** What a relay would newly see of an unlisted router as a holder of its backups. The least comes first. */
    enum Exposure {
        /** It is a guard. */
        NONE,
        ADDRESS,
        /** It keeps records, or may be a far end, or lately was one. */
        ADDRESS_AND_DESTINATIONS
    }

    /** The links that carry our own tunnels. */
    List<Link> guardLinks();

    List<Contact> relays();

    /** Up to {@code count} peers, in random order, that this router may name to anyone. */
    List<Contact> publicPeers(int count);

    /** Whether the router has fetched the membership tables, and they list enough relays for a tunnel. */
    boolean hasJoined();

    /** Whether enough of those relays are confirmed for it to draw hops. */
    boolean canDrawHops();

    /** Whether it knows floodfills in one subnet only, whose list of relays no other floodfill can confirm. */
    boolean hasOneFloodfill();

    /** Whether the router has joined, and the network is so small that it knows nearly every relay. */
    boolean isNetworkSmall();

    /** Whether floodfills list this router, so that its address is public and it needs no more dial-backs. */
    boolean isRelay();

    /** Whether it will never be one, and so hides its address from as many as it can. */
    boolean isUnlisted();

    /** Whether this peer may see the router's address. */
    boolean mayDial(Contact peer);

    Exposure exposureTo(Contact relay);

    /** Brings the relays' roles up to date. Nothing else does so before the first tunnel. */
    void placeRoles();

    /** Fetches the {@linkplain PeerBackups#answerThroughProxy lists} of a signer that may not. */
    void askThroughProxy(Contact signer, Consumer<byte[]> onAnswer);

    /** Adds to the peers from which the router fetches the membership tables. */
    void introduce(List<Contact> peers);
}
