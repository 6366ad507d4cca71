package org.hollowmere.newsroom.host;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.newsroom.format.SampleMail.DAY;
import static org.hollowmere.newsroom.format.SampleMail.NEWSROOM;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.ResumeNote;
import org.hollowmere.newsroom.format.SampleMail;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.protocol.Deletion;
import org.hollowmere.store.sql.Database;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.testing.Disks;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Wherever a bit flips in a host's database, it costs at most the record that it is in, and the host says so. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class FlippedBitTest {
    private static final int PAGE = 4096;
    private static final int USER_VERSION = 60;
    private static final int TABLE_LEAF = 13;
    private static final int SWEEP_DAY = DAY + ResumeNote.LIFETIME_DAYS;

    /** With {@code -DeveryBit=true} it flips each of the eight in a byte, and not only one. */
    private static final int BITS = Boolean.getBoolean("everyBit") ? Byte.SIZE : 1;

    private static final Map<String, Item> ITEMS = new LinkedHashMap<>();
    private static final Map<String, byte[]> RECORDS = new LinkedHashMap<>();

    @TempDir
    private static Path sound;

    private static byte[] image;
    private static Tombstone tombstone;
    private static Item expiring;
    private static Item lateLetter;
    private static Deletion lateDeletion;

    @BeforeAll
    static void fillAStore() throws Exception {
        for (String text : List.of("a", "b", "c")) ITEMS.put(text, SampleMail.letter(text));
        ITEMS.put("files", SampleMail.files(1));
        ITEMS.forEach((name, item) -> RECORDS.put(name, Encoding.bytesOf(item::write)));
        tombstone = SampleMail.tombstoneOfFiles(2);
        RECORDS.put("tombstone", Encoding.bytesOf(tombstone::write));
        byte[] directory = Encoding.bytesOf(SampleMail.directory()::write);
        RECORDS.put("directory", directory);
        lateLetter = SampleMail.letter("late");
        expiring = SampleMail.note();
        lateDeletion = new Deletion(7, SampleMail.tombstoneOfFiles(3));
        try (var store = new HostStore(sound, NEWSROOM)) {
            store.saveDirectory(directory);
            for (Item item : List.of(SampleMail.files(2), SampleMail.files(3), expiring)) store.add(item, 7, 1, DAY);
            for (Item item : ITEMS.values()) store.add(item, 7, 1, DAY);
            for (int i = 0; i < 2; i++) store.addChunk(SampleMail.files(1).id(), i, SampleMail.chunk(1, i), DAY);
            store.delete(new Deletion(7, tombstone));
            // So that some pages are free.
            store.saveDirectory(new byte[6 * PAGE]);
            store.saveDirectory(directory);
        }
        image = Files.readAllBytes(sound.resolve("host.db"));
    }

    static IntStream pages() {
        return IntStream.range(0, image.length / PAGE);
    }

    @ParameterizedTest
    @MethodSource("pages")
    void whileTheHostIsStopped(int page, @TempDir Path folder) throws Exception {
        flipEach(page, folder, (at, damaged) -> {
            Files.write(folder.resolve("host.db"), damaged);
            try (var store = new HostStore(folder, NEWSROOM)) {
                return problem(store, at);
            } catch (Database.OtherVersion e) {
                boolean isLeft = Arrays.equals(damaged, Files.readAllBytes(folder.resolve("host.db")));
                return at / Integer.BYTES == USER_VERSION / Integer.BYTES && isLeft ? "" : e.toString();
            }
        });
    }

    /** It is then used before it is read back. */
    @ParameterizedTest
    @MethodSource("pages")
    void whileTheHostRuns(int page, @TempDir Path folder) throws Exception {
        flipEach(page, folder, (at, damaged) -> {
            Files.write(folder.resolve("host.db"), image);
            try (var store = new HostStore(folder, NEWSROOM)) {
                store.markFetched(0, false, List.of()); // It changes nothing, but SQLite's cache is then dropped.
                Files.write(folder.resolve("host.db"), damaged, StandardOpenOption.WRITE);
                return problem(store, at);
            }
        });
    }

    @FunctionalInterface
    private interface Trial {
        /** Empty if all went well. */
        String run(int at, byte[] damaged) throws IOException;
    }

    private static void flipEach(int page, Path folder, Trial trial) throws IOException {
        Path chunks = Disks.files(sound.resolve("files")).getFirst();
        Path copy = Files.createDirectories(folder.resolve("files")).resolve(chunks.getFileName());
        var problems = new ArrayList<String>();
        for (int at = page * PAGE; at < (page + 1) * PAGE; at++) {
            if (isLikeItsNeighbours(at)) continue;
            for (int bit = at; bit < at + BITS; bit++) {
                if (Files.notExists(copy)) Files.copy(chunks, copy);
                Files.deleteIfExists(folder.resolve("host.db-journal"));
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

    private static String problem(HostStore store, int at) throws IOException {
        store.add(lateLetter, 7, 1, DAY);
        store.delete(lateDeletion);
        store.expire(SWEEP_DAY);
        readBack(store);
        store.expire(SWEEP_DAY);

        Set<String> lost = lost(store);
        if (!Set.of(recordAt(at)).containsAll(lost)) return "it lost " + lost;
        if (!lost.isEmpty() && !store.hasFoundDamage()) return "it did not say that it lost " + lost;
        if (store.state(expiring.id()).isPresent()) return "it kept what has expired";
        if (store.get(lateLetter.id()).isEmpty()) return "it lost what came after the damage";
        if (store.tombstone(lateDeletion.tombstone().item(NEWSROOM)).isEmpty()) return "it undid a deletion";
        int records = RECORDS.size() + 1 - (lost.isEmpty() || lost.contains("directory") ? 0 : 1);
        if (store.allChanges(0).size() != records) return "it lists more or less than it has";

        var again = new AtomicBoolean();
        store.onDamage(() -> again.set(true));
        readBack(store);
        return again.get() ? "it is still damaged" : "";
    }

    /** As the {@link Scrubber} does, without the proofs of work. */
    private static void readBack(HostStore store) throws IOException {
        store.checkStructure();
        for (HostStore.Change change : store.allChanges(0)) {
            var _ = store.get(change.item()).isPresent() || store.checkTombstone(change.item());
        }
    }

    /** What a desk, a source or another host would not get. */
    private static Set<String> lost(HostStore store) throws IOException {
        var lost = new HashSet<String>();
        for (Map.Entry<String, Item> each : ITEMS.entrySet()) {
            Item item = each.getValue();
            boolean isServed = store.get(item.id()).isPresent()
                    && store.state(item.id()).orElseThrow().isWhole()
                    && lists(store.allChanges(0), item.id());
            if (item.header().kind() == Item.Kind.FILES)
                isServed &= store.chunk(item.id(), 0).isPresent();
            else {
                isServed &= lists(store.letterChanges(0, false), item.id())
                        && lists(store.changesIn(List.of(item.header().box()), 0), item.id());
            }
            if (!isServed) lost.add(each.getKey());
        }
        if (!lists(store.allChanges(0), tombstone.item(NEWSROOM))) lost.add("tombstone");
        if (store.directory().isEmpty()) lost.add("directory");
        return lost;
    }

    private static boolean lists(List<HostStore.Change> changes, ItemId id) {
        return changes.stream().anyMatch(change -> change.item().equals(id));
    }

    /** In the midst of zeros or of a record, one byte in 256 stands for the rest. */
    private static boolean isLikeItsNeighbours(int at) {
        if (at < 128 || at % PAGE < 32 || at % PAGE >= PAGE - 32 || at % 256 == 0) return false;
        return Arrays.equals(image, at - 12, at + 12, new byte[24], 0, 24)
                || recordWith(at - 12, at + 12).isPresent();
    }

    /** The record whose own bytes, lengths or overflow pointers are there. A copy of its id is not part of it. */
    private static String recordAt(int at) {
        int start = at - at % PAGE;
        var page = ByteBuffer.wrap(image, start, PAGE).slice();
        if (page.get(0) != TABLE_LEAF)
            return page.get(0) == 0 ? recordWith(start + 4, start + 36).orElse("") : "";
        var cells = new TreeSet<>(List.of(0, PAGE));
        for (int i = 0; i < page.getChar(3); i++) cells.add((int) page.getChar(8 + 2 * i));
        int from = start + cells.floor(at % PAGE);
        int to = start + cells.higher(at % PAGE);
        String name = from == start ? "" : recordWith(to - 36, to - 4).orElse("");
        if (name.isEmpty() || name.equals("directory")) return name;
        ItemId id = name.equals("tombstone")
                ? tombstone.item(NEWSROOM)
                : requireNonNull(ITEMS.get(name)).id();
        int idAt = text(image).indexOf(text(id.reveal()), from);
        return at >= idAt && at < idAt + id.reveal().length ? "" : name;
    }

    private static Optional<String> recordWith(int from, int to) {
        String sought = text(Arrays.copyOfRange(image, from, to));
        return RECORDS.keySet().stream()
                .filter(name -> text(requireNonNull(RECORDS.get(name))).contains(sought))
                .findFirst();
    }

    private static String text(byte[] bytes) {
        return new String(bytes, ISO_8859_1);
    }
}
