package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.FakeNewsroom.InMemory;
import org.hollowmere.newsroom.admin.Administration;
import org.hollowmere.newsroom.admin.RosterPublication;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.journalist.StoredLetter;
import org.hollowmere.newsroom.journalist.ThreadSummary;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.store.Polling;
import org.hollowmere.store.group.Leaving;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.testing.Disks;
import org.hollowmere.text.Problem;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Founding a newsroom, publishing its roster and replacing its hosts lose no mail, and say what is so. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class PublicationTest {
    private static final InMemory FILE = InMemory.random("a", 600_000);
    private static final String DRAINED = "Switch it off";

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void theFirstPublishOpensANewNewsroomEvenBeforeItsThirdHostHasStarted(int started, @TempDir Path root)
            throws Exception {
        try (FakeNewsroom newsroom = notStarted(root)) {
            for (int host = 1; host <= started; host++) newsroom.start(host);
            RosterPublication.Result result = newsroom.publish();
            assertThat(result.holders()).hasSize(started);
            assertThat(result.notes()).isEqualTo(started == 3 ? List.of() : List.of("Host 3 has not started yet."));

            if (started == 2) newsroom.start(3);
            newsroom.awaitCaughtUp();
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.confirm(newsroom.newSource(), "tip");
            assertThat(newsroom.sync(ada)).isEmpty();
        }
    }

    @Test
    void oneHostAloneIsNotOpened(@TempDir Path root) throws Exception {
        try (FakeNewsroom newsroom = notStarted(root)) {
            newsroom.start(1);
            assertThatThrownBy(newsroom::publish).hasMessageContaining("until all of them answer");
            assertThat(newsroom.state(1)).isEqualTo(Standing.State.EMPTY);
        }
    }

    @Test
    void theOnlyHostDoesNotSayThatItHasCaughtUpWithoutItsMail(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.confirm(newsroom.newSource(), "tip");
            for (int host = 1; host <= 2; host++) newsroom.stop(host);
            for (int host = 1; host <= 2; host++) newsroom.loseDisk(host);
            assertThatThrownBy(newsroom::publish)
                    .isInstanceOfSatisfying(
                            Problem.class, e -> assertThat(e.hint()).contains("--accept-loss"));
            assertThat(newsroom.host(1).warnings().toString()).contains("has not caught up");

            newsroom.acceptLoss();
            assertThat(newsroom.sync(ada)).anyMatch(FakeNewsroom::warnsOfLoss);
        }
    }

    @Test
    void norDoesAFileThatWasNeverPublishedFoundThemAgainAMonthLater(@TempDir Path root) throws Exception {
        try (FakeNewsroom newsroom = notStarted(root)) {
            newsroom.admin.renew(90, 30);
            newsroom.network.daysAhead = 35;
            for (int host = 1; host <= 3; host++) newsroom.start(host);
            assertThatThrownBy(newsroom::publish)
                    .isInstanceOfSatisfying(
                            Problem.class, e -> assertThat(e.hint()).contains("--accept-loss"));
        }
    }

    @Test
    void aHostWithAnEmptyDiskAsksForItsOldOneBeforeAnyHostIsAbandoned(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            for (int host = 1; host <= 2; host++) newsroom.stop(host);
            for (int host = 1; host <= 2; host++) newsroom.loseDisk(host);
            awaitWarning(newsroom, 1, "--accept-loss");
            assertThat(newsroom.host(1).warnings().toString()).contains("copy the folder `newsroom`");
        }
    }

    @Test
    void everyHostIsReplacedOnlyOnceTheNewOnesHaveTheFiles(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.confirm(source, "tip", FILE);
            newsroom.awaitCaughtUp();
            stopChunks(newsroom);
            newsroom.awaitState(newsroom.replace(1, Leaving.RETIRED), Standing.State.SERVING);
            assertThat(newsroom.publish().notes()).contains("Host 4 is still catching up.");
            assertThatThrownBy(() -> newsroom.admin.replaceHost("2", Leaving.RETIRED))
                    .hasMessageContaining("not known to have caught up");
            assertThat(newsroom.host(1).warnings().toString()).doesNotContain(DRAINED);

            newsroom.network.tap = (_, _, _) -> {};
            for (int old = 1; old <= 3; old++) {
                if (old > 1) newsroom.replace(old, Leaving.RETIRED);
                awaitWarning(newsroom, old, DRAINED);
                newsroom.stop(old);
                assertThat(newsroom.publish().notes()).containsExactly("Host " + (old + 3) + " has caught up.");
            }
            ada.follow(newsroom.admin.invite(List.of()));
            assertThat(newsroom.sync(ada)).isEmpty();
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
        }
    }

    @Test
    void twoSilentHostsAreNotBothTakenToBeDead(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.stop(3);
            SourceKeys source = newsroom.newSource();
            newsroom.confirm(source, "tip", FILE);
            for (int old = 1; old <= 2; old++) newsroom.stop(old);
            newsroom.start(3);
            for (int old = 1; old <= 2; old++) newsroom.replace(old, Leaving.LOST);
            assertThatThrownBy(newsroom::publish).hasMessageContaining("was not published");

            for (int old = 1; old <= 2; old++) newsroom.start(old);
            newsroom.acceptLoss();
            for (int old = 1; old <= 2; old++) awaitWarning(newsroom, old, DRAINED);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
        }
    }

    @Test
    void aSilentHostIsNotDroppedWithTheLastCopyOfATip(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.confirm(newsroom.newSource(), "tip");
            newsroom.stop(2);
            newsroom.loseDisk(1);
            newsroom.replace(2, Leaving.RETIRED);
            assertThatThrownBy(newsroom::publish).hasMessageContaining("was not published");

            newsroom.start(2);
            Polling.await("the tip to be copied", () -> newsroom.itemsAt(3).size() == 1);
            newsroom.acceptLoss();
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        }
    }

    @Test
    void aHostThatWasOnlyPausedWhenItWasAbandonedForwardsWhatOnlyItHas(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.confirm(newsroom.newSource(), "tip");
            newsroom.cutOff(2);
            newsroom.loseDisk(1);
            newsroom.replace(2, Leaving.RETIRED);
            newsroom.acceptLoss();
            assertThat(fetch(newsroom, ada)).isEmpty();

            newsroom.network.tap = (_, _, _) -> {};
            awaitWarning(newsroom, 2, DRAINED);
            newsroom.stop(2);
            assertThat(fetch(newsroom, ada)).containsExactly("tip");
        }
    }

    @Test
    void aHostThatAnswersIsNotDroppedWithATipThatOnlyItSignedFor(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.stop(1);
            newsroom.confirm(source, "tip", FILE);
            newsroom.stop(3);
            Disks.wipe(newsroom.disk(3).resolve("chunks"));
            stopChunks(newsroom);
            for (int host : List.of(1, 3)) newsroom.start(host);
            newsroom.awaitState(newsroom.replace(2, Leaving.RETIRED), Standing.State.SERVING);
            awaitWarning(newsroom, 2, "Leave it running");

            newsroom.network.tap = (_, _, _) -> {};
            awaitWarning(newsroom, 2, DRAINED);
            newsroom.stop(2);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
        }
    }

    @Test
    void aHostileHostCannotHastenARemoval(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            var heard = new CopyOnWriteArrayList<Address>();
            newsroom.network.tap =
                    (_, _, request) -> heard.addAll(newsroom.viewIn(request).hosts());
            newsroom.admin.replaceHost("2", Leaving.RETIRED);
            RosterPublication.Result result = newsroom.publish();

            assertThat(heard).doesNotContain(newsroom.key(4).address());
            assertThat(result.notes()).containsExactly("Host 4 has not started yet.");
            assertThat(newsroom.state(2)).isEqualTo(Standing.State.SERVING);
        }
    }

    /** Only hosts 2 and 3 have the file, and host 4 takes the seat of 2 before any `publish`. */
    @Test
    void aNewHostThatTakesItsSeatEarlyCostsNoFile(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.stop(1);
            newsroom.confirm(source, "tip", FILE);
            stopChunks(newsroom);
            newsroom.start(1);
            newsroom.awaitState(1, Standing.State.SERVING);
            newsroom.awaitState(newsroom.replace(2, Leaving.RETIRED), Standing.State.SERVING);
            awaitWarning(newsroom, 2, "has been replaced");
            assertThat(newsroom.publish().notes()).contains("Host 4 is still catching up.");
            assertThat(newsroom.host(2).warnings().toString()).doesNotContain(DRAINED);

            newsroom.stop(3);
            newsroom.network.tap = (_, _, _) -> {};
            Polling.await("the file to be copied from host 2", () -> {
                newsroom.sync(ada);
                return catchThrowable(() -> FakeNewsroom.attachment(ada, source)) == null;
            });
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
        }
    }

    @Test
    void aHostSaysThatItWasRemovedAsSoonAsItHears(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            Polling.await("host 2 to settle", () -> newsroom.host(2).warnings().isEmpty());
            newsroom.replace(2, Leaving.RETIRED);
            awaitWarning(newsroom, 2, "has been replaced");
        }
    }

    @Test
    void oldHostsThatComeBackAfterTheyWereAbandonedLearnOfTheNewOnes(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = abandonBothHosts(newsroom);
            for (int old = 1; old <= 2; old++) newsroom.start(old);
            for (int old = 1; old <= 2; old++) newsroom.awaitState(old, Standing.State.OUSTED);

            newsroom.confirm(newsroom.newSource(), "tip");
            assertThat(fetch(newsroom, ada)).containsExactly("tip");
        }
    }

    @Test
    void whatTheyConfirmedUntilThenIsForwardedWithItsFiles(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = abandonBothHosts(newsroom);
            startOldHostsUntold(newsroom);
            SourceKeys source = newsroom.newSource();
            newsroom.confirm(source, "tip", FILE);

            newsroom.network.tap = (_, _, _) -> {};
            for (int old = 1; old <= 2; old++) awaitWarning(newsroom, old, DRAINED);
            for (int old = 1; old <= 2; old++) newsroom.stop(old);
            assertThat(fetch(newsroom, ada)).containsExactly("tip");
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
        }
    }

    @Test
    @ExpectedToFail("journal/bugs/host-cannot-know-its-successors.md")
    void untilThenNoTipIsSealedToSomeoneWhoWasRemovedSince(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ben");
            abandonBothHosts(newsroom);
            newsroom.admin.removeJournalist("Ben");
            newsroom.publish();
            startOldHostsUntold(newsroom);

            assertThat(newsroom.publishedJournalists()).containsExactly("Ada");
        }
    }

    @Test
    void theyAreToldAgainAfterTheyHaveBeenRestoredFromBackups(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            abandonBothHosts(newsroom);
            Disks.copy(newsroom.disk(1), root.resolve("backup"));
            newsroom.start(1);
            awaitWarning(newsroom, 1, DRAINED);

            newsroom.stop(1);
            Disks.wipe(newsroom.disk(1));
            Disks.copy(root.resolve("backup"), newsroom.disk(1));
            newsroom.start(1);
            newsroom.awaitState(1, Standing.State.OUSTED);
        }
    }

    @Test
    void aRemovedHostDoesNotAdviseRemovingAnother(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.replace(1, Leaving.RETIRED);
            awaitWarning(newsroom, 1, DRAINED);
            newsroom.stop(1);
            newsroom.stop(2);
            newsroom.start(1);
            awaitWarning(newsroom, 1, "has been replaced");

            assertThat(newsroom.host(1).warnings()).noneMatch(warning -> warning.contains("replace-host"));
        }
    }

    @Test
    void aRemovedHostForwardsDeletionsAndBringsBackNothingThatWasDeletedSince(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            for (String text : List.of("deleted here", "deleted there", "kept"))
                newsroom.confirm(newsroom.newSource(), text);
            newsroom.awaitCaughtUp();
            fetch(newsroom, ada);
            newsroom.cutOff(3);
            newsroom.awaitState(newsroom.replace(3, Leaving.RETIRED), Standing.State.SERVING);
            for (ThreadSummary thread : ada.inbox().threads()) {
                StoredLetter tip = ada.inbox().letters(thread.id()).getFirst();
                if (tip.letter().text().equals("deleted here"))
                    newsroom.putAt(3, proof -> new NewsroomRecord.Deletion(proof, tip.tombstone()));
                if (tip.letter().text().equals("deleted there"))
                    newsroom.putAt(1, proof -> new NewsroomRecord.Deletion(proof, tip.tombstone()));
            }

            newsroom.network.tap = (_, _, _) -> {};
            awaitWarning(newsroom, 3, DRAINED);
            newsroom.stop(3);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.itemsAt(2)).hasSize(1);
        }
    }

    @Test
    void aThirdHostThatIsSeizedBeforeItStartsGetsNoSeat(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            int seized = newsroom.admin.addHost();
            int successor = newsroom.admin.replaceHost("3", Leaving.SEIZED);
            newsroom.publish();
            assertThat(newsroom.host(1).store().standing().view().hosts())
                    .contains(newsroom.key(successor).address());

            newsroom.start(seized);
            newsroom.awaitState(seized, Standing.State.OUSTED);
        }
    }

    @Test
    void aSeizedHostThatLetsNobodyCatchUpCanBeForcedOut(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.tamper(
                    2,
                    (request, honest) ->
                            request instanceof Request.Hello ? honest : Response.Declined.as(Refusal.Reason.FAILING));
            newsroom.admin.replaceHost("2", Leaving.SEIZED);
            assertThat(newsroom.publish().holders()).hasSize(2);
            Address seized = newsroom.key(2).address();
            for (int host : List.of(1, 3)) {
                View view = newsroom.host(host).store().standing().view();
                assertThat(view.hosts()).doesNotContain(seized);
                assertThat(view.formers()).isEmpty();
            }

            newsroom.start(4);
            newsroom.awaitCaughtUp();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soCanOneThatSpoilsEveryAnswerWhileTheOtherHasOnlyItsKey(boolean unreadable, @TempDir Path root)
            throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            if (unreadable) newsroom.network.services.put(newsroom.key(1).address(), (_, _) -> new byte[1]);
            else newsroom.tamper(1, (_, _) -> Response.Declined.as(Refusal.Reason.NOT_ALLOWED));
            newsroom.loseDisk(2);
            newsroom.replace(1, Leaving.SEIZED);

            assertThatThrownBy(newsroom::publish).isInstanceOf(Problem.class);
            assertThat(newsroom.publish(new RosterPublication.Options(true, Optional.empty()))
                            .holders())
                    .containsExactlyInAnyOrder(
                            newsroom.key(2).address(), newsroom.key(3).address());
        }
    }

    @Test
    void aHostThatIsDownCanBeRemovedThoughTheOtherCannotCatchUp(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.confirm(newsroom.newSource(), "before");
            newsroom.stop(2);
            newsroom.stop(1);
            newsroom.start(1);
            assertThatThrownBy(newsroom::publish).hasMessageContaining("was not published");

            newsroom.replace(2, Leaving.RETIRED);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.publish().holders()).hasSize(2);
            newsroom.confirm(newsroom.newSource(), "after");
            assertThat(fetch(newsroom, ada)).containsExactlyInAnyOrder("before", "after");
        }
    }

    @Test
    void aJournalistIsRemovedUnforcedWhileAHostIsDown(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            for (String name : List.of("Ada", "Ben")) newsroom.hire(name);
            newsroom.stop(2);
            newsroom.admin.removeJournalist("Ben");
            RosterPublication.Result result = newsroom.publish();
            assertThat(result.holders()).hasSize(1);
            assertThat(result.notes()).anyMatch(note -> note.contains("may not be in effect"));
            assertThat(newsroom.publishedJournalists()).containsExactly("Ada");
        }
    }

    @Test
    void aFailureAfterTheRosterWasSentSaysSo(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            for (int host = 1; host <= 2; host++) {
                newsroom.tamper(
                        host,
                        (request, honest) ->
                                request instanceof Request.Put ? Response.Declined.as(Refusal.Reason.FAILING) : honest);
            }
            newsroom.admin.renew(35, 30);
            assertThatThrownBy(newsroom::publish)
                    .hasMessageContaining("Roster 2 was sent to the hosts, and may be in effect");
        }
    }

    @Test
    void aDeskThatHasTheNewInvitationTooEarlyDoesNotPublishItsRoster(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.admin.replaceHost("2", Leaving.RETIRED);
            ada.follow(newsroom.admin.invite(List.of()));
            var _ = catchThrowable(() -> newsroom.sync(ada));
            assertThat(newsroom.host(1).store().standing().view().hosts()).isEqualTo(newsroom.invitation.hosts());
        }
    }

    @Test
    void newHostsCanBeStartedThoughAllTheOldOnesAreGone(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            for (int old = 1; old <= 3; old++) newsroom.stop(old);
            for (int old = 1; old <= 3; old++) newsroom.replace(old, Leaving.LOST);
            newsroom.acceptLoss();
            assertThat(newsroom.publish().holders()).hasSize(3);
        }
    }

    @Test
    void aHostIsNotUsedBeforeTheTimeAtWhichItIsSaidToBeAdded(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.start(Administration.open(root.resolve("admin"), Days.of(newsroom.network.now()) + 3650)
                    .replaceHost("1", Leaving.RETIRED));
            newsroom.awaitCaughtUp();
            assertThatThrownBy(newsroom::publish).hasMessageContaining("was ahead");

            newsroom.replace(4, Leaving.RETIRED);
            newsroom.awaitState(4, Standing.State.OUSTED);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.publish().holders()).hasSize(3);
            assertThat(newsroom.sync(ada)).isEmpty();
        }
    }

    @Test
    void aSilentHostThatTheOthersHaveForgottenIsNotDropped(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.cutOff(2);
            newsroom.start(newsroom.admin.addHost());
            newsroom.awaitState(3, Standing.State.EMPTY);
            // Host 2 has never heard of host 3, so host 3 must confirm nothing that host 1 could then forget.
            assertThat(newsroom.publish().notes()).contains("Host 3 is still catching up.");
            assertThat(newsroom.state(3)).isEqualTo(Standing.State.EMPTY);

            newsroom.network.tap = (_, _, _) -> {};
            newsroom.awaitCaughtUp();
            newsroom.stop(2);
            newsroom.confirm(newsroom.newSource(), "tip");
            newsroom.stop(3);
            newsroom.loseDisk(1);
            newsroom.start(2);
            newsroom.awaitState(2, Standing.State.CATCHING_UP);
            assertThatThrownBy(() -> newsroom.sync(ada)).isInstanceOf(Problem.class);

            newsroom.start(3);
            newsroom.awaitCaughtUp();
            assertThat(fetch(newsroom, ada)).containsExactly("tip");
        }
    }

    private static FakeNewsroom notStarted(Path root) throws Problem {
        int today = Days.of(System.currentTimeMillis());
        return FakeNewsroom.notStarted(
                root,
                Administration.create(root.resolve("admin"), "The Courier", 3, 30, today),
                today,
                new NewFormatsOnly());
    }

    /** They are down before they hear of hosts 3 and 4. */
    private static JournalistStore abandonBothHosts(FakeNewsroom newsroom) throws Exception {
        JournalistStore ada = newsroom.hire("Ada");
        for (int old = 1; old <= 2; old++) newsroom.stop(old);
        for (int old = 1; old <= 2; old++) newsroom.replace(old, Leaving.LOST);
        newsroom.acceptLoss();
        ada.follow(newsroom.admin.invite(List.of()));
        fetch(newsroom, ada);
        return ada;
    }

    private static void startOldHostsUntold(FakeNewsroom newsroom) throws Exception {
        List<Address> successors = newsroom.admin.file().seats().hosts();
        newsroom.network.tap = (from, to, _) -> {
            if (successors.contains(from) && !successors.contains(to))
                throw new IOException("their call is yet to come");
        };
        for (int old = 1; old <= 2; old++) newsroom.start(old);
        for (int old = 1; old <= 2; old++) newsroom.awaitState(old, Standing.State.SERVING);
    }

    private static void stopChunks(FakeNewsroom newsroom) {
        newsroom.network.tap = (_, _, request) -> {
            if (newsroom.parse(request) instanceof Request.GetChunk) throw new IOException("the line is slow");
        };
    }

    private static void awaitWarning(FakeNewsroom newsroom, int host, String part) throws Exception {
        Polling.await(
                "host " + host + " to say " + part,
                () -> newsroom.host(host).warnings().toString().contains(part));
    }

    private static List<String> fetch(FakeNewsroom newsroom, JournalistStore desk) throws Exception {
        newsroom.sync(desk);
        return FakeNewsroom.texts(desk);
    }
}
