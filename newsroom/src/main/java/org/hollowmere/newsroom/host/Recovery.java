package org.hollowmere.newsroom.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.HostKey;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Today;

/**
 * A host that has started with no roster on its disk may have forgotten that a peer was removed, and that peer may never
 * have heard. Nothing covers what those two sign for. So, as a recovering replica in Viewstamped Replication, it is not
 * counted until it has had the roster of every peer. An empty file carries that over a restart.
 */
final class Recovery {
    private final Path marker;
    private final int addedOn;
    private final Set<Address> heard = new HashSet<>();
    private volatile boolean pending;

    Recovery(HostStore store, HostKey key, boolean hasRoster) {
        marker = store.fileBeside("recovering");
        addedOn = Days.of(key.roster().terms().hostsAddedAt());
        heard.add(key.address());
        pending = !hasRoster || Files.exists(marker);
    }

    boolean isPending() {
        return pending;
    }

    /** The {@code hosts} are those of the roster into which the peer's was merged. Says whether this has ended it. */
    synchronized boolean onRosterOf(Address peer, List<Address> hosts, Today today) {
        heard.add(peer);
        // A first start looks the same, and a host is often added because another is dead.
        // Both clocks must say so, since a new machine's may say 1970.
        boolean isNew = today.latest() <= addedOn + 1;
        if (!pending || !(isNew || heard.containsAll(hosts))) return false;
        pending = false;
        return true;
    }

    /** Or the next start would take that roster for one that this host has always had. */
    void beforeRosterIsStored() throws IOException {
        if (!pending) return;
        if (!Files.exists(marker)) Files.createFile(marker, PrivateFiles.OWNER_ONLY);
        Platform.current().disk().settle(marker);
    }

    void afterRosterIsStored() throws IOException {
        if (!pending) Files.deleteIfExists(marker);
    }
}
