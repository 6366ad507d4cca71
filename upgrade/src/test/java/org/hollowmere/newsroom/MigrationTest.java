package org.hollowmere.newsroom;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.FakeNewsroom.InMemory;
import org.hollowmere.newsroom.admin.Administration;
import org.hollowmere.newsroom.admin.RosterFile;
import org.hollowmere.newsroom.admin.RosterPublication;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.RosterEntry;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.host.NewsroomHost;
import org.hollowmere.newsroom.host.NewsroomPolicy;
import org.hollowmere.newsroom.journalist.Backup;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.node.store.FileFormat;
import org.hollowmere.store.FaultyDisk;
import org.hollowmere.store.Polling;
import org.hollowmere.store.disk.Importer;
import org.hollowmere.store.disk.Shelf;
import org.hollowmere.store.group.Leaving;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.platform.BootMemory;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.sql.Database;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;
import org.hollowmere.testing.Disks;
import org.hollowmere.text.Problem;
import org.hollowmere.upgrade.newsroom.NewsroomConverter;
import org.hollowmere.upgrade.newsroom.OldHostKey;
import org.hollowmere.upgrade.newsroom.OldRoster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Newsrooms that 179b17f6 made carry on. MakeData.java.txt, beside them, says what is in each. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class MigrationTest {
    private static final Path DATA = Path.of("src/test/resources/upgrade/179b17f6");

    @TempDir
    private Path root;

    private int day;

    @Test
    void aHostKeyOfAnotherVersionIsNotCalledTruncated() {
        String old = Encoding.armour("hollowmere:host-secret:", new byte[] {4, 0});
        assertThatThrownBy(() -> OldHostKey.parseAny(old)).hasMessageContaining("another version");
    }

    @Test
    void hostsDesksBackupsInvitationsAndPhrasesCarryOn() throws Exception {
        copy(2);
        assertThatThrownBy(() -> Administration.open(root.resolve("admin"), day))
                .hasMessageContaining("newsroom migrate");
        try (FakeNewsroom newsroom = migrate()) {
            newsroom.startAndImport(2);
            Polling.await(
                    "the advice", () -> newsroom.host(1).warnings().toString().contains("newsroom migrate"));
            assertThat(newsroom.publish().holders()).hasSize(2);
            newsroom.awaitCaughtUp();

            // No desk has been opened yet.
            SourceKeys source = source(newsroom);
            assertThat(newsroom.replies(source)).containsExactly("Ada: reply");
            newsroom.confirm(source, "new");
            Backup.restore(root.resolve("Ada.backup"), root.resolve("restored"));
            for (String name : List.of("Ada", "Ben", "restored")) {
                JournalistStore desk = newsroom.unlock(root.resolve(name));
                assertThat(newsroom.sync(desk)).noneMatch(FakeNewsroom::warnsOfLoss);
                assertThat(texts(desk, source)).as(name).containsExactly("fetched", "reply", "unfetched", "new");
                assertThat(ledger(desk, source))
                        .isEqualTo(InMemory.random("ledger", 270_000).bytes());
                if (name.equals("Ben")) assertThat(FakeNewsroom.texts(desk)).doesNotContain("deleted");
            }
            JournalistStore carl = newsroom.unlock(root.resolve("Carl"));
            assertThatThrownBy(() -> newsroom.sync(carl)).isInstanceOf(Problem.class);
            assertThatOnlyAnEmptyOldDatabaseIsLeft(newsroom.disk(2));

            newsroom.start(newsroom.admin.addHost());
            newsroom.awaitCaughtUp();
            assertThat(newsroom.itemsAt(3)).hasSameSizeAs(newsroom.itemsAt(2));
        }
    }

    /** MakeFormat1.java.txt tells their story: each was left with a reply and a deletion that no host had taken. */
    @ParameterizedTest
    @ValueSource(strings = {"7894c4fb", "ecfcc2d8"})
    void soDoThoseOfTheTwoReleasesBefore(String commit) throws Exception {
        copy(DATA.resolveSibling(commit));
        try (FakeNewsroom newsroom = migrate()) {
            newsroom.startAndImport(2);
            assertThat(newsroom.publish().holders()).hasSize(2);
            newsroom.awaitCaughtUp();
            SourceKeys answered = source(newsroom, "phrase-answered");
            newsroom.confirm(answered, "third");

            JournalistStore ada = newsroom.unlock(root.resolve("Ada"));
            assertThat(ada.thread(answered.thread().id().name()).labels().draft())
                    .isEqualTo("a draft");
            assertThat(newsroom.sync(ada)).isEmpty();
            assertThat(newsroom.replies(answered)).containsExactly("Ada: a reply", "Ada: kept");
            assertThat(newsroom.visit(source(newsroom, "phrase-deleted")).read().tipsStored())
                    .isZero();

            Backup.restore(root.resolve("backup"), root.resolve("restored"));
            SourceKeys unfetched = source(newsroom, "phrase-unfetched");
            JournalistStore restored = newsroom.unlock(root.resolve("restored"));
            for (JournalistStore desk : List.of(ada, newsroom.unlock(root.resolve("Ben")), restored)) {
                var texts = new ArrayList<>(List.of("first", "a reply", "second", "kept", "third", "nobody has this"));
                // The backup is from before that deletion.
                if (desk.equals(restored)) texts.add("junk");
                assertThat(newsroom.sync(desk)).noneMatch(FakeNewsroom::warnsOfLoss);
                assertThat(FakeNewsroom.texts(desk)).containsExactlyInAnyOrderElementsOf(texts);
                assertThat(FakeNewsroom.attachment(desk, answered))
                        .isEqualTo(InMemory.random("ledger", 1000).bytes());
                assertThat(FakeNewsroom.attachment(desk, unfetched))
                        .isEqualTo(InMemory.random("scan", 2000).bytes());
            }
        }
    }

    @Test
    void aRetentionThatIsShortenedOnTheWayHidesNoStoredMail() throws Exception {
        copy(2);
        try (FakeNewsroom newsroom = migrate()) {
            newsroom.admin.renew(35, 3);
            newsroom.startAndImport(2);
            newsroom.publish();
            newsroom.network.daysAhead = day + 20 - Days.of(System.currentTimeMillis());
            assertThat(newsroom.replies(source(newsroom))).containsExactly("Ada: reply");
        }
    }

    @Test
    void aRosterThatIsOutOfDateIsNotTakenForALoss() throws Exception {
        copy(2);
        day += 40;
        try (FakeNewsroom newsroom = migrate()) {
            newsroom.startAndImport(2);
            assertThat(newsroom.publish().holders()).hasSize(2);
            JournalistStore ada = newsroom.unlock(root.resolve("Ada"));
            assertThat(newsroom.sync(ada)).noneMatch(FakeNewsroom::warnsOfLoss);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("fetched", "reply", "unfetched");
        }
    }

    @Test
    void anOnlyHostIsGivenASecond() throws Exception {
        copy(1);
        try (FakeNewsroom newsroom = migrate()) {
            newsroom.startAndImport(2);
            assertThat(newsroom.publish().holders()).hasSize(2);
            assertThatAdaHasEverything(newsroom, 1000);
        }
    }

    @Test
    void norIfItsDiskIsEmptyAndItsKeyIsFromWhenItWasAlone() throws Exception {
        copy(1);
        try (FakeNewsroom newsroom = migrate()) {
            newsroom.startAndImport(2);
            newsroom.publish();
            newsroom.stop(2);
            newsroom.loseDisk(1);
            assertThatThrownBy(() -> newsroom.visit(newsroom.newSource())).isInstanceOf(Problem.class);
            assertThat(newsroom.host(1).warnings().toString()).doesNotContain("Switch it off");

            newsroom.start(2);
            newsroom.awaitState(1, Standing.State.SERVING);
            newsroom.sync(newsroom.unlock(root.resolve("Ada")));
            assertThat(newsroom.replies(source(newsroom))).containsExactly("Ada: reply");
        }
    }

    @Test
    void aFourthAndFifthHostAreDrained() throws Exception {
        copy(5);
        // The last tip is then only on those two.
        for (int host = 2; host <= 3; host++) {
            Files.move(root.resolve("host-" + host), root.resolve("swap"));
            Files.move(root.resolve("host-" + (host + 2)), root.resolve("host-" + host));
            Files.move(root.resolve("swap"), root.resolve("host-" + (host + 2)));
        }
        try (FakeNewsroom newsroom = migrate()) {
            newsroom.startAndImport(5);
            assertThat(newsroom.publish().holders()).hasSize(3);
            for (int host : List.of(4, 5)) {
                Polling.await(
                        "draining",
                        () -> newsroom.host(host).warnings().toString().contains("Switch it off"));
                newsroom.stop(host);
            }
            assertThatAdaHasEverything(newsroom, 1000);
        }
    }

    @Test
    void aHostThatIsGoneIsReplacedOnTheWay() throws Exception {
        copy(2);
        try (FakeNewsroom newsroom = migrate()) {
            newsroom.start(2);
            newsroom.awaitImports();
            assertThatThrownBy(newsroom::publish).hasMessageContaining("1 of the 2 hosts did not answer");

            newsroom.replace(1, Leaving.RETIRED);
            assertThat(newsroom.publish().holders()).hasSize(2);
            assertThatAdaHasEverything(newsroom, 270_000);
        }
    }

    @Test
    void hostsThatHaveLostTheirDisksOnTheWayAreNotTakenForNew() throws Exception {
        copy(2);
        try (FakeNewsroom newsroom = migrate()) {
            for (int host = 1; host <= 2; host++) newsroom.loseDisk(host);
            assertThatThrownBy(newsroom::publish).hasMessageContaining("--accept-loss");

            newsroom.acceptLoss();
            assertThat(newsroom.sync(newsroom.unlock(root.resolve("Ada")))).anyMatch(FakeNewsroom::warnsOfLoss);
        }
    }

    @Test
    void aRemovalOutlastsACopyThatOutnumberedItUnderVersion2() throws Exception {
        copy(2);
        Disks.wipe(root.resolve("admin"));
        Disks.copy(root.resolve("spare"), root.resolve("admin"));
        // As an earlier program signed it: higher than the hosts' roster, still with Carl, and with no list of changes.
        outnumberWithVersion2(root.resolve("admin"), 9);
        try (FakeNewsroom newsroom = migrate()) {
            assertThat(newsroom.admin.roster().terms().journalists()).hasSize(3);
            newsroom.startAndImport(2);
            assertThatThrownBy(newsroom::publish).hasMessageContaining("is not the one that was migrated");
            assertThat(newsroom.recordsAt(1, NewsroomRecord.Kind.ROSTER_ENTRY)).isEmpty();

            Administration.migrate(
                    root.resolve("admin"),
                    Optional.of(root.resolve("admin/roster-of-hosts")),
                    day,
                    new NewsroomConverter());
            newsroom.publish();
            assertThat(newsroom.publishedJournalists()).containsExactly("Ada", "Ben");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void migratingTheHostsRosterKeepsASeizedHostOut(boolean hasAnotherSeatThere) throws Exception {
        copy(2);
        Path folder = root.resolve("admin");
        Path ofHosts = Files.copy(folder.resolve("roster"), root.resolve("roster-of-hosts"));
        Address first = OldHostKey.parseAny(Files.readString(folder.resolve("host-1.key")))
                .address();
        Address seized = OldHostKey.parseAny(Files.readString(folder.resolve("host-2.key")))
                .address();
        outnumberWithVersion2(folder, 9, hasAnotherSeatThere ? List.of(seized) : List.of(first, seized));
        Administration admin = Administration.migrate(folder, Optional.empty(), day, new NewsroomConverter());
        int successor = admin.replaceHost("2", Leaving.SEIZED);

        for (int times = 0; times < 2; times++) {
            RosterFile file = Administration.migrate(folder, Optional.of(ofHosts), day, new NewsroomConverter())
                    .file();

            assertThat(file.hosts().held().hosts()).hasSize(2).contains(first).doesNotContain(seized);
            assertThat(file.seats()).isEqualTo(file.hosts().held());
            assertThat(file.seats().formers()).isEmpty();
            assertThat(file.newcomer()).isEqualTo(hasAnotherSeatThere ? successor + 1 : successor);
        }
    }

    @Test
    void norThroughAHigherRosterThatAnEarlierProgramSigned() throws Exception {
        copy(2);
        outnumberWithVersion2(root.resolve("spare"), 9);
        try (FakeNewsroom newsroom = migrate()) {
            newsroom.startAndImport(2);
            newsroom.publish();
            Administration spare =
                    Administration.migrate(root.resolve("spare"), Optional.empty(), day, new NewsroomConverter());
            assertThatThrownBy(() -> RosterPublication.publish(
                            spare.folder().roster(),
                            newsroom.network.join(),
                            RosterPublication.Options.NONE,
                            new NewsroomConverter()))
                    .hasMessageContaining("Another copy of the folder has been migrated");

            // Even if a hostile host gets hold of the spare's entries.
            assertThat(newsroom.publishedRoster().merge(spare.roster()).terms().journalists())
                    .map(Journalist::name)
                    .containsExactly("Ada", "Ben");
            assertThat(newsroom.publishedJournalists()).containsExactly("Ada", "Ben");
        }
    }

    @Test
    void anOldCopyThatIsMigratedLaterSeatsNoHostThatWasRemoved() throws Exception {
        copy(2);
        // The copy has another second host, with a number that would win.
        Path folder = root.resolve("spare");
        Address first = OldHostKey.parseAny(Files.readString(folder.resolve("host-1.key")))
                .address();
        Address removed = Seed.generate(new SplittableRandom(1)).address(Suite.crypto());
        Files.write(folder.resolve("host-7.pub"), removed.reveal());
        outnumberWithVersion2(
                folder,
                9,
                List.of(
                        first,
                        removed,
                        OldHostKey.parseAny(Files.readString(folder.resolve("host-2.key")))
                                .address()));
        try (FakeNewsroom newsroom = migrate()) {
            newsroom.startAndImport(2);
            newsroom.publish();
            newsroom.start(newsroom.admin.addHost());
            newsroom.awaitCaughtUp();
            Administration spare = Administration.migrate(folder, Optional.empty(), day, new NewsroomConverter());
            int successor = spare.replaceHost("1", Leaving.SEIZED);

            assertThatThrownBy(() -> RosterPublication.publish(
                            spare.folder().roster(),
                            newsroom.network.join(),
                            RosterPublication.Options.NONE,
                            new NewsroomConverter()))
                    .isInstanceOf(Problem.class);
            assertThat(SeatKey.parse(Files.readString(spare.folder().hostKey(successor)))
                            .view()
                            .hosts())
                    .doesNotContain(removed);

            Files.copy(folder.resolve("roster.old"), folder.resolve("roster"), StandardCopyOption.REPLACE_EXISTING);
            Administration.migrate(folder, Optional.empty(), day, new NewsroomConverter());
            assertThatThrownBy(() -> RosterPublication.publish(
                            spare.folder().roster(),
                            newsroom.network.join(),
                            RosterPublication.Options.NONE,
                            new NewsroomConverter()))
                    .hasMessageContaining("Another copy of the folder has been migrated");
            for (int host = 1; host <= 3; host++)
                assertThat(newsroom.host(host).store().standing().view().hosts())
                        .isEqualTo(newsroom.admin.file().seats().hosts());
        }
    }

    @Test
    void aFolderIsMigratedOnceHoweverOftenThatIsCutShort() throws Exception {
        copy(2);
        Path folder = root.resolve("admin");
        for (String step : List.of("roster.old", "roster")) {
            Path obstacle = Files.createDirectories(folder.resolve(step + ".draft/in the way"));
            assertThatThrownBy(() -> Administration.migrate(folder, Optional.empty(), day, new NewsroomConverter()))
                    .isInstanceOf(Problem.class);
            assertThat(folder.resolve("roster")).hasSameBinaryContentAs(DATA.resolve("hosts-2/admin/roster"));
            Files.delete(obstacle);
        }
        Roster roster = Administration.migrate(folder, Optional.empty(), day, new NewsroomConverter())
                .roster();
        assertThat(roster.all(RosterEntry.Dismissal.class))
                .map(each -> each.journalist().name())
                .containsExactly("Carl");
        assertThatThrownBy(() -> Administration.migrate(folder, Optional.empty(), day, new NewsroomConverter()))
                .hasMessageContaining("migrated already");
    }

    /** The folder is copied before each operation that makes something durable, and each copy is imported anew. */
    @Test
    void anImportSurvivesAKillAtEveryStep() throws Exception {
        copy(2);
        SeatKey key = OldHostKey.parseAny(Files.readString(root.resolve("admin/host-2.key")));
        Path folder = root.resolve("host-2");
        var copies = new ArrayList<Path>();
        Set<String> whole = FaultyDisk.watching(
                () -> {
                    copies.add(root.resolve("killed-" + copies.size()));
                    Disks.copy(folder, copies.getLast());
                    return true;
                },
                () -> importAll(folder, key));

        assertThat(whole).hasSizeGreaterThan(4).anyMatch(holding -> holding.endsWith("2 chunks"));
        assertThat(copies).hasSizeGreaterThan(5);
        for (Path killed : copies)
            assertThat(importAll(killed, key)).as(killed.toString()).isEqualTo(whole);
    }

    @Test
    void aDamagedDatabaseCostsOnlyWhatTheDamageHasTouched() throws Exception {
        copy(2);
        SeatKey key = OldHostKey.parseAny(Files.readString(root.resolve("admin/host-2.key")));
        Path damaged = root.resolve("damaged");
        Disks.copy(root.resolve("host-2"), damaged);
        try (var database = DriverManager.getConnection("jdbc:sqlite:" + damaged.resolve("host.db"));
                var statement = database.createStatement()) {
            statement.execute("UPDATE items SET proof = proof + 1, expires = 0, chunks = 0");
            statement.execute(
                    "DELETE FROM items WHERE rowid = (SELECT max(rowid) FROM items WHERE kind = 0 AND tombstone IS NULL)");
        }
        assertThat(importAll(damaged, key)).isEqualTo(importAll(root.resolve("host-2"), key));
    }

    @Test
    void theKeyOfAnotherNewsroomImportsAndErasesNothing() throws Exception {
        copy(2);
        SeatKey other = OldHostKey.parseAny(Files.readString(DATA.resolve("hosts-1/admin/host-1.key")));
        assertThatThrownBy(() -> new NewsroomHost(
                        root.resolve("host-2"), other, 1L << 30, new NewsroomConverter(), BootMemory.NONE))
                .hasMessageContaining("this host key");
        assertThat(root.resolve("host-2/host.db")).hasSameBinaryContentAs(DATA.resolve("hosts-2/host-2/host.db"));
        assertThat(Shelf.fileIn(root.resolve("host-2"))).doesNotExist();
    }

    @Test
    void rostersAndHostKeysOfEveryVersionAreRead() throws Exception {
        var vectors = new HashMap<String, String>();
        for (String line : Files.readAllLines(DATA.resolve("vectors.txt")))
            vectors.put(line.substring(0, line.indexOf(" = ")), line.substring(line.indexOf(" = ") + 3));
        Invitation invitation = Invitation.parse(requireNonNull(vectors.get("invitation")));
        Address third = OldHostKey.parseAny(requireNonNull(vectors.get("key of host 3")))
                .address();
        assertThat(OldHostKey.parseAny(requireNonNull(vectors.get("key of host 1")))
                        .address())
                .isEqualTo(invitation.hosts().getFirst());
        var versions = new ArrayList<Byte>();
        for (String name : List.of("roster", "roster 2", "roster 5")) {
            byte[] bytes = HexFormat.of().parseHex(requireNonNull(vectors.get(name)));
            OldRoster roster = Encoding.whole(bytes, OldRoster::read);
            versions.add(bytes[0]);
            assertThat(roster.terms().journalists()).map(Journalist::name).containsExactly("Ada", "Ben");
            assertThat(roster.hosts()).containsAll(invitation.hosts());
            assertThat(roster.hosts().contains(third)).isEqualTo(!name.equals("roster"));
        }
        versions.add(Files.readAllBytes(DATA.resolve("hosts-2/admin/roster"))[0]);
        assertThat(versions).map(Byte::intValue).containsExactlyInAnyOrder(2, 3, 4, 5);
    }

    private void copy(int hosts) throws IOException {
        copy(DATA.resolve("hosts-" + hosts));
    }

    private void copy(Path made) throws IOException {
        Disks.copy(made, root);
        day = Integer.parseInt(Files.readString(root.resolve("day")).strip());
    }

    private FakeNewsroom migrate() throws Problem {
        return OldNewsroom.migrated(root, day);
    }

    private SourceKeys source(FakeNewsroom newsroom) throws Exception {
        return source(newsroom, "phrase");
    }

    private SourceKeys source(FakeNewsroom newsroom, String file) throws Exception {
        return OldNewsroom.source(newsroom, root.resolve(file));
    }

    private void assertThatAdaHasEverything(FakeNewsroom newsroom, int ledgerBytes) throws Exception {
        newsroom.awaitCaughtUp();
        JournalistStore ada = newsroom.unlock(root.resolve("Ada"));
        SourceKeys source = source(newsroom);
        assertThat(newsroom.sync(ada)).isEmpty();
        assertThat(FakeNewsroom.texts(ada)).containsExactly("fetched", "reply", "unfetched");
        assertThat(ledger(ada, source))
                .isEqualTo(InMemory.random("ledger", ledgerBytes).bytes());
    }

    private static List<String> texts(JournalistStore desk, SourceKeys source) throws IOException {
        return desk.inbox().letters(source.thread().id()).stream()
                .map(stored -> stored.letter().text())
                .toList();
    }

    private static byte[] ledger(JournalistStore desk, SourceKeys source) throws IOException {
        var bytes = new ByteArrayOutputStream();
        desk.attachments()
                .copy(desk.inbox().letters(source.thread().id()).get(2).letter(), 0, bytes);
        return bytes.toByteArray();
    }

    /** What the store holds afterwards, each record verified as another host would, and the host's answer to `publish`. */
    private static Set<String> importAll(Path folder, SeatKey key) throws Exception {
        var policy = new NewsroomPolicy(key, 1L << 30, () -> {});
        var old = new NewsroomConverter()
                .openHost(folder, NewsroomId.of(key.view().group()));
        var contents = new HashSet<String>();
        try (var shelf = new Shelf(folder, key.view().group(), key.address(), policy, 1L << 30, () -> {})) {
            old.importMail(new Importer(shelf));
            for (Listed line : shelf.read(disk -> disk.list(Selection.EVERYTHING, 0, 1000))) {
                policy.verifyCopy(shelf.read(disk -> disk.get(line.id())).orElseThrow());
                contents.add(Encoding.hex(line.id()) + " " + line.version() + ", "
                        + shelf.read(disk -> disk.holding(line.id())).chunks() + " chunks");
            }
        }
        contents.add(HexFormat.of().formatHex(old.answer(new byte[] {0}, false).orElseThrow()));
        assertThatOnlyAnEmptyOldDatabaseIsLeft(folder);
        assertThat(Disks.files(folder)).noneMatch(file -> file.startsWith(folder.resolve("files")));
        return contents;
    }

    /** 179b17f6 opens it as version 5, and must refuse it. */
    private static void assertThatOnlyAnEmptyOldDatabaseIsLeft(Path folder) throws IOException {
        Path left = folder.resolve("host.db");
        assertThat(Disks.files(folder))
                .filteredOn(file -> file.toString().contains("host.db"))
                .containsExactly(left);
        assertThat(left).hasSize(FakeNewsroom.EMPTY_DATABASE_BYTES);
        assertThatThrownBy(() -> Database.open(left, 5, List.of())).isInstanceOf(Database.OtherVersion.class);
    }

    private static void outnumberWithVersion2(Path folder, int number) throws Exception {
        outnumberWithVersion2(
                folder,
                number,
                OldRoster.read(new WireReader(Files.readAllBytes(folder.resolve("roster"))))
                        .hosts());
    }

    private static void outnumberWithVersion2(Path folder, int number, List<Address> hosts) throws Exception {
        OldRoster last = OldRoster.read(new WireReader(Files.readAllBytes(folder.resolve("roster"))));
        var terms = new WireWriter()
                .u32(number)
                .u32(last.terms().expires())
                .u8(last.terms().retentionDays())
                .u8(0)
                .u32(0);
        Encoding.writeText(terms, last.terms().name());
        Encoding.writeIds(terms, hosts);
        Encoding.writeList(
                terms,
                last.terms().journalists(),
                (each, out) -> Encoding.writeText(out.bytes(each.id().reveal()), each.name()));
        var root = new Seed(FileFormat.ROOT_KEY.unwrap(Files.readAllBytes(folder.resolve("root.key"))));
        byte[] signature = Suite.sign(root, "roster", last.newsroom().reveal(), terms.toBytes());
        Files.write(
                folder.resolve("roster"),
                new WireWriter()
                        .u8(2)
                        .bytes(last.newsroom().reveal())
                        .blob(terms.toBytes())
                        .bytes(signature)
                        .toBytes());
    }
}
