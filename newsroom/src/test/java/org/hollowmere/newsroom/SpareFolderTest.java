package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.newsroom.admin.Administration;
import org.hollowmere.newsroom.admin.Publication;
import org.hollowmere.newsroom.admin.RosterHistory;
import org.hollowmere.newsroom.admin.Waiver;
import org.hollowmere.newsroom.format.Changes;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.Permit;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.node.store.FileFormat;
import org.hollowmere.store.Polling;
import org.hollowmere.store.platform.Days;
import org.hollowmere.testing.Disks;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** When two copies of the folder have signed rosters, nothing that either did is dropped unnoticed. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class SpareFolderTest {
    @Test
    void aRosterFromBeforeAnAdoptionChangesNothingLater(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Administration spare = spare(newsroom, root);
            newsroom.hire("Ada");
            spare.removeHost(2);
            spare.addHost();
            Roster inItsKey = spare.roster();
            adopt(newsroom, spare);
            Publication.give(spare.roster(), newsroom.dial());

            // Whoever has the added host's key can do this, years later.
            newsroom.dial()
                    .connect(newsroom.key(1).address())
                    .ask(new Request.PutDirectory(new KeyDirectory(inItsKey, List.of())));
            assertThat(newsroom.dial().viewDirectory(0).directory().roster().terms())
                    .isEqualTo(spare.roster().terms());
        }
    }

    @Test
    void anAdoptionKeepsRemovalsAndDropsHostsOneAtATime(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            for (String name : List.of("Ada", "Ben", "Cy")) newsroom.hire(name);
            Administration spare = spare(newsroom, root);
            newsroom.admin.removeJournalist("Ben");
            newsroom.publish();
            spare.removeJournalist("Cy");
            for (int host = 2; host <= 3; host++) spare.removeHost(host);
            adopt(newsroom, spare);

            assertThat(new Publication(spare.history(), newsroom.network.join(), Waiver.NONE, _ -> "").run())
                    .hasSize(1);
            assertThat(newsroom.dial().directory(0).roster().terms().journalists())
                    .extracting(Journalist::name)
                    .containsExactly("Ada");
        }
    }

    @Test
    void aHiringThatAForcedSpareDropsIsNoticed(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            Administration spare = spare(newsroom, root);
            newsroom.hire("Dee");
            force(newsroom, spare, 30);

            assertThat(newsroom.dial().directory(0).roster().forks()).isNotEmpty();
            assertThat(adopt(newsroom, spare)).extracting(Journalist::name).containsExactly("Dee");
        }
    }

    @Test
    void aHostThatMayHaveBeenRemovedIsNotTheSecondCopy(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            Roster.Terms old = newsroom.admin.roster().terms();
            var doubt = new Changes.Change(
                    Changes.Kind.HOST_DOUBTED, newsroom.key(1).address(), 2, 0);
            var key = new Seed(FileFormat.ROOT_KEY.unwrap(Files.readAllBytes(root.resolve("admin/root.key"))));
            Changes changes = old.changes().and(List.of(doubt));
            Publication.give(
                    Roster.sign(key, old.with(3, old.expires(), old.hosts(), old.journalists(), changes)),
                    newsroom.dial());
            Polling.await(
                    "the warning", () -> newsroom.host(2).warnings().toString().contains("do not count"));

            assertThat(newsroom.send(newsroom.newSource(), "first", FakeNewsroom.InMemory.random("file", 200_000)))
                    .isEqualTo(2);
            newsroom.stop(3);
            assertThat(newsroom.send(newsroom.newSource(), "second")).isEqualTo(1);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactlyInAnyOrder("first", "second");
        }
    }

    @Test
    void norIsItForTheMailOfAHostThatHasLeft(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 4)) {
            newsroom.hire("Ada");
            newsroom.awaitCaughtUp();
            newsroom.stop(4);
            newsroom.send(newsroom.newSource(), "tip");
            Polling.await("the copies", () -> !newsroom.itemsAt(3).isEmpty());
            newsroom.admin.removeHost(3);
            Roster.Terms old = newsroom.admin.roster().terms();
            var doubt = new Changes.Change(
                    Changes.Kind.HOST_DOUBTED, newsroom.key(1).address(), 2, 0);
            var key = new Seed(FileFormat.ROOT_KEY.unwrap(Files.readAllBytes(root.resolve("admin/root.key"))));
            Changes changes = old.changes().and(List.of(doubt));
            Publication.give(
                    Roster.sign(key, old.with(4, old.expires(), old.hosts(), old.journalists(), changes)),
                    newsroom.dial());

            // Long enough for several tries on a busy machine, so that this cannot pass by chance.
            for (int second = 0; second < 90; second++) {
                assertThat(newsroom.host(3).warnings()).noneMatch(warning -> warning.contains("can be switched off"));
                Thread.sleep(1_000);
            }
            assertThat(newsroom.host(3).warnings()).anyMatch(warning -> warning.contains("Keep it running"));
        }
    }

    @Test
    void theLastHostThatCountsIsRemovedOnlyAfterAnotherIsAdded(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Administration folder = doubtFirstHost(newsroom, root);
            assertThatThrownBy(() -> folder.removeHost(2)).hasMessageContaining("add-host");

            newsroom.start(folder.addHost());
            folder.removeHost(2);
            assertThat(publish(newsroom, folder.history(), Waiver.NONE)).hasSize(2);
        }
    }

    /** As an earlier program or an adoption can sign it. */
    @ParameterizedTest
    @EnumSource(names = {"NONE", "SILENT_HOSTS"})
    void norDoesPublishLeaveItsMailToADoubtedOne(Waiver waiver, @TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Roster doubting = doubtFirstHost(newsroom, root).roster();
            Address second = newsroom.key(2).address();
            var change = new Changes.Change(Changes.Kind.HOST_REMOVED, second, 3, 1);
            Roster removal = sign(
                    root,
                    doubting,
                    doubting.terms().doubtedHosts(),
                    doubting.terms().changes().and(List.of(change)));
            var history = new RosterHistory(List.of(removal, doubting), List.of(Permit.sign(rootKey(root), 3)));

            assertThatThrownBy(() -> publish(newsroom, history, waiver)).hasMessageContaining("receipts do not count");
            assertThat(newsroom.dial().directory(0).roster().terms().hosts()).contains(second);
        }
    }

    /** Host 1 cannot tell whether the silent host knows of its removal. */
    @Test
    void aRosterThatCouldHideAForkWaitsForEveryHost(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            RosterHistory history = renewUnderVersion2(newsroom, root).history();
            newsroom.stop(2);
            assertThatThrownBy(() -> publish(newsroom, history, Waiver.NONE)).hasMessageContaining("renew");
            assertThat(newsroom.dial().directory(0).roster().terms().number()).isOne();

            newsroom.start(2);
            assertThat(publish(newsroom, history, Waiver.NONE)).hasSize(2);
        }
    }

    @Test
    void andIsNotPublishedAsAStepEither(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Administration folder = renewUnderVersion2(newsroom, root);
            newsroom.stop(2);
            folder.removeHost(2);
            assertThatThrownBy(() -> publish(newsroom, folder.history(), Waiver.NONE))
                    .hasMessageContaining("was not published");
            assertThat(newsroom.dial().directory(0).roster().terms().number()).isOne();
        }
    }

    @Test
    void butItsRenewalWaitsForNobody(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Administration folder = renewUnderVersion2(newsroom, root);
            newsroom.stop(2);
            folder.renew(35, 30);
            assertThat(publish(newsroom, folder.history(), Waiver.NONE)).hasSize(1);
        }
    }

    @Test
    void aForcedSpareHidesNoReplyThatIsKeptForLonger(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            Administration spare = spare(newsroom, root);
            newsroom.admin.renew(90, 90);
            newsroom.publish();
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            assertThat(newsroom.connect(ada).reply(source.thread().id(), "reply"))
                    .isEqualTo(2);
            force(newsroom, spare, 30);

            newsroom.network.daysAhead = 40;
            assertThat(newsroom.replies(source)).containsExactly("Ada: reply");
        }
    }

    @Test
    void norDoesItKeepMailForLongerThanTheOtherCopyAllows(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Administration spare = spare(newsroom, root);
            newsroom.admin.renew(35, 7);
            newsroom.publish();
            force(newsroom, spare, 30);
            assertThat(newsroom.dial().directory(0).roster().terms().retentionDays())
                    .isEqualTo(7);
        }
    }

    @Test
    void anAdoptionDoesNotBringBackARetentionThatWasCorrected(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Administration spare = spare(newsroom, root);
            JournalistStore ada = newsroom.hire("Ada");
            spare.renew(35, 3);
            spare.renew(35, 30);
            adopt(newsroom, spare);
            new Publication(spare.history(), newsroom.network.join(), Waiver.NONE, _ -> "").run();
            assertThat(newsroom.send(newsroom.newSource(), "tip")).isEqualTo(2);

            newsroom.network.daysAhead = 10;
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        }
    }

    @Test
    void norDoesItForgetForHowLongTheLongerOneWasRenewed(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Administration spare = spare(newsroom, root);
            newsroom.admin.renew(35, 90);
            newsroom.admin.renew(90, 90);
            Roster before = newsroom.admin.roster();
            spare.renew(35, 30);
            newsroom.admin.adopt(spare.roster());

            int lastDay = before.terms().expires() - 1;
            assertThat(newsroom.admin.roster().latestExpiryOfItem(lastDay)).isEqualTo(before.expiryOfItem(lastDay));
        }
    }

    @Test
    void anOldSpareThatShortensTheRetentionHidesNoEarlierReply(@TempDir Path root) throws Exception {
        assertThat(repliesAfterAShorterRetentionIsForced(root, 0)).containsExactly("Ada: reply");
    }

    @Test
    void norIfItWasSignedLongBeforeItIsForced(@TempDir Path root) throws Exception {
        assertThat(repliesAfterAShorterRetentionIsForced(root, 20)).containsExactly("Ada: reply");
    }

    @Test
    void norIfTheShorteningRanOutUnpublishedAndWasRenewed(@TempDir Path root) throws Exception {
        assertThat(repliesAfterAShorterRetentionIsForced(root, 0, true)).containsExactly("Ada: reply");
    }

    @Test
    void norIfTheOtherCopyRenewedItByAddingAHost(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Administration spare = spare(newsroom, root);
            for (int renewals = 0; renewals < 2; renewals++) spare.renew(90, 7);
            Administration first = Administration.open(root.resolve("admin"), Days.of(newsroom.network.now()) + 30);
            first.addHost();
            assertLastItemIsLookedFor(first.roster(), spare.roster().merge(first.roster()));
        }
    }

    @Test
    void norAfterAnAdoptionOfARosterThatExpiresSooner(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Administration spare = spare(newsroom, root);
            newsroom.admin.renew(90, 30);
            Roster inUse = newsroom.admin.roster();
            // Two renewals that are signed in the same millisecond are one and the same change.
            long signedAt = newsroom.network.now();
            Polling.await("the next millisecond", () -> newsroom.network.now() > signedAt);
            spare.renew(35, 30);
            newsroom.admin.adopt(spare.roster());
            newsroom.admin.renew(90, 7);
            assertLastItemIsLookedFor(inUse, newsroom.admin.roster().merge(inUse));
        }
    }

    @Test
    void norAfterARenewalThatBroughtTheExpiryForward(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.admin.renew(90, 30);
            Roster inUse = newsroom.admin.roster();
            newsroom.admin.renew(10, 30);
            newsroom.admin.renew(90, 7);
            assertLastItemIsLookedFor(inUse, newsroom.admin.roster().merge(inUse));
        }
    }

    @Test
    void aRenewalInTheOtherCopyDoesNotUndoALongerRetention(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Administration spare = spare(newsroom, root);
            spare.renew(35, 30);
            for (int renewals = 0; renewals < 2; renewals++) newsroom.admin.renew(35, 90);
            assertThat(newsroom.admin.roster().merge(spare.roster()).terms().retentionDays())
                    .isEqualTo(90);
        }
    }

    @Test
    void noRosterOfAFoldersOwnPastBecomesAFork(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Administration spare = spare(newsroom, root);
            for (int days : List.of(30, 7, 7)) newsroom.admin.renew(35, days);
            spare.renew(35, 30);
            var past = new ArrayList<>(newsroom.admin.history().newestFirst());
            newsroom.admin.adopt(spare.roster());
            past.addAll(newsroom.admin.history().newestFirst());
            Administration later = Administration.open(root.resolve("admin"), Days.of(newsroom.network.now()) + 400);
            later.renew(35, 7);

            assertThat(later.roster().terms().former()).isEqualTo(Roster.FormerRetention.NONE);
            assertThat(past).allMatch(old -> later.roster().merge(old).forks().isEmpty());
        }
    }

    private static void assertLastItemIsLookedFor(Roster sealedUnder, Roster now) {
        int lastDay = sealedUnder.terms().expires() - 1;
        assertThat(now.latestExpiryOfItem(lastDay)).isEqualTo(sealedUnder.expiryOfItem(lastDay));
    }

    private static List<String> repliesAfterAShorterRetentionIsForced(Path root, int signedDaysBefore)
            throws Exception {
        return repliesAfterAShorterRetentionIsForced(root, signedDaysBefore, false);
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
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            assertThat(newsroom.connect(ada).reply(source.thread().id(), "reply"))
                    .isEqualTo(2);
            int signedOn = Days.of(newsroom.network.now()) - signedDaysBefore;
            force(newsroom, Administration.open(root.resolve("spare"), signedOn), 7);

            newsroom.network.daysAhead = 90;
            return newsroom.replies(source);
        }
    }

    private static Administration doubtFirstHost(FakeNewsroom newsroom, Path root) throws Exception {
        Roster first = newsroom.admin.roster();
        var doubt =
                new Changes.Change(Changes.Kind.HOST_DOUBTED, newsroom.key(1).address(), 2, 0);
        Roster doubting =
                sign(root, first, first.terms().hosts(), Changes.noneSince(1).and(List.of(doubt)));
        Publication.give(doubting, newsroom.dial());
        return folderWith(doubting, newsroom, root);
    }

    private static Administration renewUnderVersion2(FakeNewsroom newsroom, Path root) throws Exception {
        Roster first = newsroom.admin.roster();
        return folderWith(sign(root, first, first.terms().hosts(), Changes.noneSince(2)), newsroom, root);
    }

    private static Administration folderWith(Roster second, FakeNewsroom newsroom, Path root) throws Exception {
        new RosterHistory(List.of(second, newsroom.admin.roster()), List.of()).write(newsroom.admin.rosterFile());
        return Administration.open(root.resolve("admin"), Days.of(newsroom.network.now()));
    }

    private static Roster sign(Path root, Roster before, List<Address> hosts, Changes changes) throws Exception {
        Roster.Terms old = before.terms();
        return Roster.sign(rootKey(root), old.with(old.number() + 1, old.expires(), hosts, old.journalists(), changes));
    }

    private static Seed rootKey(Path root) throws Exception {
        return new Seed(FileFormat.ROOT_KEY.unwrap(Files.readAllBytes(root.resolve("admin/root.key"))));
    }

    private static Set<Address> publish(FakeNewsroom newsroom, RosterHistory history, Waiver waiver) throws Problem {
        return new Publication(history, newsroom.network.join(), waiver, _ -> "").run();
    }

    private static Administration spare(FakeNewsroom newsroom, Path root) throws Exception {
        Disks.copy(root.resolve("admin"), root.resolve("spare"));
        return Administration.open(root.resolve("spare"), Days.of(newsroom.network.now()));
    }

    /** While the only host that answers has lost its disk. */
    private static void force(FakeNewsroom newsroom, Administration spare, int retentionDays) throws Exception {
        for (int host = 1; host <= 2; host++) newsroom.stop(host);
        Disks.wipe(newsroom.disk(1));
        newsroom.start(1);
        for (int renewals = 0; renewals < 2; renewals++) spare.renew(90, retentionDays);
        new Publication(spare.history(), newsroom.network.join(), Waiver.SILENT_HOSTS, _ -> "").run();
        newsroom.start(2);
        newsroom.awaitCaughtUp();
    }

    /** As `publish` advises. Returns those who are left out. */
    private static List<Journalist> adopt(FakeNewsroom newsroom, Administration folder) throws Problem {
        var theirs = new ArrayList<Roster>();
        var publication =
                new Publication(folder.history(), newsroom.network.join(), Waiver.NONE, it -> "" + theirs.add(it));
        assertThatThrownBy(publication::run).hasMessageContaining("does not follow");
        return folder.adopt(theirs.getLast());
    }
}
