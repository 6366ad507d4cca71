package org.hollowmere.daemon.mail;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.daemon.Daemon;
import org.hollowmere.daemon.fixture.LoneRouter;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.node.Deadline;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class MailboxesTest {
    private static final int QUOTA = 1 << 20;

    private Daemon daemon;
    private Mailboxes mailboxes;
    private Path file;

    @BeforeEach
    void start(@TempDir Path data) throws Exception {
        daemon = LoneRouter.start(data);
        mailboxes = new Mailboxes(daemon.loop(), daemon.directory(), QUOTA);
        daemon.directory().destinationKeys("box");
        file = daemon.directory().mailFile("box");
    }

    @AfterEach
    void stop() throws InterruptedException {
        daemon.close();
        mailboxes.close(Duration.ofMinutes(1));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void twoWhoOpenAMailboxAtOnceLeaveItsFileLocked() throws Exception {
        for (var opened : daemon.loop().submit(() -> List.of(open(), open())).get()) opened.get();

        String ours = ".* " + ProcessHandle.current().pid() + " \\S+:" + Files.getAttribute(file, "unix:ino") + " .*";
        assertThat(Files.readAllLines(Path.of("/proc/locks"))).anyMatch(lock -> lock.matches(ours));
    }

    @Test
    void aBackupCanReplaceADamagedFileWhileTheRouterRuns() throws Exception {
        try (var store = new MailStore(file, QUOTA)) {
            store.store(List.of(arrival(0, "meet at nine")), 0);
        }
        String backup = Files.readString(file, ISO_8859_1);
        Files.writeString(file, backup.replace("nine", "five"), ISO_8859_1);
        Mailbox damaged = daemon.loop().submit(this::open).get().get();
        damaged.store().store(List.of(arrival(1, "x".repeat(50_000))), 0);
        daemon.loop().execute(() -> damaged.attach(new FakeReader()).proceed());
        Run.await("its file to be closed", () -> Files.notExists(Path.of(file + "-wal")));

        Files.writeString(file, backup, ISO_8859_1);

        assertThat(daemon.loop().submit(this::open).get().get().store().read(0)).hasSize(1);
    }

    private CompletableFuture<Mailbox> open() {
        var opened = new CompletableFuture<Mailbox>();
        mailboxes.open("box", opened::complete, opened::completeExceptionally);
        return opened;
    }

    private static MailStore.Arrival arrival(long seq, String text) {
        var stored = new StoredMessage("a", seq, new Address(new byte[Address.SIZE]), text.getBytes(ISO_8859_1));
        return new MailStore.Arrival(
                stored, new byte[0], new Deadline(Deadline.monotonicClock() + 600_000, 600_000, () -> 0));
    }
}
