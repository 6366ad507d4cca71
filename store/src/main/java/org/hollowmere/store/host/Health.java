package org.hollowmere.store.host;

import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.protocol.HostStatus;
import org.hollowmere.store.protocol.Standing;

/** What a host's operator should know of its place in the group. */
final class Health {
    private Health() {}

    static Set<HostStatus.Warning> of(Address self, Standing own, Collection<Copier> copiers) {
        var warnings = EnumSet.noneOf(HostStatus.Warning.class);
        List<Peer> seated = copiers.stream()
                .map(Copier::peer)
                .filter(peer -> own.view().runOf(peer.address()).isPresent())
                .toList();
        List<Standing> others =
                seated.stream().flatMap(peer -> peer.standing().stream()).toList();
        switch (own.state()) {
            case STARTING -> warnings.add(HostStatus.Warning.CHECKING);
            case EMPTY, CATCHING_UP -> {
                long empty = Stream.concat(Stream.of(own), others.stream())
                        .filter(it -> it.state() == Standing.State.EMPTY)
                        .count();
                warnings.add(empty > 1 ? HostStatus.Warning.CLOSED : HostStatus.Warning.CATCHING_UP);
            }
            case SERVING -> {
                if (!own.hasAllChunks() && others.size() == seated.size())
                    warnings.add(HostStatus.Warning.COPYING_FILES);
                if (own.view().runs().size() < Seating.SEATS) warnings.add(HostStatus.Warning.VACANT_SEAT);
            }
            case OUSTED -> {
                if (own.view().runOf(self).isPresent()) return EnumSet.of(HostStatus.Warning.TWIN);
                // Only a host that the others copy from can learn that they have all that it holds.
                if (!own.view().formers().contains(self)) return EnumSet.of(HostStatus.Warning.NOT_COPIED);
                boolean drained = others.size() == own.view().runs().size()
                        && others.stream().allMatch(it -> it.state() == Standing.State.SERVING && it.hasAllChunks());
                return EnumSet.of(drained ? HostStatus.Warning.DRAINED : HostStatus.Warning.REPLACED);
            }
        }
        if (own.state() == Standing.State.SERVING && seated.stream().noneMatch(Health::mayServe))
            warnings.add(HostStatus.Warning.ALONE);
        else if (seated.stream().anyMatch(Peer::isSilent)) warnings.add(HostStatus.Warning.SILENT_PEER);
        if (copiers.stream()
                .anyMatch(copier -> copier.lacksRoom() && !copier.peer().isSilent()))
            warnings.add(HostStatus.Warning.NO_ROOM_TO_COPY);
        return warnings;
    }

    /** A host that has not answered yet has its time to do so. */
    private static boolean mayServe(Peer peer) {
        return !peer.isSilent() && (peer.standing().isEmpty() || peer.servesIn().isPresent());
    }
}
