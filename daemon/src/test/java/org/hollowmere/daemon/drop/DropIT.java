package org.hollowmere.daemon.drop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.daemon.fixture.Run.hollowmere;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.daemon.fixture.Probe;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.hollowmere.daemon.fixture.Run;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class DropIT {
    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(13);

    private static final int NEWSROOM = 12;
    private static final int SOURCE = 11;
    private static final int SMALL_NEWSROOM = 10;
    private static final int MEGABYTE = 1_000_000;

    private final Path work;

    DropIT(@TempDir Path work) {
        this.work = work;
    }

    @Test
    void aFileLargerThanTheSendersHeapArrivesThroughAKillOfEitherRouterAndOfTheCommand() throws Exception {
        Map<String, String> smallHeap = Map.of("HOLLOWMERE_JAVA_OPTS", "-Xmx32m");
        Path file = Files.write(work.resolve("-ledger$1.pdf"), Probe.make(1, 60 * MEGABYTE));
        Object[] send = {"drop", "send", open("tips", NEWSROOM), file, "--data", NETWORK.data(SOURCE), "--json"};
        Path ticket = NETWORK.data(SOURCE).resolve("ticket");
        var drop = new Drop("tips", NETWORK.data(NEWSROOM).resolve("drops/tips"));

        try (Run first = Run.start(smallHeap, send)) {
            Run.await("a start", () -> received(drop) > 5 * MEGABYTE);
            NETWORK.restart(NEWSROOM);
            awaitMore(drop);
            NETWORK.restart(SOURCE);
            awaitMore(drop);
            first.awaitLine("interrupted");
        }
        long before = received(drop);
        assertThat(ticket).hasSize(32);
        assertThat(owner("list", "tips", "--json")).contains("\"complete\":false");
        assertThat(owner("get", "tips", "--to", work)).isEmpty();

        String id;
        try (Run second = Run.start(smallHeap, send)) {
            String events = second.finish().succeeded();
            NETWORK.kill(NEWSROOM);
            assertThat(Long.parseLong(find("\"started\",\"bytes\":(\\d+)", events)))
                    .isGreaterThanOrEqualTo(before);
            id = find("\"receipt\",\"id\":\"(\\w+)", events);
        }
        assertThat(ticket).doesNotExist();
        assertThat(owner("list", "tips", "--json")).hasLineCount(1).contains(id, "\"complete\":true");
        owner("get", "tips", id, "--to", work);
        assertThat(Files.mismatch(work.resolve(id).resolve("ledger_1.pdf"), file))
                .isEqualTo(-1);
        NETWORK.restart(NEWSROOM);
    }

    @Test
    void aFullDropSaysSoAndKeepsAPlainMessageUntilThereIsRoom() throws Exception {
        NETWORK.restart(SMALL_NEWSROOM, "--mail-quota-mib", "2");
        Path newsroom = NETWORK.data(SMALL_NEWSROOM);
        Path home = NETWORK.data(SOURCE);
        String address = open("small", SMALL_NEWSROOM);
        Path file = Files.write(work.resolve("file"), Probe.make(2, 1_700_000));

        Run.Result first = hollowmere("drop", "send", address, file, "--data", home, "--no-trace");
        String id = find("Receipt (\\w+): 1 file, 1.7 MB, complete and on their disk", first.succeeded());
        assertThat(first.err()).contains("[########################] 100%");
        hollowmere("send", address, "Call me", "--data", home).succeeded();
        Run.Result second = hollowmere("drop", "send", address, file, "--data", home, "--json");
        assertThat(second.exitCode()).isOne();
        assertThat(second.out()).contains("peer_full").doesNotContain("receipt", "started");
        assertThat(NETWORK.testnet().routers().get(SMALL_NEWSROOM).log())
                .content()
                .contains("turning sources away");
        assertThat(home.resolve("ticket")).doesNotExist();
        assertThat(hollowmere("drop", "list", "--data", newsroom).succeeded()).doesNotContain("message.txt");

        hollowmere("drop", "remove", "small", id, "--data", newsroom).succeeded();
        NETWORK.restart(SMALL_NEWSROOM, "--mail-quota-mib", "2");
        var drop = new Drop("small", newsroom.resolve("drops/small"));
        Run.await("the message", () -> drop.submissions().stream().anyMatch(Submission::isComplete));
        String path =
                hollowmere("drop", "get", "--to", work, "--data", newsroom).succeeded();
        assertThat(Path.of(path.strip())).hasFileName("message.txt").hasContent("Call me");
    }

    @Test
    void aNameThatAnotherApplicationUsesIsNotTakenOver() throws Exception {
        Path data = NETWORK.data(SOURCE);
        try (Client mail = NETWORK.connect(SOURCE);
                Client chat = NETWORK.connect(SOURCE)) {
            mail.openMailbox("mail");
            chat.open("chat");
            assertThat(hollowmere("drop", "open", "mail", "--data", data).err()).contains("another name");
            assertThat(hollowmere("drop", "open", "chat", "--data", data).err()).contains("another name");
            Run.await(
                    "no drop to be left",
                    () -> hollowmere("drop", "list", "--data", data).exitCode() == 1);
        }
    }

    @Test
    void aDropThatFailsEveryAttemptCannotMakeTheSourceOpenNewDestinations() throws Exception {
        Path file = Files.writeString(work.resolve("file"), "text");
        var sources = new HashSet<String>();
        try (Client seized = NETWORK.connect(9);
                Run _ = Run.start("drop", "send", seized.open("seized"), file, "--data", NETWORK.data(8))) {
            for (int attempts = 0; attempts < 3; ) {
                if (!(seized.next() instanceof Event.Message offer)) continue;
                attempts++;
                sources.add(offer.from());
                Client.await(seized.ack(offer.stream(), offer.seq()));
                Client.await(seized.answer(offer.stream(), new byte[] {1}));
            }
        }
        assertThat(sources).hasSize(1);
    }

    @Test
    void aClosedDropStaysClosedKeepsWhatCameAndLetsItsKeysBeDeleted() throws Exception {
        Path data = NETWORK.data(7);
        Path file = Files.writeString(work.resolve("file"), "text");
        hollowmere("drop", "send", open("old", 7), file, "--data", NETWORK.data(8), "--no-trace")
                .succeeded();
        assertThat(hollowmere("keys", "delete", "old", "--yes", "--data", data).err())
                .contains("drop close");

        hollowmere("drop", "close", "old", "--data", data).succeeded();
        NETWORK.restart(7);

        try (Client router = NETWORK.connect(7)) {
            assertThat(router.status().texts("mailboxes")).isEmpty();
        }
        assertThat(hollowmere("drop", "list", "old", "--data", data).succeeded())
                .contains("1 file");
        hollowmere("keys", "delete", "old", "--yes", "--data", data).succeeded();
        assertThat(data.resolve("destinations")).isEmptyDirectory();
    }

    private static String open(String name, int router) throws Exception {
        String said =
                hollowmere("drop", "open", name, "--data", NETWORK.data(router)).succeeded();
        return find("hollowmere drop send (\\S+) FILE", said);
    }

    private static String owner(Object... words) throws Exception {
        var command = new ArrayList<Object>(List.of(words));
        command.addFirst("drop");
        command.add("--data=" + NETWORK.data(NEWSROOM));
        return hollowmere(command.toArray()).succeeded();
    }

    /** More than could have been in the mailbox or on the way, so the source has certainly resumed. */
    private static void awaitMore(Drop drop) throws Exception {
        long before = received(drop);
        Run.await("the transfer to go on", () -> received(drop) > before + 8 * MEGABYTE);
    }

    private static long received(Drop drop) throws IOException {
        return drop.submissions().stream().mapToLong(Submission::received).sum();
    }

    private static String find(String pattern, String text) {
        assertThat(text).containsPattern(pattern);
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
    }
}
