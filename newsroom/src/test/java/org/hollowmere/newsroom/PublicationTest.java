package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.newsroom.FakeNewsroom.InMemory;
import org.hollowmere.newsroom.admin.Administration;
import org.hollowmere.newsroom.admin.Publication;
import org.hollowmere.newsroom.admin.RosterHistory;
import org.hollowmere.newsroom.admin.Waiver;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.Permit;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.SealedLetter;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.host.NewsroomHost;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.journalist.StoredLetter;
import org.hollowmere.newsroom.journalist.ThreadSummary;
import org.hollowmere.newsroom.protocol.Deletion;
import org.hollowmere.newsroom.protocol.Freshness;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.text.Text;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.store.Polling;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.rpc.Timeouts;
import org.hollowmere.testing.Disks;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Publishing a roster undoes no other change, and loses no mail. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class PublicationTest {
    @Test
    void aSpareFolderDoesNotBringBackAJournalistWhateverItsNumber(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            for (String name : List.of("Ada", "Ben", "Cy")) newsroom.hire(name);
            Disks.copy(root.resolve("admin"), root.resolve("spare"));
            newsroom.admin.removeJournalist("Ben");
            newsroom.start(newsroom.admin.addHost());
            publish(newsroom, newsroom.admin);
            Administration spare = Administration.open(root.resolve("spare"), Days.of(newsroom.network.now()));
            spare.removeJournalist("Cy");

            var theirs = new ArrayList<Roster>();
            for (int renewals = 0; renewals < 3; renewals++) {
                var publication = new Publication(
                        spare.history(), newsroom.network.join(), Waiver.NONE, roster -> "" + theirs.add(roster));
                assertThatThrownBy(publication::run)
                        .hasMessageContaining("It would add Ben, and remove Cy, and change the hosts.");
                spare.renew(35, 30);
            }
            spare.adopt(theirs.getLast());
            assertThat(spare.hosts()).containsOnlyKeys(1, 2, 3);
            assertThat(publish(newsroom, spare)).hasSize(3);
            assertThat(newsroom.dial().directory(0).roster().terms().journalists())
                    .extracting(Journalist::name)
                    .containsExactly("Ada");
        }
    }

    @Test
    void everyHostIsReplacedOnlyOnceTheNewOnesHaveTheFiles(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "tip", InMemory.random("a", 600_000));
            List<Response.Listing.Entry> items = newsroom.itemsAt(1);
            newsroom.network.tap = (_, _, request) -> {
                if (newsroom.parse(request) instanceof Request.GetChunk)
                    throw new IOException("the old hosts are slow");
            };
            List<Integer> added = List.of(newsroom.admin.addHost(), newsroom.admin.addHost());
            newsroom.admin.removeHost(1);
            newsroom.admin.removeHost(2);
            for (int host : added) newsroom.start(host);
            assertThatThrownBy(() -> publish(newsroom, newsroom.admin)).hasMessageContaining("was not published");

            newsroom.network.tap = (_, _, _) -> {};
            assertThat(publish(newsroom, newsroom.admin)).hasSize(2);
            newsroom.stop(1);
            newsroom.stop(2);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.itemsAt(3)).containsExactlyInAnyOrderElementsOf(items);
        }
    }

    @Test
    void twoSilentHostsAreNotBothTakenToBeDead(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "tip", InMemory.random("a", 600_000));
            List<Response.Listing.Entry> items = newsroom.itemsAt(1);
            List<Integer> added = List.of(newsroom.admin.addHost(), newsroom.admin.addHost());
            for (int old = 1; old <= 2; old++) {
                newsroom.admin.removeHost(old);
                newsroom.stop(old);
            }
            for (int host : added) newsroom.start(host);
            assertThatThrownBy(() -> publish(newsroom, newsroom.admin)).hasMessageContaining("was not published");

            for (int old = 1; old <= 2; old++) newsroom.start(old);
            assertThat(publish(newsroom, newsroom.admin)).hasSize(2);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.itemsAt(3)).containsExactlyInAnyOrderElementsOf(items);
        }
    }

    @Test
    void aSilentHostIsNotDroppedWithTheLastCopyOfATip(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            assertThat(newsroom.send(newsroom.newSource(), "tip")).isEqualTo(2);
            newsroom.stop(2);
            newsroom.stop(1);
            Disks.wipe(newsroom.disk(1));
            newsroom.start(1);
            newsroom.admin.removeHost(2);
            boolean refused = catchThrowable(() -> publish(newsroom, newsroom.admin)) != null;

            newsroom.start(2);
            if (refused) publish(newsroom, newsroom.admin);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void abandoningADeadHostDoesNotDropOneThatAnswers(boolean deadFirst, @TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            List<Response.Listing.Entry> items = signMoveAfterLosingHostOne(newsroom, deadFirst);
            newsroom.network.tap = (_, _, request) -> {
                if (newsroom.parse(request) instanceof Request.GetChunk) throw new IOException("host 2 is slow");
            };
            assertThatThrownBy(() -> abandon(newsroom, newsroom.admin)).hasMessageContaining("still answers");

            newsroom.network.tap = (_, _, _) -> {};
            assertThat(abandon(newsroom, newsroom.admin)).hasSize(2);
            newsroom.stop(2);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.itemsAt(3)).containsExactlyInAnyOrderElementsOf(items);
        }
    }

    @Test
    void aMoveWhoseStepsNameAHostThatWasGivenUpIsReferredToAdopt(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.awaitCaughtUp();
            Roster before = newsroom.admin.roster();
            int neverStarted = newsroom.admin.addHost();
            for (int old = 1; old <= 2; old++) newsroom.admin.removeHost(old);
            newsroom.admin.removeHost(neverStarted);

            var inUse = new ArrayList<Roster>();
            Publication.Conflict save = theirs -> String.valueOf(inUse.add(theirs));
            assertThatThrownBy(new Publication(
                            newsroom.admin.history(), newsroom.network.join(), Waiver.SILENT_HOSTS, save)::run)
                    .hasMessageContaining("sign them anew");
            assertThat(inUse).singleElement().matches(before::isSameAs);
        }
    }

    @Test
    void aHostWithAnEmptyDiskAsksForItsOldOneBeforeAnyHostIsAbandoned(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            for (int host = 1; host <= 2; host++) newsroom.stop(host);
            Disks.wipe(newsroom.disk(1));
            newsroom.start(1);
            Polling.await(
                    "the advice", () -> newsroom.host(1).warnings().toString().contains("--abandon"));
            assertThat(newsroom.host(1).warnings().toString()).contains("copy the folder `newsroom`");
        }
    }

    @Test
    void aHostSaysThatItWasRemovedAsSoonAsItHears(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.awaitCaughtUp();
            newsroom.stop(2);
            Timeouts usual = newsroom.network.timeouts;
            newsroom.network.timeouts =
                    new Timeouts(usual.retry(), usual.straggler(), Duration.ofHours(1), usual.outage());
            newsroom.start(2);
            Polling.await("host 2 to settle", () -> newsroom.host(2).warnings().isEmpty());

            newsroom.admin.removeHost(2);
            var removal = new KeyDirectory(newsroom.admin.roster(), List.of());
            newsroom.host(2).answer(newsroom.key(1).address(), new Request.PutDirectory(removal).toBytes());
            Polling.await(
                    "the warning", () -> newsroom.host(2).warnings().toString().contains("no longer in"));
        }
    }

    @Test
    void oldHostsThatComeBackAfterTheyWereAbandonedLearnOfTheNewOnes(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = abandonBothHosts(newsroom);
            for (int old = 1; old <= 2; old++) newsroom.start(old);
            Polling.await(
                    "host 1 to be told",
                    () -> newsroom.host(1).warnings().toString().contains("no longer in"));

            assertThat(newsroom.send(newsroom.newSource(), "tip")).isEqualTo(2);
            assertThat(fetch(newsroom, ada)).containsExactly("tip");
        }
    }

    @Test
    void whatTheyConfirmedUntilThenIsForwardedWithItsFiles(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = abandonBothHosts(newsroom);
            startOldHostsUntold(newsroom);
            SourceKeys source = newsroom.newSource();
            InMemory file = InMemory.random("a", 600_000);
            assertThat(newsroom.send(source, "tip", file)).isEqualTo(2);

            newsroom.network.tap = (_, _, _) -> {};
            awaitForwarded(newsroom, 1);
            assertThat(fetch(newsroom, ada)).containsExactly("tip");
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(file.bytes());
        }
    }

    @Test
    @ExpectedToFail("journal/bugs/host-cannot-know-its-successors.md")
    void untilThenNoTipIsSealedToSomeoneWhoWasRemovedSince(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ben");
            abandonBothHosts(newsroom);
            newsroom.admin.removeJournalist("Ben");
            publish(newsroom, newsroom.admin);
            startOldHostsUntold(newsroom);

            assertThat(journalists(newsroom)).containsExactly("Ada");
        }
    }

    @Test
    void theyAreToldAgainAfterTheyHaveBeenRestoredFromBackups(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            abandonBothHosts(newsroom);
            Disks.copy(newsroom.disk(1), root.resolve("backup"));
            Address first = newsroom.key(1).address();
            Set<Address> tellers = ConcurrentHashMap.newKeySet();
            newsroom.start(1);
            NewsroomHost told = newsroom.host(1);
            newsroom.network.services.put(first, (caller, request) -> {
                byte[] answer = told.answer(caller, request);
                if (newsroom.parse(request) instanceof Request.PutDirectory) tellers.add(caller);
                return answer;
            });
            Polling.await("both new hosts to tell it", () -> tellers.size() == 2);
            awaitForwarded(newsroom, 1);

            newsroom.stop(1);
            Disks.wipe(newsroom.disk(1));
            Disks.copy(root.resolve("backup"), newsroom.disk(1));
            newsroom.start(1);
            awaitForwarded(newsroom, 1);
        }
    }

    @Test
    void aRemovedHostDoesNotAdviseRemovingAnother(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            abandonBothHosts(newsroom);
            newsroom.start(1);
            awaitForwarded(newsroom, 1);
            newsroom.stop(1);
            newsroom.start(1);
            // It has then tried to copy from the present hosts, and been refused.
            newsroom.dial().viewDirectory(0);
            awaitForwarded(newsroom, 1);

            assertThat(newsroom.host(1).warnings()).noneMatch(warning -> warning.contains("remove-host"));
        }
    }

    @Test
    void aHostThatWasOnlyPausedWhenItWasAbandonedForwardsWhatOnlyItHas(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            assertThat(newsroom.send(newsroom.newSource(), "tip")).isEqualTo(2);
            cutOff(newsroom, 2);
            newsroom.stop(1);
            Disks.wipe(newsroom.disk(1));
            newsroom.start(1);
            newsroom.start(newsroom.admin.addHost());
            newsroom.admin.removeHost(2);
            assertThat(abandon(newsroom, newsroom.admin)).hasSize(2);
            assertThat(fetch(newsroom, ada)).isEmpty();

            newsroom.network.tap = (_, _, _) -> {};
            awaitForwarded(newsroom, 2);
            assertThat(fetch(newsroom, ada)).containsExactly("tip");
        }
    }

    @Test
    void aRemovedHostForwardsDeletionsAndBringsBackNothingThatWasDeletedSince(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            for (String text : List.of("deleted here", "deleted there", "kept"))
                newsroom.send(newsroom.newSource(), text);
            newsroom.awaitCaughtUp();
            fetch(newsroom, ada);
            cutOff(newsroom, 3);
            newsroom.admin.removeHost(3);
            abandon(newsroom, newsroom.admin);
            for (ThreadSummary thread : ada.inbox().threads()) {
                StoredLetter tip = ada.inbox().letters(thread.id()).getFirst();
                byte[] delete = new Request.Delete(new Deletion(0, tip.tombstone())).toBytes();
                if (tip.letter().text().equals("deleted here"))
                    newsroom.host(3).answer(newsroom.key(3).address(), delete);
                if (tip.letter().text().equals("deleted there"))
                    newsroom.host(1).answer(newsroom.key(3).address(), delete);
            }

            newsroom.network.tap = (_, _, _) -> {};
            awaitForwarded(newsroom, 3);
            newsroom.stop(3);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.itemsAt(2)).hasSize(1);
        }
    }

    @Test
    void aSpareFolderThatKnowsNoneOfTheHostsFindsThemByTheInvitation(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Disks.copy(root.resolve("admin"), root.resolve("spare"));
            abandonBothHosts(newsroom);
            Administration spare = Administration.open(root.resolve("spare"), Days.of(newsroom.network.now()));
            spare.renew(35, 30);

            var theirs = new ArrayList<Roster>();
            var first = new Publication(
                    spare.history(), newsroom.network.join(), Waiver.NONE, roster -> "" + theirs.add(roster));
            first.alsoAskHostsOf(newsroom.admin.invite(List.of()));
            assertThatThrownBy(first::run).hasMessageContaining("does not follow from");
            spare.adopt(theirs.getLast());
            assertThat(publish(newsroom, spare)).hasSize(2);
        }
    }

    @Test
    void abandoningNeverDropsBothHostsThatHaveJustConfirmedATip(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            newsroom.start(newsroom.admin.addHost());
            publish(newsroom, newsroom.admin);
            newsroom.awaitCaughtUp();
            for (int old = 1; old <= 2; old++) newsroom.admin.removeHost(old);
            // A tip can come at any time, so the new host must be asked to catch up after the first has left.
            Address first = newsroom.key(1).address();
            Address third = newsroom.key(3).address();
            var steps = new CopyOnWriteArrayList<String>();
            newsroom.network.tap = (_, to, bytes) -> {
                Request request = newsroom.parse(bytes);
                if (!to.equals(third)) return;
                if (request instanceof Request.CatchUp) steps.add("catch up");
                if (request instanceof Request.PutDirectory(KeyDirectory given)) {
                    List<Address> hosts = given.roster().terms().hosts();
                    if (!hosts.contains(first)) steps.add(hosts.size() + " left");
                }
            };

            assertThat(abandon(newsroom, newsroom.admin)).hasSize(1);
            assertThat(steps).containsSubsequence("catch up", "2 left", "catch up", "1 left");
        }
    }

    @Test
    void aSeizedHostThatLetsNobodyCatchUpCanBeForcedOut(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            var refused = new Response.Refused(Response.Refusal.STORAGE_FAILED);
            newsroom.tamper(2, (request, honest) -> request instanceof Request.GetDirectory ? honest : refused);
            newsroom.admin.removeHost(2);
            assertThatThrownBy(() -> abandon(newsroom, newsroom.admin))
                    .isInstanceOfSatisfying(
                            Problem.class, e -> assertThat(e.hint()).contains("--force"));
            assertThat(publish(newsroom, newsroom.admin, Waiver.ALL_HOSTS)).hasSize(1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soCanOneThatSpoilsEveryAnswerWhileTheOtherHasOnlyItsKey(boolean unreadable, @TempDir Path root)
            throws Exception {
        try (var newsroom = new FakeNewsroom(root, 1)) {
            byte[] answer = unreadable ? new byte[1] : new Response.Refused(Response.Refusal.NOT_ALLOWED).toBytes();
            newsroom.network.services.put(newsroom.key(1).address(), (_, _) -> answer);
            newsroom.start(newsroom.admin.addHost());
            newsroom.admin.removeHost(1);

            assertThatThrownBy(() -> publish(newsroom, newsroom.admin)).isInstanceOf(Problem.class);
            assertThat(publish(newsroom, newsroom.admin, Waiver.ALL_HOSTS))
                    .containsExactly(newsroom.key(2).address());
        }
    }

    @Test
    void abandoningDoesNotDropAHostOfAnotherVersion(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.network.services.put(newsroom.key(2).address(), (_, _) -> new byte[] {99, 1});
            newsroom.admin.removeHost(2);
            assertThatThrownBy(() -> abandon(newsroom, newsroom.admin)).hasMessageContaining("still answers");
        }
    }

    @Test
    void hostsThatHaveOnlyTheirKeysAreGivenARosterUnderWhichTheyCanCopy(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            List<Response.Listing.Entry> items = leaveHostsWithOnlyTheirKeys(newsroom);
            newsroom.admin.removeHost(3);
            newsroom.start(newsroom.admin.addHost());

            assertThat(abandon(newsroom, newsroom.admin)).hasSize(2);
            assertThat(newsroom.itemsAt(4)).containsExactlyInAnyOrderElementsOf(items);
        }
    }

    @Test
    void butNoneThatNamesAJournalistWhoHasLeft(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ben");
            List<Response.Listing.Entry> items = leaveHostsWithOnlyTheirKeys(newsroom);
            newsroom.admin.removeHost(3);
            newsroom.start(newsroom.admin.addHost());
            newsroom.admin.removeJournalist("Ben");

            assertThatThrownBy(() -> abandon(newsroom, newsroom.admin))
                    .hasMessageNotContaining("was sent")
                    .isInstanceOfSatisfying(
                            Problem.class, e -> assertThat(e.hint()).contains("publish with --force"));
            publish(newsroom, newsroom.admin, Waiver.ALL_HOSTS);
            awaitForwarded(newsroom, 3);
            assertThat(newsroom.itemsAt(4)).containsExactlyInAnyOrderElementsOf(items);
        }
    }

    /** Hosts 3 and 4 have replaced the first two, and lost their disks. Host 3 has since signed for a tip. */
    private static List<Response.Listing.Entry> leaveHostsWithOnlyTheirKeys(FakeNewsroom newsroom) throws Exception {
        abandonBothHosts(newsroom);
        HostGroup hosts = new HostGroup(newsroom.network.join(), newsroom.admin.invite(List.of()));
        SourceKeys source = newsroom.newSource();
        var letter = new Letter(source.thread(), null, 0, 0, hosts.dayForWriting(), "tip", List.of(), null);
        Item tip = SealedLetter.tip(letter, source, hosts.directory(1), false, new SecureRandom());
        for (int host = 3; host <= 4; host++) newsroom.stop(host);
        for (int host = 3; host <= 4; host++) Disks.wipe(newsroom.disk(host));
        newsroom.start(3);
        assertThat(Upload.store(hosts, tip, Upload.ProgressListener.NONE)).isOne();
        newsroom.start(4);
        return List.of(new Response.Listing.Entry(tip.id(), 0));
    }

    @Test
    void aHostThatIsDownCanBeRemovedThoughTheOtherCannotCatchUp(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.stop(2);
            newsroom.stop(1);
            newsroom.start(1);
            newsroom.admin.removeHost(2);
            assertThatThrownBy(() -> publish(newsroom, newsroom.admin))
                    .isInstanceOfSatisfying(
                            Problem.class, e -> assertThat(e.hint()).contains("--abandon", "loses any mail"));
            assertThat(newsroom.dial().viewDirectory(0).rosterNumber()).isOne();
            assertThat(abandon(newsroom, newsroom.admin)).hasSize(1);
            assertThat(newsroom.dial().directory(0).roster().terms().hosts()).hasSize(1);
        }
    }

    @Test
    void startingAHostFromASpareFolderDoesNotBringBackAJournalist(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            for (String name : List.of("Ada", "Ben")) newsroom.hire(name);
            Disks.copy(root.resolve("admin"), root.resolve("spare"));
            newsroom.admin.removeJournalist("Ben");
            publish(newsroom, newsroom.admin);
            Administration spare = Administration.open(root.resolve("spare"), Days.of(newsroom.network.now()));
            spare.renew(35, 30);
            Files.copy(spare.hostFile(spare.addHost()), newsroom.admin.hostFile(3));
            startAndAwaitIntroduction(newsroom, 3);

            assertThatThrownBy(() -> publish(newsroom, spare)).hasMessageContaining("It would add Ben");
            assertThat(newsroom.dial().directory(0).roster().terms().journalists())
                    .hasSize(1);
        }
    }

    @Test
    void aHostWithAnOldDiskDoesNotVouchForASpareFolder(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            for (String name : List.of("Ada", "Ben")) newsroom.hire(name);
            Disks.copy(root.resolve("admin"), root.resolve("spare"));
            newsroom.admin.removeJournalist("Ben");
            publish(newsroom, newsroom.admin);
            newsroom.stop(1);
            newsroom.stop(2);
            Disks.wipe(newsroom.disk(1));
            newsroom.start(1);
            Administration spare = Administration.open(root.resolve("spare"), Days.of(newsroom.network.now()));
            spare.renew(35, 30);
            spare.renew(35, 30);
            assertThatThrownBy(() -> publish(newsroom, spare)).hasMessageStartingWith(Text.of("problem_catching_up"));

            newsroom.start(2);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.dial().directory(0).roster().terms().journalists())
                    .hasSize(1);
        }
    }

    @Test
    void aSpareFolderThatRemovesOneJournalistDoesNotBringBackAnother(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            for (String name : List.of("Ada", "Ben", "Cy")) newsroom.hire(name);
            Disks.copy(root.resolve("admin"), root.resolve("spare"));
            newsroom.stop(1);
            Disks.copy(newsroom.disk(1), root.resolve("old"));
            newsroom.start(1);
            newsroom.awaitCaughtUp();
            newsroom.admin.removeJournalist("Ben");
            assertThat(publish(newsroom, newsroom.admin)).hasSize(2);
            newsroom.stop(1);
            newsroom.stop(2);
            Disks.wipe(newsroom.disk(1));
            Disks.copy(root.resolve("old"), newsroom.disk(1));
            newsroom.start(1);
            Administration spare = Administration.open(root.resolve("spare"), Days.of(newsroom.network.now()));
            spare.renew(35, 30);
            spare.removeJournalist("Cy");
            var _ = catchThrowable(() -> publish(newsroom, spare));

            newsroom.start(2);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.dial().directory(0).roster().terms().journalists())
                    .extracting(Journalist::name)
                    .doesNotContain("Ben");
        }
    }

    @Test
    void norDoesOneWhoseDiskIsOlderThanARemovalThatTheSpareKnows(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            for (String name : List.of("Ada", "Ben", "Cy")) newsroom.hire(name);
            newsroom.stop(1);
            Disks.copy(newsroom.disk(1), root.resolve("snapshot"));
            newsroom.start(1);
            newsroom.awaitCaughtUp();
            newsroom.admin.removeJournalist("Cy");
            publish(newsroom, newsroom.admin);
            Disks.copy(root.resolve("admin"), root.resolve("spare"));
            newsroom.admin.removeJournalist("Ben");
            publish(newsroom, newsroom.admin);
            newsroom.stop(1);
            newsroom.stop(2);
            Disks.wipe(newsroom.disk(1));
            Disks.copy(root.resolve("snapshot"), newsroom.disk(1));
            newsroom.start(1);
            Administration spare = Administration.open(root.resolve("spare"), Days.of(newsroom.network.now()));
            spare.renew(35, 30);
            spare.renew(35, 30);
            assertThatThrownBy(() -> publish(newsroom, spare)).isInstanceOf(Problem.class);

            newsroom.start(2);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.dial().directory(0).roster().terms().journalists())
                    .extracting(Journalist::name)
                    .containsExactly("Ada");
        }
    }

    @Test
    void twoSilentHostsAreNotDroppedOneAtATime(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "tip", InMemory.random("a", 600_000));
            List<Response.Listing.Entry> items = newsroom.itemsAt(1);
            List<Integer> added = List.of(newsroom.admin.addHost(), newsroom.admin.addHost());
            for (int old = 1; old <= 2; old++) newsroom.stop(old);
            for (int host : added) newsroom.start(host);
            newsroom.admin.removeHost(1);
            assertThatThrownBy(() -> publish(newsroom, newsroom.admin)).isInstanceOf(Problem.class);
            newsroom.admin.removeHost(2);
            assertThatThrownBy(() -> publish(newsroom, newsroom.admin)).isInstanceOf(Problem.class);

            for (int old = 1; old <= 2; old++) newsroom.start(old);
            assertThat(publish(newsroom, newsroom.admin)).hasSize(2);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.itemsAt(3)).containsExactlyInAnyOrderElementsOf(items);
        }
    }

    @Test
    void startingTheirSuccessorsDropsNoHosts(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "tip", InMemory.random("a", 600_000));
            List<Response.Listing.Entry> items = newsroom.itemsAt(1);
            for (int old = 1; old <= 2; old++) {
                newsroom.admin.removeHost(old);
                startAndAwaitIntroduction(newsroom, newsroom.admin.addHost());
            }
            assertThat(newsroom.dial().directory(0).roster().terms().hosts()).isEqualTo(newsroom.invitation.hosts());

            assertThat(publish(newsroom, newsroom.admin)).hasSize(2);
            newsroom.stop(1);
            newsroom.stop(2);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.itemsAt(4)).containsExactlyInAnyOrderElementsOf(items);
        }
    }

    @Test
    void aSilentHostIsNotDroppedWithATipThatOnlyItSignedFor(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            cutOff(newsroom, 1);
            assertThat(newsroom.send(newsroom.newSource(), "tip")).isOne();
            cutOff(newsroom, 2);
            newsroom.admin.removeHost(2);
            assertThatThrownBy(() -> publish(newsroom, newsroom.admin)).hasMessageContaining("1 of its 2 answered");

            newsroom.network.tap = (_, _, _) -> {};
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        }
    }

    @Test
    void theRosterInANewHostsKeyDoesNotShowThatASilentHostHasLeft(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            assertThat(newsroom.send(newsroom.newSource(), "tip")).isEqualTo(2);
            newsroom.stop(2);
            newsroom.stop(1);
            Disks.wipe(newsroom.disk(1));
            newsroom.start(1);
            newsroom.admin.removeHost(2);
            newsroom.start(newsroom.admin.addHost());
            assertThatThrownBy(() -> publish(newsroom, newsroom.admin)).hasMessageContaining("was not published");

            newsroom.start(2);
            assertThat(publish(newsroom, newsroom.admin)).hasSize(2);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        }
    }

    @Test
    void aJournalistIsRemovedUnforcedWhileAHostIsDown(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            for (String name : List.of("Ada", "Ben")) newsroom.hire(name);
            newsroom.stop(2);
            newsroom.admin.removeJournalist("Ben");
            assertThat(publish(newsroom, newsroom.admin)).hasSize(1);
            assertThat(journalists(newsroom)).containsExactly("Ada");
        }
    }

    @Test
    void aFailureAfterTheRosterWasSentSaysSo(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            for (int host = 1; host <= 2; host++) {
                newsroom.tamper(
                        host,
                        (request, honest) -> request instanceof Request.PutDirectory
                                ? new Response.Refused(Response.Refusal.STORAGE_FAILED)
                                : honest);
            }
            newsroom.admin.renew(35, 30);
            assertThatThrownBy(() -> publish(newsroom, newsroom.admin))
                    .hasMessageContaining("Roster 2 was sent to the hosts, and may be in effect");
        }
    }

    @Test
    void evenAForcedSpareFolderUndoesNoChangeThatAHostRemembers(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            for (String name : List.of("Ada", "Ben", "Cy")) newsroom.hire(name);
            Disks.copy(root.resolve("admin"), root.resolve("spare"));
            newsroom.admin.removeJournalist("Ben");
            newsroom.start(newsroom.admin.addHost());
            assertThat(publish(newsroom, newsroom.admin)).hasSize(3);
            for (int host = 1; host <= 3; host++) newsroom.stop(host);
            Disks.wipe(newsroom.disk(1));
            newsroom.start(1);
            Administration spare = Administration.open(root.resolve("spare"), Days.of(newsroom.network.now()));
            for (int renewals = 0; renewals < 2; renewals++) spare.renew(35, 30);
            spare.removeJournalist("Cy");
            assertThat(abandon(newsroom, spare)).hasSize(1);

            for (int host = 2; host <= 3; host++) newsroom.start(host);
            newsroom.awaitCaughtUp();
            assertThat(journalists(newsroom)).containsExactly("Ada");
            assertThat(newsroom.dial().directory(0).roster().terms().hosts()).hasSize(3);
            Polling.await(
                    "a warning", () -> newsroom.host(1).warnings().toString().contains("Two copies"));

            var theirs = new ArrayList<Roster>();
            var again = new Publication(
                    spare.history(), newsroom.network.join(), Waiver.SILENT_HOSTS, each -> "" + theirs.add(each));
            assertThatThrownBy(again::run).hasMessageContaining("It would add Ben");
            spare.adopt(theirs.getLast());
            assertThat(publish(newsroom, spare)).hasSize(3);
            assertThat(journalists(newsroom)).containsExactly("Ada");
            assertThat(newsroom.dial().directory(0).roster().forks()).isEmpty();
        }
    }

    @Test
    void aNewHostDoesNotGiveItsRosterToAStaleOne(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.stop(2);
            newsroom.stop(1);
            newsroom.start(1);
            startAndAwaitIntroduction(newsroom, newsroom.admin.addHost());
            assertThat(newsroom.dial().viewDirectory(0).rosterNumber()).isOne();
        }
    }

    @Test
    void aRemovalInTheKeyOfASpareFoldersHostIsNotSpread(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Disks.copy(root.resolve("admin"), root.resolve("spare"));
            for (String name : List.of("Ada", "Ben", "Cy")) newsroom.hire(name);
            Administration spare = Administration.open(root.resolve("spare"), Days.of(newsroom.network.now()));
            spare.removeHost(2);
            Files.copy(spare.hostFile(spare.addHost()), newsroom.admin.hostFile(3));
            startAndAwaitIntroduction(newsroom, 3);
            assertThat(newsroom.dial().directory(0).roster().terms().hosts()).isEqualTo(newsroom.invitation.hosts());
        }
    }

    @Test
    void aDeskThatHasTheNewInvitationTooEarlyDoesNotPublishItsRoster(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.admin.removeHost(2);
            newsroom.start(newsroom.admin.addHost());
            ada.follow(newsroom.admin.invite(List.of()));
            newsroom.sync(ada);
            assertThat(newsroom.dial().directory(0).roster().terms().hosts()).isEqualTo(newsroom.invitation.hosts());
        }
    }

    @Test
    void newHostsCanBeStartedThoughAllTheOldOnesAreGone(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            for (int old = 1; old <= 2; old++) {
                newsroom.stop(old);
                newsroom.start(newsroom.admin.addHost());
                newsroom.admin.removeHost(old);
            }
            assertThat(abandon(newsroom, newsroom.admin)).hasSize(2);
            newsroom.awaitCaughtUp();
        }
    }

    @Test
    void aHostThatKeepsShowingARivalRosterDoesNotPreventItsOwnRemoval(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Disks.copy(root.resolve("admin"), root.resolve("spare"));
            Administration spare = Administration.open(root.resolve("spare"), Days.of(newsroom.network.now()));
            spare.renew(40, 30);
            newsroom.admin.renew(50, 30);
            Roster winner = spare.roster().merge(newsroom.admin.roster());
            Roster loser = winner.isSameAs(spare.roster()) ? newsroom.admin.roster() : spare.roster();
            Publication.give(winner, newsroom.dial());
            var rival = new Response.Published(Freshness.CAUGHT_UP, 1, new KeyDirectory(loser, List.of()));
            newsroom.tamper(2, (_, honest) -> honest instanceof Response.Published ? rival : honest);

            spare.adopt(winner);
            spare.removeHost(2);
            assertThat(abandon(newsroom, spare)).hasSize(1);
        }
    }

    @Test
    void aHostIsNotUsedBeforeTheTimeAtWhichItIsSaidToBeAdded(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.network.networkErrorDays = -1;
            startAndAwaitIntroduction(newsroom, newsroom.admin.addHost());
            assertThatThrownBy(() -> publish(newsroom, newsroom.admin)).hasMessageContaining("is ahead");
            assertThat(newsroom.dial().directory(0).roster().terms().hosts()).hasSize(2);

            newsroom.network.networkErrorDays = 0;
            assertThat(publish(newsroom, newsroom.admin)).hasSize(3);
        }
    }

    @Test
    void norCanThatBeForcedButTheHostCanBeLeftOut(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            for (String name : List.of("Ada", "Ben")) newsroom.hire(name);
            newsroom.network.networkErrorDays = -1;
            newsroom.start(newsroom.admin.addHost());
            newsroom.admin.removeJournalist("Ben");
            assertThatThrownBy(() -> abandon(newsroom, newsroom.admin)).hasMessageContaining("is ahead");

            newsroom.admin.removeHost(3);
            assertThat(publish(newsroom, newsroom.admin)).hasSize(2);
            assertThat(journalists(newsroom)).containsExactly("Ada");
        }
    }

    @Test
    void aSilentHostThatTheOthersHaveForgottenIsNotDropped(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = forgetAThirdHostThatHasATip(newsroom);
            newsroom.admin.removeHost(3);
            assertThatThrownBy(() -> publish(newsroom, newsroom.admin)).hasMessageContaining("was not published");

            newsroom.start(3);
            assertThat(publish(newsroom, newsroom.admin)).hasSize(2);
            newsroom.stop(3);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        }
    }

    @Test
    void norByStartingItsSuccessor(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            forgetAThirdHostThatHasATip(newsroom);
            int before = newsroom.dial().viewDirectory(0).rosterNumber();
            newsroom.admin.removeHost(3);
            startAndAwaitIntroduction(newsroom, newsroom.admin.addHost());
            assertThat(newsroom.dial().viewDirectory(0).rosterNumber()).isEqualTo(before);
        }
    }

    @Test
    void aHostThatAnswersIsNotDroppedWithATipThatOnlyItSignedFor(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            InMemory file = InMemory.random("a", 600_000);
            cutOff(newsroom, 1);
            assertThat(newsroom.send(source, "tip", file)).isOne();
            newsroom.network.tap = (_, _, request) -> {
                if (newsroom.parse(request) instanceof Request.GetChunk) throw new IOException("the line is slow");
            };
            newsroom.admin.removeHost(2);
            assertThatThrownBy(() -> publish(newsroom, newsroom.admin)).hasMessageContaining("was not published");

            newsroom.network.tap = (_, _, _) -> {};
            assertThat(publish(newsroom, newsroom.admin)).hasSize(1);
            newsroom.stop(2);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(file.bytes());
        }
    }

    @Test
    void aHostileHostCannotHastenARemoval(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            InMemory file = InMemory.random("a", 600_000);
            cutOff(newsroom, 1);
            assertThat(newsroom.send(source, "tip", file)).isEqualTo(2);
            newsroom.network.tap = (_, _, request) -> {
                if (newsroom.parse(request) instanceof Request.GetChunk) throw new IOException("the line is slow");
            };
            Address hostile = newsroom.key(3).address();
            newsroom.tamper(3, (request, response) -> {
                for (Roster next : rostersIn(request)) {
                    var early = new Request.PutDirectory(new KeyDirectory(next, List.of()));
                    newsroom.host(1).answer(hostile, early.toBytes());
                }
                return response;
            });
            newsroom.admin.removeHost(2);
            boolean refused = catchThrowable(() -> publish(newsroom, newsroom.admin)) != null;

            newsroom.stop(3);
            newsroom.network.tap = (_, _, _) -> {};
            if (!refused) newsroom.stop(2);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(file.bytes());
        }
    }

    @Test
    void norCanANewHostWithTheRosterInItsKey(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            InMemory file = InMemory.random("a", 600_000);
            cutOff(newsroom, 1);
            assertThat(newsroom.send(source, "tip", file)).isEqualTo(2);
            newsroom.network.tap = (_, _, request) -> {
                if (newsroom.parse(request) instanceof Request.GetChunk) throw new IOException("the line is slow");
            };
            newsroom.admin.removeHost(2);
            var hostile = newsroom.key(newsroom.admin.addHost());
            var early = new Request.PutDirectory(new KeyDirectory(hostile.roster(), List.of()));
            newsroom.host(1).answer(hostile.address(), early.toBytes());
            boolean refused = catchThrowable(() -> publish(newsroom, newsroom.admin)) != null;

            newsroom.stop(3);
            newsroom.network.tap = (_, _, _) -> {};
            if (!refused) newsroom.stop(2);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(file.bytes());
        }
    }

    @Test
    void aNewHostsKeyGivesItsRosterOnlyToWhoeverHasTheOneBefore(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Roster published = newsroom.admin.roster();
            newsroom.admin.removeHost(2);
            Roster removal = newsroom.admin.roster();
            int added = newsroom.admin.addHost();
            Roster roster = newsroom.admin.roster();
            var key = newsroom.key(added);
            assertThat(key.roster().signature()).containsOnly(0);
            assertThat(key.rosterAfter(published)).isEmpty();
            assertThat(key.rosterAfter(removal).orElseThrow().isSameAs(roster)).isTrue();
        }
    }

    /** Wherever in its bytes they are. */
    private static List<Roster> rostersIn(Request request) {
        byte[] bytes = request.toBytes();
        var rosters = new ArrayList<Roster>();
        if (!(request instanceof Request.CatchUp)) return rosters;
        for (int at = 0; at < bytes.length; at++) {
            var in = new WireReader(Arrays.copyOfRange(bytes, at, bytes.length));
            var _ = catchThrowable(() -> rosters.add(Roster.read(in)));
        }
        return rosters;
    }

    @Test
    void aPermitHoldsOnlyForItsNumberAndUntilThatIsPublished(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.admin.renew(35, 30);
            Permit permit =
                    RosterHistory.read(newsroom.admin.rosterFile()).permits().getFirst();
            assertThat(isTaken(newsroom, new Permit(permit.number() + 1, permit.signature())))
                    .isFalse();
            assertThat(isTaken(newsroom, permit)).isTrue();
            assertThat(publish(newsroom, newsroom.admin)).hasSize(2);
            assertThat(isTaken(newsroom, permit)).isFalse();
        }
    }

    private static boolean isTaken(FakeNewsroom newsroom, Permit permit) throws Exception {
        byte[] answer = newsroom.host(1).answer(newsroom.key(2).address(), new Request.CatchUp(permit).toBytes());
        return Arrays.equals(answer, new Response.Done().toBytes());
    }

    @Test
    void aFileWithNoPermitsRemovesHostsOnceItIsRenewed(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.admin.removeHost(3);
            newsroom.admin.removeHost(2);
            new RosterHistory(newsroom.admin.history().newestFirst(), List.of()).write(newsroom.admin.rosterFile());
            var folder = Administration.open(root.resolve("admin"), Days.of(newsroom.network.now()));
            assertThatThrownBy(() -> publish(newsroom, folder)).hasMessageContaining("no permit");

            folder.renew(35, 30);
            assertThat(publish(newsroom, folder)).hasSize(1);
        }
    }

    /** They are down before they hear of hosts 3 and 4. */
    private static JournalistStore abandonBothHosts(FakeNewsroom newsroom) throws Exception {
        JournalistStore ada = newsroom.hire("Ada");
        for (int old = 1; old <= 2; old++) newsroom.stop(old);
        for (int old = 1; old <= 2; old++) {
            newsroom.start(newsroom.admin.addHost());
            newsroom.admin.removeHost(old);
        }
        assertThat(abandon(newsroom, newsroom.admin)).hasSize(2);
        ada.follow(newsroom.admin.invite(List.of()));
        fetch(newsroom, ada);
        return ada;
    }

    private static void startOldHostsUntold(FakeNewsroom newsroom) throws Exception {
        newsroom.network.tap = (_, _, request) -> {
            if (newsroom.parse(request) instanceof Request.PutDirectory) throw new IOException("it is yet to come");
        };
        for (int old = 1; old <= 2; old++) newsroom.start(old);
    }

    private static void awaitForwarded(FakeNewsroom newsroom, int removed) throws Exception {
        Polling.await(
                "the mail to be forwarded",
                () -> newsroom.host(removed).warnings().toString().contains("can be switched off"));
    }

    private static List<String> fetch(FakeNewsroom newsroom, JournalistStore desk) throws Exception {
        newsroom.sync(desk);
        return FakeNewsroom.texts(desk);
    }

    /** Host 2 has restarted since, so it stays stale, and takes no roster from the keys of hosts 3 and 4. */
    private static List<Response.Listing.Entry> signMoveAfterLosingHostOne(FakeNewsroom newsroom, boolean deadFirst)
            throws Exception {
        newsroom.hire("Ada");
        newsroom.send(newsroom.newSource(), "tip", InMemory.random("a", 600_000));
        List<Response.Listing.Entry> items = newsroom.itemsAt(1);
        newsroom.stop(1);
        newsroom.stop(2);
        newsroom.start(2);
        for (int added = 0; added < 2; added++) newsroom.start(newsroom.admin.addHost());
        for (int old : deadFirst ? List.of(1, 2) : List.of(2, 1)) newsroom.admin.removeHost(old);
        return items;
    }

    /** Host 2 never heard of host 3, and host 1 has lost its disk. Host 3 is down. */
    private static JournalistStore forgetAThirdHostThatHasATip(FakeNewsroom newsroom) throws Exception {
        JournalistStore ada = newsroom.hire("Ada");
        cutOff(newsroom, 2);
        newsroom.start(newsroom.admin.addHost());
        assertThat(publish(newsroom, newsroom.admin)).hasSize(2);
        assertThat(newsroom.send(newsroom.newSource(), "tip")).isEqualTo(2);
        newsroom.stop(3);
        newsroom.stop(1);
        Disks.wipe(newsroom.disk(1));
        newsroom.network.tap = (_, _, _) -> {};
        newsroom.start(1);
        Polling.await("host 1", () -> newsroom.listingAt(1).freshness() == Freshness.CAUGHT_UP);
        return ada;
    }

    private static void cutOff(FakeNewsroom newsroom, int host) throws Exception {
        Address address = newsroom.key(host).address();
        newsroom.network.tap = (from, to, _) -> {
            if (from.equals(address) || to.equals(address)) throw new IOException("it is cut off");
        };
    }

    private static List<String> journalists(FakeNewsroom newsroom) throws Problem {
        return newsroom.dial().directory(0).roster().terms().journalists().stream()
                .map(Journalist::name)
                .toList();
    }

    private static Set<Address> abandon(FakeNewsroom newsroom, Administration folder) throws Problem {
        return publish(newsroom, folder, Waiver.SILENT_HOSTS);
    }

    /** A host that is refused introduces itself at once, and announces again when that has failed or succeeded. */
    private static void startAndAwaitIntroduction(FakeNewsroom newsroom, int host) throws Exception {
        Address address = newsroom.key(host).address();
        var announcements = new ConcurrentHashMap<Address, Integer>();
        newsroom.network.tap = (from, to, request) -> {
            if (from.equals(address) && newsroom.parse(request) instanceof Request.Changed)
                announcements.merge(to, 1, Integer::sum);
        };
        newsroom.start(host);
        Polling.await("its second try", () -> announcements.values().stream().anyMatch(count -> count > 1));
    }

    private static Set<Address> publish(FakeNewsroom newsroom, Administration folder) throws Problem {
        return publish(newsroom, folder, Waiver.NONE);
    }

    private static Set<Address> publish(FakeNewsroom newsroom, Administration folder, Waiver waiver) throws Problem {
        return new Publication(folder.history(), newsroom.network.join(), waiver, _ -> "").run();
    }
}
