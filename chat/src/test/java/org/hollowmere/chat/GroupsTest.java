package org.hollowmere.chat;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import org.hollowmere.chat.FakeDrops.Fate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class GroupsTest extends ThreePeople {
    GroupsTest(@TempDir Path root) throws Exception {
        super(root);
    }

    @Test
    void whoeverLeavesBeforeFetchingANewListStaysOutForEveryone() throws Exception {
        ada.types("/group #desk cem");
        cem.awaits(1);
        ada.types("/group #desk ben cem");
        var delayed = drops.waitingAt(cem.card()).removeFirst();
        cem.types("/leave #desk");
        drops.waitingAt(cem.card()).add(delayed);

        ada.awaits(1, "/to cem", "Bye");
        cem.awaits(1);
        ben.awaits(2);

        assertThat(cem.types("/contacts")).startsWith("#desk: nobody");
        assertThat(ben.types("/contacts")).startsWith("#desk: you, ada\n");
    }

    @Test
    void aFounderShowsNobodyThatSheIsOnlineIfTheLeaverHasToldEveryone() throws Exception {
        ada.types("/group #desk ben cem");
        ben.awaits(1);
        cem.awaits(1);
        cem.types("/leave #desk");
        ben.awaits(1);

        ada.awaits(1);

        assertThat(drops.waitingAt(ben.card())).isEmpty();
    }

    @Test
    void aFounderWhoseFileWasRestoredCanStillRemoveAMember() throws Exception {
        ada.types("/group #desk ben cem");
        byte[] backup = Files.readAllBytes(ada.file());
        ada.types("/group #desk ben cem", "/group #desk ben cem");
        ben.awaits(3);
        Files.write(ada.file(), backup);

        ada.types("/group #desk ben");

        assertThat(ben.awaits(1)).isEqualTo("[4] ada to #desk, whose members are now ada, you.");
    }

    @Test
    void norDoesItBringBackARemovedMemberWhenAnotherLeaves() throws Exception {
        Person dan = person("dan");
        ada.adds(dan);
        dan.adds(ada);
        ada.types("/group #desk ben cem dan");
        byte[] backup = Files.readAllBytes(ada.file());
        ada.types("/group #desk ben dan");
        dan.awaits(2);
        dan.types("/leave #desk");
        ben.awaits(3);
        Files.write(ada.file(), backup);

        ada.awaits(1, "/to ben", "Bye");
        ben.typesUntil("Bye");

        assertThat(ben.types("/contacts")).startsWith("#desk: you, ada\n");
    }

    @Test
    void aMemberWhoNeverGotARemovalLearnsOfItFromTheFoundersNextText() throws Exception {
        ada.types("/group #desk ben cem");
        ben.awaits(1);
        ada.types("/group #desk ben");
        drops.waitingAt(ben.card()).clear();

        ada.types("/to #desk", "We can talk now");
        ben.awaits(1);

        assertThat(ben.types("/contacts")).startsWith("#desk: you, ada\n");
    }

    @Test
    void onlyTheFounderMaySayThatAnotherHasLeft() throws Exception {
        ada.types("/group #desk ben cem");
        ben.awaits(1);
        String before = ben.types("/contacts").lines().findFirst().orElseThrow();
        try (var file = ChatFile.open(ada.file(), InstantSource.system(), ChatLock.PLAIN)) {
            Contact group = file.book.named("#desk").orElseThrow();
            long list = file.groups.current(group).id();
            Leave leave = new Leave(list, list).of(file.book.named("cem").orElseThrow());
            drops.inject(
                    ben.card(),
                    "x",
                    new Post("1", Post.Kind.LEAVE, group.key(), 0, List.of(), "", 0, 1, leave.toBytes()).toBytes());
        }
        drops.inject(ben.card(), "x", "Done".getBytes(UTF_8));
        ben.typesUntil("Done");

        assertThat(ben.types("/contacts")).startsWith(before + "\n");
    }

    @Test
    void aGroupIsNotFoundedUnseenUnderTheIdOfAnUnfinishedFile() throws Exception {
        var list = new MemberList(List.of(1L), List.of(new MemberList.Member(Card.parse(ben.card()), 1)));
        drops.inject(
                ben.card(), "x", new Post("1", Post.Kind.FILE, "", 0, List.of(), "f", 0, 2, new byte[0]).toBytes());
        drops.inject(
                ben.card(),
                "x",
                new Post("1", Post.Kind.MEMBERS, "x/1", 0, List.of(), "#desk", 0, 1, list.toBytes()).toBytes());
        drops.inject(ben.card(), "x", "Done".getBytes(UTF_8));
        ben.typesUntil("Done");

        assertThat(ben.types("/contacts")).doesNotContain("#");
    }

    @Test
    void leavingAStrangersGroupDoesNotLiftTheirQuota() throws Exception {
        cem.adds(ben);
        cem.types("/group #junk ben");
        ben.awaits(1);

        ben.types("/leave #stranger-3");

        try (var file = ChatFile.open(ben.file(), InstantSource.system(), ChatLock.PLAIN)) {
            assertThat(file.book.isUnsolicited(FakeDrops.addressOf(cem.card()))).isTrue();
        }
    }

    @Test
    void forgettingAGroupDoesNotEraseALeavingThatIsYetToBeSent() throws Exception {
        ada.types("/group #desk ben");
        ben.awaits(1);
        drops.fates.add(Fate.LOST);
        assertThatThrownBy(() -> ben.types("/leave #desk")).hasMessageContaining("no receipt");
        drops.waitsForWake = "send";

        assertThatThrownBy(() -> ben.types("/forget #desk")).hasMessageContaining("nothing was erased");

        ben.types("/now");
        assertThat(ada.awaits(1)).endsWith("leaving it.");
        assertThat(ben.types("/forget #desk")).startsWith("Erased");
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/change-of-members-expires-unread.md", withExceptions = AssertionError.class)
    void aNewcomerDoesNotWriteToALeaverAtWhoseHostsTheListHasExpired() throws Exception {
        Person dan = person("dan");
        ada.adds(dan);
        dan.adds(ada);
        ada.types("/group #desk ben cem");
        cem.awaits(1);
        ada.types("/group #desk ben cem dan");
        drops.waitingAt(cem.card()).clear();
        cem.types("/leave #desk");
        ben.awaits(3);
        dan.awaits(1);

        dan.types("/to #desk", "Hello");

        assertThat(drops.waitingAt(cem.card())).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/change-of-members-expires-unread.md", withExceptions = AssertionError.class)
    void norDoesAFounderAtWhoseHostsTheLeavingHasExpired() throws Exception {
        ada.types("/group #desk ben cem");
        cem.awaits(1);
        cem.types("/leave #desk");
        drops.waitingAt(ada.card()).clear();
        ben.awaits(2, "/to ada", "Welcome back");
        ada.awaits(1);

        ada.types("/to #desk", "Hello");

        assertThat(drops.waitingAt(cem.card())).isEmpty();
    }
}
