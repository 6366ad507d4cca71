package org.hollowmere.newsroom.admin;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.RosterEntry;
import org.hollowmere.newsroom.format.RosterEntry.Renewal;
import org.hollowmere.text.Problem;

/**
 * A folder's roster, joined with the hosts'. Hirings and dismissals always join. Of the renewals that the hosts lack, only
 * the folder's last does, and not if another copy of the folder has chosen another retention meanwhile.
 */
final class Union {
    private final Roster own;
    private final Roster roster;

    Union(Roster own, Optional<Roster> published, int today) {
        this.own = own;
        Renewal theirs = published.map(Roster::renewal).orElse(null);
        boolean follows = theirs == null
                || own.all(Renewal.class).anyMatch(theirs::equals)
                || hasOutlived(own, theirs, today)
                || theirs.retentionDays() == own.terms().retentionDays();
        var entries = new ArrayList<>(published.map(Roster::entries).orElse(List.of()));
        for (RosterEntry entry : own.withoutReleasesAfter(today + 1).entries()) {
            // A migration keeps earlier retentions in force under the number 0.
            if (!(entry.statement() instanceof Renewal renewal)
                    || renewal.number() == 0
                    || (follows && renewal.equals(own.renewal()))) entries.add(entry);
        }
        roster = Roster.of(own.newsroom(), entries).orElseThrow().withoutSpentRenewals(today);
    }

    /** A folder forgets its spent renewals, which hosts with old disks may still go by. A rival's has a number that the folder has too. */
    private static boolean hasOutlived(Roster own, Renewal theirs, int today) {
        return own.hasSpent(theirs, today) && own.all(Renewal.class).noneMatch(it -> it.number() == theirs.number());
    }

    Roster roster() {
        return roster;
    }

    /** What other copies of the folder have done. */
    List<String> notes() {
        var notes = new ArrayList<String>();
        List<Journalist> present = roster.terms().journalists();
        for (Journalist each : present) {
            if (own.terms().names(each.id())) continue;
            notes.add("Another copy of the folder has added " + JournalistNames.of(each, present)
                    + ", who can read new tips.");
        }
        for (Journalist each : own.terms().journalists()) {
            if (!roster.terms().names(each.id()))
                notes.add(each.name() + " is not in the roster, because of another copy of the folder.");
        }
        if (!roster.numberCoversDismissals())
            notes.add(
                    "No invitation yet keeps an old or hostile host from naming a removed journalist. Put this file beside the root key, renew, publish again, and only then make the new invitation.");
        return notes;
    }

    /** A removal is final, so it is not inferred from a name. But whoever meant one must not think it done. */
    Optional<Problem> failedRemoval() {
        List<Journalist> removedHere = own.all(RosterEntry.Dismissal.class)
                .map(RosterEntry.Dismissal::journalist)
                .toList();
        List<String> back = roster.terms().journalists().stream()
                .filter(each -> !own.terms().names(each.id()))
                .map(Journalist::name)
                .filter(name -> !JournalistNames.namesakes(removedHere, name).isEmpty())
                .toList();
        if (back.isEmpty()) return Optional.empty();
        return Optional.of(
                new Problem(
                        "This copy of the folder has removed only an earlier desk of " + String.join(" and ", back)
                                + ".",
                        "The file now has the hosts' roster. Put it beside the root key, remove them again if they have left, renew, and publish again."));
    }

    /** It has failed if the hosts' terms are not at least those that the folder has signed. */
    Optional<Problem> failedRenewal() {
        Roster.Terms now = roster.terms();
        if (now.expires() >= own.terms().expires()
                && now.retentionDays() == own.terms().retentionDays()) return Optional.empty();
        return Optional.of(
                new Problem(
                        "Another copy of the folder has signed since, so this one's renewal does not hold. Its other changes were published. The roster is out of date from "
                                + LocalDate.ofEpochDay(now.expires()) + ", and mail is kept for " + now.retentionDays()
                                + " days.",
                        "The file now has the hosts' roster. Put it beside the root key, check `hollowmere newsroom show`, renew, and publish again."));
    }
}
