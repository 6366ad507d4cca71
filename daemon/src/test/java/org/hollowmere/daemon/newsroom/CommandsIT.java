package org.hollowmere.daemon.newsroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.fixture.UnsyncableOutput;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.testing.Disks;
import org.hollowmere.testing.Tools;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** `tip` and `desk` on real routers. A source and a journalist never run at the same time. */
class CommandsIT {
    @RegisterExtension
    static final RealNewsroom NEWSROOM = new RealNewsroom();

    @Test
    void aConversationSurvivesAKilledSourceAKilledHostAndAnEmptyDisk(@TempDir Path root) throws Exception {
        Path home = Files.createDirectory(root.resolve("home"));
        Path invitation = NEWSROOM.file("invitation");
        Path ledger = root.resolve("needle-name.csv");
        Files.writeString(ledger, "needle-content,1\n".repeat(700_000));
        int first = RealNewsroom.HOSTS.getFirst();
        int second = RealNewsroom.HOSTS.getLast();

        String phrase;
        try (Run interrupted = NEWSROOM.tip(home, "", "send", invitation, ledger, "--message", "needle-text")) {
            phrase = interrupted.awaitLine("this phrase: ").replaceAll(".*: ", "");
            Run.await("some chunks", () -> storedBytes(first) > 1_000_000);
        }
        try (Run resumed =
                NEWSROOM.tip(home, phrase, "send", invitation, ledger, "--message", "needle-text", "--json")) {
            long before = storedBytes(first);
            Run.await(
                    "more chunks",
                    () -> storedBytes(first) > before + 1_000_000
                            || !resumed.process().isAlive());
            NEWSROOM.kill(first);
            NEWSROOM.start(first);
            assertThat(resumed.finish().succeeded()).contains(phrase);
        }
        Run.await(
                "both copies",
                () -> storedBytes(first) > Files.size(ledger) && storedBytes(first) == storedBytes(second));
        assertThat(Disks.files(chunks(first)))
                .as("the second visit went on with the first one's upload")
                .hasSize(1);

        String thread =
                RealNewsroom.json(NEWSROOM.desk("list", "--json")).getFirst().text("thread");
        assertThat(RealNewsroom.json(NEWSROOM.desk("read", thread, "--to", root.resolve("out"), "--json")))
                .singleElement()
                .matches(letter -> letter.text("text").equals("needle-text"));
        assertThat(root.resolve("out/file-1.csv")).hasSameBinaryContentAs(ledger);
        assertThat(RealNewsroom.json(NEWSROOM.desk("reply", thread, "--message", "needle-reply", "--json")))
                .singleElement()
                .matches(result -> result.number("copies") == 2);
        assertNothingReadable(root, phrase);
        assertNoReplyIsDeletedBeforeItsCopyIsSynced(invitation, phrase);

        NEWSROOM.kill(second);
        Disks.wipe(NEWSROOM.router(second).data());
        NEWSROOM.start(second);
        Run.await("the empty host to copy", () -> storedBytes(second) == storedBytes(first));
        NEWSROOM.kill(first);
        assertThat(RealNewsroom.json(NEWSROOM.tip(home, phrase, "replies", Files.readString(invitation), "--json")))
                .singleElement()
                .matches(reply -> reply.text("from").equals("Ada Lindqvist")
                        && reply.text("text").equals("needle-reply"));
        assertThat(home).isEmptyDirectory();
        NEWSROOM.cutPower(second);
        NEWSROOM.start(second);
        Run.await("the restarted host to answer, since replies need two", () -> {
            try (Run replies = NEWSROOM.tip(home, phrase, "replies", invitation)) {
                return replies.finish().exitCode() == 0;
            }
        });
        assertATerminalIsAskedBeforeSendingUnchecked(invitation);
        assertAScriptDoesNotSendAfterAWarning(home, invitation);

        assertThat(RealNewsroom.json(NEWSROOM.tip(home, "", "send", invitation, "--message", "urgent", "--json")))
                .singleElement()
                .matches(result -> result.text("state").equals("two_disks") && result.number("copies") == 1);
        try (Run list = NEWSROOM.desk("list")) {
            Run.Result result = list.finish();
            assertThat(result.succeeded()).contains("urgent");
            assertThat(result.err()).contains("there may be more messages");
        }
    }

    /** The caller goes on to read the reply. */
    private static void assertNoReplyIsDeletedBeforeItsCopyIsSynced(Path invitation, String phrase) throws Exception {
        Object[] command = {
            "tip", "replies", invitation, "--delete", "--testnet", "--bootstrap", NEWSROOM.file("bootstrap")
        };
        try (Run replies = UnsyncableOutput.start(Map.of("HOLLOWMERE_PHRASE", phrase), command)) {
            Run.Result result = replies.finish();
            assertThat(result.err()).contains("Cannot sync standard output");
            assertThat(result.exitCode()).isNotZero();
        }
    }

    /** {@code script} gives the command a terminal, at which nothing is typed. */
    private static void assertATerminalIsAskedBeforeSendingUnchecked(Path invitation) throws Exception {
        String send =
                "HOLLOWMERE_PHRASE= '%s' tip send '%s' --message hello --no-send-unchecked --testnet --bootstrap '%s'"
                        .formatted(LocalRouter.launcher(), invitation, NEWSROOM.file("bootstrap"));
        try (Run terminal = Run.program("script", "-qec", send, "/dev/null")) {
            Run.Result result = terminal.finish();
            assertThat(result.out()).contains("Send now all the same?", "Nothing was sent");
            assertThat(result.exitCode()).isNotZero();
        }
        try (Run terminal = Run.program("script", "-qec", send + " 2>/dev/null", "/dev/null")) {
            Run.Result result = terminal.finish();
            assertThat(result.out()).contains("someone who has left", "Send now all the same?");
            assertThat(result.exitCode()).isNotZero();
        }
    }

    /** One host is down, and another has restarted. Each option takes back one of the things that {@code --testnet} stands for. */
    private static void assertAScriptDoesNotSendAfterAWarning(Path home, Path invitation) throws Exception {
        for (String warning : List.of("send-unchecked", "small-network")) {
            try (Run script = NEWSROOM.tip(home, "", "send", invitation, "--message", "unasked", "--no-" + warning)) {
                Run.Result result = script.finish();
                assertThat(result.err()).contains("Nothing was sent", "add --" + warning);
                assertThat(result.exitCode()).isNotZero();
            }
        }
        try (Run script = NEWSROOM.tip(home, "", "send", invitation, "--message", "unasked", "--wait")) {
            assertThat(script.awaitLine("Waiting for ")).contains("before calling the newsroom");
            assertThat(Files.readString(Path.of("/proc/" + script.process().pid() + "/cmdline")))
                    .contains("tip\0send")
                    .doesNotContain("unasked", invitation.toString());
        }
        assertThat(RealNewsroom.json(NEWSROOM.desk("list", "--json"))).hasSize(1);
    }

    private static void assertNothingReadable(Path root, String phrase) throws Exception {
        Path dumps = Files.createDirectory(root.resolve("dumps"));
        for (int host : RealNewsroom.HOSTS) {
            long pid = NEWSROOM.router(host).process().orElseThrow().pid();
            Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
            Tools.run(jcmd, pid, "GC.heap_dump", "-all", dumps.resolve(host + ".hprof"));
        }
        assertThat(Disks.hold(dumps, Bytes.ascii("The Testnet Courier")))
                .as("a dump shows what is there")
                .isTrue();
        for (Path place : List.of(dumps, NEWSROOM.testnet().directory())) {
            for (String secret : List.of("needle-", phrase)) {
                assertThat(Disks.hold(place, Bytes.ascii(secret)))
                        .as("%s in %s", secret, place)
                        .isFalse();
            }
        }
    }

    private static Path chunks(int host) {
        return NEWSROOM.router(host).data().resolve("newsroom/chunks");
    }

    private static long storedBytes(int host) throws IOException {
        if (Files.notExists(chunks(host))) return 0;
        return Disks.files(chunks(host)).stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
    }
}
