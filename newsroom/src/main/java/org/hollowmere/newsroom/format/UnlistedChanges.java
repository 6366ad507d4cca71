package org.hollowmere.newsroom.format;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Id;
import org.hollowmere.newsroom.format.Changes.Change;
import org.hollowmere.newsroom.format.Changes.Kind;

/**
 * A roster of version 2 lists no changes, and a full list forgets some. No successor's list begins earlier than theirs. So
 * a winner whose list does has missed something, and what that is must be inferred from how the two differ. So
 * has a winner that says since when it has named a journalist, whom a roster from after that lacks. And every
 * copy of the folder began with the first hosts, so a roster that lacks one has removed it. Of a host that was
 * added later that cannot be told, so it is only doubted.
 */
final class UnlistedChanges {
    /** The subject of changes that have none. The signed terms do not name their newsroom. */
    private static final NewsroomId NOBODY = new NewsroomId(new byte[Id.SIZE]);

    private static final int FIRST_ROSTER = 1;

    private final Roster.Terms winner;
    private final Roster.Terms fork;
    private final List<Change> inferred = new ArrayList<>();

    private UnlistedChanges(Roster.Terms winner, Roster.Terms fork) {
        this.winner = winner;
        this.fork = fork;
    }

    /** Empty if the winner may follow from the other. */
    static List<Change> between(Roster.Terms winner, Roster.Terms fork) {
        var changes = new UnlistedChanges(winner, fork);
        for (Journalist each : winner.journalists()) {
            if (!fork.names(each.id())
                    && changes.isNamedByEveryAncestorThatLate(each.id())
                    && !lists(fork, Kind.JOURNALIST_REMOVED, each.id()))
                changes.add(Kind.JOURNALIST_REMOVED, each.id());
        }
        for (Address host : winner.hosts()) {
            if (fork.hosts().contains(host)) continue;
            // The last host is still named after its removal.
            if (changes.isFirst(host)) changes.infer(Kind.HOST_REMOVED, host, Kind.HOST_REMOVED);
            else if (changes.mayHaveBeenRemoved(host)) changes.infer(Kind.HOST_DOUBTED, host, Kind.HOST_DOUBTED);
        }
        if (fork.changes().since() <= winner.changes().since()) return List.copyOf(changes.inferred);
        for (Journalist each : winner.journalists()) {
            if (!fork.names(each.id())) changes.infer(Kind.JOURNALIST_REMOVED, each.id(), Kind.JOURNALIST_ADDED);
        }
        for (Journalist each : fork.journalists()) {
            if (!winner.names(each.id())) changes.infer(Kind.JOURNALIST_ADDED, each.id(), Kind.JOURNALIST_REMOVED);
        }
        for (Address host : fork.hosts()) {
            if (winner.hosts().contains(host) || changes.isFirst(host)) continue;
            changes.infer(Kind.HOST_ADDED, host, Kind.HOST_REMOVED);
            if (changes.winnerMayHaveRemoved(host)) changes.infer(Kind.HOST_DOUBTED, host, Kind.HOST_DOUBTED);
        }
        // Otherwise the winner's side may have added the host, unlisted too, and it may have the only copy of some
        // mail.
        boolean winnerListsAll = winner.changes().since() == FIRST_ROSTER;
        for (Address host : winner.hosts()) {
            if (winnerListsAll && !fork.hosts().contains(host)) changes.infer(Kind.HOST_REMOVED, host, Kind.HOST_ADDED);
        }
        boolean changedRetention = winner.retentionDays() != fork.retentionDays()
                && winner.changes().of(Kind.RETENTION_CHANGED).findAny().isEmpty();
        changes.add(changedRetention ? Kind.RETENTION_CHANGED : Kind.RENEWED, NOBODY);
        return List.copyOf(changes.inferred);
    }

    /** Unless the fork lists it, or the winner's own change explains the difference. */
    private void infer(Kind kind, Id subject, Kind opposite) {
        if (!lists(fork, kind, subject) && !lists(winner, opposite, subject)) add(kind, subject);
    }

    private boolean isFirst(Address host) {
        return isNamedBy(FIRST_ROSTER, winner, host) || isNamedBy(FIRST_ROSTER, fork, host);
    }

    /** Whether the winner's side had the host while the fork's was not yet listing its changes. */
    private boolean mayHaveBeenRemoved(Address host) {
        int winnerSince = winner.changes().since();
        int forkSince = fork.changes().since();
        return winnerSince > FIRST_ROSTER
                && !lists(winner, Kind.HOST_ADDED, host)
                && !lists(fork, Kind.HOST_REMOVED, host)
                && (forkSince > winnerSince || isNamedBy(forkSince, winner, host));
    }

    /** Unless the fork shows that it took the host on only when the winner's side was listing its changes. */
    private boolean winnerMayHaveRemoved(Address host) {
        int winnerSince = winner.changes().since();
        return winnerSince > FIRST_ROSTER
                && !lists(fork, Kind.HOST_ADDED, host)
                && !lists(winner, Kind.HOST_REMOVED, host)
                && (!lists(fork, Kind.HOST_NAMED, host) || isNamedBy(winnerSince, fork, host));
    }

    private static boolean isNamedBy(int roster, Roster.Terms terms, Address host) {
        return terms.changes()
                .of(Kind.HOST_NAMED)
                .anyMatch(named -> named.subject().equals(host) && named.roster() <= roster);
    }

    /** Only for a hiring that was listed afterwards. A fork whose list begins later need never have known of any other. */
    private boolean isNamedByEveryAncestorThatLate(Id journalist) {
        return winner.changes()
                        .of(Kind.JOURNALIST_ADDED)
                        .filter(hiring -> hiring.subject().equals(journalist))
                        .allMatch(hiring -> hiring.at() == 0
                                && hiring.roster() <= fork.changes().since())
                && lists(winner, Kind.JOURNALIST_ADDED, journalist);
    }

    private static boolean lists(Roster.Terms terms, Kind kind, Id subject) {
        return terms.changes().has(kind, subject);
    }

    private void add(Kind kind, Id subject) {
        inferred.add(new Change(kind, subject, fork.changes().since(), 0));
    }
}
