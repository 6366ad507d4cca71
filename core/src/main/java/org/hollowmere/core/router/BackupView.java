package org.hollowmere.core.router;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.hollowmere.core.backup.BackupSource;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.netdb.NetDb;
import org.hollowmere.core.netdb.membership.proxy.Proxies;
import org.hollowmere.core.tunnel.cell.Onion;
import org.hollowmere.core.tunnel.client.CircuitManager;
import org.jspecify.annotations.Nullable;

/**
 * What peer backups need to know of the router's other layers.
 *
 * @param proxies null unless the router is unlisted
 */
record BackupView(
        NetDb netDb, CircuitManager circuits, @Nullable Proxies proxies) implements BackupSource {
    @Override
    public List<Link> guardLinks() {
        return circuits.guardLinks();
    }

    @Override
    public List<Contact> relays() {
        if (!isUnlisted()) return netDb.relayContacts();
        // An outage may take its guards off the list, just when they are missed as holders.
        return Stream.concat(circuits.firstGuards().stream(), netDb.relayContacts().stream())
                .toList();
    }

    @Override
    public boolean hasJoined() {
        return netDb.size() != null && netDb.knownRelays() >= Onion.HOPS;
    }

    @Override
    public boolean canDrawHops() {
        return !netDb.relays().candidates().isEmpty();
    }

    @Override
    public boolean hasOneFloodfill() {
        return netDb.knownFloodfills() == 1;
    }

    @Override
    public List<Contact> publicPeers(int count) {
        return netDb.publicPeers(count);
    }

    @Override
    public boolean isNetworkSmall() {
        return hasJoined() && netDb.knowsNearlyAllRelays();
    }

    @Override
    public boolean isRelay() {
        return netDb.relays().self().isPresent();
    }

    @Override
    public boolean isUnlisted() {
        return proxies != null;
    }

    @Override
    public boolean mayDial(Contact peer) {
        return proxies == null || proxies.mayDial(peer);
    }

    @Override
    public Exposure exposureTo(Contact relay) {
        if (netDb.relays().keepsRecords(relay)) return Exposure.ADDRESS_AND_DESTINATIONS;
        if (circuits.firstGuards().stream().anyMatch(guard -> guard.id().equals(relay.id()))) return Exposure.NONE;
        boolean isFarEnd = circuits.mayBeFarEnd(relay) || circuits.wasFarEnd(relay);
        return isFarEnd ? Exposure.ADDRESS_AND_DESTINATIONS : Exposure.ADDRESS;
    }

    @Override
    public void placeRoles() {
        circuits.placeRoles();
    }

    @Override
    public void askThroughProxy(Contact signer, Consumer<byte[]> onAnswer) {
        netDb.fetchPeerLists(signer, onAnswer);
    }

    @Override
    public void introduce(List<Contact> peers) {
        netDb.restorePeers(peers);
    }
}
