package org.hollowmere.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.store.SampleRecords;
import org.hollowmere.store.protocol.Place;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.sql.Database;
import org.hollowmere.testing.Disks;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Wherever a bit flips in a host's database, it costs at most the record that it is in, and the host says so. */
@Execution(ExecutionMode.CONCURRENT)
@org.junit.jupiter.api.Tag("slow")
class FlippedBitTest {
    private static final int PAGE = 4096;
    private static final int USER_VERSION = 60;
    private static final int TABLE_LEAF = 13;
    private static final int SWEEP_DAY = SampleDisk.DAY + Bulk.ABANDONED_AFTER_DAYS;

    /** With {@code -DeveryBit=true} it flips each of the eight in a byte, and not only one. */
    private static final int BITS = Boolean.getBoolean("everyBit") ? Byte.SIZE : 1;

    private static final Entry FILES = SampleRecords.withChunks(4, 2);
    private static final List<Entry> RECORDS =
            List.of(letter(1), letter(2), letter(3), FILES, SampleRecords.tombstone(5));
    private static final Entry EXPIRING = SampleRecords.of(7, 0, SWEEP_DAY, 0, -1, new byte[0]);
    private static final Entry LATE_LETTER = letter(8);
    private static final Entry LATE_DELETION = SampleRecords.tombstone(6);

    @TempDir
    private static Path sound;

    private static byte[] image;

    @BeforeAll
    static void fillAStore() throws Exception {
        try (var disk = SampleDisk.open(sound)) {
            disk.add(SampleRecords.withChunks(6, 2), EXPIRING);
            // So that some pages are free.
            disk.add(SampleRecords.record(5, new byte[6 * PAGE]));
            disk.add(RECORDS.toArray(Entry[]::new));
            for (int i = 0; i < 2; i++) disk.addChunk(4, i);
        }
        image = Files.readAllBytes(Shelf.fileIn(sound));
    }

    static IntStream pages() {
        return IntStream.range(0, image.length / PAGE);
    }

    @ParameterizedTest
    @MethodSource("pages")
    void whileTheHostIsStopped(int page, @TempDir Path folder) throws Exception {
        flipEach(page, folder, (at, damaged) -> {
            Files.write(Shelf.fileIn(folder), damaged);
            try (var disk = SampleDisk.open(folder)) {
                return problem(disk, at);
            } catch (Database.OtherVersion e) {
                boolean isLeft = Arrays.equals(damaged, Files.readAllBytes(Shelf.fileIn(folder)));
                return at / Integer.BYTES == USER_VERSION / Integer.BYTES && isLeft ? "" : e.toString();
            }
        });
    }

    /** It is then used before it is read back. */
    @ParameterizedTest
    @MethodSource("pages")
    void whileTheHostRuns(int page, @TempDir Path folder) throws Exception {
        flipEach(page, folder, (at, damaged) -> {
            Files.write(Shelf.fileIn(folder), image);
            try (var disk = SampleDisk.open(folder)) {
                disk.dropCache();
                Files.write(Shelf.fileIn(folder), damaged, StandardOpenOption.WRITE);
                return problem(disk, at);
            }
        });
    }

    static String text(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1);
    }

    @FunctionalInterface
    private interface Trial {
        /** Empty if all went well. */
        String run(int at, byte[] damaged) throws IOException;
    }

    private static void flipEach(int page, Path folder, Trial trial) throws IOException {
        Path chunks = Disks.files(sound.resolve("chunks")).getFirst();
        Path copy = Files.createDirectories(folder.resolve("chunks")).resolve(chunks.getFileName());
        var problems = new ArrayList<String>();
        for (int at = page * PAGE; at < (page + 1) * PAGE; at++) {
            if (isLikeItsNeighbours(at)) continue;
            for (int bit = at; bit < at + BITS; bit++) {
                if (Files.notExists(copy)) Files.copy(chunks, copy);
                Files.deleteIfExists(folder.resolve("store.db-journal"));
                byte[] damaged = image.clone();
                damaged[at] ^= (byte) (1 << bit % Byte.SIZE);
                String problem;
                try {
                    problem = trial.run(at, damaged);
                } catch (IOException | RuntimeException e) {
                    problem = e.toString();
                }
                if (!problem.isEmpty()) problems.add("byte " + at % PAGE + ", bit " + bit % Byte.SIZE + ": " + problem);
            }
        }
        assertThat(problems).as("page " + (page + 1)).isEmpty();
    }

    private static String problem(SampleDisk disk, int at) throws IOException {
        if (!disk.add(LATE_LETTER) || !disk.add(LATE_DELETION)) return "it refused what came after the damage";
        disk.expire(SWEEP_DAY);
        disk.readBack();
        disk.expire(SWEEP_DAY);

        List<Entry> lost = lost(disk);
        if (!recordAt(at).stream().toList().containsAll(lost))
            return "it lost " + lost.stream().map(it -> it.id().revealPrefix()).toList();
        if (!lost.isEmpty() && !disk.shelf.hasFoundDamage()) return "it did not say that it lost a record";
        if (disk.has(EXPIRING)) return "it kept what has expired";
        if (!disk.has(LATE_LETTER)) return "it lost what came after the damage";
        if (!disk.has(LATE_DELETION)) return "it undid a deletion";
        if (listed(disk, Selection.EVERYTHING).size() != RECORDS.size() + 2 - lost.size())
            return "it lists more or less than it has";

        int reports = disk.reports.get();
        disk.readBack();
        return disk.reports.get() > reports ? "it is still damaged" : "";
    }

    /** What a reader or another host would not get. */
    private static List<Entry> lost(SampleDisk disk) throws IOException {
        var lost = new ArrayList<Entry>();
        for (Entry entry : RECORDS) {
            boolean isServed = disk.has(entry)
                    && disk.reads.check(List.of(entry.id())).getFirst().whole();
            for (Selection selection : List.of(
                    Selection.EVERYTHING,
                    SampleRecords.ALL,
                    Selection.of(List.of(entry.kind()), List.of(entry.box())))) {
                isServed &= listed(disk, selection).contains(entry.id());
            }
            if (entry == FILES) isServed &= disk.bulk.get(entry.id(), 1).isPresent();
            if (!isServed) lost.add(entry);
        }
        return lost;
    }

    private static List<RecordId> listed(SampleDisk disk, Selection selection) throws IOException {
        return disk.reads.list(selection, Place.START, Entry.MAX_BATCH, 0, Reads.ANY_DAY).lines().stream()
                .map(Listed::id)
                .toList();
    }

    /** In the midst of zeros or of a record, one byte in 256 stands for the rest. */
    private static boolean isLikeItsNeighbours(int at) {
        if (at < 128 || at % PAGE < 32 || at % PAGE >= PAGE - 32 || at % 256 == 0) return false;
        return Arrays.equals(image, at - 12, at + 12, new byte[24], 0, 24)
                || recordWith(at - 12, at + 12).isPresent();
    }

    /** The record whose own bytes, lengths or overflow pointers are there. The facts that its row repeats are not part of it. */
    private static Optional<Entry> recordAt(int at) {
        int start = at - at % PAGE;
        var page = ByteBuffer.wrap(image, start, PAGE).slice();
        if (page.get(0) != TABLE_LEAF) return page.get(0) == 0 ? recordWith(start + 4, start + 36) : Optional.empty();
        var cells = new TreeSet<>(List.of(0, PAGE));
        for (int i = 0; i < page.getChar(3); i++) cells.add((int) page.getChar(8 + 2 * i));
        int from = start + cells.floor(at % PAGE);
        int to = start + cells.higher(at % PAGE);
        if (from == start) return Optional.empty();
        String cell = text(Arrays.copyOfRange(image, from, to));
        return RECORDS.stream()
                .filter(entry -> {
                    int idAt = cell.indexOf(text(entry.id().reveal()));
                    int bytesAt = cell.indexOf(text(Arrays.copyOf(entry.bytes(), 40)));
                    return bytesAt >= 0 && (at - from < idAt || at - from >= bytesAt);
                })
                .findFirst();
    }

    private static Optional<Entry> recordWith(int from, int to) {
        String sought = text(Arrays.copyOfRange(image, from, to));
        return RECORDS.stream()
                .filter(entry -> text(entry.bytes()).contains(sought))
                .findFirst();
    }

    private static Entry letter(long number) {
        return SampleRecords.record(number, Bytes.random(new SplittableRandom(number), 5400));
    }
}
