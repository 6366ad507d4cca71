package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.newsroom.admin.Administration;
import org.hollowmere.newsroom.admin.JournalistNames;
import org.hollowmere.newsroom.admin.RosterFile;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.RosterEntry;
import org.hollowmere.store.group.Leaving;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.group.Seats;
import org.hollowmere.store.platform.Days;
import org.hollowmere.testing.Disks;
import org.hollowmere.text.Problem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The administrator's folder. */
class AdministrationTest {
    private static final int TODAY = 20_000;
    private static final Journalist ADA = journalist("Ada");
    private static final Journalist BEN = journalist("Ben");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Zoë O'Berg ",
                " Zoë  O'Berg",
                "Zoe\u0308 O'Berg",
                "Zoë\u00A0O'Berg",
                "Zoë O\u2019Berg",
                "zoë o'berg",
                "\uFF3Aoë O'Berg\uFE0F"
            })
    void namesThatLookAlikeAreOneName(String variant, @TempDir Path root) throws Exception {
        String plain = "Zoë O'Berg";
        Administration admin = Administration.create(root, "The Courier", 2, 30, TODAY);
        for (List<String> names : List.of(List.of(plain, variant), List.of(variant, plain))) {
            admin.addJournalist(journalist(names.getFirst()));
            assertThatThrownBy(() -> admin.addJournalist(journalist(names.getLast())))
                    .hasMessageContaining("in the roster already");
            admin.removeJournalist("\uFEFF" + names.getLast() + "\r\n");
            assertThat(admin.roster().terms().journalists()).isEmpty();
        }
    }

    @Test
    void namesakesAreShownApartAndRemovedOneByOne(@TempDir Path root) throws Exception {
        Administration stick = Administration.create(root.resolve("stick"), "The Courier", 2, 30, TODAY);
        Administration spare = copy(root);
        Journalist other = journalist("Ada");
        stick.addJournalist(ADA);
        spare.addJournalist(other);
        Administration admin = merged(stick, spare);
        assertThatThrownBy(() -> admin.removeJournalist("Ada")).hasMessageContaining("More than one");

        admin.removeJournalist(JournalistNames.of(other, admin.roster().terms().journalists()));
        assertThat(admin.roster().terms().journalists()).containsExactly(ADA);
    }

    @Test
    void aRemovedDeskIsNeverAddedAgainButItsOwnersNewOneIs(@TempDir Path folder) throws Exception {
        Administration stick = Administration.create(folder, "The Courier", 2, 30, TODAY);
        stick.addJournalist(BEN);
        stick.removeJournalist("Ben");
        assertThatThrownBy(() -> stick.addJournalist(BEN)).hasMessageContaining("a removal is final");

        Journalist newDesk = journalist("Ben");
        stick.addJournalist(newDesk);
        assertThat(stick.roster().terms().journalists()).containsExactly(newDesk);
    }

    @Test
    void aRosterSignedByAComputerWhoseClockIsBehindIsNotPublished(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Administration behind = Administration.open(root.resolve("admin"), Days.of(newsroom.network.now()) - 35);
            behind.renew(35, 30);
            assertThatThrownBy(newsroom::publish).hasMessageContaining("not published");
            assertThat(newsroom.publishedRoster().terms().number()).isOne();
        }
    }

    @Test
    void oneThatForgetsALongerRetentionTooSoonIsNotPublishedUntilItIsRenewed(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            int today = Days.of(newsroom.network.now());
            newsroom.admin.renew(35, 7);
            newsroom.publish();
            Administration.open(root.resolve("admin"), today + 365).renew(35, 7);
            assertThatThrownBy(newsroom::publish).hasMessageContaining("The date was ahead");

            newsroom.admin.renew(35, 7);
            newsroom.publish();
            assertThat(newsroom.publishedRoster().oldestStoredDay(today)).isEqualTo(today - 30);
            assertThat(newsroom.publishedRoster().all(RosterEntry.Renewal.class))
                    .allMatch(each -> each.signedOn() == today);
        }
    }

    @Test
    void aChangeUnderTheRightDateMendsItToo(@TempDir Path root) throws Exception {
        Administration.create(root, "The Courier", 2, 30, TODAY).renew(35, 7);
        Administration.open(root, TODAY + 365).renew(35, 7);

        Administration mended = Administration.open(root, TODAY);
        mended.addHost();
        assertThat(mended.roster().oldestStoredDay(TODAY)).isEqualTo(TODAY - 30);
        assertThat(mended.roster().terms().expires()).isEqualTo(TODAY + 35);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4})
    void aNewsroomHasTwoOrThreeHosts(int hosts, @TempDir Path root) {
        assertThatThrownBy(() -> Administration.create(root.resolve("stick"), "The Courier", hosts, 30, TODAY))
                .hasMessageContaining("three hosts");
        assertThat(root).isEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(strings = {"roster", "host-1.key"})
    void noNewsroomIsMadeOverWhatIsLeftOfOne(String left, @TempDir Path root) throws Exception {
        Administration.create(root.resolve("stick"), "The Courier", 2, 30, TODAY);
        Path folder = Files.createDirectory(root.resolve("part"));
        Files.copy(root.resolve("stick").resolve(left), folder.resolve(left));

        assertThatThrownBy(() -> Administration.open(folder, TODAY)).hasMessageContaining("root.key is missing");
        assertThatThrownBy(() -> Administration.create(folder, "The Courier", 2, 30, TODAY))
                .hasMessageContaining("root.key is missing");
        assertThat(folder.resolve(left))
                .hasSameBinaryContentAs(root.resolve("stick").resolve(left));
    }

    @Test
    void aNewsroomThatWasLeftUnfinishedCanBeMadeAgain(@TempDir Path folder) throws Exception {
        Path obstacle = Files.createDirectories(folder.resolve("invitation.svg.draft/in the way"));
        assertThatThrownBy(() -> Administration.create(folder, "The Courier", 2, 30, TODAY))
                .hasMessageStartingWith("Cannot use");
        assertThat(folder.resolve("roster")).exists();
        Files.delete(obstacle);

        Administration.create(folder, "The Courier", 2, 30, TODAY);
        assertThat(numbers(Administration.open(folder, TODAY))).containsExactly(1, 2);
    }

    @Test
    void aHostKeepsItsNumberWhenItsFilesHaveLeftTheFolder(@TempDir Path folder) throws Exception {
        Administration stick = Administration.create(folder, "The Courier", 2, 30, TODAY);
        stick.addHost();
        stick.replaceHost("3", Leaving.RETIRED);
        try (var files = Files.newDirectoryStream(folder, "host-*")) {
            for (Path file : files) Files.delete(file);
        }

        stick = Administration.open(folder, TODAY);
        assertThat(numbers(stick)).containsExactly(1, 2, 4);
        assertThat(stick.replaceHost("2", Leaving.LOST)).isEqualTo(5);
        assertThat(numbers(stick)).containsExactly(1, 5, 4);
    }

    @Test
    void anAdoptedHostWhoseNumberIsTakenGetsNoOtherHostsNumber(@TempDir Path root) throws Exception {
        Administration stick = Administration.create(root.resolve("stick"), "The Courier", 3, 30, TODAY);
        Administration spare = copy(root);
        stick.replaceHost("1", Leaving.RETIRED);
        spare.replaceHost("2", Leaving.RETIRED);
        Administration both = merged(stick, spare);
        assertThat(both.file().seatings()).map(both.file()::label).containsExactly("4.1", "4.2", "3");
        assertThat(both.file().seatings())
                .map(it -> both.folder().describeKey(it, SeatKey::parse))
                .element(1)
                .isEqualTo("its key is kept elsewhere");

        assertThatThrownBy(() -> both.replaceHost("4", Leaving.RETIRED)).hasMessageContaining("no host 4");
        both.replaceHost("4.2", Leaving.RETIRED);
        assertThat(numbers(both)).containsExactly(4, 5, 3);
    }

    @Test
    void aFileOfBac96f4aStillOustsItsSeizedHostAndNoOther() throws Exception {
        Seats hosts = RosterFile.read(Path.of("src/test/resources/upgrade/bac96f4a/roster"))
                .hosts();
        assertThat(hosts.held().seatings()).map(Seating::number).containsExactly(4, 3);
        assertThat(hosts.waiting()).map(Seating::number).containsExactly(5);
    }

    @Test
    void anUnusedKeyIsInNoOtherAndCanBeCancelled(@TempDir Path folder) throws Exception {
        Administration stick = Administration.create(folder, "The Courier", 3, 30, TODAY);
        int unused = stick.replaceHost("2", Leaving.RETIRED);
        SeatKey next = SeatKey.parse(Files.readString(stick.folder().hostKey(stick.replaceHost("3", Leaving.SEIZED))));
        assertThat(next.view().seatings()).map(Seating::number).containsExactly(1, 2, 5);

        assertThat(stick.cancelReplacement("2")).isEqualTo(unused);
        assertThat(stick.folder().hostKey(unused)).doesNotExist();
        assertThat(numbers(Administration.open(folder, TODAY))).containsExactly(1, 2, 5);
    }

    @Test
    void aHostThatHasASuccessorIsNotReplacedOverItsHead(@TempDir Path folder) throws Exception {
        Administration stick = Administration.create(folder, "The Courier", 3, 30, TODAY);
        stick.replaceHost("2", Leaving.RETIRED);
        assertThatThrownBy(() -> stick.replaceHost("2", Leaving.SEIZED)).hasMessageContaining("successor, host 4");
        assertThat(stick.replaceHost("4", Leaving.SEIZED)).isEqualTo(5);
    }

    @Test
    void cancellingNeverMakesAHeldSeatLookVacant(@TempDir Path folder) throws Exception {
        Administration stick = Administration.create(folder, "The Courier", 3, 30, TODAY);
        stick.replaceHost("2", Leaving.RETIRED);
        // As a file of bac96f4a is read.
        new RosterFile(stick.roster(), stick.file().hosts().without(it -> it.number() == 2), Optional.empty(), 0)
                .write(stick.folder().roster());

        assertThatThrownBy(() -> Administration.open(folder, TODAY).cancelReplacement("4"))
                .hasMessageContaining("does not know which host");
    }

    @Test
    void aDamagedHostKeyIsReportedAndStopsNothing(@TempDir Path folder) throws Exception {
        Administration stick = Administration.create(folder, "The Courier", 2, 30, TODAY);
        Files.writeString(stick.folder().hostKey(2), "junk");
        stick.renew(35, 30);

        assertThat(stick.folder().describeKey(stick.file().seatings().get(1), SeatKey::parse))
                .contains("damaged");
        assertThat(stick.addHost()).isEqualTo(3);
    }

    @Test
    void noPageIsWrittenWithAnInvitationToARemovedHost(@TempDir Path folder) throws Exception {
        Administration stick = Administration.create(folder, "The Courier", 2, 30, TODAY);
        stick.replaceHost("1", Leaving.RETIRED);
        assertThatThrownBy(() -> stick.writePage(""))
                .isInstanceOfSatisfying(Problem.class, e -> assertThat(e.hint()).contains("newsroom invite"));

        String link = stick.invite(List.of()).link();
        stick.writePage("");
        assertThat(stick.folder().page()).content().contains(link);
    }

    @Test
    void theAdviceOnASixthHostMakesRoomForIt(@TempDir Path folder) throws Exception {
        Administration stick = Administration.create(folder, "The Courier", 3, 30, TODAY);
        assertThatThrownBy(stick::addHost).hasMessageContaining("replace-host");
        assertThat(stick.replaceHost("1", Leaving.RETIRED)).isEqualTo(4);
    }

    @Test
    void ofTwoCommandsAtOnceTheSecondIsRefused(@TempDir Path folder) throws Exception {
        Administration.create(folder, "The Courier", 3, 30, TODAY);
        Administration.edit(folder, TODAY, first -> {
            assertThatThrownBy(() -> Administration.edit(folder, TODAY, second -> second.addJournalist(BEN)))
                    .hasMessageContaining("Another command");
            first.addJournalist(ADA);
        });
        Administration.edit(folder, TODAY, second -> second.addJournalist(BEN));

        assertThat(Administration.open(folder, TODAY).roster().terms().journalists())
                .containsExactly(ADA, BEN);
    }

    private static List<Integer> numbers(Administration admin) {
        return admin.file().seatings().stream().map(Seating::number).toList();
    }

    /** The first, as after both have been published. */
    private static Administration merged(Administration first, Administration second) throws Exception {
        Seats seats = Seats.of(first.file().seats().merge(second.file().seats()));
        new RosterFile(first.roster().merge(second.roster()), seats, Optional.empty(), 0)
                .write(first.folder().roster());
        return Administration.open(first.folder().path(), TODAY);
    }

    private static Journalist journalist(String name) {
        return new Journalist(JournalistId.of(Seed.generate(new SecureRandom())), name);
    }

    private static Administration copy(Path root) throws Exception {
        Disks.copy(root.resolve("stick"), root.resolve("spare"));
        return Administration.open(root.resolve("spare"), TODAY);
    }
}
