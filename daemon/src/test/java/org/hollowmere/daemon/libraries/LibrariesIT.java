package org.hollowmere.daemon.libraries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.client.Json;
import org.hollowmere.client.Refusal;
import org.hollowmere.client.SocketPath;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.node.store.DataDirectory;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The same cases for each client of the application socket, on real routers. Java's has no handlers, and does not connect again. */
class LibrariesIT {
    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(14).withMailHosts();

    private static final int MIB = 1 << 20;
    private static final int ASKERS = 9;
    private static final int BOTS = 10;

    @BeforeAll
    static void install() throws Exception {
        Library.installed();
    }

    @ForSocketClients
    void aBotAnswersQuestionsOfEverySize(Library library) throws Exception {
        try (Peer bot = start(library, BOTS, "bot", "live").tell("serve");
                Peer asker = start(nextAfter(library), ASKERS, "-", "live")) {
            String address = bot.line();
            asker.line();
            for (int size : new int[] {0, 5, 60_000, MIB})
                assertThat(asker.tell("ask " + address + " " + size).line()).isEqualTo(answer(size));
            asker.finish();
        }
    }

    @ForSocketClients
    void aNameThatIsOpenIsRefused(Library library) throws Exception {
        try (Peer first = start(library, BOTS, "taken", "live")) {
            first.line();
            try (Peer twin = start(library, BOTS, "taken", "live")) {
                assertThat(twin.line()).isEqualTo("error in_use");
            }
        }
    }

    @ForSocketClients
    void aBacklogBeyondTheSendWindowAndTheCreditArrivesInOrder(Library library) throws Exception {
        String address = leaveMailbox(library, "backlog", "file");
        try (Peer sender = start(library, ASKERS, "-", "live")) {
            sender.line();
            assertThat(sender.tell("send " + address + (" " + MIB).repeat(12)).lines(12))
                    .containsOnly("held");
        }
        try (Peer reader = start(library, BOTS, "backlog", "file").tell("read 12")) {
            reader.line();
            for (int seq = 0; seq < 12; seq++) assertThat(reader.line()).isEqualTo(Peer.message(seq, MIB));
        }
    }

    @ForSocketClients
    void aQuestionThroughADropIsAnsweredWhenTheBotComesBack(Library library) throws Exception {
        String token = Files.readString(NETWORK.mailHosts().token()).strip();
        String drop = leaveMailbox(library, "away", token);
        try (Peer asker = start(library, ASKERS, "asker", token)) {
            asker.line();
            assertThat(asker.tell("send " + drop + " 3").line()).isEqualTo("stored");
            asker.tell("ask " + drop + " 7").tell("ask " + drop + " " + MIB);
            try (Peer _ = start(library, BOTS, "away", token).tell("serve")) {
                assertThat(asker.lines(2)).containsExactly(answer(7), answer(MIB));
                // The answer to the first message is nobody's request.
                assertThat(asker.tell("read 1").line()).isEqualTo("message 0 " + Peer.describe("ABCDEFG", 3));
            }
        }
    }

    @ForHandlers
    void aHandlersErrorLeavesItsMessageAndThoseBehindItInTheMailbox(Library library) throws Exception {
        String address;
        try (Peer bot = start(library, BOTS, "unlucky", "file").tell("serve");
                Peer sender = start(library, ASKERS, "-", "live")) {
            address = bot.line();
            sender.line();
            assertThat(sender.tell("send " + address + " 13 4").lines(2)).containsOnly("held");
            bot.awaitComplaint("unlucky");
            assertThat(sender.tell("ask " + address + " 6").line()).isEqualTo(answer(6));
        }
        try (Peer reader = start(library, BOTS, "unlucky", "file").tell("read 2")) {
            assertThat(reader.lines(3)).containsExactly(address, Peer.message(0, 13), Peer.message(1, 4));
        }
    }

    @ForHandlers
    void bothEndsGoOnAfterTheirRoutersAreKilled(Library library) throws Exception {
        try (Peer bot = start(library, BOTS, "lasting", "live").tell("serve");
                Peer asker = start(library, ASKERS, "-", "live")) {
            String address = bot.line();
            asker.line();
            assertThat(asker.tell("send " + address + " 1").line()).isEqualTo("acknowledged");
            NETWORK.restart(BOTS);
            assertThat(asker.tell("send " + address + " 1").line()) // By promise 1, no library may send it again.
                    .isIn("acknowledged", "failed unknown peer_restarted");
            assertThat(asker.tell("send " + address + " 2").line()).isEqualTo("acknowledged");
            NETWORK.restart(ASKERS);
            assertThat(asker.tell("ask " + address + " 9").line()).isEqualTo(answer(9));
            asker.finish();
        }
    }

    @ForHandlers
    void aNameWhoseKeysAreLostTakesNoNewOnesAndGoesOnOnceTheyAreImported(Library library) throws Exception {
        var directory = new DataDirectory(NETWORK.data(BOTS));
        String name = "orphan-" + library;
        try (Peer bot = start(library, BOTS, "orphan", "live").tell("serve");
                Peer asker = start(library, ASKERS, "-", "live")) {
            String address = bot.line();
            asker.line();
            byte[] backup = directory.exportKeys(name);
            NETWORK.kill(BOTS);
            directory.deleteKeys(name);
            NETWORK.restart(BOTS);

            bot.awaitComplaint("keys import");
            assertThat(directory.hasKeys(name)).isFalse();
            directory.importKeys(name, backup);
            Run.await(
                    "an answer",
                    () -> asker.tell("ask " + address + " 9").line().equals(answer(9)));
        }
    }

    @ForHandlers
    void aSendersNextConnectionWaitsForAHandlerButItsRequestDoesNot(Library library) throws Exception {
        String name = "continuing-" + library;
        try (Peer bot = library.startPuppet(NETWORK.data(BOTS), "series-" + library, "file")
                .tell("serve")) {
            String to = bot.line();
            try (Peer sender = library.startPuppet(NETWORK.data(ASKERS), name, "file")) {
                assertThat(sender.tell("send " + to + " wait").lines(2)).contains("wait held");
                sender.finish();
            }
            try (Peer sender = library.startPuppet(NETWORK.data(ASKERS), name, "file")) {
                assertThat(sender.tell("send " + to + " note").lines(2)).contains("note held");
                assertThat(sender.tell("request " + to + " code 120").line()).isEqualTo("got CODE");
                assertThat(bot.lines(2)).containsExactly("handling wait", "handling code");
                assertThat(bot.tell("release").line()).isEqualTo("handling note");
            }
        }
    }

    @Test
    void aMailboxIsNotOpenedForAnotherAddressAndSaysWhetherItIsPublished() throws Exception {
        String token = Files.readString(NETWORK.mailHosts().token()).strip();
        String drop = leaveMailbox(Library.JAVA, "expected", "drop:" + token);
        String address = DropAddress.parse(drop).owner().revealText();
        String other = leaveMailbox(Library.JAVA, "unexpected", "file");
        try (Client client = NETWORK.connect(BOTS)) {
            assertThatThrownBy(() -> Client.await(
                            client.request("open", "name", "expected-JAVA", "mailbox", true, "address", other)))
                    .isInstanceOfSatisfying(
                            Refusal.class, it -> assertThat(it.code()).isEqualTo("wrong_keys"));
            assertThat(Client.await(client.request(
                                    "open", "name", "expected-JAVA", "mailbox", true, "address", address))
                            .all())
                    .containsEntry("address", address)
                    .containsEntry("publish", false);
        }
    }

    @ForHandlers
    void aMessageThatWasUnderWayWhenItsRouterDiedIsUnknown(Library library) throws Exception {
        try (Client silent = NETWORK.connect(BOTS);
                Peer sender = start(library, ASKERS, "-", "live")) {
            sender.line();
            sender.tell("send " + silent.open("silent-" + library) + " 1");
            while (!(silent.next() instanceof Event.Message)) {}
            NETWORK.restart(ASKERS);
            assertThat(sender.line()).isEqualTo("failed unknown disconnected");
        }
    }

    @ForHandlers
    void anAnswerOnAStreamWhoseAskerHasDiedGoesAgainThroughItsDrop(Library library) throws Exception {
        String token = Files.readString(NETWORK.mailHosts().token()).strip();
        String address;
        try (Client owner = NETWORK.connect(BOTS)) {
            address = owner.openMailbox("slow-" + library, token);
        }
        try (Peer bot = start(library, BOTS, "slow", token);
                Client asker = NETWORK.connect(ASKERS)) {
            bot.line();
            asker.openMailbox("dying-" + library, token);
            Client.await(asker.send("question", address, "abc".getBytes(StandardCharsets.UTF_8)));
            while (!(asker.next() instanceof Event.Delivered)) {}
            NETWORK.restart(ASKERS);
            bot.tell("serve");
            try (Client again = NETWORK.connect(ASKERS)) {
                again.openMailbox("dying-" + library);
                Event event;
                do event = again.poll(Run.TIMEOUT);
                while (event instanceof Event.Published);
                assertThat(event).isInstanceOfSatisfying(Event.Message.class, answer -> {
                    assertThat(answer.data()).asString().isEqualTo("ABC");
                    assertThat(again.answers(answer)).isEqualTo("question");
                });
            }
        }
    }

    @ForSocketClients
    void aMailboxThatIsReachedOnlyByItsDropStaysSoWhenItIsOpenedAgain(Library library) throws Exception {
        String token = Files.readString(NETWORK.mailHosts().token()).strip();
        String drop = leaveMailbox(library, "unseen", "drop:" + token);
        for (String keeping : List.of("kept", token))
            assertThat(leaveMailbox(library, "unseen", keeping)).isEqualTo(drop);

        try (Client asker = NETWORK.connect(ASKERS)) {
            String address = DropAddress.parse(drop).owner().revealText();
            assertThatThrownBy(() -> asker.lookup(address)).isInstanceOf(Refusal.class);
        }
    }

    @ForHandlers
    void aThrowawaysKeyStillCountsAfterItsRouterHasRestarted(Library library) throws Exception {
        try (Client reader = NETWORK.connect(BOTS);
                Peer sender = library.startPuppet(NETWORK.data(ASKERS), "-", "live")) {
            String to = reader.openOneCopyMailbox("keyed-" + library);
            String from = sender.line();
            assertThat(sender.tell("keyed " + to + " first").line()).isEqualTo("first held");
            NETWORK.restart(ASKERS);
            sender.tell("keyed " + to + " first; keyed " + to + " second");
            assertThat(sender.lines(2)).containsExactly("first held", "second held");

            for (String text : List.of("first", "second")) {
                Event.Message message = Peer.nextMessage(reader);
                assertThat(message.data()).asString().isEqualTo(text);
                assertThat(message.from()).isEqualTo(from);
            }
        }
    }

    @ForHandlers
    void aBotAnswersAFollowUpThroughItsDropButTheBotThatAskedDoesNotAnswerBack(Library library) throws Exception {
        String token = Files.readString(NETWORK.mailHosts().token()).strip();
        String drop = leaveMailbox(library, "followed", token);
        try (Peer _ = library.startPuppet(NETWORK.data(BOTS), "followed-" + library, token)
                        .tell("serve");
                Peer asker = library.startPuppet(NETWORK.data(ASKERS), "following-" + library, token)
                        .tell("serve")) {
            asker.line();
            assertThat(asker.tell("request " + drop + " hello 150").lines(2)).contains("hello answered");

            assertThat(asker.tell("follow more").lines(2))
                    .map(line -> line.replace(" again", ""))
                    .containsExactlyInAnyOrder("more stored", "handling MORE");
            asker.awaitComplaint("is not sent");
        }
    }

    @Test
    void aThrowawaysKeyedRequestIsAnsweredWhenItIsRepeatedAfterARestart() throws Exception {
        try (Peer bot = Library.PYTHON
                        .startPuppet(NETWORK.data(BOTS), "asked-twice", "file")
                        .tell("hurry; serve");
                Peer asker = Library.PYTHON.startPuppet(NETWORK.data(ASKERS), "-", "live")) {
            String request = "request " + bot.line() + " wait 45 key";
            asker.tell(request).line();
            assertThat(bot.line()).isEqualTo("handling wait");
            NETWORK.restart(ASKERS);
            asker.line();
            bot.tell("release");

            assertThat(asker.tell(request).line()).isEqualTo("got WAIT");
        }
    }

    @Test
    void aStoredMessageHasItsAge() throws Exception {
        long before = System.currentTimeMillis();
        try (Client sender = NETWORK.connect(ASKERS)) {
            sender.openThrowaway();
            Client.await(sender.send("note", leaveMailbox(Library.JAVA, "aged", "file"), new byte[1]));
            assertThat(sender.next()).isInstanceOf(Event.Delivered.class);
        }
        Thread.sleep(2 * NetworkTime.MAX_ERROR_MILLIS);
        try (var socket = SocketPath.use(NETWORK.data(BOTS).resolve("api.sock"), SocketChannel::open)) {
            socket.write(ByteBuffer.wrap(
                    Json.line(Json.object("id", 0, "op", "open", "name", "aged-JAVA", "mailbox", true))));
            String line = new BufferedReader(Channels.newReader(socket, StandardCharsets.UTF_8))
                    .lines()
                    .filter(it -> it.contains("\"message\""))
                    .findFirst()
                    .orElseThrow();
            assertThat(Long.parseLong(line.replaceFirst(".*\"age\":(\\d+).*", "$1")))
                    .isBetween(
                            NetworkTime.MAX_ERROR_MILLIS,
                            System.currentTimeMillis() - before + NetworkTime.MAX_ERROR_MILLIS);
        }
    }

    @Test
    void theGuidesProgramsRunFromAGitUrl(@TempDir Path repository, @TempDir Path other) throws Exception {
        Library.run(repository, "git", "init", "-q");
        Library.run(repository, "git", "--work-tree=" + Library.HOME, "add", "package.json", "sdk/python", "sdk/node");
        Library.run(repository, "git", "-c", "user.name=test", "-c", "user.email=", "commit", "-qm", "Add");
        String url = "git+file://" + repository;
        Library.install(other, url + "#subdirectory=sdk/python", url);
        var blocks = Pattern.compile("```\\w+\n((?:#|//) (\\S+)\n.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(Library.HOME.resolve("docs/guides/python-and-node.md")));
        while (blocks.find()) Files.writeString(other.resolve(blocks.group(2)), blocks.group(1));

        askBot(Library.PYTHON.start(other.resolve("bot.py"), data(BOTS)), Library.NODE, other.resolve("ask.mjs"));
        askBot(Library.NODE.start(other.resolve("bot.mjs"), data(8)), Library.PYTHON, other.resolve("ask.py"));
    }

    private static void askBot(Peer bot, Library library, Path program) throws Exception {
        try (bot;
                Peer asker = library.start(program, data(ASKERS), bot.line())) {
            assertThat(asker.line()).isEqualTo("IS ANYONE THERE?");
            asker.finish();
        }
    }

    private static String leaveMailbox(Library library, String name, String keeping) throws Exception {
        try (Peer owner = start(library, BOTS, name, keeping)) {
            String address = owner.line();
            owner.finish();
            return address;
        }
    }

    private static Peer start(Library library, int router, String name, String keeping) throws Exception {
        return library.startPeer(NETWORK.data(router), name.equals("-") ? name : name + "-" + library, keeping);
    }

    private static Library nextAfter(Library library) {
        return Library.values()[(library.ordinal() + 1) % Library.WEB.ordinal()];
    }

    private static String data(int router) {
        return NETWORK.data(router).toString();
    }

    private static String answer(int size) throws Exception {
        return "answer " + Peer.describe("ABCDEFG", size);
    }
}
