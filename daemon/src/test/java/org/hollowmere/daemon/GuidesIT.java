package org.hollowmere.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.hollowmere.daemon.fixture.FreePorts;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Does what the guides say, word for word but for the port numbers, in a folder that looks like the checkout. */
class GuidesIT {
    private static final Pattern BLOCK = Pattern.compile("(?ms)(?:Save this as `(\\S+)`:\n\n)?^```\\w+\n(.*?)^```$");
    private static final Pattern PORT = Pattern.compile("\\b7\\d{3}\\b");

    private final Path work;

    GuidesIT(@TempDir Path work) {
        this.work = work;
    }

    @Test
    void setUpANewsroom() throws Exception {
        assertThat(follow("set-up-a-newsroom.md"))
                .contains(
                        "3 of 3 hosts have roster 2", "Two of the newsroom", "The ledger is real.", "Ada Lindqvist, ");
    }

    @Test
    void keepANetwork() throws Exception {
        assertThat(follow("keep-a-network.md"))
                .contains("The router has edition 1.2, and passes it on", "Version 99.0");
    }

    @Test
    void shareFiles() throws Exception {
        assertThat(follow("share-files.md")).contains("The ledger is real.");
    }

    @Test
    void hostAChatRoomOrAForum() throws Exception {
        assertThat(follow("host-a-chat-room-or-forum.md")).contains("<alice> Is this thing on?", "Forum");
    }

    @Test
    void writeAnApplication() throws Exception {
        assertThat(follow("write-an-application.md")).contains("They have it.", "They say: IS ANYONE THERE?");
    }

    @Test
    void chat() throws Exception {
        assertThat(follow("chat.md"))
                .containsSubsequence(
                        "Stored for ben",
                        "stranger-1: Are you free on Thursday?",
                        "The agenda",
                        "ben: Yes.",
                        "Received by ben");
    }

    /** Only the step that makes the list, with a folder standing in for each server. */
    @Test
    void aNewNetworksListNamesEveryServer() throws Exception {
        Path launcher = LocalRouter.launcher().toAbsolutePath();
        String collect = BLOCK.matcher(Files.readString(launcher.resolveSibling("docs/guides/start-a-network.md")))
                .results()
                .map(block -> block.group(2))
                .filter(block -> block.contains("hollowmere card"))
                .findFirst()
                .orElseThrow();
        String servers = "seq -f %g.1.1.7 21 32 > servers.txt; ssh() { '" + launcher + "' ${2#* } --data $1; }\n";

        assertThat(bash(servers + collect + "sort -u bootstrap").lines()).hasSize(12);
    }

    @Test
    void whatTheDemoOffersWorks() throws Exception {
        try (Run demo =
                Run.start(Map.of("HOLLOWMERE_JAVA_OPTS", "-Djava.io.tmpdir=" + work), "demo", "--routers", 12)) {
            try {
                assertThat(bash(demo.awaitLine("curl "))).contains("The Hollowmere Courier");
                assertThat(bash("curl " + demo.awaitLine("as the source").replaceAll(".*http", "http")))
                        .contains("hollowmere:invitation:");
                assertThat(bash("curl " + demo.awaitLine("as the journalist").replaceAll(".*http", "http")))
                        .contains("desk is locked");
                assertThat(bash(demo.awaitLine("'Hello'"))).contains("Delivered");
                assertThat(bash(demo.awaitLine("/8 ben") + " 'Lunch?'")).contains("Stored for ben");
                assertThat(bash(demo.awaitLine("/7 ada") + " --count 1 < /dev/null"))
                        .contains("ada: Lunch?");
                assertThat(bash("curl " + demo.awaitLine("console").replaceAll(".*http", "http")))
                        .contains("Your router");
            } finally {
                demo.process().destroy();
                demo.finish();
            }
        }
    }

    private String follow(String guide) throws Exception {
        Path checkout = LocalRouter.launcher().toAbsolutePath().resolveSibling("");
        for (String entry : List.of("hollowmere", "client", "daemon")) {
            Files.createSymbolicLink(work.resolve(entry), checkout.resolve(entry));
        }
        var script = new StringBuilder("JAVA_HOME=" + System.getProperty("java.home") + "\n");
        script.append("trap '[ ! -d try ] || ./hollowmere testnet down --dir try; rm hollowmere client daemon' EXIT\n");
        BLOCK.matcher(Files.readString(checkout.resolve("docs/guides").resolve(guide)))
                .results()
                .map(block -> block.group(1) == null
                        ? block.group(2)
                        : "cat > " + block.group(1) + " <<'END'\n" + block.group(2) + "END\n")
                .forEach(script::append);
        return bash(withFreePorts(script.toString()));
    }

    /** Another program on this machine may hold the ports that the guides name. */
    private static String withFreePorts(String script) throws IOException {
        var free = new HashMap<String, String>();
        for (String port :
                PORT.matcher(script).results().map(MatchResult::group).toList()) {
            if (!free.containsKey(port)) free.put(port, Integer.toString(FreePorts.next()));
        }
        return PORT.matcher(script).replaceAll(port -> free.get(port.group()));
    }

    private String bash(String script) throws Exception {
        try (Run bash = Run.program("bash", "-c", "set -e -o pipefail; cd \"$0\"\n" + script, work)) {
            return bash.finish().succeeded();
        }
    }
}
