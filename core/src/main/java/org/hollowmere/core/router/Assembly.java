package org.hollowmere.core.router;

import org.hollowmere.core.backup.PeerBackups;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.netdb.NetDb;
import org.hollowmere.core.netdb.client.Disclosures;
import org.hollowmere.core.tunnel.client.CircuitManager;
import org.hollowmere.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** The layers that differ between a relay and a client. Who may see a router's address is decided here. */
sealed interface Assembly permits RelayAssembly, ClientAssembly {
    NetDb netDb();

    CircuitManager circuits();

    /** Null in a visitor's router, so that as few relays as possible learn its address. */
    @Nullable
    PeerBackups backups();

    Disclosures disclosures();

    /** For {@link SavedPeers#traces}. */
    default byte[] savedTraces() {
        return new byte[0];
    }

    /** A packet leaves on a link that this router dialled. */
    default void onSending(Endpoint dialled) {}

    default void onClosed(Link link, boolean failed) {}

    /** No link has accepted a packet from this endpoint. */
    default void onStrayPacket(Endpoint from) {}
}
