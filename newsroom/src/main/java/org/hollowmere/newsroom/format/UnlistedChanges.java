package org.hollowmere.newsroom.format;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Id;
import org.hollowmere.newsroom.format.Changes.Change;
import org.hollowmere.newsroom.format.Changes.Kind;

/**
 * A roster of version 2 lists no changes, and a full list forgets some. No successor's list begins earlier than theirs. So
 * a winner whose list does has missed something, and what that is must be inferred from how the two differ.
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

    /** Never empty. */
    static List<Change> between(Roster.Terms winner, Roster.Terms fork) {
        var changes = new UnlistedChanges(winner, fork);
        for (Journalist each : winner.journalists()) {
            if (!fork.names(each.id())) changes.infer(Kind.JOURNALIST_REMOVED, each.id(), Kind.JOURNALIST_ADDED);
        }
        for (Journalist each : fork.journalists()) {
            if (!winner.names(each.id())) changes.infer(Kind.JOURNALIST_ADDED, each.id(), Kind.JOURNALIST_REMOVED);
        }
        for (Address host : fork.hosts()) {
            if (!winner.hosts().contains(host)) changes.infer(Kind.HOST_ADDED, host, Kind.HOST_REMOVED);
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
        if (Stream.concat(fork.changes().of(kind), winner.changes().of(opposite))
                .noneMatch(listed -> listed.subject().equals(subject))) add(kind, subject);
    }

    private void add(Kind kind, Id subject) {
        inferred.add(new Change(kind, subject, fork.changes().since(), 0));
    }
}
