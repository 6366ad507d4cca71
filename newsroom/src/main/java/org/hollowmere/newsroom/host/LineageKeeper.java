package org.hollowmere.newsroom.host;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.Changes;
import org.hollowmere.newsroom.format.Handover;
import org.hollowmere.newsroom.format.HostKey;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.protocol.Lineage;
import org.jspecify.annotations.Nullable;

/** Extends one run's {@link Lineage} as it copies from its peers. Any thread may use it. */
final class LineageKeeper {
    private final HostKey key;
    private final Address address;
    private final Supplier<Roster.Terms> roster;
    private volatile Lineage lineage;

    LineageKeeper(HostKey key, long run, Supplier<Roster.Terms> roster) {
        this.key = key;
        this.roster = roster;
        address = key.address();
        lineage = new Lineage(run, key.roster().terms().hosts(), Map.of());
    }

    Lineage current() {
        return lineage;
    }

    synchronized void onAddedDuringThisRun(Address peer) {
        lineage = lineage.inheriting(peer, List.of(Lineage.BEGINNING));
    }

    synchronized void onRemoved(Address peer) {
        lineage = lineage.takingOver(List.of(Handover.sign(key, peer, lineage.runsWith(peer))));
    }

    /** Follows one peer, for as long as no host leaves. So all is copied since the roster had only those {@code hosts}. */
    final class Peer {
        private final Address peer;
        private final List<Address> hosts;
        private @Nullable Lineage copied;

        Peer(Address peer, List<Address> hosts) {
            this.peer = peer;
            this.hosts = hosts;
        }

        /** For each listing from when this run has copied all that the peer had. */
        void onListing(Lineage theirs) {
            Lineage first = copied;
            if (first == null) {
                copied = theirs;
                extend(theirs.runsWith(address), theirs, _ -> true);
            } else {
                // A later run began after the one that was copied. And the peer may hear of a removal after we do.
                extend(
                        List.of(theirs.run()),
                        theirs,
                        it -> it.host().equals(peer)
                                && first.runsWith(it.removed()).containsAll(it.runs()));
            }
        }

        private void extend(List<Long> runs, Lineage theirs, Predicate<Handover> wasCopied) {
            Roster.Terms now = roster.get();
            List<Handover> handovers = theirs.takenOver().stream()
                    .filter(it -> !hosts.contains(it.removed()) && isOrWasHost(it.host(), now))
                    .filter(wasCopied)
                    .toList();
            synchronized (LineageKeeper.this) {
                lineage = lineage.inheriting(peer, runs).takingOver(handovers);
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
