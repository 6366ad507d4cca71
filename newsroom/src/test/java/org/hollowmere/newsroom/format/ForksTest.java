package org.hollowmere.newsroom.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.Changes.Change;
import org.hollowmere.newsroom.format.Changes.Kind;
import org.hollowmere.store.wire.Encoding;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ForksTest {
    private final Journalist ada = Example.ada();
    private final Journalist ben = Example.ben();
    private final Roster first = Example.roster(1, ada, ben);

    ForksTest() throws Malformed {}

    @Test
    void aRemovalOutlastsAHigherRosterThatMissedIt() throws Malformed {
        Roster removal = next(first, ada);
        Roster spare = next(next(first, ada, ben), ada, ben);
        for (Roster merged : List.of(removal.merge(spare), spare.merge(removal))) {
            Roster read = Encoding.whole(Encoding.bytesOf(merged::write), Roster::read);
            assertThat(read.terms().number()).isEqualTo(3);
            assertThat(read.merge(spare).terms().journalists()).containsExactly(ada);
        }
    }

    @Test
    void twoRostersOfOneNumberMergeAlikeInEitherOrder() throws Malformed {
        Roster one = next(first, ada);
        Roster other = next(first, ben);
        assertThat(one.merge(other).isSameAs(other.merge(one))).isTrue();
        assertThat(one.merge(other).terms().journalists()).isEmpty();
    }

    @Test
    void aReplayedRemovalDoesNotUndoALaterHiring() throws Malformed {
        Roster removal = next(first, ada);
        Roster newest = next(removal, ada, ben);
        // Far more changes than a roster lists.
        for (int round = 0; round < 200; round++) {
            assertThat(newest.merge(removal).isSameAs(newest)).isTrue();
            newest = next(next(newest, ben), ada, ben);
        }
    }

    @Test
    void aRosterOfVersion2IsReadAndWrittenAsItWas() throws Malformed {
        byte[] bytes = Encoding.bytesOf(Example.roster(7, ada)::write);
        assertThat(bytes[0]).isEqualTo((byte) 2);
        assertThat(Encoding.bytesOf(Encoding.whole(bytes, Roster::read)::write)).isEqualTo(bytes);
        assertThat(Encoding.bytesOf(next(first, ada)::write)[0]).isEqualTo((byte) 3);
    }

    /** Programs of version 3 would take it for a forgery. */
    @Test
    void aRosterWithAChangeThatVersion3LacksIsOfVersion4AndSoIsItsWinner() throws Malformed {
        Roster.Terms old = first.terms();
        Roster winner = next(next(first, ada), ada);
        for (Change change : List.of(
                new Change(Kind.RENEWED, first.newsroom(), 2, 0),
                new Change(Kind.HOST_ADDED, old.hosts().getLast(), 2, 0, 2))) {
            Changes changes = old.changes().and(List.of(change));
            Roster roster =
                    Roster.sign(Example.ROOT, old.with(2, old.expires(), old.hosts(), old.journalists(), changes));
            assertThat(roster.terms().changes()).isEqualTo(changes);
            assertThat(Encoding.bytesOf(roster::write)[0]).isEqualTo((byte) 4);
            assertThat(Encoding.bytesOf(winner.merge(roster)::write)[0]).isEqualTo((byte) 4);
        }
    }

    @Test
    void aRemovalThatVersion2DidNotListOutlastsAnOlderCopy() throws Malformed {
        Roster removal = Example.roster(2, ada);
        Roster spare = next(next(next(first, ada, ben), ada, ben), ada, ben);
        for (Roster lower : List.of(removal, next(removal, ada))) {
            Roster merged = Encoding.whole(Encoding.bytesOf(spare.merge(lower)::write), Roster::read);
            assertThat(merged.terms().journalists()).containsExactly(ada);
            assertThat(merged.forks()).hasSize(1);
        }
    }

    @Test
    void aSuccessorOfBothEndsThatForkAndMayHireAgain() throws Malformed {
        Roster removal = Example.roster(2, ada);
        Roster later = Example.roster(3, ada);
        Roster spare = next(next(next(first, ada, ben), ada, ben), ada, ben);
        Roster adopted = next(spare.merge(later), ada, ben);
        for (Roster old : List.of(first, removal, later, spare.merge(removal), spare.merge(later))) {
            assertThat(adopted.merge(old).isSameAs(adopted)).isTrue();
            assertThat(adopted.follows(old)).isTrue();
        }
    }

    @Test
    void anAncestorOfVersion2RemovesNobody() throws Malformed {
        Roster newest = next(Example.roster(3, ada, ben), ada, ben);
        assertThat(newest.merge(Example.roster(2, ada)).isSameAs(newest)).isTrue();
    }

    @Test
    void aFirstHostThatVersion2RemovedStaysRemoved() throws Malformed {
        Roster spare = next(next(first, ada, ben), ada, ben);
        Roster removal = withOneHost(Example.roster(2, ada, ben));
        assertThat(spare.merge(removal).terms().hosts())
                .isEqualTo(removal.terms().hosts());
    }

    /** The lower was signed on top of a roster that had one host, by a copy that never knew the second. */
    @Test
    void aHostThatVersion2AddedOutlastsACopyThatOnlyRenewed() throws Malformed {
        Roster stick = next(next(Example.roster(2, ada), ada), ada);
        assertThat(stick.merge(withOneHost(Example.roster(3, ada))).terms().hosts())
                .hasSize(2);
    }

    /** The same bytes as above, but here the lower was signed on top of roster 2, and removed the host. */
    @Test
    @ExpectedToFail("journal/bugs/version-2-forks-unseen.md")
    void aHostThatVersion2RemovedStaysRemovedByALaterCopy() throws Malformed {
        Roster spare = next(next(Example.roster(2, ada), ada), ada);
        assertThat(spare.merge(withOneHost(Example.roster(3, ada))).terms().hosts())
                .hasSize(1);
    }

    @Test
    void atLeastThatHostDoesNotCount() throws Malformed {
        Roster spare = next(next(Example.roster(2, ada), ada), ada);
        assertOnlyItsHostsCount(withOneHost(Example.roster(3, ada)), spare);
    }

    /** The higher says nothing of since when it has named the host, so the lower looks like its ancestor. */
    @Test
    @ExpectedToFail("journal/bugs/version-2-forks-unseen.md")
    void norThroughAHigherRosterThatAnEarlierProgramSigned() throws Malformed {
        assertOnlyItsHostsCount(withOneHost(Example.roster(3, ada)), Example.roster(4, ada));
    }

    private static void assertOnlyItsHostsCount(Roster removal, Roster spare) throws Malformed {
        Roster.Terms merged = Encoding.whole(Encoding.bytesOf(spare.merge(removal)::write), Roster::read)
                .terms();
        assertThat(merged.countedHosts()).isEqualTo(removal.terms().hosts());
    }

    private static Roster withOneHost(Roster roster) throws Malformed {
        Roster.Terms old = roster.terms();
        return Roster.sign(
                Example.ROOT,
                old.with(old.number(), old.expires(), old.hosts().subList(0, 1), old.journalists(), old.changes()));
    }

    private static Roster next(Roster roster, Journalist... journalists) throws Malformed {
        Roster.Terms old = roster.terms();
        int number = old.number() + 1;
        List<Journalist> staying = List.of(journalists);
        List<Change> removals = old.journalists().stream()
                .filter(each -> !staying.contains(each))
                .map(each -> new Change(Kind.JOURNALIST_REMOVED, each.id(), number, 0))
                .toList();
        return Roster.sign(
                Example.ROOT,
                old.with(
                        number,
                        old.expires(),
                        old.hosts(),
                        staying,
                        old.changes().and(removals)));
    }
}
