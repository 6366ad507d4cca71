package org.hollowmere.chat;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.attachment.LocalFile;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In virtual time. Posts share the line evenly, go to two hosts each, and fail after 52 s. */
class SlowLineTest {
    private static final class Transfer {
        final String stream;
        final String to;
        final Instant deadline;
        long left;

        Transfer(String stream, String to, Instant deadline, long left) {
            this.stream = stream;
            this.to = to;
            this.deadline = deadline;
            this.left = left;
        }
    }

    private record Due(Instant at, EventLoop.Task task) {}

    private final List<Transfer> transfers = new ArrayList<>();
    private final Queue<Due> timers = new PriorityQueue<>(Comparator.comparing(Due::at));
    private Instant now = Instant.EPOCH;

    /** It may take a third longer than the bare line would, and on a fast one a few round trips. */
    @ParameterizedTest
    @CsvSource({
        "512, 8, 300000, false, 100",
        "128, 1, 600000, false, 100",
        "128, 19, 300000, false, 950",
        "32, 2, 600000, false, 800",
        "100000, 1, 25000000, false, 35",
        "100000, 3, 5000000, true, 35"
    })
    void aFileAndTheTextBehindItAreStored(
            int kbit, int people, int bytes, boolean firstIsSilent, int seconds, @TempDir Path folder)
            throws Exception {
        try (var file = ChatFile.open(folder.resolve("chat.db"), () -> now, ChatLock.PLAIN)) {
            file.book.setOwnCard(FakeDrops.cardOf("ada"));
            for (int i = 0; i < people; i++) file.book.add("p" + i, FakeDrops.cardOf("p" + i));
            var composer = new Composer(file);
            composer.setMembers("#desk", new LinkedHashSet<>(file.book.all()));
            Contact group = file.book.named("#desk").orElseThrow();
            composer.attach(group, LocalFile.of(Files.write(folder.resolve("photo"), new byte[bytes])));
            composer.text(group, "And a word");
            var sender = new Sender(
                    file, this::accept, (delay, task) -> timers.add(new Due(now.plus(delay), task)), new Unheard());
            String silent = firstIsSilent ? FakeDrops.cardOf("p0").drop() : "";

            for (int second = 0; second < seconds; second++) {
                while (!timers.isEmpty() && !timers.element().at.isAfter(now))
                    timers.remove().task.run();
                sender.sendWaiting();
                carryForASecond(sender, kbit * 125L, silent);
            }

            assertThat(file.outbox.waitingPeople()).hasSize(firstIsSilent ? 1 : 0);
        }
    }

    private CompletableFuture<Long> accept(String stream, String to, byte[] data, String unusedKey) {
        transfers.add(new Transfer(stream, to, now.plusSeconds(52), 2L * data.length));
        return CompletableFuture.completedFuture(0L);
    }

    private void carryForASecond(Sender sender, long bytes, String silent) throws Exception {
        now = now.plusSeconds(1);
        List<Transfer> moving = transfers.stream()
                .filter(it -> it.left > 0 && !it.to.equals(silent))
                .toList();
        for (Transfer transfer : moving) transfer.left -= bytes / moving.size();
        var behindAnother = new LinkedHashSet<String>();
        for (Transfer transfer : List.copyOf(transfers)) {
            if (behindAnother.contains(transfer.stream)) continue;
            if (transfer.left <= 0) {
                transfers.remove(transfer);
                sender.onDelivered(transfer.stream, now.plus(Duration.ofDays(30)));
                continue;
            }
            behindAnother.add(transfer.stream);
            if (now.isBefore(transfer.deadline)) continue;
            transfers.removeIf(it -> it.stream.equals(transfer.stream));
            sender.onEnded(transfer.stream, "timeout");
        }
    }
}
