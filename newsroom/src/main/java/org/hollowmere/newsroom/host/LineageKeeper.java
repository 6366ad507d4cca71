package org.hollowmere.newsroom.host;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.Changes;
import org.hollowmere.newsroom.format.Handover;
import org.hollowmere.newsroom.format.HostKey;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.protocol.Lineage;
import org.hollowmere.store.platform.Platform;

/** Extends one run's {@link Lineage} as it copies from its peers. Any thread may use it. */
final class LineageKeeper {
    private final HostKey key;
    private final Address address;
    private final Supplier<Roster.Terms> roster;
    private volatile Lineage lineage;

    /** Newest first. Not those that a peer has shown, even of this host's, since that peer may have withheld their mail. */
    private final List<Handover> own = new ArrayList<>();

    /** The peers that have asked this run for its log. */
    private final Set<Address> readers = ConcurrentHashMap.newKeySet();

    LineageKeeper(HostKey key, Supplier<Roster.Terms> roster) {
        this.key = key;
        this.roster = roster;
        address = key.address();
        lineage = new Lineage(
                Platform.current().random().nextLong(), key.roster().terms().hosts(), Map.of());
    }

    Lineage current() {
        return lineage;
    }

    synchronized void onAddedDuringThisRun(Address peer) {
        lineage = lineage.inheriting(peer, List.of(Lineage.BEGINNING));
    }

    synchronized void onRemoved(Address peer) {
        readers.remove(peer);
        keep(Handover.sign(key, peer, lineage.runsWith(peer)));
    }

    /** For one that an earlier run stored. The disk may be another host's. */
    synchronized void restore(Handover stored) {
        if (!stored.host().equals(address)) return;
        lineage = lineage.inheriting(stored.removed(), stored.runs());
        keep(stored);
    }

    /** An only host stores none: no peer would show that its disk had gone back, so each restart must be warned of. */
    synchronized List<Handover> handoversToStore() {
        List<Address> hosts = roster.get().hosts();
        if (hosts.size() == 1) return List.of();
        return own.stream().filter(it -> !hosts.contains(it.removed())).toList();
    }

    private void keep(Handover handover) {
        lineage = lineage.takingOver(List.of(handover));
        own.addFirst(handover);
        if (own.size() > Roster.MAX_HOSTS) own.removeLast();
    }

    /** Follows one peer, for as long as no host leaves. So all is copied since the roster had only those {@code hosts}. */
    final class Peer {
        private final Address peer;
        private final List<Address> hosts;
        private boolean inherited;

        Peer(Address peer, List<Address> hosts) {
            this.peer = peer;
            this.hosts = hosts;
        }

        /** For each listing from when this run has copied all that the peer had. */
        void onListing(Lineage theirs) {
            // A later run began after the one that was copied.
            List<Long> runs = inherited ? List.of(theirs.run()) : theirs.runsWith(address);
            inherited = true;
            synchronized (LineageKeeper.this) {
                lineage = lineage.inheriting(peer, runs);
            }
        }

        void onRead() {
            readers.add(peer);
        }

        boolean hasReadThisRun() {
            return readers.contains(peer);
        }

        boolean holds(Handover handover) {
            return lineage.takenOver().stream().anyMatch(handover::saysSameAs);
        }

        /** Once this run has all that the peer had when it showed them. */
        void takeOver(List<Handover> shown) {
            Roster.Terms now = roster.get();
            List<Handover> handovers = shown.stream()
                    .filter(it -> !hosts.contains(it.removed()) && isOrWasHost(it.host(), now))
                    .toList();
            synchronized (LineageKeeper.this) {
                lineage = lineage.takingOver(handovers);
            }
        }
    }

    private static boolean isOrWasHost(Address host, Roster.Terms roster) {
        return roster.hosts().contains(host)
                || roster.changes()
                        .of(Changes.Kind.HOST_REMOVED)
                        .anyMatch(it -> it.subject().equals(host));
    }
}
