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
        Changes known = winner.signed().changes();
        var forks = new ArrayList<Roster>();
        for (Roster other : all) {
            List<Change> missed = known.missedOf(other.signed().changes());
            if (missed.isEmpty() || forks.size() == MAX) continue;
            forks.add(other);
            known = known.and(missed);
        }
        return new Roster(winner.newsroom(), winner.signed(), winner.signature(), List.copyOf(forks));
    }

    /** The winner's terms, with the changes that it has missed. */
    static Roster.Terms apply(Roster.Terms winner, List<Roster> forks) {
        var hosts = new ArrayList<>(winner.hosts());
        var journalists = new ArrayList<>(winner.journalists());
        Changes changes = winner.changes();
        for (Roster fork : forks) {
            List<Change> missed = changes.missedOf(fork.signed().changes());
            changes = changes.and(missed);
            for (Change change : missed) {
                if (change.kind() == Kind.HOST_ADDED) hosts.add((Address) change.subject());
                // The fork may have added the journalist again.
                journalists.removeIf(each -> each.id().equals(change.subject())
                        && fork.journalist(each.id()).isEmpty());
            }
        }
        changes.of(Kind.HOST_REMOVED).forEach(change -> hosts.removeIf(change.subject()::equals));
        return winner.with(
                winner.number(),
                winner.expires(),
                hosts.isEmpty()
                        ? winner.hosts()
                        : hosts.stream().distinct().limit(Roster.MAX_HOSTS).toList(),
                List.copyOf(journalists),
                changes);
    }
}
