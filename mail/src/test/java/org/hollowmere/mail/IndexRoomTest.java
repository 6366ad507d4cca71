package org.hollowmere.mail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.hollowmere.mail.box.MailStore.Verdict.SAFE;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.mail.box.FileMail;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.MailStore.Arrival;
import org.hollowmere.mail.box.MailStore.Shown;
import org.hollowmere.mail.box.MessageKey;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.mail.file.OneCopyStorage;
import org.hollowmere.mail.file.ScratchSpace;
import org.hollowmere.mail.file.SnapshotWitness.Memories;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A mailbox's index stays secret, and never keeps its mail from being read. */
@Tag("slow")
class IndexRoomTest {
    private static final int MIB = 1 << 20;
    private static final int BATCH = 1000;
    private static final long NOW = 1_800_000_000_000L;

    private Path folder;
    private Path file;
    private int stored;

    @BeforeEach
    void nameTheFile(@TempDir Path root) {
        folder = root;
        file = root.resolve("box.db");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void noOtherFileShowsAKey() throws Exception {
        try (MailStore store = open(ScratchSpace.temporary())) {
            store.warmUp();
            while (stored < 30 * BATCH) assertThat(storeABatch(store)).isTrue();

            String nameless = namelessFiles();
            assertThat(nameless).hasSizeGreaterThan(MIB);
            for (int seq = 0; seq < stored; seq += BATCH) {
                byte[] digest = MessageKey.digest(Mail.sender(0), Bytes.ascii("key " + seq));
                assertThat(nameless.contains(new String(digest, 1, 7, StandardCharsets.ISO_8859_1)))
                        .isFalse();
            }
        }
    }

    @Test
    void mailLeavesRoomForItsIndexAlsoAfterARestart() throws Exception {
        onADiskOf(24 * MIB, () -> {
            for (int run = 0; run < 2; run++) {
                try (MailStore store = open(withNoOtherPlace(0))) {
                    while (storeABatch(store)) {}
                }
            }
            try (MailStore store = open(withNoOtherPlace(0))) {
                store.warmUp();
                assertThat(stored).isGreaterThan(20 * BATCH);
                assertThat(Mail.read(store)).hasSize(stored);
                assertThat(readAndAcknowledge(store)).isEqualTo(stored);
                assertThat(storeABatch(store)).isTrue();
            }
        });
    }

    /** As the release b664abbb could leave it. */
    @Test
    void aDiskWithNoRoomForTheIndexIsEmptiedPageByPage() throws Exception {
        onADiskOf(5 * MIB, () -> {
            try (MailStore store = open(ScratchSpace.temporary())) {
                while (storeABatch(store)) {}
            }
            try (MailStore store = open(withNoOtherPlace(24 * MIB))) {
                store.warmUp();
                assertThat(stored).isGreaterThan(40 * BATCH);
                assertThat(catchThrowable(() -> Mail.read(store))).hasMessageContaining("Acknowledge");
                assertThat(store.hasFailed()).isFalse();
            }
            try (MailStore store = open(withNoOtherPlace(24 * MIB))) {
                store.warmUp();
                assertThat(readAndAcknowledge(store)).isEqualTo(stored);
            }
        });
    }

    @Test
    void theRoomThatShortMailHasHeldGoesToLongMailOnceItIsRead() throws Exception {
        onADiskOf(24 * MIB, () -> {
            try (MailStore store = open(withNoOtherPlace(0))) {
                while (storeABatch(store)) {}
            }
            try (MailStore store = open(withNoOtherPlace(0))) {
                store.warmUp();
                Mail.read(store);
                readAndAcknowledge(store);

                assertThat(fillWithLongMail(store)).isGreaterThan(14 * MIB);
            }
        });
    }

    @Test
    void aFileThatLongMailHasGrownTakesShortMailOnceItIsRead() throws Exception {
        onADiskOf(24 * MIB, () -> {
            try (MailStore store = open(withNoOtherPlace(64 * MIB))) {
                store.warmUp();
                fillWithLongMail(store);
                readAndAcknowledge(store);

                while (stored < 30 * BATCH) assertThat(storeABatch(store)).isTrue();
                assertThat(readAndAcknowledge(store)).isEqualTo(stored);
            }
        });
    }

    @Test
    void mailIsAcknowledgedOnADiskThatOtherFilesHaveFilled() throws Exception {
        var disk = new FullDisk();
        try (MailStore store = Mail.open(disk.open(file, MIB, withNoOtherPlace(0)))) {
            assertThat(storeABatch(store)).isTrue();
            var filled = new SmallDisk(folder, 100 * MIB);
            long freeBefore = filled.freeBytes();
            disk.isFilled = () -> filled.freeBytes() < freeBefore + MIB / 8;

            assertThat(readAndAcknowledge(store)).isEqualTo(stored);
            assertThat(Mail.read(store)).isEmpty();
        }
    }

    @Test
    void theKeysOfMailThatWasReadNeedNoRoomToGrow() throws Exception {
        onADiskOf(5 * MIB, () -> {
            try (MailStore store = open(ScratchSpace.temporary())) {
                while (storeABatch(store)) {}
            }
            try (MailStore store = open(withNoOtherPlace(14 * MIB))) {
                store.warmUp();
                readAndAcknowledge(store);

                assertThat(store.store(List.of(Mail.arrival("a", 0, "x")), NOW, _ -> {}))
                        .containsExactly(SAFE);
            }
        });
    }

    private static long fillWithLongMail(MailStore store) {
        long bytes = 0;
        while (store.store(List.of(Mail.arrival(StreamLabels.next(), 0, "x".repeat(MIB))), NOW, _ -> {})
                .contains(SAFE)) bytes += MIB;
        return bytes;
    }

    private ScratchSpace withNoOtherPlace(long heapBytes) {
        return new ScratchSpace(folder.resolve("box.db-index"), List.of(), heapBytes);
    }

    private MailStore open(ScratchSpace space) throws StorageFailure {
        return new MailStore(
                new FileMail(OneCopyStorage.open(file, 1024 * MIB, false, space, Memories.NONE), new NothingOld()),
                space::newRows);
    }

    private boolean storeABatch(MailStore store) {
        List<Arrival> batch = IntStream.range(0, BATCH)
                .mapToObj(seq -> Mail.withKey(Mail.arrival(StreamLabels.of(stored), seq, "x"), "key " + (stored + seq)))
                .toList();
        boolean isSafe = store.store(batch, NOW, _ -> {}).stream().allMatch(SAFE::equals);
        if (isSafe) stored += BATCH;
        return isSafe;
    }

    private static int readAndAcknowledge(MailStore store) throws StorageFailure {
        MailStore.Pass pass = Mail.connect(store);
        int count = 0;
        for (List<Shown> page = pass.read(NOW); !page.isEmpty(); page = pass.read(NOW)) {
            page.forEach(pass::onShown);
            Mail.ack(
                    store,
                    page.stream()
                            .collect(Collectors.toMap(
                                    it -> it.message().stream(),
                                    it -> it.message().seq(),
                                    Math::max)),
                    NOW);
            count += page.size();
        }
        return count;
    }

    private void onADiskOf(long bytes, SmallDisk.Story story) throws Exception {
        new SmallDisk(folder, bytes).run(story);
    }

    private static String namelessFiles() throws IOException {
        var all = new StringBuilder();
        try (var open = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
            for (Path each : open) {
                try {
                    if (Files.readSymbolicLink(each).toString().matches(".*/(etilqs_|hollowmere-index).*"))
                        all.append(Files.readString(each, StandardCharsets.ISO_8859_1));
                } catch (NoSuchFileException _) {
                    // Another thread has closed it.
                }
            }
        }
        return all.toString();
    }
}
