package org.hollowmere.newsroom.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.newsroom.format.Example.DAY;
import static org.hollowmere.newsroom.format.Example.ada;
import static org.hollowmere.newsroom.format.Example.ben;
import static org.hollowmere.newsroom.format.Example.roster;
import static org.hollowmere.newsroom.format.Example.signed;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.newsroom.format.RosterEntry.Dismissal;
import org.hollowmere.newsroom.format.RosterEntry.Founding;
import org.hollowmere.newsroom.format.RosterEntry.Hiring;
import org.hollowmere.newsroom.format.RosterEntry.Renewal;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;

/** Copies of the root key sign on their own, and whoever has seen the same entries agrees. */
class RosterTest {
    @Test
    void aRemovalOutlastsAHigherRosterThatMissedIt() throws Exception {
        Roster higher = roster(9, ada(), ben());
        for (Roster merged :
                List.of(higher.merge(Example.withoutBen()), Example.withoutBen().merge(higher))) {
            assertThat(merged.terms().number()).isEqualTo(9);
            assertThat(merged.terms().journalists()).containsExactly(ada());
            assertThat(merged.dismissed(ben().id())).contains(ben());
        }
    }

    @Test
    void twoRostersOfOneNumberMergeAlikeInEitherOrder() throws Exception {
        var entries = new ArrayList<>(Example.withoutBen().entries());
        entries.addAll(signed(renewal(3, 40, 7), renewal(3, 50, 90), new Hiring(0, new Journalist(ada().id(), "A."))));
        Roster first = Roster.of(Example.NEWSROOM, entries).orElseThrow();
        var random = new Random(Seeds.of(1));
        for (int i = 0; i < 20; i++) {
            Collections.shuffle(entries, random);
            Roster other = Roster.of(Example.NEWSROOM, entries).orElseThrow();
            assertThat(other.terms()).isEqualTo(first.terms());
            assertThat(Roster.read(new WireReader(Encoding.bytesOf(other::write))))
                    .isEqualTo(first);
        }
        assertThat(first.terms().journalists()).hasSize(1);
    }

    @Test
    void aReplayedRemovalDoesNotUndoALaterHiring() throws Exception {
        var newDesk = new Journalist(JournalistId.of(Example.seed(20)), "Ben");
        Roster rehired = Example.withoutBen().with(signed(new Hiring(0, newDesk)));
        assertThat(rehired.with(signed(new Dismissal(ben()))).terms().journalists())
                .containsExactly(ada(), newDesk);
    }

    @Test
    void hostsThatHideADismissalMustHideEveryLaterRenewal() throws Exception {
        List<RosterEntry> shown = Example.withoutBen().entries().stream()
                .filter(entry -> !(entry.statement() instanceof Dismissal))
                .toList();
        assertThat(Roster.of(Example.NEWSROOM, shown).orElseThrow().terms().journalists())
                .containsExactly(ada());
    }

    @Test
    void aSecondFoundingBringsNobodyBack() throws Exception {
        Roster both = roster(1, ada())
                .with(signed(new Founding("The Courier", 5), new Hiring(5, ada()), new Hiring(5, ben())));
        assertThat(both.terms().journalists()).containsExactly(ada());
    }

    @Test
    void norAfterARenewalThatBroughtTheExpiryForward() throws Exception {
        Roster roster = roster(1).with(signed(renewal(2, 90, 30), renewal(3, 10, 30), renewal(4, 90, 7)));
        int lastDay = DAY + 89;
        assertThat(roster.latestExpiryOfItem(lastDay)).isEqualTo(lastDay + 31);
        assertThat(roster.oldestStoredDay(lastDay + 30)).isEqualTo(lastDay);
        assertThat(roster.expiryOfItem(lastDay)).isEqualTo(lastDay + 8);
    }

    @Test
    void aRenewalIsForgottenOnlyWhenItsMailHasExpiredAndItsDismissalsAreListed() throws Exception {
        Roster roster = Example.withoutBen().with(signed(renewal(3, 400, 7)));
        assertThat(roster.withoutSpentRenewals(DAY + 59)).isEqualTo(roster);

        Roster later = roster.withoutSpentRenewals(DAY + 60);
        assertThat(later.all(Renewal.class).map(Renewal::number)).containsExactlyInAnyOrder(2, 3);
        assertThat(later.oldestStoredDay(DAY + 60)).isEqualTo(DAY + 53);
    }

    private static Renewal renewal(int number, int days, int retentionDays) {
        return new Renewal(number, DAY, DAY + days, retentionDays, List.of());
    }
}
