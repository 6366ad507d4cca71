package org.hollowmere.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.Polling;
import org.hollowmere.store.SampleRecords;
import org.hollowmere.store.group.View;
import org.hollowmere.store.protocol.HostStatus;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.wire.Encoding;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Group commit, space, and chunks. */
class WriterTest {
    @TempDir
    private Path folder;

    @Test
    void writesThatArriveDuringACommitShareTheNext() throws Exception {
        var recordsAtEachReceipt = new CopyOnWriteArrayList<Long>();
        var policy = new SampleRecords() {
            @Override
            public void onStored(Entry entry, Holdings holdings) {
                recordsAtEachReceipt.add(holdings.bytes() / entry.size());
            }
        };
        try (var disk = new SampleDisk(folder, SampleDisk.GROUP, policy)) {
            disk.shelf.open(true);
            List<Thread> writers = LongStream.range(0, 8)
                    .mapToObj(n -> Thread.ofPlatform().unstarted(() -> store(disk, SampleRecords.record(n))))
                    .toList();
            synchronized (disk.shelf) {
                writers.forEach(Thread::start);
                Polling.await(
                        "the writers",
                        () -> writers.stream()
                                .allMatch(it -> it.getState() == Thread.State.TIMED_WAITING
                                        || (it.getState() == Thread.State.BLOCKED
                                                && it.getStackTrace()[0]
                                                        .getMethodName()
                                                        .equals("use"))));
            }
            for (Thread writer : writers) writer.join();
        }
        assertThat(recordsAtEachReceipt).hasSize(8).containsOnly(8L);
    }

    @Test
    void aReceiptComesOnlyOnceThePolicyHasHeardAndTheFloorHasErased() throws Exception {
        var heard = new CopyOnWriteArrayList<Long>();
        var failures = new AtomicLong();
        var policy = new SampleRecords() {
            @Override
            public void onStored(Entry entry, Holdings holdings) throws IOException {
                if (failures.getAndDecrement() > 0) throw new IOException("the disk has failed");
                heard.add(entry.version());
            }
        };
        try (var disk = new SampleDisk(folder, SampleDisk.GROUP, policy)) {
            disk.shelf.open(true);
            store(disk, SampleRecords.record(1));
            failures.set(1);
            var _ = catchThrowable(() -> store(disk, SampleRecords.floor(1)));

            assertThat(store(disk, SampleRecords.floor(1)).refusal()).isEmpty();
            assertThat(Shelf.fileIn(folder))
                    .content(StandardCharsets.ISO_8859_1)
                    .doesNotContain("record 1.");
            assertThat(heard).containsExactly(0L, 1L);
        }
    }

    @Test
    void aCopyFromBetweenAWritesTwoCommitsDoesNotPassForTheDiskAfterThem(@TempDir Path copy) throws Exception {
        var ofDisk = new AtomicReference<Fingerprint>();
        try (var disk = new SampleDisk(folder, SampleDisk.GROUP, new SampleRecords())) {
            disk.shelf.setWitness((before, after) -> {
                boolean isFirstCommitOver = before.equals(after) && after.rows() == 1;
                if (isFirstCommitOver && !Files.exists(Shelf.fileIn(copy)))
                    Files.copy(Shelf.fileIn(folder), Shelf.fileIn(copy));
                ofDisk.set(after);
            });
            disk.shelf.open(true);
            var timed = new Policy.Timed(() -> false, Policy.Admission.GRANTED);
            var _ = disk.writer.store(List.of(new Writer.Offer(SampleRecords.record(1), timed)));
        }

        assertThat(firstFingerprintIn(folder)).isEqualTo(ofDisk.get());
        assertThat(firstFingerprintIn(copy))
                .isNotEqualTo(ofDisk.get())
                .extracting(Fingerprint::rows)
                .isEqualTo(1L);
    }

    @Test
    void norDoesOneWithTheSameRowsAndFewerChunks(@TempDir Path copy) throws Exception {
        Fingerprint left = leaveADiskWithChunks(copy);

        assertThat(firstFingerprintIn(folder)).isEqualTo(left);
        assertThat(firstFingerprintIn(copy)).isNotEqualTo(left);
    }

    @Test
    void norTheSameDatabaseWithoutItsChunks(@TempDir Path copy) throws Exception {
        Fingerprint left = leaveADiskWithChunks(copy);
        PrivateFiles.deleteTree(folder.resolve("chunks"));

        assertThat(firstFingerprintIn(folder)).isNotEqualTo(left);
    }

    @Test
    void aKillBetweenAChunkAndItsCommitLeavesTheSameDisk(@TempDir Path copy) throws Exception {
        var _ = leaveADiskWithChunks(copy);
        Fingerprint before = firstFingerprintIn(copy);
        Path chunks = Path.of("chunks", Encoding.hex(SampleRecords.id(1)));
        Files.copy(folder.resolve(chunks), copy.resolve(chunks));

        assertThat(firstFingerprintIn(copy)).isEqualTo(before);
    }

    /** The copy is from before the first chunk. Returns the disk's last fingerprint. */
    private Fingerprint leaveADiskWithChunks(Path copy) throws IOException {
        var ofDisk = new AtomicReference<Fingerprint>();
        try (var disk = new SampleDisk(folder, SampleDisk.GROUP, new SampleRecords())) {
            disk.shelf.setWitness((_, after) -> ofDisk.set(after));
            disk.add(SampleRecords.withChunks(1, 3), SampleRecords.withChunks(2, 1));
            Files.copy(Shelf.fileIn(folder), Shelf.fileIn(copy));
            for (int index = 0; index < 2; index++) disk.addChunk(1, index);
            disk.addChunk(2, 0);
            disk.add(SampleRecords.tombstone(2));
        }
        try (var disk = SampleDisk.open(copy)) {
            disk.add(SampleRecords.tombstone(2));
        }
        return Objects.requireNonNull(ofDisk.get());
    }

    private static Fingerprint firstFingerprintIn(Path folder) throws IOException {
        var seen = new CopyOnWriteArrayList<Fingerprint>();
        try (var disk = new SampleDisk(folder, SampleDisk.GROUP, new SampleRecords())) {
            disk.shelf.setWitness((before, _) -> seen.add(before));
            disk.shelf.open(true);
        }
        return seen.getFirst();
    }

    @Test
    void aHostWarnsFromThreeQuartersFull() throws Exception {
        var policy = new SampleRecords() {
            @Override
            public int percentFull(Holdings holdings, long limit) {
                return 75;
            }
        };
        try (var disk = new SampleDisk(folder, SampleDisk.GROUP, policy)) {
            disk.shelf.open(true);
            var standing = new Standing(View.empty(SampleDisk.GROUP), Standing.State.SERVING, 0, false, true, 0);
            assertThat(disk.shelf
                            .status(standing, EnumSet.noneOf(HostStatus.Warning.class))
                            .warnings())
                    .containsExactly(HostStatus.Warning.NEARLY_FULL);
        }
    }

    @Test
    void aFullDiskRefusesRecordsAndStillTakesDeletions() throws Exception {
        var reserve = new AtomicLong();
        var policy = new SampleRecords() {
            @Override
            public long diskReserve() {
                return reserve.get();
            }
        };
        try (var disk = SampleDisk.open(folder)) {
            disk.add(SampleRecords.record(1), SampleRecords.record(2), SampleRecords.withChunks(3, 1));
        }
        reserve.set(Long.MAX_VALUE / 2);
        try (var disk = new SampleDisk(folder, SampleDisk.GROUP, policy)) {
            disk.shelf.open(true);
            Optional<Refusal> full = Optional.of(Refusal.of(Refusal.Reason.DISK_FULL));
            assertThat(store(disk, SampleRecords.record(4)).refusal()).isEqualTo(full);
            assertThat(disk.addChunk(3, 0).refusal()).isEqualTo(full);
            assertThat(store(disk, SampleRecords.record(1)).refusal()).isEmpty();
            assertThat(disk.add(SampleRecords.tombstone(2), SampleRecords.floor(1)))
                    .isTrue();
        }
        assertThat(Shelf.fileIn(folder)).content(StandardCharsets.ISO_8859_1).doesNotContain("record 1.", "record 2.");
    }

    @Test
    void aTombstoneOfWhatIsNotHeldMayUseMostOfTheReserve() throws Exception {
        long space = Files.getFileStore(folder).getUsableSpace();
        for (int times : List.of(3, 100)) {
            var policy = new SampleRecords() {
                @Override
                public long diskReserve() {
                    return times * space;
                }
            };
            try (var disk = new SampleDisk(folder, SampleDisk.GROUP, policy)) {
                disk.shelf.open(true);
                assertThat(store(disk, SampleRecords.record(1)).refusal()).isPresent();
                assertThat(store(disk, SampleRecords.tombstone(times)).isDeleted())
                        .isEqualTo(times == 3);
            }
        }
    }

    @Test
    void aRecordThatComesAfterItsTombstoneOrFloorIsNotStored() throws Exception {
        try (var disk = SampleDisk.open(folder)) {
            disk.add(SampleRecords.floor(1), SampleRecords.tombstone(2));
            for (long number : List.of(1L, 2L)) {
                assertThat(store(disk, SampleRecords.record(number)).isDeleted())
                        .isTrue();
                assertThat(disk.has(SampleRecords.record(number))).isFalse();
            }
        }
    }

    @Test
    void onlyAnUploadThatWasNeverWholeIsAbandoned() throws Exception {
        try (var disk = SampleDisk.open(folder)) {
            disk.add(SampleRecords.withChunks(1, 3), SampleRecords.withChunks(2, 3));
            for (int i = 0; i < 3; i++) disk.addChunk(1, i);
            disk.addChunk(2, 0);
            Path file = folder.resolve("chunks").resolve(Encoding.hex(SampleRecords.id(1)));
            byte[] bytes = Files.readAllBytes(file);
            bytes[SampleRecords.CHUNK] ^= 1;
            Files.write(file, bytes);
            disk.upkeep.checkChunks();
            disk.expire(SampleDisk.DAY + Bulk.ABANDONED_AFTER_DAYS);

            assertThat(disk.reads.check(List.of(SampleRecords.id(1), SampleRecords.id(2))))
                    .map(Holding::chunks)
                    .containsExactly(1, 0);
            assertThat(disk.addChunk(1, 1).whole())
                    .as("the chunk after the damaged one is taken back")
                    .isTrue();
        }
    }

    @Test
    void aRecordWhoseSyncEndsAfterItsDeadlineIsErasedAgain() throws Exception {
        var looks = new AtomicLong();
        Entry late = SampleRecords.record(1);
        try (var disk = SampleDisk.open(folder)) {
            List<Holding> receipts = disk.writer.store(List.of(
                    timed(late, () -> looks.incrementAndGet() > 1),
                    new Writer.Offer(late, Policy.Admission.GRANTED),
                    timed(SampleRecords.record(2), () -> false)));

            assertThat(receipts).map(Holding::isAbsent).containsExactly(true, true, false);
            assertThat(receipts.getFirst().refusal()).contains(Refusal.of(Refusal.Reason.WRONG_DATE));
        }
        try (var disk = SampleDisk.open(folder)) {
            assertThat(disk.shelf.hasFoundDamage()).isFalse();
            assertThat(disk.has(late)).isFalse();
            assertThat(disk.has(SampleRecords.record(2))).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHostThatIsKilledBeforeItHasLookedAtTheClockKeepsNothingOfThatWrite(boolean isDamaged, @TempDir Path killed)
            throws Exception {
        try (var disk = SampleDisk.open(folder)) {
            disk.writer.store(List.of(timed(SampleRecords.record(1), () -> false)));
            BooleanSupplier copiesTheDisk = () -> {
                try {
                    Files.copy(Shelf.fileIn(folder), Shelf.fileIn(killed), StandardCopyOption.REPLACE_EXISTING);
                    return false;
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            };
            disk.writer.store(List.of(
                    timed(SampleRecords.record(2), copiesTheDisk),
                    new Writer.Offer(SampleRecords.record(3), Policy.Admission.GRANTED)));
        }
        assertThat(Shelf.fileIn(killed)).content(StandardCharsets.ISO_8859_1).contains("record 2.");

        if (isDamaged) Files.write(Shelf.fileIn(killed), new byte[4], StandardOpenOption.WRITE);

        try (var disk = SampleDisk.open(killed)) {
            assertThat(disk.reads.check(List.of(SampleRecords.id(1), SampleRecords.id(2), SampleRecords.id(3))))
                    .map(Holding::isAbsent)
                    .containsExactly(false, true, false);
        }
    }

    /** The write is too long for one transaction, and an error follows the first. */
    @Test
    void aRecordThatAnErrorHasLeftProvisionalIsNoGroundForAReceipt() throws Exception {
        var fails = new AtomicBoolean();
        var policy = new SampleRecords() {
            @Override
            public int percentFull(Holdings holdings, long quota) throws IOException {
                if (fails.getAndSet(false)) throw new IOException("the disk fails once");
                return 0;
            }
        };
        Entry repeated = SampleRecords.record(0);
        var offers = new ArrayList<>(List.of(timed(repeated, () -> false)));
        for (long n = 1; n < 2_000; n++)
            offers.add(new Writer.Offer(SampleRecords.record(n), Policy.Admission.GRANTED));
        offers.add(new Writer.Offer(repeated, Policy.Admission.GRANTED));
        try (var disk = new SampleDisk(folder, SampleDisk.GROUP, policy)) {
            disk.shelf.open(true);
            fails.set(true);
            List<Holding> receipts = disk.writer.store(offers);

            assertThat(receipts.getFirst().isAbsent()).isTrue();
            assertThat(receipts.getLast().isAbsent()).isFalse();
            assertThat(disk.has(repeated)).as("what has a receipt").isTrue();
        }
    }

    private static Writer.Offer timed(Entry entry, BooleanSupplier isLate) {
        return new Writer.Offer(entry, new Policy.Timed(isLate, Policy.Admission.GRANTED));
    }

    private static Holding store(SampleDisk disk, Entry entry) {
        try {
            return disk.writer
                    .store(List.of(new Writer.Offer(entry, Policy.Admission.GRANTED)))
                    .getFirst();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
