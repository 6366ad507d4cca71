package org.hollowmere.newsroom.journalist;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.store.FaultyDisk;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.sqlite.SQLiteErrorCode;

/** A flipped bit in a desk's database costs at most the record that it is in, and the desk goes on saying so. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class DamagedVaultTest {
    private static final int PAGE = 4096;
    private static final int USER_VERSION = 60;
    private static final int LETTERS = 7;
    private static final int LETTER_BYTES = 900;

    /** At the start of a row: its length, its number, and the types of its columns. */
    private static final int FRAMING = 8;

    /** With {@code -DeveryBit=true} it flips each of the eight in a byte, and not only one. */
    private static final int BITS = Boolean.getBoolean("everyBit") ? Byte.SIZE : 1;

    private static final Platform REAL = Platform.current();
    private static final Platform WITHOUT_STRETCHING = answering(REAL, "argon2id", () -> new byte[Crypto.KEY]);

    /** Without these bytes the desk cannot be opened, and it is left as it is. */
    private static final BitSet VITAL = new BitSet();

    private static final BitSet IN_A_LETTER = new BitSet();
    private static final BitSet DEEP_IN_A_LETTER = new BitSet();
    private static byte[] image;

    @BeforeAll
    static void fillAVault(@TempDir Path folder) throws Exception {
        Path file = folder.resolve("desk.db");
        // The key decides the file's bytes, and so what a flipped bit does.
        var random = new SplittableRandom(Seeds.of(1));
        Platform seeded = answering(WITHOUT_STRETCHING, "random", () -> random);
        try (Vault vault = ScopedValue.where(Platform.SIMULATED, seeded).call(() -> Vault.create(file, ""))) {
            vault.put(Vault.Kind.PROFILE, null, out -> out.u8(1));
            for (int i = 0; i < LETTERS; i++) put(vault, i);
        }
        image = Files.readAllBytes(file);
        VITAL.set(USER_VERSION, USER_VERSION + Integer.BYTES);
        mark(file, "SELECT salt, wrapped FROM master", 5, 0, VITAL);
        mark(file, "SELECT kind, tag, value FROM records WHERE kind = 'PROFILE'", FRAMING - 1, 0, VITAL);
        mark(file, "SELECT kind, tag, value FROM records WHERE kind = 'LETTER'", FRAMING, 0, IN_A_LETTER);
        mark(file, "SELECT value FROM records WHERE kind = 'LETTER'", -2, 2, DEEP_IN_A_LETTER);
    }

    static IntStream pages() {
        return IntStream.range(0, image.length / PAGE);
    }

    @ParameterizedTest
    @MethodSource("pages")
    void everyOtherLetterCanBeReadAndOutlastsLaterChanges(int page, @TempDir Path folder) throws Exception {
        var problems = new ArrayList<String>();
        for (int at = page * PAGE; at < (page + 1) * PAGE; at++) {
            if (DEEP_IN_A_LETTER.get(at) || isAmidZeros(at)) continue;
            for (int bit = at; bit < at + BITS; bit++) {
                byte[] damaged = image.clone();
                damaged[at] ^= (byte) (1 << bit % Byte.SIZE);
                Files.deleteIfExists(folder.resolve("desk.db-journal"));
                Path file = Files.write(folder.resolve("desk.db"), damaged);
                String problem;
                try {
                    problem = problem(file, IN_A_LETTER.get(at) ? 1 : 0);
                } catch (IOException e) {
                    problem = VITAL.get(at) && Arrays.equals(damaged, Files.readAllBytes(file)) ? "" : e.toString();
                }
                if (!problem.isEmpty()) problems.add("byte " + at % PAGE + ", bit " + bit % Byte.SIZE + ": " + problem);
            }
        }
        assertThat(problems).as("page " + (page + 1)).isEmpty();
    }

    /** A flipped bit in a pointer makes SQLite take a tag's bytes for a length, and fail to allocate that much. */
    @Test
    void anIndexEntryThatClaimsGigabytesIsMendedToo(@TempDir Path folder) throws Exception {
        byte[] damaged = image.clone();
        var index = ByteBuffer.wrap(damaged, 3 * PAGE, PAGE).slice();
        short unused = 200;
        index.put(unused, HexFormat.of().parseHex("8f8080800005191901"));
        index.putShort(10, unused);

        assertThat(problem(Files.write(folder.resolve("desk.db"), damaged), 0)).isEmpty();
    }

    @Test
    void anotherProgramsStatisticsAreNotTakenForDamage(@TempDir Path folder) throws Exception {
        Path file = Files.write(folder.resolve("desk.db"), image);
        try (var connection = REAL.disk().openSqlite(file);
                var statement = connection.createStatement()) {
            statement.execute("ANALYZE");
        }

        try (Vault vault = ScopedValue.where(Platform.SIMULATED, WITHOUT_STRETCHING)
                .call(() -> Vault.unlock(file, "").orElseThrow())) {
            assertThat(vault.countDamaged()).isZero();
        }
    }

    @Test
    void aVaultThatCannotBeMendedYetIsReadButNotChanged(@TempDir Path folder) throws Exception {
        byte[] damaged = image.clone();
        int index = 3 * PAGE;
        damaged[index + PAGE - 2] ^= 1;
        Path file = Files.write(folder.resolve("desk.db"), damaged);

        try (Vault vault = ScopedValue.where(Platform.SIMULATED, WITHOUT_STRETCHING)
                .call(() -> FaultyDisk.failing(
                        "publish", () -> Vault.unlock(file, "").orElseThrow()))) {
            assertThat(vault.get(Vault.Kind.LETTER, id(0), WireReader::rest)).isPresent();
            assertThatIOException().isThrownBy(() -> put(vault, LETTERS));
        }
        assertThat(file).hasBinaryContent(damaged);
        assertThat(problem(file, 0)).isEmpty();
    }

    /** SQLite reports one as damage. */
    @Test
    void aReadThatFailsOnceLeavesNoLastingWarning(@TempDir Path folder) throws Exception {
        Path file = Files.write(folder.resolve("desk.db"), image);
        var failure = new SQLException("malformed", null, SQLiteErrorCode.SQLITE_CORRUPT.code);
        ScopedValue.where(Platform.SIMULATED, WITHOUT_STRETCHING)
                .call(() -> FaultyDisk.failing(
                        "openSqlite", 1, failure, () -> Vault.unlock(file, "").orElseThrow()))
                .close();

        try (Vault vault = unlock(file)) {
            vault.forEach(Vault.Kind.LETTER, _ -> {});
            assertThat(vault.countDamaged()).isZero();
        }
    }

    private static String problem(Path file, int mayLose) throws IOException {
        try (Vault vault = unlock(file)) {
            vault.transaction(() -> {
                put(vault, LETTERS);
                put(vault, LETTERS + 1);
                vault.delete(Vault.Kind.LETTER, id(LETTERS));
            });
        }
        try (Vault vault = unlock(file)) {
            var read = new ArrayList<Integer>();
            vault.forEach(Vault.Kind.LETTER, record -> read.add(record.u8()));
            int lost = LETTERS + 1 - read.size();
            if (lost < 0 || lost > mayLose) return "it has " + read;
            for (int i : read) {
                if (vault.get(Vault.Kind.LETTER, id(i), WireReader::rest).isEmpty()) return "it cannot find " + i;
            }
            return lost > 0 && !vault.hasDamaged(Vault.Kind.LETTER) ? "it does not say that it lost one" : "";
        }
    }

    private static Vault unlock(Path file) throws IOException {
        return ScopedValue.where(Platform.SIMULATED, WITHOUT_STRETCHING)
                .call(() -> Vault.unlock(file, ""))
                .orElseThrow(() -> new IOException("it does not unlock"));
    }

    private static Platform answering(Platform rest, String name, Supplier<?> answer) {
        return (Platform) Proxy.newProxyInstance(
                Platform.class.getClassLoader(),
                new Class<?>[] {Platform.class},
                (_, method, arguments) ->
                        method.getName().equals(name) ? answer.get() : method.invoke(rest, arguments));
    }

    private static void put(Vault vault, int number) throws IOException {
        vault.put(Vault.Kind.LETTER, id(number), out -> out.u8(number).bytes(new byte[LETTER_BYTES]));
    }

    private static ItemId id(int number) {
        byte[] bytes = new byte[Id.SIZE];
        bytes[0] = (byte) number;
        return new ItemId(bytes);
    }

    private static boolean isAmidZeros(int at) {
        return at > 100 && at < image.length - 4 && Arrays.equals(image, at - 4, at + 4, new byte[8], 0, 8);
    }

    /** Where each row's columns are in the file, with so many bytes before them, and without so many at the end. */
    private static void mark(Path file, String query, int before, int without, BitSet places) throws Exception {
        try (var database = DriverManager.getConnection("jdbc:sqlite:" + file);
                var rows = database.createStatement().executeQuery(query)) {
            while (rows.next()) {
                List<String> columns = new ArrayList<>();
                for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
                    columns.add(new String(rows.getBytes(i), ISO_8859_1));
                }
                String sought = String.join("", columns);
                int at = new String(image, ISO_8859_1).indexOf(sought);
                places.set(at - before, at + sought.length() - without);
            }
        }
    }
}
