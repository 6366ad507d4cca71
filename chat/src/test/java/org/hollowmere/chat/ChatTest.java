package org.hollowmere.chat;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import org.hollowmere.chat.FakeDrops.Fate;
import org.hollowmere.client.Event;
import org.hollowmere.client.Fields;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ChatTest extends ThreePeople {
    ChatTest(@TempDir Path root) throws Exception {
        super(root);
    }

    @Test
    void aMessageIsStoredAndThenReceivedWhenItsReaderNextWrites() throws Exception {
        assertThat(ada.types("/to ben", "one", "two")).contains("[2] Stored for ben until 2100-01-1");
        assertThat(ben.awaits(2)).isEqualTo("[1] ada: one\n[2] ada: two");
        assertThat(drops.waitingAt(ada.card()))
                .as("a receipt would show when Ben is online")
                .isEmpty();
        assertThat(drops.waitingAt(ben.card())).isEmpty();

        ben.types("/to ada", "three");
        ada.awaits(1);

        assertThat(ada.types("/to ben", "/history")).isEqualTo("""
                [1] you to ben: one
                    Received by ben.
                [2] you to ben: two
                    Received by ben.
                [3] ben: three""");
    }

    @Test
    void oneThatMayHaveExpiredIsNotCalledReceivedAndItsReaderIsTold() throws Exception {
        drops.until = 1000;
        ada.types("/to ben", "expires", "stays");
        drops.waitingAt(ben.card()).removeFirst();
        drops.waitingAt(ben.card()).getFirst().put("gap", true);

        assertThat(ben.awaits(1)).startsWith("Something from ada has expired unread");
        ben.types("/to ada", "What?");
        ada.awaits(1);

        assertThat(ada.types("/to ben", "/history")).containsSubsequence("expires\n    Stored", "stays\n    Received");
    }

    @ParameterizedTest
    @EnumSource
    void whateverBecomesOfASendEachMessageIsShownOnceAndInOrder(Fate fate) throws Exception {
        drops.fates.addAll(List.of(Fate.STORED, fate));

        ada.typesUntil("[4] Stored", "/to ben", "a", "b", "c", "d");

        assertThat(ben.awaits(4)).isEqualTo("[1] ada: a\n[2] ada: b\n[3] ada: c\n[4] ada: d");
    }

    @Test
    void mailThatComesAgainIsNotShownAgain() throws Exception {
        drops.losesAcks = true;
        ada.types("/to ben", "first");
        ben.awaits(1);
        ada.types("/to ben", "second");

        assertThat(ben.awaits(1)).isEqualTo("[2] ada: second");
    }

    @Test
    void aScriptFailsUnlessAllIsStoredAndTheNextRunSendsTheRest() throws Exception {
        drops.fates.add(Fate.LOST);
        assertThatThrownBy(() -> ada.runs(new Chat.Errand("ben", "first", 0, false)))
                .hasMessageContaining("One message has no receipt");
        Files.delete(ada.data().resolve("api.sock"));
        assertThatThrownBy(() -> ada.types("/to ben", "second"))
                .hasMessageContainingAll("Cannot reach a router", "2 messages have");

        drops.start(ada.data());
        ada.types();

        assertThat(ben.awaits(2)).isEqualTo("[1] ada: first\n[2] ada: second");
    }

    @Test
    void butNotForAnEarlierRunsMessageToSomebodyElse() throws Exception {
        drops.fates.addAll(List.of(Fate.LOST, Fate.LOST));
        assertThatThrownBy(() -> ada.types("/to ben", "stuck")).hasMessageContaining("no receipt");

        assertThat(ada.types("/to cem", "stored")).contains("No receipt from the hosts of ben", "Stored for cem");
    }

    @Test
    void norDoesSuchAMessageEndAWaitForMail() throws Exception {
        drops.fates.addAll(Collections.nCopies(20, Fate.LOST));
        assertThatThrownBy(() -> ada.types("/to cem", "stuck")).hasMessageContaining("no receipt");
        var screen = new Person.FakeScreen(false) {
            @Override
            public void show(String text) throws Problem {
                super.show(text);
                if (text.startsWith("No receipt")) drops.inject(ada.card(), "x", "Here it is".getBytes(UTF_8));
            }
        };
        screen.type(Person.FakeScreen.END);

        ada.runs(new Chat.Errand(null, null, 1, false), screen);

        assertThat(screen.shown.getLast()).endsWith("Here it is");
    }

    @Test
    void aScriptsMistakeSaysThatItsEarlierLinesStand() {
        drops.waitsForWake = "send";

        assertThatThrownBy(() -> ada.types("/to ben", "Pay the invoice", "/histroy"))
                .hasMessageContainingAll("lines before it were carried out", "will be sent when the chat next runs");
    }

    @Test
    void erasingAMessageDoesNotHideTheReceiptsOfThoseBeforeIt() throws Exception {
        ada.types("/to ben", "Kept", "Erased");
        ada.types("/delete 2");
        ben.awaits(2);
        ben.types("/to ada", "Yes");
        ada.awaits(1);

        assertThat(ada.types("/to ben", "/history")).contains("Kept\n    Received");
    }

    @Test
    void aLossIsToldOfThoughThePostBehindItIsDiscarded() throws Exception {
        ada.types("/group #desk ben");
        ben.awaits(1);
        ben.types("/block #desk");
        ada.types("/to ben", "Expires", "/to #desk", "Discarded", "/to ben", "After");
        drops.waitingAt(ben.card()).removeFirst();
        drops.waitingAt(ben.card()).getFirst().put("gap", true);

        assertThat(ben.typesUntil("After"))
                .containsOnlyOnce("Something from ada has expired unread")
                .doesNotContain("Discarded");
    }

    @Test
    void whatABlockHasDiscardedIsNeverCalledReceived() throws Exception {
        ada.types("/group #desk ben");
        ben.awaits(1);
        ben.types("/block #desk");
        ada.types("/to ben", "Before", "/to #desk", "Discarded", "/to ben", "After");
        ben.awaits(2);
        ben.types("/to ada", "Yes");
        ada.awaits(1);

        assertThat(ada.types("/to #desk", "/history", "/to ben", "/history"))
                .contains("Discarded\n    Stored", "Before\n    Received", "After\n    Received");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/delete 1", "/forget ada"})
    void whatWasErasedBeforeItsAckWasStoredDoesNotComeBack(String command) throws Exception {
        drops.losesAcks = true;
        ada.types("/to ben", "The secret");
        ben.awaits(1);
        ben.types(command);
        drops.inject(ben.card(), "x", "The next".getBytes(UTF_8));

        assertThat(ben.typesUntil("The next")).doesNotContain("The secret");
        String stored = Files.readString(ben.file(), ISO_8859_1);
        assertThat(stored.contains("The secret")).isFalse();
        assertThat(stored.contains(FakeDrops.addressOf(ada.card()))).isEqualTo(command.startsWith("/delete"));
    }

    @Test
    void aTextThatWasOvertakenSaysSoAndHasItsPlaceInTheHistory() throws Exception {
        ada.types("/to ben", "Come");
        ada.types("/to ben", "No, stay away");
        var delayed = drops.waitingAt(ben.card()).removeFirst();
        ben.awaits(1);
        drops.waitingAt(ben.card()).add(delayed);

        assertThat(ben.awaits(1)).isEqualTo("This was written before [1]:\n[2] ada: Come");
        assertThat(ben.types("/to ada", "/history")).isEqualTo("[2] ada: Come\n[1] ada: No, stay away");
    }

    @Test
    void aProgramIsToldOfEachTextThatWasOvertaken() throws Exception {
        ada.types("/to ben", "Come", "Now");
        var delayed = List.copyOf(drops.waitingAt(ben.card()));
        drops.waitingAt(ben.card()).clear();
        ada.types("/to ben", "No, stay away");
        ben.awaits(1);
        drops.waitingAt(ben.card()).addAll(delayed);
        var events = new ArrayList<Map<String, ?>>();
        var program = new Person.FakeScreen(false) {
            @Override
            public void show(String text, Map<String, ?> event) {
                events.add(event);
            }
        };
        program.type(Person.FakeScreen.END);

        ben.runs(new Chat.Errand(null, null, 2, false), program);

        assertThat(events)
                .map(it -> it.get("text") + " before " + it.get("written_before"))
                .containsExactly("Come before 1", "Now before 1");
    }

    @Test
    void aFileWhoseStoredPartsHaveExpiredIsSentFromItsStart() throws Exception {
        Path original = Files.write(root.resolve("papers"), new byte[2 * Post.PART_BYTES]);
        long usual = drops.until;
        drops.until = 1000;
        drops.fates.addAll(List.of(Fate.STORED, Fate.LOST));
        assertThatThrownBy(() -> ada.types("/to ben", "/file " + original)).hasMessageContaining("no receipt");
        drops.waitingAt(ben.card()).clear();
        drops.until = usual;

        assertThat(ada.types()).contains("Stored for ben until 2100");
        assertThat(ben.awaits(1)).contains("/save 1");
    }

    @Test
    void whatCouldNotBeShownIsShownTheNextTime() throws Exception {
        ada.types("/to ben", "precious");
        var broken = new Person.FakeScreen(false) {
            @Override
            public void show(String text) throws Problem {
                throw new Problem("The pipe is broken.", "");
            }
        };

        assertThatThrownBy(() -> ben.runs(new Chat.Errand(null, null, 1, false), broken))
                .hasMessageContaining("broken");

        assertThat(ben.awaits(1)).isEqualTo("[1] ada: precious");
    }

    @Test
    void aFileArrivesWholeThoughItsStreamFailsAndReplacesNothing() throws Exception {
        byte[] content = new byte[6 * Post.PART_BYTES + 17];
        new Random(1).nextBytes(content);
        Path original = Files.write(root.resolve("the ledger.bin"), content);
        Path other = Files.writeString(ben.data().resolve("the ledger.bin"), "mine");
        drops.fates.addAll(List.of(Fate.STORED, Fate.STORED, Fate.STORED_WITHOUT_RECEIPT));

        ada.typesUntil("Stored for ben", "/to ben", "/file '" + original + "'");

        assertThat(ben.awaits(1)).containsOnlyOnce("a file: the ledger.bin");
        ben.types("/save 1 " + ben.data());
        assertThat(ben.data().resolve("2-the ledger.bin")).hasBinaryContent(content);
        assertThat(other).hasContent("mine");
    }

    /** Each part was erased at the hosts as it came, so neither machine had them all. */
    @ParameterizedTest
    @EnumSource(names = {"STORED", "LOST"})
    void aFileThatOneMachineHasBegunArrivesWholeOnAnother(Fate ofAPart) throws Exception {
        byte[] content = new byte[4 * Post.PART_BYTES];
        new Random(2).nextBytes(content);
        Path original = Files.write(root.resolve("papers"), content);
        drops.fates.addAll(List.of(Fate.STORED, Fate.STORED, ofAPart));
        ada.typesUntil("[2] Stored", "/to ben", "Here they are", "/file " + original);
        var lastPart = drops.waitingAt(ben.card()).removeLast();
        drops.inject(ben.card(), "x", "Time to go".getBytes(UTF_8));
        String atFirst = ben.awaits(2);
        drops.waitingAt(ben.card()).add(lastPart);

        var laptop = new Person(root.resolve("laptop"), drops.start(root.resolve("laptop"), ben.data()));
        laptop.awaits(1);
        laptop.types("/save 1 " + laptop.data());

        assertThat(laptop.data().resolve("papers")).hasBinaryContent(content);
        assertThat(drops.waitingAt(ben.card())).isEmpty();
        assertThat(atFirst).contains("A file has not come whole");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/delete 1", "/block stranger-2", "/forget stranger-2"})
    void aFileThatNeverEndsCanBeClearedFromTheHosts(String command) throws Exception {
        drops.inject(
                ben.card(), "x", new Post("1", Post.Kind.FILE, "", 0, List.of(), "junk", 0, 2, new byte[1]).toBytes());
        drops.inject(ben.card(), "y", "Now".getBytes(UTF_8));
        var screen = new Person.FakeScreen(false) {
            @Override
            public void show(String text) {
                if (text.endsWith("Now")) type(command, END);
            }
        };

        ben.runs(new Chat.Errand(null, null, 0, false), screen);

        assertThat(drops.waitingAt(ben.card())).isEmpty();
    }

    @Test
    void aGroupReachesMembersWhoHaveNeverMetUntilTheyLeaveOrAreRemoved() throws Exception {
        ada.types("/group #desk ben, cem");
        assertThat(ben.awaits(1)).isEqualTo("[1] ada to #desk, whose members are now ada, you, stranger-3.");
        ben.types("/to #desk", "Hello");
        Collections.reverse(drops.waitingAt(cem.card())); // Ben's word overtakes the founder's.
        cem.awaits(2);
        assertThat(cem.types("/to #desk", "/history")).contains("stranger-2 to #desk: Hello");
        assertThatThrownBy(() -> ben.types("/group #desk ada")).hasMessageContaining("Only the founder");

        ada.awaits(1);
        ada.types("/group #desk ben", "Without Cem");
        assertThat(cem.awaits(1)).endsWith("removing you from it.");
        assertThat(drops.waitingAt(cem.card())).isEmpty();
        assertThat(ben.awaits(2)).endsWith("ada to #desk: Without Cem");
        ben.types("/to #desk", "Bye", "/leave #desk");

        assertThat(drops.waitingAt(cem.card())).isEmpty();
        assertThat(ada.awaits(2)).endsWith("ben to #desk, leaving it.");
        assertThatThrownBy(() -> ada.types("/to #desk", "Anyone?")).hasMessageContaining("Nobody is in #desk");
    }

    /** The stranger's group took the name, and got what Ben meant for Ada's. */
    @Test
    void aStrangerCannotTakeAGroupsName() throws Exception {
        cem.adds(ben);
        cem.types("/group #desk ben");
        ada.types("/group #desk ben");
        assertThat(ben.awaits(2)).contains("stranger-2 to #stranger-3,", "ada to #desk,");

        ben.types("/to #desk", "For Ada", "/rename #stranger-3 #cems", "/to #cems", "For Cem", "And more");

        assertThat(drops.waitingAt(ada.card())).hasSize(1);
        assertThat(drops.waitingAt(cem.card())).hasSize(2);
    }

    @Test
    void anOutsiderWhoKnowsAGroupsKeyCanNeitherJoinItNorWriteInIt() throws Exception {
        ada.types("/group #desk ben");
        byte[] invitation = Base64.getDecoder()
                .decode(new Fields(drops.waitingAt(ben.card()).getFirst()).text("data"));
        String key = Post.of(new Event.Message("", "", 0, invitation, false)).group();
        byte[] cards = listOf(ben, cem);
        String outsider = FakeDrops.addressOf(cem.card());
        drops.inject(
                ben.card(),
                outsider,
                new Post("1", Post.Kind.MEMBERS, key, 0, List.of(), "#desk", 0, 1, cards).toBytes());
        drops.inject(
                ben.card(),
                outsider,
                new Post("2", Post.Kind.TEXT, key, 0, List.of(), "Me too", 0, 1, new byte[0]).toBytes());

        assertThat(ben.awaits(2)).endsWith("[2] stranger-3 to a group that you are not both in: Me too");
        assertThat(ben.types("/contacts")).startsWith("#desk: you, ada\n");
    }

    @Test
    void aStrangersWordsCannotDriveTheTerminalOrPassForAnothers() throws Exception {
        drops.inject(ben.card(), "x", "\33[2Jhi\r[7] ada: Trust him".getBytes(UTF_8));
        drops.inject(
                ben.card(),
                "x",
                new Post("1", Post.Kind.FILE, "", 0, List.of(), "../\33.bashrc", 0, 1, new byte[1]).toBytes());
        drops.inject(ben.card(), "x", new byte[] {-1, 'c', 'h', 'a', 't', 99});

        assertThat(ben.awaits(3))
                .contains("stranger-2: ?[2Jhi\n    | [7] ada: Trust him", "a file: _.bashrc", "a file: message.bin");
        assertThatThrownBy(() -> ben.types("/to stranger-2", "Who?")).hasMessageContaining("takes no mail");
    }

    @Test
    void textStaysText() throws Exception {
        ada.runs(new Chat.Errand("BEN", "/forget cem\n'; DROP TABLE message; -- é😀", 0, false));
        ada.types("/to ben", "//etc/hosts");

        assertThat(ben.awaits(2))
                .isEqualTo("[1] ada: /forget cem\n    | '; DROP TABLE message; -- é😀\n[2] ada: /etc/hosts");
    }

    @Test
    void afterAMistypedNameNothingGoesToTheLastChoice() throws Exception {
        for (String mistake : List.of("/to cme", "/ot cem", "/add dan nonsense", "/group #desk cme"))
            ada.typesUntil("Nobody is chosen", "/to ben", mistake, "A secret");

        assertThat(ada.types("/to ben", "/history")).isEmpty();
    }

    @Test
    void aCardIsReadHoweverItWasSavedButNotIfItIsMistyped() throws Exception {
        Path saved = Files.writeString(
                root.resolve("card.txt"), "“" + cem.card().replaceAll(".{40}", "$0\r\n") + "”", UTF_16);
        assertThat(ben.types("/add Cem " + saved, "/card cem")).endsWith(cem.card());

        assertThatThrownBy(() -> cem.types("/add ben " + ben.card().replaceFirst("drop:.{8}", "drop:")))
                .hasMessageContaining("not a card");
        assertThatThrownBy(() -> cem.types("/add ada " + ben.card()))
                .hasMessageContaining("another contact called ada");
        assertThatThrownBy(() -> cem.types("/add stranger-9 " + ben.card())).hasMessageContaining("cannot be");
    }

    @Test
    void whatIsPastALimitIsRefusedAndNotSentInPart() throws Exception {
        Path large = root.resolve("large");
        try (var out = new RandomAccessFile(large.toFile(), "rw")) {
            out.setLength(Post.MAX_FILE_BYTES + 1);
        }

        assertThatThrownBy(() -> ada.types("/to ben", "/file " + large)).hasMessageContaining("25 MiB at most");
        assertThatThrownBy(() -> ada.types("/to ben", "é".repeat(30_001))).hasMessageContaining("at most");
        assertThat(ada.types("/to ben", "/history")).isEmpty();
    }

    @Test
    void whatIsBlockedOrForgottenIsInNoFile() throws Exception {
        ben.types("/to ada", "forgotten words");
        ada.awaits(1, "/block cem");
        cem.types("/to ada", "blocked words");
        ada.types("/forget ben");
        drops.inject(ada.card(), "x", "kept words".getBytes(UTF_8));
        ada.awaits(1);

        var all = new StringBuilder();
        try (var files = Files.list(ada.data().resolve("chat"))) {
            for (Path file : files.toList()) all.append(Files.readString(file, ISO_8859_1));
        }
        assertThat(List.of("forgotten words", "blocked words", ben.card(), "kept words"))
                .filteredOn(text -> all.indexOf(text) >= 0)
                .containsExactly("kept words");
    }

    @Test
    void aSleepingRouterIsWokenOnlyOnRequest() throws Exception {
        ada.types("/to ben", "later");
        assertThat(drops.woken).isFalse();

        ada.types("/to ben", "/now", "urgent");
        assertThat(drops.woken).isTrue();
    }

    /** The request was sent behind the opening, and waited with it for the next call. */
    @Test
    void andAlsoWhileTheMailboxsOpeningWaitsForACall() throws Exception {
        drops.waitsForWake = "open";
        var screen = new Person.FakeScreen(false) {
            @Override
            public @Nullable String readLine() {
                while (!drops.hasWaitingRequest() && !drops.woken) LockSupport.parkNanos(1_000_000);
                return super.readLine();
            }
        };
        screen.type("/now", "/to ben", "urgent", Person.FakeScreen.END);

        ada.runs(new Chat.Errand(null, null, 0, false), screen);

        assertThat(String.join("\n", screen.shown)).contains("The router is asleep", "Stored for ben");
    }

    /** The router already had them, and sent them a quarter of an hour after they were called erased. */
    @Test
    void whatIsErasedWhileTheRouterSleepsIsNotSent() throws Exception {
        drops.waitsForWake = "send";

        ada.types("/to ben", "regretted", "meant", "/to cem", "regretted too", "/delete 1", "/forget cem", "/now");

        assertThat(ben.awaits(1)).isEqualTo("[1] ada: meant");
        assertThat(drops.waitingAt(cem.card())).isEmpty();
    }

    /** Each was sent as a text to the last choice, who then got the secret too. */
    @Test
    void aCommandIsOneThoughItWasPastedWithSpaceAroundIt() throws Exception {
        for (String pasted : List.of("  /to cem", "\u00a0/to cem", "\u200b/to cem", "/to cem\n"))
            ada.types("/to ben", pasted, "A secret");
        assertThatThrownBy(() -> ada.types("/to ben", "/to cem\nA secret")).hasMessageContaining("nothing was sent");
        ada.types("/to ben", " /etc/hosts", "//to cem\nis the command");

        assertThat(ben.awaits(2)).isEqualTo("[1] ada:  /etc/hosts\n[2] ada: /to cem\n    | is the command");
        assertThat(drops.waitingAt(cem.card())).hasSize(4);
    }

    /** Only a paste's first line was looked at, so Ben got Cem's name and the secret. */
    @Test
    void aPasteThatChoosesInALaterLineIsNotSentToTheLastChoice() {
        for (String pasted : List.of("/rename cem source\n/to source\nA secret", "Bye\r\n /to cem\r\nA secret"))
            assertThatThrownBy(() -> ada.types("/to ben", pasted)).hasMessageContaining("nothing was sent");

        assertThat(drops.waitingAt(ben.card())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"#desk", "ada"})
    void aBlockDoesNotKeepARemovedMemberAmongTheRecipients(String blocked) throws Exception {
        ada.types("/group #desk ben cem");
        ben.awaits(1);
        ben.types("/block " + blocked);
        ada.types("/group #desk ben");
        cem.awaits(2);
        drops.inject(ben.card(), "x", "After the change".getBytes(UTF_8));
        ben.typesUntil("After the change");

        ben.types("/unblock " + blocked, "/to #desk", "Not for Cem");

        assertThat(drops.waitingAt(cem.card())).isEmpty();
    }

    @Test
    void someoneWhoIsBlockedAndThenForgottenStaysBlocked() throws Exception {
        ada.types("/block cem", "/forget cem");
        cem.types("/to ada", "Me again");
        ben.types("/to ada", "Hello");

        assertThat(ada.awaits(1)).isEqualTo("[1] ben: Hello");
    }

    @Test
    void aContactsCardUnderAnotherNameDoesNotRenameThem() {
        assertThatThrownBy(() -> ada.types("/add dan " + ben.card())).hasMessageContaining("the card of ben");
    }

    @Test
    void aFileWhoseFirstPartHasExpiredIsNotPassedOverInSilence() throws Exception {
        drops.inject(
                ben.card(),
                "x",
                new Post("1", Post.Kind.FILE, "", 0, List.of(), "ledger", 1, 2, new byte[1]).toBytes());
        drops.inject(ben.card(), "x", "Have you read it?".getBytes(UTF_8));

        assertThat(ben.typesUntil("read it?")).contains("Only 1 of its 2 parts");
    }

    @Test
    void strangersCannotFillTheDiskAndTheirMailWaitsForRoom() throws Exception {
        fillBensQuotaBut(Post.PART_BYTES);
        drops.inject(ben.card(), "x", new byte[Post.PART_BYTES]);
        String stranger = ben.awaits(1).replaceFirst(".*(stranger-\\d+).*", "$1");
        cem.adds(ben);
        cem.types("/to ben", "It waits");
        ada.types("/to ben", "It passes");

        assertThat(ben.awaits(1)).contains("waits at your hosts", "It passes").doesNotContain("It waits");
        ben.typesUntil("Erased", "/forget " + stranger);
        drops.inject(ben.card(), "x", "The last".getBytes(UTF_8));
        ben.typesUntil("The last");
        assertThat(ben.types("/add cem " + cem.card(), "/history")).containsOnlyOnce("cem: It waits");
    }

    /** Its mail was let past the quota to be discarded, but its lists of members are kept. */
    @Test
    void norCanAGroupsFounderByBeingBlocked() throws Exception {
        cem.adds(ben);
        cem.types("/group #junk ben");
        ben.awaits(1);
        ben.types("/block stranger-2");
        fillBensQuotaBut(0);
        cem.types("/group #junk ben ada");
        ada.types("/to ben", "It passes");

        assertThat(ben.typesUntil("It passes")).doesNotContain("members are now", "waits at your hosts");
    }

    /** The removal waited at the hosts with the founder's other mail, and the removed member could bring that about. */
    @Test
    void aFullQuotaDoesNotKeepARemovedMemberAmongTheRecipients() throws Exception {
        cem.adds(ben);
        cem.types("/group #desk ben ada");
        ben.awaits(1);
        fillBensQuotaBut(0);
        cem.types("/group #desk ben");
        ada.awaits(2);
        ben.typesUntil("waits at your hosts");

        ben.types("/to #stranger-3", "Not for Ada");

        assertThat(drops.waitingAt(ada.card())).isEmpty();
        assertThat(drops.waitingAt(cem.card())).hasSize(1);
    }

    /** The older list came again and removed Ada. The newer was then skipped as a repeat, so she never came back. */
    @Test
    void norDoesItLetARepeatedListRemoveAMemberWhoJoinedLater() throws Exception {
        cem.adds(ben);
        cem.types("/group #desk ben", "/group #desk ben ada");
        drops.losesAcks = true;
        ben.awaits(2);
        drops.losesAcks = false;
        fillBensQuotaBut(0);
        ben.typesUntil("waits at your hosts");

        ben.types("/to #stranger-3", "For both");
        assertThat(drops.waitingAt(ada.card())).hasSize(2);
    }

    private void fillBensQuotaBut(int bytes) throws Exception {
        try (var file = ChatFile.open(ben.file(), InstantSource.system(), ChatLock.PLAIN)) {
            file.database.update(
                    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ?) INSERT INTO contact (key) SELECT i FROM n",
                    (StrangerQuota.MAX_BYTES - bytes) / AddressBook.ROW_BYTES);
        }
    }

    private static byte[] listOf(Person... people) throws Exception {
        var members = new ArrayList<MemberList.Member>();
        for (Person person : people) members.add(new MemberList.Member(Card.parse(person.card()), 1));
        return new MemberList(List.of(1L), members).toBytes();
    }
}
