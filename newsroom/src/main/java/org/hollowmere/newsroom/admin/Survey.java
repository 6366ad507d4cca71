package org.hollowmere.newsroom.admin;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.Changes;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.protocol.Freshness;
import org.hollowmere.newsroom.protocol.Response;

/** What the hosts said at one time, and which rosters that makes it safe to give them. Silence counts for nothing. */
record Survey(Map<Address, Response.Published> answers, long time) implements RemovalRule {
    /**
     * The newest roster of a host that it names, and that is not stale. A stale host may have an old disk. But an only host
     * stays stale until {@code publish} has vouched for its roster.
     */
    @Override
    public Optional<Roster> inUse() {
        return answers.entrySet().stream()
                .filter(host -> host.getValue().freshness() != Freshness.STALE
                        || hostsOf(host.getValue()).size() == 1)
                .filter(host -> hostsOf(host.getValue()).contains(host.getKey()))
                .map(host -> host.getValue().directory().roster())
                .reduce(Roster::merge);
    }

    boolean hasHeardAll() {
        return inUse().filter(
                        roster -> answers.keySet().containsAll(roster.terms().hosts()))
                .isPresent();
    }

    List<Roster> rosters() {
        return answers.values().stream()
                .map(answer -> answer.directory().roster())
                .toList();
    }

    /** Confirmed mail is on two hosts. So one may leave, if all answer and the others have caught up among them all. */
    @Override
    public boolean allows(Roster.Terms next) {
        Roster.Terms now = inUse().map(Roster::terms).orElse(null);
        if (now == null || next.hostsAddedAt() > time) return false;
        var leaving = new HashSet<>(now.hosts());
        // A host that has just restarted may be the only one here with a later roster.
        rosters().stream()
                .map(Roster::terms)
                .filter(shown -> shown.number() > now.number() && shown.number() < next.number())
                .forEach(shown -> leaving.addAll(shown.hosts()));
        // One that was added since may have been in use, though those that answer have forgotten it or never heard.
        now.changes().missedOf(next.changes()).stream()
                .filter(change -> change.kind() == Changes.Kind.HOST_ADDED && change.at() <= time)
                .forEach(added -> leaving.add((Address) added.subject()));
        next.hosts().forEach(leaving::remove);
        if (leaving.isEmpty()) return true;
        List<Address> staying = successors(next);
        return leaving.size() == 1
                && now.hosts().containsAll(leaving)
                && answers.keySet().containsAll(leaving)
                && !staying.isEmpty()
                && staying.stream().allMatch(host -> hasCaughtUp(host, now.hosts()));
    }

    /** The hosts in use that stay, if any leaves. */
    @Override
    public List<Address> successors(Roster.Terms next) {
        List<Address> now = inUse().map(roster -> roster.terms().hosts()).orElse(List.of());
        return next.hosts().containsAll(now)
                ? List.of()
                : now.stream().filter(next.hosts()::contains).toList();
    }

    /** Under a roster with one more host, it may have caught up before mail was stored on that one. */
    private boolean hasCaughtUp(Address host, List<Address> among) {
        Response.Published answer = answers.get(host);
        return answer != null
                && answer.freshness() == Freshness.CAUGHT_UP
                && hostsOf(answer).equals(Set.copyOf(among));
    }

    private static Set<Address> hostsOf(Response.Published answer) {
        return Set.copyOf(answer.directory().roster().terms().hosts());
    }
}
