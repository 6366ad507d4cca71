package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.newsroom.admin.Administration;
import org.hollowmere.newsroom.admin.RosterPublication;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.RosterEntry;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.store.group.Leaving;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.testing.Disks;
import org.hollowmere.text.Problem;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy of the administrator's folder that is out of date, or that is only the root key, undoes nothing. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class SpareFolderTest {
    @Test
    void aSpareFolderIsOnlyTheRootKey(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            for (String name : List.of("Ada", "Ben")) newsroom.hire(name);
            newsroom.replace(1, Leaving.RETIRED);
            newsroom.awaitCaughtUp();
            Path folder = Files.createDirectory(root.resolve("spare"));
            Files.copy(root.resolve("admin/root.key"), folder.resolve("root.key"));
            assertThatThrownBy(() -> reopen(newsroom, root)).hasMessageContaining("newsroom fetch");

            RosterPublication.fetch(folder.resolve("roster"), newsroom.network.join(), newsroom.invitation);
            Administration spare = reopen(newsroom, root);
            spare.removeJournalist("Ben");
            assertThat(publish(newsroom, spare).holders()).hasSize(3);
            assertThat(newsroom.publishedJournalists()).containsExactly("Ada");
            assertThat(reopen(newsroom, root).replaceHost("4", Leaving.RETIRED)).isEqualTo(5);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void theRootKeyAloneReopensANewsroomThatHasOneDiskLeft(int hosts, @TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, hosts)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.confirm(newsroom.newSource(), "tip");
            newsroom.awaitCaughtUp();
            for (int host = 1; host <= hosts; host++) newsroom.stop(host);
            newsroom.start(1);
            Path roster = newsroom.admin.folder().roster();
            Files.delete(roster);

            newsroom.awaitState(1, Standing.State.CATCHING_UP);
            assertThat(RosterPublication.fetch(roster, newsroom.network.join(), newsroom.invitation)
                            .isCrossChecked())
                    .isFalse();
            newsroom.admin = Administration.open(root.resolve("admin"), Days.of(newsroom.network.now()));
            for (int host = 2; host <= hosts; host++) newsroom.replace(host, Leaving.LOST);
            newsroom.acceptLoss();
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        }
    }

    @Test
    void publishingFailsForAsLongAsAKeyWouldOustAHostThatItsSignerDidNotKnow(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            Administration spare = spare(newsroom, root);
            for (int old = 1; old <= 2; old++) {
                newsroom.replace(old, Leaving.LOST);
                newsroom.awaitCaughtUp();
            }

            spare.replaceHost("2", Leaving.RETIRED);
            for (int times = 0; times < 2; times++)
                assertThatThrownBy(() -> publish(newsroom, spare))
                        .hasMessageContaining("host-4.key must not be started");

            reopen(newsroom, root).cancelReplacement("5");
            assertThat(publish(newsroom, spare).holders()).hasSize(3);
        }
    }

    @Test
    void suchAKeyDoesNotHideThatARemovalHasMissedANewerDesk(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            for (String name : List.of("Ada", "Ben")) newsroom.hire(name);
            Administration spare = spare(newsroom, root);
            newsroom.admin.removeJournalist("Ben");
            newsroom.admin.addJournalist(new Journalist(JournalistId.of(new Seed(new byte[Seed.SIZE])), "Ben"));
            newsroom.replace(2, Leaving.LOST);
            newsroom.awaitCaughtUp();
            newsroom.publish();

            spare.removeJournalist("Ben");
            spare.replaceHost("2", Leaving.RETIRED);

            assertThatThrownBy(() -> publish(newsroom, spare))
                    .hasMessageContainingAll("must not be started", "only an earlier desk of Ben");
        }
    }

    @Test
    void noInvitationIsMadeThatWouldBelieveARosterFromBeforeAnOldCopysRemoval(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            for (String name : List.of("Ada", "Ben")) newsroom.hire(name);
            Administration spare = spare(newsroom, root);
            for (int times = 0; times < 2; times++) newsroom.admin.renew(90, 30);
            int withBen = newsroom.publish().file().roster().terms().number();

            spare.removeJournalist("Ben");
            assertThat(publish(newsroom, spare).notes())
                    .anyMatch(note -> note.contains("only then make the new invitation"));
            assertThatThrownBy(() -> reopen(newsroom, root).invite(List.of())).hasMessageContaining("has been removed");

            reopen(newsroom, root).renew(90, 30);
            assertThat(publish(newsroom, spare).notes()).isEmpty();
            assertThat(reopen(newsroom, root).invite(List.of()).roster()).isGreaterThan(withBen);
        }
    }

    @Test
    void anOldCopyOustsASeizedHostThatItHasNeverHeardOf(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            Administration spare = spare(newsroom, root);
            for (int old = 1; old <= 2; old++) {
                newsroom.replace(old, Leaving.LOST);
                newsroom.awaitCaughtUp();
            }

            spare.replaceHost("2", Leaving.SEIZED);
            assertThat(publish(newsroom, spare).notes()).anyMatch(note -> note.contains("has not started"));
            for (int host : List.of(3, 4))
                assertThat(newsroom.host(host).store().standing().view().hosts())
                        .doesNotContain(newsroom.key(5).address());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void aSpareFolderDoesNotBringBackAJournalistWhateverItsNumber(int renewals, @TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            for (String name : List.of("Ada", "Ben", "Cy")) newsroom.hire(name);
            Administration spare = spare(newsroom, root);
            newsroom.admin.removeJournalist("Ben");
            newsroom.start(newsroom.admin.addHost());
            newsroom.awaitCaughtUp();
            newsroom.publish();
            spare.removeJournalist("Cy");
            for (int i = 0; i < renewals; i++) spare.renew(35, 30);

            RosterPublication.Result result = publish(newsroom, spare);
            assertThat(result.holders()).hasSize(3);
            assertThat(result.notes())
                    .satisfiesExactly(
                            note -> assertThat(note)
                                    .isEqualTo("Ben is not in the roster, because of another copy of the folder."),
                            note -> assertThat(note).startsWith("No invitation yet"));
            assertThat(newsroom.publishedJournalists()).containsExactly("Ada");
            assertThat(reopen(newsroom, root).file().seatings())
                    .map(Seating::number)
                    .containsExactly(1, 2, 3);
        }
    }

    @Test
    void startingAHostFromASpareFolderDoesNotBringBackAJournalist(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            for (String name : List.of("Ada", "Ben")) newsroom.hire(name);
            Administration spare = spare(newsroom, root);
            newsroom.admin.removeJournalist("Ben");
            newsroom.publish();
            spare.renew(35, 30);
            Files.copy(
                    spare.folder().hostKey(spare.addHost()),
                    newsroom.admin.folder().hostKey(3));
            newsroom.start(3);
            newsroom.awaitCaughtUp();

            publish(newsroom, spare);
            assertThat(newsroom.publishedJournalists()).containsExactly("Ada");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSpareFolderThatRemovesOneJournalistDoesNotBringBackAnother(boolean emptyDisk, @TempDir Path root)
            throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            for (String name : List.of("Ada", "Ben", "Cy")) newsroom.hire(name);
            Administration spare = spare(newsroom, root);
            newsroom.stop(1);
            Disks.copy(newsroom.disk(1), root.resolve("old"));
            newsroom.start(1);
            newsroom.awaitCaughtUp();
            newsroom.admin.removeJournalist("Ben");
            assertThat(newsroom.publish().holders()).hasSize(2);
            newsroom.stop(1);
            newsroom.stop(2);
            Disks.wipe(newsroom.disk(1));
            if (!emptyDisk) Disks.copy(root.resolve("old"), newsroom.disk(1));
            newsroom.start(1);
            spare.renew(35, 30);
            spare.removeJournalist("Cy");
            assertThatThrownBy(() -> publish(newsroom, spare)).hasMessageContaining("Only the removals");

            newsroom.start(2);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.publishedJournalists()).containsExactly("Ada");
        }
    }

    @Test
    void aHiringThatAForcedSpareDropsIsNoticed(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Administration spare = spare(newsroom, root);
            newsroom.hire("Ada");
            for (int renewals = 0; renewals < 3; renewals++) spare.renew(35, 30);

            assertThat(publish(newsroom, spare).notes())
                    .singleElement()
                    .asString()
                    .contains("has added Ada");
            assertThat(newsroom.publishedJournalists()).containsExactly("Ada");
        }
    }

    @Test
    void aRemovalFailsIfTheOtherCopyGaveThatJournalistANewKey(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            for (String name : List.of("Ada", "Ben")) newsroom.hire(name);
            Administration spare = spare(newsroom, root);
            newsroom.admin.removeJournalist("Ben");
            newsroom.admin.addJournalist(new Journalist(JournalistId.of(Seed.generate(new SecureRandom())), "Ben"));
            newsroom.publish();
            spare.removeJournalist("Ben");

            assertThatThrownBy(() -> publish(newsroom, spare)).hasMessageContaining("remove them again");
            reopen(newsroom, root).removeJournalist("Ben");
            publish(newsroom, spare);
            assertThat(newsroom.publishedJournalists()).containsExactly("Ada");
        }
    }

    @Test
    void adoptKeepsAHostThatWasAddedBeforeTheOtherCopyFilledItsList(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            for (String name : List.of("Ada", "Ben")) newsroom.hire(name);
            Administration spare = spare(newsroom, root);
            spare.addHost();
            spare.removeJournalist("Ben");
            for (int renewals = 0; renewals < 132; renewals++) newsroom.admin.renew(35, 30);
            newsroom.publish();

            assertThat(publish(newsroom, spare).file().seatings())
                    .map(Seating::number)
                    .containsExactly(1, 2, 3);
            assertThat(newsroom.publishedJournalists()).containsExactly("Ada");
        }
    }

    @Test
    void aSpareFolderThatKnowsNoneOfTheHostsFindsThemByTheInvitation(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Administration spare = spare(newsroom, root);
            for (int old = 1; old <= 2; old++) {
                newsroom.replace(old, Leaving.LOST);
                newsroom.awaitCaughtUp();
                newsroom.stop(old);
            }
            spare.renew(40, 30);

            var options = new RosterPublication.Options(false, Optional.of(newsroom.admin.invite(List.of())));
            assertThat(RosterPublication.publish(
                                    spare.folder().roster(), newsroom.network.join(), options, new NewFormatsOnly())
                            .holders())
                    .hasSize(2);
            assertThat(publish(newsroom, spare).file().seatings())
                    .map(Seating::number)
                    .containsExactly(3, 4);
        }
    }

    @Test
    void orHadSignedThatEarlierAndPublishedItOnlyAfterwards(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            Administration spare = spare(newsroom, root);
            int late = newsroom.admin.replaceHost("3", Leaving.RETIRED);
            Files.copy(
                    spare.folder().hostKey(spare.replaceHost("1", Leaving.RETIRED)),
                    newsroom.admin.folder().hostKey(9));
            newsroom.start(9);
            newsroom.awaitCaughtUp();
            for (int host = 1; host <= 2; host++) newsroom.stop(host);
            newsroom.confirm(newsroom.newSource(), "tip");
            newsroom.stop(3);
            newsroom.loseDisk(9);
            for (int host : List.of(2, late)) newsroom.start(host);
            assertThatThrownBy(newsroom::publish).hasMessageContaining("--accept-loss");

            newsroom.acceptLoss();
            assertThat(newsroom.sync(ada)).anyMatch(FakeNewsroom::warnsOfLoss);
        }
    }

    @Test
    void aForcedSpareHidesNoReplyThatIsKeptForLonger(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            Administration spare = spare(newsroom, root);
            newsroom.admin.renew(90, 90);
            newsroom.publish();
            SourceKeys source = converse(newsroom, ada);
            force(newsroom, root, spare, 30);

            newsroom.network.daysAhead = 40;
            assertThat(newsroom.replies(source)).containsExactly("Ada: reply");
        }
    }

    @Test
    void norDoesItKeepMailForLongerThanTheOtherCopyAllows(@TempDir Path root) throws Exception {
        assertThat(retentionAfterAnOldSpareIsPublished(root, 7)).isEqualTo(7);
    }

    @Test
    void aRenewalInTheOtherCopyDoesNotUndoALongerRetention(@TempDir Path root) throws Exception {
        assertThat(retentionAfterAnOldSpareIsPublished(root, 90)).isEqualTo(90);
    }

    @Test
    void norOneThatHasLongRunOut(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            spare(newsroom, root);
            newsroom.admin.renew(35, 7);
            newsroom.publish();
            newsroom.network.daysAhead = 100;
            Administration spare = reopen(newsroom, root);
            for (int renewals = 0; renewals < 2; renewals++) spare.renew(90, 30);

            assertThatThrownBy(() -> publish(newsroom, spare)).hasMessageContaining("renewal does not hold");
        }
    }

    @Test
    void anAdoptionDoesNotBringBackARetentionThatWasCorrected(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Administration spare = spare(newsroom, root);
            newsroom.hire("Ada");
            spare.renew(35, 3);
            spare.renew(35, 30);
            publish(newsroom, spare);

            assertThat(newsroom.publishedRoster().all(RosterEntry.Renewal.class))
                    .allMatch(each -> each.retentionDays() == 30);
        }
    }

    @Test
    void norDoesItForgetForHowLongTheLongerOneWasRenewed(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Administration spare = spare(newsroom, root);
            newsroom.admin.renew(35, 90);
            newsroom.admin.renew(90, 90);
            Roster before = newsroom.publish().file().roster();
            force(newsroom, root, spare, 30);

            int lastDay = before.terms().expires() - 1;
            assertThat(newsroom.publishedRoster().latestExpiryOfItem(lastDay)).isEqualTo(before.expiryOfItem(lastDay));
        }
    }

    @Test
    void anOldSpareThatShortensTheRetentionHidesNoEarlierReply(@TempDir Path root) throws Exception {
        assertThat(repliesAfterAShorterRetentionIsForced(root, 0, false)).containsExactly("Ada: reply");
    }

    @Test
    void norIfItWasSignedLongBeforeItIsForced(@TempDir Path root) throws Exception {
        assertThat(repliesAfterAShorterRetentionIsForced(root, 20, false)).containsExactly("Ada: reply");
    }

    @Test
    void norIfTheShorteningRanOutUnpublishedAndWasRenewed(@TempDir Path root) throws Exception {
        assertThat(repliesAfterAShorterRetentionIsForced(root, 0, true)).containsExactly("Ada: reply");
    }

    private static int retentionAfterAnOldSpareIsPublished(Path root, int chosen) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Administration spare = spare(newsroom, root);
            newsroom.admin.renew(35, chosen);
            newsroom.publish();
            for (int renewals = 0; renewals < 2; renewals++) spare.renew(90, 30);
            assertThatThrownBy(() -> publish(newsroom, spare)).hasMessageContaining("renewal does not hold");
            return newsroom.publishedRoster().terms().retentionDays();
        }
    }

    /** The spare knows of no renewal. A reply is written on day 60, and looked for on the last day of its 30. */
    private static List<String> repliesAfterAShorterRetentionIsForced(
            Path root, int signedDaysBefore, boolean shortenedAtOnce) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            Administration spare = spare(newsroom, root);
            if (shortenedAtOnce) spare.renew(35, 7);
            newsroom.admin.renew(90, 30);
            newsroom.publish();
            newsroom.network.daysAhead = 60;
            newsroom.sync(ada);
            SourceKeys source = converse(newsroom, ada);
            int signedOn = Days.of(newsroom.network.now()) - signedDaysBefore;
            force(newsroom, root, Administration.open(root.resolve("spare"), signedOn), 7);

            newsroom.network.daysAhead = 90;
            return newsroom.replies(source);
        }
    }

    private static SourceKeys converse(FakeNewsroom newsroom, JournalistStore desk) throws Exception {
        SourceKeys source = newsroom.newSource();
        newsroom.confirm(source, "tip");
        newsroom.sync(desk);
        var _ = newsroom.connect(desk).reply(source.thread().id(), "reply");
        return source;
    }

    /** Insists on the spare's retention, by following the advice of {@code publish}. */
    private static void force(FakeNewsroom newsroom, Path root, Administration spare, int retentionDays)
            throws Exception {
        for (int renewals = 0; renewals < 2; renewals++) spare.renew(90, retentionDays);
        if (catchThrowable(() -> publish(newsroom, spare)) != null) {
            reopen(newsroom, root).renew(90, retentionDays);
            publish(newsroom, spare);
        }
        assertThat(newsroom.publishedRoster().terms().retentionDays()).isEqualTo(retentionDays);
    }

    private static RosterPublication.Result publish(FakeNewsroom newsroom, Administration folder) throws Problem {
        return RosterPublication.publish(
                folder.folder().roster(),
                newsroom.network.join(),
                RosterPublication.Options.NONE,
                new NewFormatsOnly());
    }

    private static Administration spare(FakeNewsroom newsroom, Path root) throws Exception {
        Disks.copy(root.resolve("admin"), root.resolve("spare"));
        return reopen(newsroom, root);
    }

    private static Administration reopen(FakeNewsroom newsroom, Path root) throws Problem {
        return Administration.open(root.resolve("spare"), Days.of(newsroom.network.now()));
    }
}
