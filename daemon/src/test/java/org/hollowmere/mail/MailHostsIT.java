package org.hollowmere.mail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.client.Refusal;
import org.hollowmere.daemon.fixture.Events;
import org.hollowmere.daemon.fixture.Probe;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.testing.Disks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Mailboxes on real hosts, with the operator's commands. The hosts are the last three routers. */
@Timeout(600)
class MailHostsIT {
    private static final int SENDER = 4;

    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(16);

    @Test
    void mailOutlivesItsRouterAndAHostAndAClosedGroupSaysSo(@TempDir Path folder, @TempDir Path backups)
            throws Exception {
        String token = found(folder);
        String address;
        try (Client source = NETWORK.connect(SENDER)) {
            source.openThrowaway();
            try (Client owner = NETWORK.connect(5)) {
                address = owner.openOneCopyMailbox("box");
                send(source, "held", address, 0, 50);
            }
            Run.await(
                    "the clock to pass this run's version",
                    () -> versionOf(source, address) + 1_000 < System.currentTimeMillis());
            long movedAt = System.currentTimeMillis();
            Run.await("the reader to have gone", () -> opensWith(token));
            try (Client owner = NETWORK.connect(5)) {
                assertThat(owner.openMailbox("box")).isEqualTo(address);
                assertThat(NETWORK.data(5).resolve("mail/box.db")).doesNotExist();
                // For 30 s, both floodfills that a lookup asks may still have the record of the run before the move.
                Run.await("the new run's record", () -> versionOf(source, address) > movedAt);
                send(source, "stored", address, 1, 50);
                send(source, "stored", address, 2, 1 << 20);
                List<Event.Message> shown = take(owner, 3);
                Client.await(owner.ack(shown.get(1).stream(), shown.get(1).seq()));
            }
            Path keys = folder.resolve("box.key");
            succeed("keys", "export", "--plain", "box", keys, "--data", NETWORK.data(5));
            NETWORK.kill(5);

            Path backup = backups.resolve("old");
            Disks.copy(folder, backup);
            succeed("mail-hosts", "replace", "1", "--dir", backup);
            NETWORK.kill(13);
            String newKey = succeed("mail-hosts", "replace", "1", "--seized", "--dir", folder)
                    .strip();
            NETWORK.restart(12, "--mail-host", newKey);
            Run.await("all three to serve", () -> operate(folder, "status").exitCode() == 0);
            Run.await("the new host to say so", () -> statusOfHost(12).exitCode() == 0);
            Run.Result conflict = operate(backup, "status");
            assertThat(conflict.exitCode()).isNotZero();
            assertThat(conflict.err()).contains("host-4.key must not be started");
            NETWORK.kill(14);

            succeed("keys", "import", "box", keys, "--data", NETWORK.data(6));
            try (Client owner = NETWORK.connect(6)) {
                assertThat(owner.openMailbox("box", token)).isEqualTo(address);
                assertThat(take(owner, 2))
                        .allMatch(Event.Message::again)
                        .map(it -> Probe.verify(it.data()))
                        .containsExactly(0L, 2L);
            }
            acknowledgeAnAnswerWithAHostDown();

            assertThat(operate(folder, "revoke", "eda").err()).contains("no token for eda");
            assertThat(operate(folder, "revoke", "ada").out()).contains("are revoked");
            assertThat(firstAnswerOf(source, address, "revoked")).isEqualTo("peer_full");

            NETWORK.kill(15);
            NETWORK.restart(6);
            assertThat(firstAnswerOf(source, address, "probe")).isEqualTo("mailbox_unavailable");
            try (Client owner = NETWORK.connect(6)) {
                assertThat(owner.status().texts("warnings")).anyMatch(it -> it.contains("Fewer than two mail hosts"));
            }
            assertThat(operate(folder, "status").out()).contains("The group is closed", "silent");
            Run.await("the last host to raise the alarm", () -> statusOfHost(12).exitCode() == 3);
            assertThat(statusOfHost(12).out()).contains("Mail host     serving", "the group is closed");
        }
    }

    private static void acknowledgeAnAnswerWithAHostDown() throws Exception {
        String id;
        try (Client peer = NETWORK.connect(SENDER);
                Client asker = reopened()) {
            Client.await(asker.send("q", peer.open("peer"), new byte[1]));
            Client.await(peer.answer(Events.next(peer, Event.Message.class).stream(), new byte[2]));
            id = asker.streamId(take(asker, 3).getLast());
        }
        try (Client later = reopened()) {
            Event.Message answer = take(later, 3).stream()
                    .filter(it -> it.stream().equals("q"))
                    .findAny()
                    .orElseThrow();
            assertThat(later.streamId(answer)).isEqualTo(id);
            assertThatThrownBy(() -> Client.await(later.ack("q", 0))).isInstanceOfSatisfying(Refusal.class, it -> {
                assertThat(it.code()).isEqualTo("mailbox_unavailable");
                assertThat(it.hint()).contains("nothing was acknowledged", "stream_id");
            });
            Client.await(later.ack(answer));
        }
    }

    /** The mailbox at router 6, once its last reader has gone. */
    private static Client reopened() throws Exception {
        Client reader = NETWORK.connect(6);
        Run.await("the reader to have gone", () -> opens(() -> reader.openMailbox("box")));
        return reader;
    }

    private static Run.Result statusOfHost(int router) throws Exception {
        return Run.hollowmere("status", "--data", NETWORK.data(router));
    }

    private static String found(Path folder) throws Exception {
        assertThat(operate(folder, "found", "--wait-minutes", 0).out()).contains("host-3.key");
        for (int host = 1; host <= 3; host++)
            NETWORK.restart(
                    12 + host,
                    "--mail-host",
                    folder.resolve("host-" + host + ".key").toString());
        assertThat(operate(folder, "found").out()).contains("The group is open");
        return Files.readString(Path.of(succeed("mail-hosts", "token", "ada", "--quota-mib", 8, "--dir", folder)
                .strip()));
    }

    private static boolean opensWith(String token) throws Exception {
        try (Client owner = NETWORK.connect(5)) {
            return opens(() -> owner.openMailbox("box", token));
        }
    }

    private static boolean opens(Callable<String> open) throws Exception {
        try {
            open.call();
            return true;
        } catch (Refusal e) {
            assertThat(e.code()).isEqualTo("in_use");
            return false;
        }
    }

    private static long versionOf(Client source, String address) throws IOException {
        return Client.await(source.request("lookup", "address", address)).number("version");
    }

    /** Each label is also what its receipts must stand for. */
    private static void send(Client source, String as, String address, long number, int size) throws IOException {
        Client.await(source.send(as, address, Probe.make(number, size)));
        Event event = source.next();
        while (event instanceof Event.Closed) event = source.next();
        assertThat(event).isInstanceOf(Event.Delivered.class);
        assertThat(source.deliveredAs(as)).isEqualTo(as);
    }

    /** The first outcome that the mailbox's new run has given. */
    private static String firstAnswerOf(Client source, String address, String label) throws IOException {
        for (int probe = 0; ; probe++) {
            Client.await(source.send(label + probe, address, new byte[1]));
            Event event = source.next();
            while (event instanceof Event.Closed) event = source.next();
            String answer = event instanceof Event.Failed failed ? failed.reason() : "delivered";
            if (!Set.of("peer_restarted", "not_found").contains(answer)) return answer;
        }
    }

    private static List<Event.Message> take(Client reader, int count) throws IOException {
        var messages = new ArrayList<Event.Message>();
        while (messages.size() < count) messages.add(Events.next(reader, Event.Message.class));
        return messages;
    }

    private static Run.Result operate(Path folder, Object... words) throws Exception {
        var command = new ArrayList<Object>(List.of("mail-hosts"));
        command.addAll(List.of(words));
        command.addAll(List.of(
                "--dir",
                folder,
                "--testnet",
                "--bootstrap",
                NETWORK.testnet().directory().resolve("bootstrap")));
        return Run.hollowmere(command.toArray());
    }

    private static String succeed(Object... words) throws Exception {
        Run.Result result = Run.hollowmere(words);
        assertThat(result.exitCode()).as(result.err()).isZero();
        return result.out();
    }
}
