package org.hollowmere.newsroom.admin;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.Roster;

/**
 * The rule for a newsroom that has lost hosts for good. The others may then never be up to date, so it goes by the newest
 * roster that any shows, and by what each has copied from each.
 *
 * @param alive those that have answered or refused anything since {@code publish} began
 * @param copied for each host, the others with which it has caught up
 */
record Salvage(Survey survey, Set<Address> alive, Map<Address, List<Address>> copied) implements RemovalRule {
    @Override
    public Optional<Roster> inUse() {
        return survey.rosters().stream().reduce(Roster::merge);
    }

    /** One that answers leaves at a time, since two could confirm a tip after the others have caught up. */
    @Override
    public boolean allows(Roster.Terms next) {
        List<Address> leaving = leaving(next);
        List<Address> staying = successors(next);
        return next.hostsAddedAt() <= survey.time()
                && (leaving.isEmpty() || (leaving.size() == 1 && !staying.isEmpty()))
                && staying.stream()
                        .allMatch(host -> copied.getOrDefault(host, List.of()).containsAll(leaving));
    }

    @Override
    public List<Address> successors(Roster.Terms next) {
        if (!dropsLiveHost(next)) return List.of();
        return hosts().stream()
                .filter(host -> alive.contains(host) && next.hosts().contains(host))
                .toList();
    }

    boolean dropsSilentHost(Roster.Terms next) {
        return hosts().stream()
                .anyMatch(host -> !alive.contains(host) && !next.hosts().contains(host));
    }

    boolean dropsLiveHost(Roster.Terms next) {
        return !leaving(next).isEmpty();
    }

    private List<Address> leaving(Roster.Terms next) {
        return hosts().stream()
                .filter(host -> alive.contains(host) && !next.hosts().contains(host))
                .toList();
    }

    /** While all say that they are catching up, any of them may be in use. */
    private List<Address> hosts() {
        return inUse().map(roster -> roster.terms().hosts()).orElseGet(() -> List.copyOf(alive));
    }
}
