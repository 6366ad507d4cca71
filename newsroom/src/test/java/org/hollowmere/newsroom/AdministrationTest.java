package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.newsroom.admin.Administration;
import org.hollowmere.newsroom.admin.JournalistNames;
import org.hollowmere.newsroom.admin.Publication;
import org.hollowmere.newsroom.admin.RosterHistory;
import org.hollowmere.newsroom.admin.Waiver;
import org.hollowmere.newsroom.format.Changes;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.node.store.FileFormat;
import org.hollowmere.store.FakeTransports;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.testing.Disks;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
        List<Journalist> both = List.of(ADA, journalist("Ada "));
        Administration admin = upgraded(root, List.of(both));
        assertThatThrownBy(() -> admin.removeJournalist("Ada")).hasMessageContaining("More than one");

        admin.removeJournalist(JournalistNames.of(both.getLast(), both));
        assertThat(admin.roster().terms().journalists()).containsExactly(ADA);
    }

    @Test
    void aRosterSignedByAComputerWhoseClockIsBehindIsNotPublished(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Administration behind = Administration.open(root.resolve("admin"), Days.of(newsroom.network.now()) - 35);
            behind.renew(35, 30);
            assertThatThrownBy(() -> Publication.give(behind.roster(), newsroom.dial()))
                    .hasMessageContaining("not published");
            assertThat(newsroom.dial().directory(0).roster().terms().number()).isOne();
        }
    }

    @Test
    void oneThatForgetsALongerRetentionTooSoonIsNotPublishedUntilItIsRenewed(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            int today = Days.of(newsroom.network.now());
            newsroom.admin.renew(35, 7);
            newsroom.publish();
            Administration ahead = Administration.open(root.resolve("admin"), today + 365);
            ahead.renew(35, 7);
            assertThatThrownBy(new Publication(ahead.history(), newsroom.network.join(), Waiver.NONE, _ -> "")::run)
                    .hasMessageContaining("The date was ahead");

            Administration mended = Administration.open(root.resolve("admin"), today);
            mended.renew(35, 7);
            var _ = new Publication(mended.history(), newsroom.network.join(), Waiver.NONE, _ -> "").run();
            assertThat(newsroom.dial().directory(0).roster().oldestStoredDay(today))
                    .isEqualTo(today - 30);
        }
    }

    @Test
    void aChangeUnderTheRightDateMendsItToo(@TempDir Path root) throws Exception {
        Administration.create(root, "The Courier", 2, 30, TODAY).renew(35, 7);
        Administration.open(root, TODAY + 365).renew(35, 7);

        Administration mended = Administration.open(root, TODAY);
        mended.addHost();
        assertThat(mended.roster().oldestStoredDay(TODAY)).isEqualTo(TODAY - 30);
    }

    @Test
    void norIsItPublishedAsAStepUntilItIsSignedAgain(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 4)) {
            int today = Days.of(newsroom.network.now());
            newsroom.admin.renew(35, 7);
            newsroom.publish();
            newsroom.awaitCaughtUp();
            Administration ahead = Administration.open(root.resolve("admin"), today + 365);
            ahead.renew(35, 7);
            ahead.removeHost(1);
            ahead.removeHost(2);
            Administration mended = Administration.open(root.resolve("admin"), today);
            mended.renew(35, 7);

            var inUse = new ArrayList<Roster>();
            Publication.Conflict save = theirs -> String.valueOf(inUse.add(theirs));
            assertThatThrownBy(new Publication(mended.history(), newsroom.network.join(), Waiver.NONE, save)::run)
                    .hasMessageContaining("The date was ahead");
            assertThat(newsroom.dial().directory(0).roster().oldestStoredDay(today))
                    .isEqualTo(today - 30);

            var _ = mended.adopt(inUse.getFirst());
            assertThat(new Publication(mended.history(), newsroom.network.join(), Waiver.NONE, save).run())
                    .hasSize(2);
            assertThat(mended.history().newestFirst()).allMatch(step -> step.oldestStoredDay(today) == today - 30);
        }
    }

    @Test
    void adoptedHostsKeepTheNumbersThatTheOtherCopyGaveThem(@TempDir Path root) throws Exception {
        Administration stick = Administration.create(root.resolve("stick"), "The Courier", 3, 30, TODAY);
        Administration spare = copy(root);
        for (int old = 2; old <= 4; old++) {
            stick.addHost();
            stick.removeHost(old);
        }
        spare.adopt(stick.roster());

        assertThat(spare.hosts()).containsOnlyKeys(1, 5, 6).isEqualTo(stick.hosts());
        assertThat(spare.addHost()).isEqualTo(7);
    }

    @Test
    void anAdoptedHostWhoseNumberIsTakenGetsNoOtherHostsNumber(@TempDir Path root) throws Exception {
        Administration stick = Administration.create(root.resolve("stick"), "The Courier", 1, 30, TODAY);
        Administration spare = copy(root);
        spare.addHost();
        stick.addHost();
        stick.addHost();
        spare.adopt(stick.roster());

        assertThat(spare.hosts())
                .containsOnlyKeys(1, 2, 3, 101)
                .containsEntry(3, stick.hosts().get(3))
                .containsEntry(101, stick.hosts().get(2));

        Files.copy(stick.hostFile(2), spare.hostFile(4));
        assertThat(spare.hosts()).containsOnlyKeys(1, 2, 3, 4);
    }

    @Test
    void adoptedHostsKeepTheirNumbersAfterAnAdditionWasCutShort(@TempDir Path root) throws Exception {
        Administration stick = Administration.create(root.resolve("stick"), "The Courier", 1, 30, TODAY);
        Administration spare = copy(root);
        stick.addHost();
        spare.history().write(stick.rosterFile()); // The key was written, and the roster was not.
        stick = Administration.open(root.resolve("stick"), TODAY);
        stick.addHost();
        stick.addHost();
        spare.adopt(stick.roster());

        assertThat(spare.hosts()).containsOnlyKeys(1, 3, 4).isEqualTo(stick.hosts());
    }

    @Test
    void andAfterEachCopyHasAdoptedTheOthersHosts(@TempDir Path root) throws Exception {
        Administration stick = Administration.create(root.resolve("stick"), "The Courier", 1, 30, TODAY);
        Administration spare = copy(root);
        spare.addHost();
        stick.addHost();
        stick.addHost();
        stick.adopt(spare.roster());
        int last = stick.addHost();
        spare.adopt(stick.roster());

        assertThat(spare.hosts())
                .containsEntry(3, stick.hosts().get(3))
                .containsOnlyKeys(1, 2, 3, 101, last)
                .containsEntry(last, stick.hosts().get(last));
    }

    @Test
    void aNumberThatAnEarlierProgramGaveAnAdoptedHostIsNotBelieved(@TempDir Path folder) throws Exception {
        Administration spare = Administration.create(folder, "The Courier", 2, 30, TODAY);
        Address host = spare.roster().terms().hosts().getLast();
        Files.delete(spare.hostFile(2));
        Files.write(folder.resolve("host-3.address"), host.reveal());

        assertThatThrownBy(() -> spare.removeHost(3)).hasMessageContaining("no host 3");
        assertThat(spare.hosts()).containsEntry(198, host);
        assertThat(spare.describeHost(198)).contains("not known here");
        assertThat(spare.addHost()).isEqualTo(201);
    }

    /** `publish` refuses a roster that removes two. */
    @Test
    void adoptRemovesOneAtATimeTheFirstHostsThatVersion2Removed(@TempDir Path folder) throws Exception {
        Roster first =
                Administration.create(folder, "The Courier", 3, 30, TODAY).roster();
        Administration stick = Administration.open(folder, TODAY);
        Roster removal = ofVersion2(folder, 3, first.terms().hosts().subList(0, 1));
        new RosterHistory(List.of(removal, first), List.of()).write(stick.rosterFile());
        stick = Administration.open(folder, TODAY);
        stick.adopt(first);

        assertThat(stick.history().newestFirst().stream()
                        .map(roster -> roster.terms().hosts().size())
                        .distinct())
                .containsExactly(1, 2, 3);
    }

    @Test
    void adoptRemovesAFirstHostThatVersion2RemovedButNoneThatItAdded(@TempDir Path folder) throws Exception {
        Administration spare = Administration.create(folder, "The Courier", 2, 30, TODAY);
        Roster first = spare.roster();
        spare.addHost();
        List<Address> hosts = spare.roster().terms().hosts();
        new RosterHistory(List.of(ofVersion2(folder, 2, hosts), first), List.of()).write(spare.rosterFile());
        Roster stick = ofVersion2(folder, 3, hosts.subList(0, 1));
        spare = Administration.open(folder, TODAY);
        for (int renewals = 0; renewals < 2; renewals++) spare.renew(35, 30);
        spare.adopt(spare.roster().merge(stick));

        assertThat(spare.hosts()).containsOnlyKeys(1, 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"roster", "host-2.key"})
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
        assertThat(Administration.open(folder, TODAY).hosts()).containsOnlyKeys(1, 2);
    }

    @Test
    void aHostKeepsItsNumberWhenItsFilesHaveLeftTheFolder(@TempDir Path folder) throws Exception {
        Administration stick = Administration.create(folder, "The Courier", 2, 30, TODAY);
        stick.addHost();
        stick.addHost();
        stick.removeHost(4);
        var hosts = stick.hosts();
        try (var files = Files.newDirectoryStream(folder, "host-*")) {
            for (Path file : files) Files.delete(file);
        }

        assertThat(stick.hosts()).isEqualTo(hosts);
        assertThat(stick.addHost()).isEqualTo(5);
        stick.removeHost(2);
        assertThat(stick.roster().terms().hosts()).hasSize(3).doesNotContain(hosts.get(2));
    }

    @Test
    void andWhenItsKeyLeavesAfterTheFirstRosterIsForgotten(@TempDir Path root) throws Exception {
        Administration stick = Administration.create(root.resolve("stick"), "The Courier", 2, 30, TODAY);
        Administration spare = copy(root);
        stick.renew(35, 30);
        spare.adopt(stick.roster());
        Files.delete(spare.hostFile(2));

        assertThat(spare.hosts()).isEqualTo(stick.hosts());
        assertThat(spare.addHost()).isEqualTo(3);
    }

    @Test
    void aHostOfWhichOnlyTheRosterKnowsCanBeRemoved(@TempDir Path folder) throws Exception {
        Administration stick = Administration.create(folder, "The Courier", 3, 30, TODAY);
        List<Address> hosts = stick.roster().terms().hosts();
        RosterHistory.of(ofVersion2(folder, 2, hosts)).write(stick.rosterFile());
        Files.delete(stick.hostFile(2));
        Files.delete(stick.hostFile(3));
        stick = Administration.open(folder, TODAY);

        assertThat(stick.hosts()).containsOnlyKeys(1, 101, 102);
        stick.removeHost(101);
        assertThat(stick.hosts()).containsOnlyKeys(1, 102).containsEntry(102, hosts.getLast());
        assertThat(stick.addHost()).isEqualTo(201);
    }

    @Test
    void aDamagedHostKeyIsReportedAndStopsNothing(@TempDir Path folder) throws Exception {
        Administration stick = Administration.create(folder, "The Courier", 2, 30, TODAY);
        Files.writeString(stick.hostFile(2), "junk");
        stick.renew(35, 30);

        assertThat(stick.hosts()).containsOnlyKeys(1, 2);
        assertThat(stick.describeHost(2)).contains("damaged");
        assertThat(stick.addHost()).isEqualTo(3);
    }

    @Test
    void aRemovalOutlastsACopyThatOutnumberedItUnderVersion2(@TempDir Path folder) throws Exception {
        Administration spare = upgraded(folder, List.of(List.of(BEN), List.of(ADA, BEN), List.of(ADA, BEN)));
        spare.renew(35, 30);
        Roster removal = ofVersion2(folder, 3, spare.roster().terms().hosts(), List.of(ADA));
        Roster merged = spare.roster().merge(removal);
        assertThat(merged.terms().journalists()).containsExactly(ADA);

        spare.adopt(merged);
        spare.addJournalist(BEN);
        assertThat(spare.roster().merge(merged).isSameAs(spare.roster())).isTrue();
    }

    @Test
    void andSoDoesThatOfAFirstHost(@TempDir Path folder) throws Exception {
        Administration spare = upgraded(folder, List.of(List.of(), List.of(), List.of()));
        spare.renew(35, 30);
        List<Address> staying = spare.roster().terms().hosts().subList(0, 1);
        Roster merged = spare.roster().merge(ofVersion2(folder, 3, staying));
        Roster read = Encoding.whole(Encoding.bytesOf(merged::write), Roster::read);
        assertThat(read.terms().hosts()).isEqualTo(staying);

        spare.adopt(merged);
        assertThat(spare.hosts()).containsOnlyKeys(1);
        assertThat(spare.roster().merge(merged).isSameAs(spare.roster())).isTrue();
    }

    @Test
    void alsoIfTheFolderHasAdoptedAnotherCopyMeanwhile(@TempDir Path folder) throws Exception {
        Administration spare = upgraded(folder, List.of(List.of()));
        List<Address> hosts = spare.roster().terms().hosts();
        spare.adopt(ofVersion2(folder, 4, hosts));

        assertThat(spare.roster()
                        .merge(ofVersion2(folder, 3, hosts.subList(0, 1)))
                        .terms()
                        .hosts())
                .hasSize(1);
    }

    @Test
    void orIfTheCopyThatOutnumberedItWasNeverUpgraded(@TempDir Path folder) throws Exception {
        Administration stick = Administration.create(folder, "The Courier", 2, 30, TODAY);
        Roster first = stick.roster();
        List<Address> hosts = first.terms().hosts();
        new RosterHistory(List.of(ofVersion2(folder, 2, hosts.subList(0, 1)), first), List.of())
                .write(stick.rosterFile());
        stick = Administration.open(folder, TODAY);
        stick.renew(35, 30);

        assertThat(stick.roster().merge(ofVersion2(folder, 4, hosts)).terms().hosts())
                .hasSize(1);
    }

    @Test
    void norDoesALowerCopyBringBackAFirstHostThatVersion2Removed(@TempDir Path folder) throws Exception {
        Administration spare = upgraded(folder, List.of(List.of(), List.of()));
        spare.renew(35, 30);
        Roster.Terms terms = spare.roster().terms();
        List<Address> staying = terms.hosts().subList(0, 1);
        // As an earlier program signed it, which listed nothing of version 2.
        Roster stick = sign(folder, terms.with(5, terms.expires(), staying, List.of(), Changes.noneSince(2)));

        assertThat(stick.merge(spare.roster()).terms().hosts()).isEqualTo(staying);
    }

    @Test
    void aFolderListsTheHostsThatItsRostersOfVersion2Removed(@TempDir Path folder) throws Exception {
        Administration stick = Administration.create(folder, "The Courier", 2, 30, TODAY);
        Roster first = stick.roster();
        stick.addHost();
        List<Address> three = stick.roster().terms().hosts();
        List<Address> two = first.terms().hosts();
        new RosterHistory(List.of(ofVersion2(folder, 3, two), ofVersion2(folder, 2, three), first), List.of())
                .write(stick.rosterFile());
        stick = Administration.open(folder, TODAY);
        for (int renewals = 0; renewals < 2; renewals++) stick.renew(35, 30);

        for (int spare = 2; spare <= 6; spare++) {
            Roster merged = stick.roster().merge(ofVersion2(folder, spare, three));
            assertThat(merged.terms().hosts()).isEqualTo(two);
        }
    }

    @Test
    void andAdoptStillRemovesThemOneAtATime(@TempDir Path folder) throws Exception {
        Administration stick = Administration.create(folder, "The Courier", 3, 30, TODAY);
        Roster first = stick.roster();
        new RosterHistory(List.of(ofVersion2(folder, 3, first.terms().hosts().subList(0, 1)), first), List.of())
                .write(stick.rosterFile());
        stick = Administration.open(folder, TODAY);
        for (int renewals = 0; renewals < 2; renewals++) stick.renew(35, 30);
        Roster own = stick.roster();
        stick.adopt(first);

        assertThat(stick.history().newestFirst().stream()
                        .map(roster -> roster.terms().hosts().size())
                        .distinct())
                .containsExactly(1, 2, 3);
        assertThat(stick.roster().merge(own).isSameAs(stick.roster())).isTrue();
    }

    @Test
    void anAddedHostThatAnOutnumberedCopyLacksIsDoubtedUntilItIsReplaced(@TempDir Path folder) throws Exception {
        Administration spare = Administration.create(folder, "The Courier", 2, 30, TODAY);
        Roster first = spare.roster();
        spare.addHost();
        List<Address> three = spare.roster().terms().hosts();
        List<Address> two = first.terms().hosts();
        new RosterHistory(List.of(ofVersion2(folder, 5, three), ofVersion2(folder, 3, three), first), List.of())
                .write(spare.rosterFile());
        spare = Administration.open(folder, TODAY);
        spare.renew(35, 30);
        Roster ancestor = ofVersion2(folder, 2, two);
        assertThat(spare.roster().merge(ancestor).isSameAs(spare.roster())).isTrue();

        Roster stick = ofVersion2(folder, 4, two);
        spare.adopt(spare.roster().merge(stick));
        assertThat(spare.roster().merge(stick).isSameAs(spare.roster())).isTrue();
        assertThat(spare.roster().terms().doubtedHosts()).containsExactly(three.getLast());
        spare.removeHost(3);
        assertThat(spare.roster().merge(stick).terms().doubtedHosts()).isEmpty();
    }

    /** Hosts that have never seen the spare's roster show the other copy's alone. */
    @Test
    void evenIfItsRosterIsAdoptedBeforeAnyMerge(@TempDir Path folder) throws Exception {
        Administration spare = Administration.create(folder, "The Courier", 2, 30, TODAY);
        Roster first = spare.roster();
        spare.addHost();
        List<Address> three = spare.roster().terms().hosts();
        List<Address> two = first.terms().hosts();
        new RosterHistory(List.of(ofVersion2(folder, 5, three), ofVersion2(folder, 3, three), first), List.of())
                .write(spare.rosterFile());
        spare = Administration.open(folder, TODAY);
        spare.renew(35, 30);

        spare.adopt(ofVersion2(folder, 4, two));
        assertThat(spare.roster().terms().countedHosts()).isEqualTo(two);
    }

    /** Any of them can be published as a step. */
    @Test
    void andInEveryRosterThatAdoptSigns(@TempDir Path folder) throws Exception {
        Administration spare = withThirdHostFrom(folder, 3);
        List<Address> two = spare.roster().terms().hosts().subList(0, 2);
        spare.adopt(ofVersion2(folder, 4, two));

        assertThat(spare.history().newestFirst())
                .allMatch(roster -> roster.terms().countedHosts().equals(two));
    }

    @Test
    void andIfTheCopyThatLacksItIsTheHigher(@TempDir Path folder) throws Exception {
        Administration spare = withThirdHostFrom(folder, 3);
        Roster.Terms terms = spare.roster().terms();
        List<Address> two = terms.hosts().subList(0, 2);
        // As an earlier program signed it, which listed nothing of version 2.
        Roster stick = sign(folder, terms.with(9, terms.expires(), two, List.of(), Changes.noneSince(4)));

        assertThat(stick.merge(spare.roster()).terms().countedHosts()).isEqualTo(two);
    }

    @Test
    void butNotIfItWasAddedTooLateForThatCopyToHaveRemovedIt(@TempDir Path folder) throws Exception {
        Administration spare = withThirdHostFrom(folder, 4);
        spare.adopt(ofVersion2(folder, 3, spare.roster().terms().hosts().subList(0, 2)));

        assertThat(spare.roster().terms().countedHosts()).hasSize(3);
    }

    /** Of two rosters with one number, the signatures decide which is the higher. So each key is another draw. */
    @RepeatedTest(10)
    void norIfTheNextRosterAfterThisCopysAddedIt(@TempDir Path folder) throws Exception {
        Administration admin = Administration.create(folder, "The Courier", 2, 30, TODAY);
        Roster first = admin.roster();
        admin.addHost();
        List<Address> three = admin.roster().terms().hosts();
        new RosterHistory(List.of(ofVersion2(folder, 2, three.subList(0, 2)), first), List.of())
                .write(admin.rosterFile());
        Administration spare = Administration.open(folder, TODAY);
        spare.adopt(ofVersion2(folder, 3, three));

        assertThat(spare.roster().terms().countedHosts()).isEqualTo(three);
    }

    @Test
    void adoptKeepsWhatTheRostersThatItForgetsHaveShown(@TempDir Path folder) throws Exception {
        Administration spare = withThirdHostFrom(folder, 3);
        List<Address> three = spare.roster().terms().hosts();
        spare.adopt(ofVersion2(folder, 6, three));
        spare.renew(35, 30);

        Roster removal = ofVersion2(folder, 4, three.subList(0, 2));
        assertThat(spare.roster().merge(removal).terms().doubtedHosts()).containsExactly(three.getLast());
    }

    @Test
    void anUpgradedFolderCanBeForcedHoweverManyChangesItHasListed(@TempDir Path folder) throws Exception {
        Administration admin = upgraded(folder, List.of(List.of(ADA, BEN)));
        for (int renewals = 0; renewals < 132; renewals++) {
            admin.renew(35, 30);
            assertThat(admin.history().listsAllItCan()).isTrue();
        }
    }

    @Test
    void suchACopyIsNotForcedOnTheHostsBeforeItHasListedItsHirings(@TempDir Path folder) throws Exception {
        var network = new FakeTransports();
        network.daysAhead = TODAY - Days.of(network.now());
        Administration spare = upgraded(folder, List.of(List.of(ADA, BEN)));
        var publication = new Publication(spare.history(), network.join(), Waiver.SILENT_HOSTS, _ -> "");

        assertThatThrownBy(publication::run).hasMessageContaining("when its journalists were added");
    }

    @Test
    void butItsOwnAncestorsRemoveNobody(@TempDir Path folder) throws Exception {
        Administration admin = upgraded(folder, List.of(List.of(ADA, BEN), List.of(ADA), List.of(ADA, BEN)));
        admin.renew(35, 30);
        admin.addHost();
        admin.removeJournalist("Ada");
        admin.addJournalist(ADA);
        for (Roster later : admin.history().newestFirst()) {
            for (Roster earlier : admin.history().newestFirst()) {
                if (earlier.terms().number() < later.terms().number())
                    assertThat(later.merge(earlier).isSameAs(later)).isTrue();
            }
        }
    }

    @Test
    void adoptRemovesALaterHostThatItsOwnFolderRemovedUnderVersion2(@TempDir Path folder) throws Exception {
        Administration stick = Administration.create(folder, "The Courier", 2, 30, TODAY);
        Roster first = stick.roster();
        stick.addHost();
        List<Address> all = stick.roster().terms().hosts();
        List<Roster> own = List.of(ofVersion2(folder, 3, first.terms().hosts()), ofVersion2(folder, 2, all), first);
        new RosterHistory(own, List.of()).write(stick.rosterFile());
        stick = Administration.open(folder, TODAY);
        stick.adopt(ofVersion2(folder, 4, all));

        assertThat(stick.hosts()).containsOnlyKeys(1, 2);
    }

    @Test
    void andAJournalist(@TempDir Path folder) throws Exception {
        Administration stick = upgraded(folder, List.of(List.of(ADA, BEN), List.of(ADA)));
        stick.adopt(ofVersion2(folder, 4, stick.roster().terms().hosts(), List.of(ADA, BEN)));

        assertThat(stick.roster().terms().journalists()).containsExactly(ADA);
    }

    @Test
    void adoptAsksForANewHostIfEachCopyRemovedTheOthersLast(@TempDir Path root) throws Exception {
        Administration stick = Administration.create(root.resolve("stick"), "The Courier", 2, 30, TODAY);
        Administration spare = copy(root);
        stick.removeHost(1);
        spare.removeHost(2);
        assertThatThrownBy(() -> spare.adopt(stick.roster())).hasMessageContaining("removed every host");

        spare.addHost();
        spare.adopt(stick.roster());
        assertThat(spare.hosts()).containsOnlyKeys(3);
        // Host 3 can copy from host 2 before that leaves.
        assertThat(spare.history().newestFirst().stream()
                        .map(roster -> roster.terms().hosts().size())
                        .distinct())
                .containsExactly(1, 2);
    }

    @Test
    void adoptNamesTheHostsThatItHasNoRoomFor(@TempDir Path root) throws Exception {
        Administration stick = Administration.create(root.resolve("stick"), "The Courier", 4, 30, TODAY);
        Administration spare = copy(root);
        stick.addHost();
        spare.addHost();
        spare.adopt(stick.roster());

        assertThat(spare.hosts()).containsOnlyKeys(1, 2, 3, 4, 101);
        assertThat(spare.hostsLeftOut()).containsExactly(5);
    }

    @Test
    void adoptRemovesAJournalistWhomTheOtherCopyGaveANewKey(@TempDir Path root) throws Exception {
        Administration stick = withAdaAndBen(root);
        Administration spare = copy(root);
        stick.renew(35, 30);
        replaceBen(stick, journalist("Ben"));
        spare.removeJournalist("Ben");

        assertThat(spare.adopt(stick.roster())).isEmpty();
        assertThat(spare.roster().merge(stick.roster()).terms().journalists()).containsExactly(ADA);
    }

    @Test
    void butNotIfBothGaveThemThatKey(@TempDir Path root) throws Exception {
        Administration stick = withAdaAndBen(root);
        Administration spare = copy(root);
        Journalist newDesk = journalist("Ben");
        stick.renew(35, 30);
        replaceBen(stick, newDesk);
        replaceBen(spare, newDesk);

        spare.adopt(stick.roster());
        assertThat(spare.roster().terms().journalists()).containsExactly(ADA, newDesk);
    }

    @Test
    void norIfTheOtherKnewOfTheRemoval(@TempDir Path root) throws Exception {
        Administration stick = withAdaAndBen(root);
        stick.removeJournalist("Ben");
        Administration spare = copy(root);
        stick.addJournalist(journalist("Ben"));

        spare.adopt(stick.roster());
        assertThat(spare.roster().terms().journalists()).hasSize(2);
    }

    @Test
    void adoptKeepsTheChangesOfACopyThatIsFurtherBehindThanARosterLists(@TempDir Path root) throws Exception {
        Administration stick = withAdaAndBen(root);
        Administration spare = copy(root);
        for (int renewals = 0; renewals < 132; renewals++) stick.renew(35, 30);
        spare.removeJournalist("Ben");
        spare.addHost();
        spare.renew(35, 7);

        // The second time, nothing is left to do.
        for (int times = 0; times < 2; times++) {
            spare.adopt(stick.roster());
            assertThat(spare.roster().merge(stick.roster()).forks()).isEmpty();
            assertThat(spare.roster().terms().journalists()).containsExactly(ADA);
            assertThat(spare.roster().terms().retentionDays()).isEqualTo(7);
            assertThat(spare.hosts()).containsOnlyKeys(1, 2, 3);
        }
    }

    @Test
    void butBringsBackNoHostWhoseRemovalThatRosterHasForgotten(@TempDir Path root) throws Exception {
        Administration stick = withAdaAndBen(root);
        stick.addHost();
        Administration spare = copy(root);
        stick.removeHost(3);
        for (int renewals = 0; renewals < 132; renewals++) stick.renew(35, 30);

        spare.adopt(stick.roster());
        assertThat(spare.hosts()).containsOnlyKeys(1, 2);
    }

    @Test
    @ExpectedToFail("journal/bugs/adopt-drops-long-unpublished-changes.md")
    void adoptKeepsAHostThatWasAddedBeforeTheOtherCopyFilledItsList(@TempDir Path root) throws Exception {
        Administration stick = withAdaAndBen(root);
        Administration spare = copy(root);
        spare.addHost();
        for (int renewals = 0; renewals < 132; renewals++) stick.renew(35, 30);

        spare.adopt(stick.roster());
        assertThat(spare.hosts()).containsOnlyKeys(1, 2, 3);
    }

    @Test
    void adoptSignsNoStepWithAHostThatWasGivenUp(@TempDir Path folder) throws Exception {
        Administration admin = Administration.create(folder, "The Courier", 2, 30, TODAY);
        Roster inUse = admin.roster();
        admin.addHost();
        Address givenUp = admin.hosts().get(3);
        for (int old = 1; old <= 2; old++) admin.removeHost(old);
        admin.addHost();
        admin.removeHost(3);

        admin.adopt(inUse);
        assertThat(admin.hosts()).containsOnlyKeys(4);
        List<List<Address>> steps = admin.history().newestFirst().reversed().stream()
                .map(roster -> roster.terms().hosts())
                .distinct()
                .toList();
        assertThat(steps).noneMatch(hosts -> hosts.contains(givenUp));
        // Host 4 can copy from host 2 before that leaves.
        assertThat(steps).map(List::size).containsExactly(2, 1, 2, 1);
    }

    @Test
    void noPageIsWrittenWithAnInvitationToARemovedHost(@TempDir Path root) throws Exception {
        Administration stick = Administration.create(root.resolve("stick"), "The Courier", 2, 30, TODAY);
        Administration spare = copy(root);
        stick.addHost();
        stick.removeHost(1);
        spare.adopt(stick.roster());
        assertThatThrownBy(() -> spare.writePage("")).hasMessageContaining("newsroom invite");

        String link = spare.invite(List.of()).link();
        spare.writePage("");
        assertThat(spare.pageFile()).content().contains(link);
    }

    @Test
    void theAdviceOnASixthHostMakesRoomForIt(@TempDir Path folder) throws Exception {
        Administration stick = Administration.create(folder, "The Courier", 5, 30, TODAY);
        assertThatThrownBy(stick::addHost).hasMessageContaining("remove-host");
        stick.removeHost(1);
        assertThat(stick.addHost()).isEqualTo(6);
    }

    @Test
    void ofTwoCommandsAtOnceTheSecondIsRefused(@TempDir Path folder) throws Exception {
        Administration.create(folder, "The Courier", 3, 30, TODAY);
        Administration.edit(folder, TODAY, first -> {
            assertThatThrownBy(() -> Administration.edit(folder, TODAY, second -> second.removeHost(2)))
                    .hasMessageContaining("Another command");
            first.removeHost(3);
        });
        Administration.edit(folder, TODAY, second -> second.removeHost(2));

        assertThat(Administration.open(folder, TODAY).hosts()).containsOnlyKeys(1);
    }

    private static Roster ofVersion2(Path folder, int number, List<Address> hosts) throws Exception {
        return ofVersion2(folder, number, hosts, List.of());
    }

    /** A folder whose rosters from number 2 on are of version 2, and name these journalists. */
    private static Administration upgraded(Path folder, List<List<Journalist>> journalists) throws Exception {
        Administration admin = Administration.create(folder, "The Courier", 2, 30, TODAY);
        var rosters = new ArrayList<>(List.of(admin.roster()));
        for (List<Journalist> each : journalists)
            rosters.addFirst(ofVersion2(
                    folder, rosters.size() + 1, admin.roster().terms().hosts(), each));
        new RosterHistory(rosters, List.of()).write(admin.rosterFile());
        return Administration.open(folder, TODAY);
    }

    /** A folder whose rosters of version 2 name a third host, from this number to 5. It has not signed since. */
    private static Administration withThirdHostFrom(Path folder, int number) throws Exception {
        Administration admin = Administration.create(folder, "The Courier", 2, 30, TODAY);
        Roster first = admin.roster();
        admin.addHost();
        List<Address> three = admin.roster().terms().hosts();
        new RosterHistory(List.of(ofVersion2(folder, 5, three), ofVersion2(folder, number, three), first), List.of())
                .write(admin.rosterFile());
        return Administration.open(folder, TODAY);
    }

    private static Administration withAdaAndBen(Path root) throws Exception {
        Administration stick = Administration.create(root.resolve("stick"), "The Courier", 2, 30, TODAY);
        stick.addJournalist(ADA);
        stick.addJournalist(BEN);
        return stick;
    }

    private static void replaceBen(Administration folder, Journalist newDesk) throws Exception {
        folder.removeJournalist("Ben");
        folder.addJournalist(newDesk);
    }

    private static Journalist journalist(String name) {
        return new Journalist(JournalistId.of(Seed.generate(new SecureRandom())), name);
    }

    private static Roster ofVersion2(Path folder, int number, List<Address> hosts, List<Journalist> journalists)
            throws Exception {
        Roster.Terms old = Administration.open(folder, TODAY).roster().terms();
        return sign(folder, old.with(number, old.expires(), hosts, journalists, Changes.noneSince(number)));
    }

    private static Roster sign(Path folder, Roster.Terms terms) throws Exception {
        return Roster.sign(new Seed(FileFormat.ROOT_KEY.unwrap(Files.readAllBytes(folder.resolve("root.key")))), terms);
    }

    private static Administration copy(Path root) throws Exception {
        Disks.copy(root.resolve("stick"), root.resolve("spare"));
        return Administration.open(root.resolve("spare"), TODAY);
    }
}
