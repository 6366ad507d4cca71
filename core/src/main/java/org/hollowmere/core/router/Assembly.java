package org.hollowmere.core.router;

import org.hollowmere.core.backup.PeerBackups;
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

    /** No link has accepted it. */
    default void onStrayPacket(Endpoint from, byte[] packet, int length) {}
}
