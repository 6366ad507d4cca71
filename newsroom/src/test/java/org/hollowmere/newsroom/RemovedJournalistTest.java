package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.newsroom.FakeNewsroom.InMemory;
import org.hollowmere.newsroom.format.Credential;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.RosterEntry;
import org.hollowmere.newsroom.format.SealedLetter;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.format.WeeklyPrekey;
import org.hollowmere.newsroom.journalist.Backup;
import org.hollowmere.newsroom.journalist.EarlierDesk;
import org.hollowmere.newsroom.journalist.Export;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.store.client.Cursor;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.group.Leaving;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.wire.DecryptionKey;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.testing.Disks;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Once a removal has been published, no tip is sealed or offered to that journalist. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class RemovedJournalistTest {
    private static final Upload.ProgressListener QUIET = Upload.ProgressListener.NONE;

    @Test
    void aVisitThatWasOpenBeforeLeavesThemOut(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ben = hireAdaAndBen(newsroom);
            SourceKeys source = newsroom.newSource();
            SourceSession visit = newsroom.visit(source);
            visit.send("first", List.of(), QUIET);
            newsroom.sync(ben);
            newsroom.connect(ben).reply(source.thread().id(), "from Ben");
            removeBen(newsroom);

            assertThat(visit.send("second", List.of(), QUIET).readers()).containsExactly("Ada");
            assertThat(visit.read().replies()).isEmpty();
        }
    }

    @Test
    void aRemovalDuringTheUploadLeavesThemOut(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            hireAdaAndBen(newsroom);
            SourceSession visit = newsroom.visit(newsroom.newSource());
            var first = new AtomicBoolean(true);
            newsroom.network.tap = (_, _, request) -> {
                try {
                    if (newsroom.parse(request) instanceof Request.PutChunk && first.getAndSet(false))
                        removeBen(newsroom);
                } catch (Problem e) {
                    throw new IOException(e);
                }
            };
            assertThat(visit.send("tip", List.of(InMemory.random("a", 100)), QUIET)
                            .readers())
                    .containsExactly("Ada");
        }
    }

    @Test
    void aHostCannotHideARemovalDuringTheUploadWithoutAWarning(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            hireAdaAndBen(newsroom);
            Response old = Wire.directoryNow(newsroom);
            SourceSession visit = newsroom.visit(newsroom.newSource());
            var first = new AtomicBoolean(true);
            // Host 2 comes back with a disk from before the removal, and host 3 is down.
            newsroom.network.tap = (_, _, request) -> {
                if (!(newsroom.parse(request) instanceof Request.PutChunk) || !first.getAndSet(false)) return;
                assertThatCode(() -> {
                            removeBen(newsroom);
                            Wire.stopOneAndRestartAnother(newsroom);
                            for (int host = 1; host <= 2; host++) Wire.showDirectory(newsroom, host, old);
                        })
                        .doesNotThrowAnyException();
            };
            List<Attachment> files = List.of(InMemory.random("a", 100));

            assertThatThrownBy(() -> visit.send("tip", files, QUIET))
                    .hasMessageContaining(Text.of("source_one_roster"));

            newsroom.start(3);
            newsroom.awaitCaughtUp();
            assertThat(visit.send("tip", files, QUIET).readers()).containsExactly("Ada");
        }
    }

    @Test
    void aTipThatWasRefusedIsSealedAgain(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            hireAdaAndBen(newsroom);
            SourceSession visit = newsroom.visit(newsroom.newSource());
            var failing = new AtomicBoolean(true);
            Wire.tamperWithAll(
                    newsroom,
                    (request, honest) -> failing.get() && Wire.writesMail(request)
                            ? Wire.refusal(honest, Refusal.Reason.QUOTA)
                            : honest);
            assertThatThrownBy(() -> visit.send("tip", List.of(), QUIET))
                    .hasMessageStartingWith(Text.of("problem_full"));
            failing.set(false);
            removeBen(newsroom);

            assertThat(visit.send("tip", List.of(), QUIET).readers()).containsExactly("Ada");
        }
    }

    @Test
    void aTipThatHadArrivedIsNeitherOfferedAgainNorDoubled(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            hireAdaAndBen(newsroom);
            SourceSession visit = newsroom.visit(newsroom.newSource());
            Wire.leaveOneWriter(newsroom, 2);
            assertThat(visit.send("tip", List.of(), QUIET).copies()).isOne();
            Wire.heal(newsroom);
            newsroom.awaitCaughtUp();
            removeBen(newsroom);

            var offered = new AtomicBoolean();
            newsroom.network.tap =
                    (_, _, request) -> offered.compareAndSet(false, Wire.writesMail(newsroom.parse(request)));
            assertThat(visit.send("tip", List.of(), QUIET).copies()).isEqualTo(2);
            assertThat(offered).isFalse();
            assertThat(newsroom.itemsAt(1)).hasSize(1);
        }
    }

    @Test
    void aWarningThatIsNewStopsOneTry(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            hireAdaAndBen(newsroom);
            SourceSession visit = newsroom.visit(newsroom.newSource());
            assertThat(visit.rosterWarning()).isEmpty();
            Wire.stopOneAndRestartAnother(newsroom);

            assertThatThrownBy(() -> visit.send("tip", List.of(), QUIET))
                    .hasMessageContaining(Text.of("source_one_roster"));
            assertThat(newsroom.itemsAt(1)).isEmpty();
            assertThat(visit.send("tip", List.of(), QUIET).copies()).isOne();
        }
    }

    @Test
    void aHostThatShowsTheRosterOfItsTimeAloneIsNotBelieved(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            hireAdaAndBen(newsroom);
            Response old = Wire.directoryNow(newsroom);
            removeBen(newsroom);
            Wire.showDirectory(newsroom, 1, old);

            newsroom.cutOff(2);
            assertThatThrownBy(() -> newsroom.dial().directory(1)).hasMessageStartingWith(Text.of("problem_one_host"));
            SourceSession visit = newsroom.visitWithoutReading(newsroom.newSource());
            assertThat(visit.rosterWarning()).contains(Text.of("source_lone_roster"));
            visit.allowProvisional(true);
            assertThatThrownBy(() -> visit.send("tip", List.of(), QUIET))
                    .hasMessageStartingWith(Text.of("problem_lone_roster"));
            assertThat(newsroom.itemsAt(1)).isEmpty();

            // Nor are two, by someone whose invitation is newer.
            newsroom.admin.renew(35, 30);
            Wire.heal(newsroom);
            Wire.showDirectory(newsroom, 2, old);
            Invitation newer = Invitation.parse(newsroom.admin.invite(List.of()).link());
            assertThatThrownBy(() -> new HostGroup(newsroom.network.join(), newer).viewDirectory(1))
                    .hasMessageStartingWith(Text.of("problem_old_roster"));
        }
    }

    @Test
    void aHiringThatOneHostShowsIsGivenToTheOthersBeforeATipIsSealedToIt(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            Seed mallory = abandonAHiringAtTheFirstHost(newsroom);

            assertThat(newsroom.visit(newsroom.newSource())
                            .send("tip", List.of(), QUIET)
                            .readers())
                    .containsExactly("Ada", "Mallory");

            newsroom.stop(1);
            assertThat(newsroom.dial().directory(0).roster().journalist(JournalistId.of(mallory)))
                    .isPresent();
        }
    }

    @Test
    void andNoneIsIfTheyDoNotTakeIt(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            var _ = abandonAHiringAtTheFirstHost(newsroom);

            newsroom.network.tap = (_, _, request) -> {
                if (Wire.writes(newsroom.parse(request), NewsroomRecord.Kind.ROSTER_ENTRY))
                    throw new IOException("cut");
            };

            assertThat(newsroom.visit(newsroom.newSource())
                            .send("tip", List.of(), QUIET)
                            .readers())
                    .containsExactly("Ada");
        }
    }

    /** It lists the hiring and a prekey for readers, and stores neither, so that no host can copy them. */
    private static Seed abandonAHiringAtTheFirstHost(FakeNewsroom newsroom) throws Exception {
        var random = new SecureRandom();
        Seed key = Seed.generate(random);
        newsroom.admin.addJournalist(new Journalist(JournalistId.of(key), "Mallory"));
        RosterEntry hiring =
                newsroom.admin.roster().hiringOf(JournalistId.of(key)).orElseThrow();
        NewsroomId id = newsroom.invitation.newsroom();
        int week = Days.week(Days.of(newsroom.network.now()));
        var prekey = WeeklyPrekey.sign(id, key, week, 0, new DecryptionKey(Seed.generate(random)).publicKey());
        List<Listed> extra = Stream.of(new NewsroomRecord.OfRoster(hiring), new NewsroomRecord.Prekey(hiring, prekey))
                .map(new Records(id)::entryOf)
                .map(entry -> new Listed(1, entry.id(), entry.version(), entry.bytes()))
                .toList();
        newsroom.tamper(
                1,
                (request, honest) -> Wire.readsDirectory(request) && honest instanceof Response.Listing page
                        ? new Response.Listing(
                                Stream.concat(page.lines().stream(), extra.stream())
                                        .toList(),
                                page.next(),
                                page.more())
                        : honest);
        return key;
    }

    @Test
    void aReplyFromSomeoneWhoJoinedDuringTheVisitIsShown(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            Response withoutBen = Wire.directoryNow(newsroom);
            JournalistStore ben = newsroom.hire("Ben");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ben);
            newsroom.connect(ben).reply(source.thread().id(), "hello");
            var listed = new AtomicBoolean();
            for (int host = 1; host <= 2; host++) {
                newsroom.tamper(host, (request, honest) -> {
                    if (Wire.listsBoxes(request)) listed.set(true);
                    return Wire.readsDirectory(request) && !listed.get()
                            ? Wire.asAsked(newsroom, request, withoutBen)
                            : honest;
                });
            }
            HostGroup hosts = newsroom.dial();
            var thread = new SourceSession(hosts, hosts.viewDirectory(1), source).read();
            assertThat(thread.warnings()).isEmpty();
            assertThat(thread.replies()).hasSize(1);
        }
    }

    @Test
    void aTipThatOnlyTheyCanOpenIsRecoveredWithTheirBackup(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore stolen = newsroom.hire("Ada");
            Backup.write(stolen, root.resolve("backup"));
            // Until the tip is sealed to a key that the backup has yet to derive.
            for (int month = 1; month <= 3; month++) {
                newsroom.network.daysAhead = 28 * month;
                newsroom.admin.renew(35 + newsroom.network.daysAhead, 30);
                newsroom.publish();
                newsroom.sync(stolen);
            }
            SourceKeys source = newsroom.newSource();
            InMemory file = InMemory.random("a", 100);
            newsroom.send(source, "tip", file);
            newsroom.admin.removeJournalist("Ada");
            JournalistStore ben = newsroom.hire("Ben");
            assertThat(FakeNewsroom.texts(ben)).isEmpty();
            Backup.restore(root.resolve("backup"), root.resolve("restored"));
            JournalistStore restored = newsroom.unlock(root.resolve("restored"));

            assertThatThrownBy(() -> newsroom.connect(stolen).recover(restored))
                    .hasMessageStartingWith(Text.of("problem_not_in_roster"));
            for (int times = 0; times < 2; times++)
                assertThat(newsroom.connect(ben).recover(restored)).isTrue();
            newsroom.sync(ben);
            assertThat(FakeNewsroom.texts(ben)).containsExactly("tip");
            assertThat(FakeNewsroom.attachment(ben, source)).isEqualTo(file.bytes());
            newsroom.connect(ben).reply(source.thread().id(), "thank you");
            assertThat(newsroom.replies(source)).containsExactly("Ben: thank you");
        }
    }

    @Test
    void soIsOneThatAnEarlierVersionPassedOverButNotOneThatWasDeleted(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "early");
            JournalistStore ben = newsroom.hire("Ben");
            newsroom.send(newsroom.newSource(), "deleted");
            newsroom.sync(ben);
            ben.inbox().onListed(ben.inbox().threads());
            ben.delete(ben.inbox().threads().getFirst().id());
            EarlierDesk.forgetWhatOpened(ben);
            ben.close();
            ben = newsroom.unlock(root.resolve("Ben"));

            assertThat(newsroom.connect(ben).recover(ada)).isTrue();
            assertThat(FakeNewsroom.texts(ben)).containsExactly("early");
        }
    }

    @ParameterizedTest
    @CsvSource({"attachments, ../Ada", "desk.db-journal, ../Ada/desk.db"})
    void aLinkInTheFolderThatTheyHandOverErasesNothing(String name, Path target, @TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ben").close();
            newsroom.hire("Ada").close();
            byte[] desk = Files.readAllBytes(root.resolve("Ada/desk.db"));
            Files.deleteIfExists(root.resolve("Ben").resolve(name));
            Files.createSymbolicLink(root.resolve("Ben").resolve(name), target);

            assertThatThrownBy(() -> JournalistStore.unlockFormer(
                            root.resolve("Ben"), FakeNewsroom.PASSPHRASE, new NewFormatsOnly()))
                    .hasMessageStartingWith(Text.of("problem_desk_has_link", root.resolve("Ben")));
            assertThat(root.resolve("Ada/desk.db")).hasBinaryContent(desk);
        }
    }

    @Test
    void norDoesAHardLink(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ben").close();
            newsroom.hire("Ada").close();
            byte[] desk = Files.readAllBytes(root.resolve("Ada/desk.db"));
            Files.createLink(root.resolve("Ben/desk.db.scratch-for-backup"), root.resolve("Ada/desk.db"));

            assertThatThrownBy(() -> JournalistStore.unlockFormer(
                            root.resolve("Ben"), "a wrong passphrase", new NewFormatsOnly()))
                    .hasMessageStartingWith(Text.of("problem_desk_has_link", root.resolve("Ben")));
            assertThat(root.resolve("Ada/desk.db")).hasBinaryContent(desk);
        }
    }

    @Test
    void aRecoveryNamesTheThreadsWhoseRepliesItLeavesOut(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.send(newsroom.newSource(), "unanswered");
            newsroom.sync(ada);
            newsroom.connect(ada).reply(source.thread().id(), "a question");
            newsroom.admin.removeJournalist("Ada");
            JournalistStore ben = newsroom.hire("Ben");

            var _ = newsroom.connect(ben).recover(ada);
            assertThat(FakeNewsroom.texts(ben)).containsExactlyInAnyOrder("tip", "unanswered");
            assertThat(ben.inbox().lackingRepliesOf(ada.inbox()))
                    .containsExactly(source.thread().id());
            assertThat(Text.of("desk_recovered")).doesNotContain("every message");
        }
    }

    @Test
    void aRecoveredThreadShowsThatAReplyIsMissing(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            newsroom.connect(ada).reply(source.thread().id(), "a question");
            newsroom.send(source, "the answer");
            newsroom.admin.removeJournalist("Ada");
            JournalistStore ben = newsroom.hire("Ben");

            var _ = newsroom.connect(ben).recover(ada);
            assertThat(Export.write(ben, source.thread().id(), Files.createDirectory(root.resolve("saved"))))
                    .anyMatch(letter -> letter.replyMissing() || letter.afterGap());
        }
    }

    @Test
    void soDoesThatOfAColleagueWhoWasAwayButNotForAStrangersReply(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            JournalistStore ben = newsroom.hire("Ben");
            SourceKeys answered = newsroom.newSource();
            SourceKeys other = newsroom.newSource();
            newsroom.send(answered, "tip");
            newsroom.send(other, "tip");
            newsroom.sync(ben);
            newsroom.connect(ben).reply(answered.thread().id(), "a question");
            var random = new SecureRandom();
            Seed stranger = Seed.generate(random);
            HostGroup hosts = newsroom.dial();
            var forged = new Letter(
                    other.thread(), JournalistId.of(stranger), 0, 1, hosts.dayForWriting(), "forged", List.of(), null);
            Upload.store(hosts, SealedLetter.reply(forged, stranger, hosts.directory(1), random), QUIET);
            removeBen(newsroom);

            newsroom.sync(ada);

            assertThat(Export.write(ada, answered.thread().id(), root.resolve("answered")))
                    .singleElement()
                    .matches(Export.Saved::replyMissing);
            assertThat(Export.write(ada, other.thread().id(), root.resolve("other")))
                    .noneMatch(Export.Saved::replyMissing);
        }
    }

    @Test
    void aRecoveryWhileAHostIsDownIsNotCalledComplete(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ben = newsroom.hire("Ben");
            JournalistStore ada = newsroom.hire("Ada");
            removeBen(newsroom);
            newsroom.stop(2);
            assertThat(newsroom.connect(ada).recover(ben)).isFalse();
        }
    }

    /** Host 1 goes back to a disk that knows of neither removal, while the host that was replaced comes back. */
    @Test
    void aRemovedHostCannotReleaseAProvisionalTipToThem(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ben = hireAdaAndBen(newsroom);
            newsroom.awaitCaughtUp();
            newsroom.stop(1);
            Disks.copy(newsroom.disk(1), root.resolve("old"));
            newsroom.start(1);
            newsroom.awaitCaughtUp();
            newsroom.stop(2);
            int successor = newsroom.replace(2, Leaving.LOST);
            removeBen(newsroom);
            newsroom.awaitCaughtUp();
            for (int host : List.of(1, 3, successor)) newsroom.stop(host);
            Disks.wipe(newsroom.disk(1));
            Disks.copy(root.resolve("old"), newsroom.disk(1));
            newsroom.start(1);
            newsroom.start(2);
            for (int host = 1; host <= 2; host++) newsroom.awaitState(host, Standing.State.CATCHING_UP);

            HostGroup hosts = newsroom.dial();
            var visit = new SourceSession(hosts, hosts.viewDirectory(1), newsroom.newSource());
            assertThatThrownBy(() -> visit.send("tip", List.of(), QUIET))
                    .hasMessageStartingWith(Text.of("problem_unchecked_roster"));
            visit.allowProvisional(true);
            assertThat(visit.send("tip", List.of(), QUIET).isConfirmed()).isFalse();

            var _ = catchThrowable(() -> newsroom.sync(ben));
            assertThat(FakeNewsroom.texts(ben)).isEmpty();
            var credential =
                    Credential.sign(ben.profile().key(), hosts.network().address(), hosts.newsroom());
            Patience patience = Patience.all(newsroom.network.timeouts.straggler());
            assertThat(hosts.client()
                            .read(
                                    Records.letters(),
                                    Encoding.bytesOf(credential::write),
                                    Cursor.START,
                                    _ -> true,
                                    patience)
                            .found())
                    .isEmpty();
        }
    }

    private static JournalistStore hireAdaAndBen(FakeNewsroom newsroom) throws Exception {
        newsroom.hire("Ada");
        return newsroom.hire("Ben");
    }

    private static void removeBen(FakeNewsroom newsroom) throws Problem {
        newsroom.admin.removeJournalist("Ben");
        newsroom.publish();
    }
}
