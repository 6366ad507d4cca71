package org.hollowmere.newsroom.format;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.Changes.Change;
import org.hollowmere.newsroom.format.Changes.Kind;

/**
 * Merges rosters that different copies of the administrator's folder have signed. The highest wins, but another is kept
 * beside it for as long as it has {@link Changes} that the winner has missed, and those changes hold. So a removal spreads
 * like a tombstone, and all who have seen the same rosters agree, as in an observed-remove set.
 */
final class Forks {
    /** Each takes a copy of the root key that has gone its own way. */
    static final int MAX = 4;

    private static final Comparator<Roster> HIGHEST_FIRST = Comparator.<Roster>comparingInt(
                    roster -> roster.signed().number())
            .thenComparing(Roster::signature, Arrays::compareUnsigned)
            .reversed();

    private Forks() {}

    static Roster merge(List<Roster> rosters) {
        List<Roster> all = rosters.stream()
                .flatMap(roster -> Stream.concat(Stream.of(roster), roster.forks().stream()))
                .map(roster -> new Roster(roster.newsroom(), roster.signed(), roster.signature()))
                .sorted(HIGHEST_FIRST)
                .toList();
        Roster winner = all.getFirst();
        Roster.Terms known = winner.signed();
        var forks = new ArrayList<Roster>();
        for (Roster other : all) {
            if (known.follows(other.signed()) || forks.size() == MAX) continue;
            forks.add(other);
            known = apply(known, other.signed());
        }
        return new Roster(winner.newsroom(), winner.signed(), winner.signature(), List.copyOf(forks));
    }

    /** The changes of the other's that the winner does not list, and has not merely forgotten. */
    static List<Change> missed(Roster.Terms winner, Roster.Terms other) {
        List<Change> listed = winner.changes().missedOf(other.changes());
        return Stream.concat(UnlistedChanges.between(winner, other).stream(), listed.stream())
                .toList();
    }

    /**
     * The winner's terms, with the changes of the fork that it has missed. A hiring is listed but does not hold: whoever
     * signed the winner saw no such journalist, and so could not have removed them.
     */
    static Roster.Terms apply(Roster.Terms winner, Roster.Terms fork) {
        var hosts = new ArrayList<>(winner.hosts());
        var journalists = new ArrayList<>(winner.journalists());
        List<Change> missed = missed(winner, fork);
        int since = Math.max(winner.changes().since(), fork.changes().since());
        Changes changes = new Changes(since, winner.changes().oldestFirst()).and(missed);
        int days = winner.retentionDays();
        for (Change change : missed) {
            if (change.kind() == Kind.HOST_ADDED) hosts.add((Address) change.subject());
            if (change.kind() == Kind.RETENTION_CHANGED) days = Math.min(days, fork.retentionDays());
            // The fork may have added the journalist again.
            if (change.kind() == Kind.JOURNALIST_REMOVED && !fork.names(change.subject()))
                journalists.removeIf(each -> each.id().equals(change.subject()));
        }
        changes.of(Kind.HOST_REMOVED).forEach(change -> hosts.removeIf(change.subject()::equals));
        Roster.Terms terms = missed.isEmpty() ? winner : withRetention(days, winner, fork);
        return terms.with(
                winner.number(),
                winner.expires(),
                hosts.isEmpty()
                        ? winner.hosts()
                        : hosts.stream().distinct().limit(Roster.MAX_HOSTS).toList(),
                List.copyOf(journalists),
                changes);
    }

    /** Mail that was sealed under either is still looked for, and its keys are kept. */
    private static Roster.Terms withRetention(int days, Roster.Terms winner, Roster.Terms fork) {
        Roster.FormerRetention one = winner.formerFor(days, winner.expires(), 0);
        Roster.FormerRetention other = fork.formerFor(days, winner.expires(), 0);
        return new Roster.Terms(
                winner.number(),
                winner.expires(),
                days,
                one.and(other),
                winner.name(),
                winner.hosts(),
                winner.journalists(),
                winner.changes());
    }
}
