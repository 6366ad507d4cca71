package org.hollowmere.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hollowmere.store.FaultyDisk.failing;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.function.Predicate;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.SampleRecords;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.sql.Database;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A salvage that is not called for, or that fails, does no harm. */
class SalvageTest {
    /** The low byte of where the cells begin in the first page of {@code records}. */
    private static final int CONTENT_START = 4096 + 6;

    private static final Entry TIP = SampleRecords.record(1);
    private static final Entry LATE = SampleRecords.record(2);

    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theKeyOfAnotherNewsroomErasesNothing(boolean hasLabel) throws Exception {
        try (SampleDisk disk = filledStore()) {
            disk.add(SampleRecords.withChunks(3, 2));
            disk.addChunk(3, 0);
        }
        if (!hasLabel) sql("UPDATE label SET bytes = zeroblob(length(bytes))");
        byte[] before = Files.readAllBytes(file());

        assertThatIOException()
                .isThrownBy(() -> new SampleDisk(
                                folder,
                                GroupId.of(new Seed(new byte[Id.SIZE])),
                                refusing(_ -> true, "a signature is wrong"))
                        .shelf.open(true))
                .withMessageContaining("another group");
        assertThat(file()).hasBinaryContent(before);
        try (var disk = SampleDisk.open(folder)) {
            assertThat(disk.bulk.get(SampleRecords.id(3), 0)).isPresent();
        }
    }

    @Test
    void whatDamageHasTakenDoesNotPassForErased() throws Exception {
        var policy = new SampleRecords() {
            @Override
            public boolean hasTraceOf(RecordId overdue, Holdings holdings, long position) {
                return position > 0;
            }
        };
        try (var disk = SampleDisk.open(folder)) {
            disk.add(TIP, LATE);
            disk.shelf.setTrust(Trust.USED);
        }
        sql("UPDATE records SET bytes = zeroblob(length(bytes)) WHERE position = 1");

        for (int starts = 0; starts < 2; starts++) {
            try (var disk = new SampleDisk(folder, SampleDisk.GROUP, policy)) {
                disk.shelf.open(true);
                assertThat(disk.has(TIP)).isFalse();
                assertThat(disk.shelf.hasServedSince(TIP.id())).isFalse();
                assertThat(disk.shelf.trust()).isEqualTo(Trust.REOPENED);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"VACUUM", "ANALYZE"})
    void anOperatorsMaintenanceIsNotTakenForDamage(String command) throws Exception {
        filledStore().close();
        sql(command);

        try (var disk = SampleDisk.open(folder)) {
            assertThat(disk.shelf.hasFoundDamage()).isFalse();
            assertThat(disk.has(TIP)).isTrue();
        }
        assertThat(file()).content(StandardCharsets.ISO_8859_1).doesNotContain("sqlite_stat");
    }

    @Test
    void theDirectoryOfALaterVersionIsNotErased() throws Exception {
        try (SampleDisk disk = filledStore()) {
            disk.add(LATE);
        }
        byte[] before = damage(CONTENT_START, 0xff);
        Policy earlier = refusing(bytes -> Arrays.equals(bytes, LATE.bytes()), "another version of Hollowmere made it");

        assertThatThrownBy(() -> new SampleDisk(folder, SampleDisk.GROUP, earlier).shelf.open(true))
                .isInstanceOf(Database.OtherVersion.class);
        assertThat(file()).hasBinaryContent(before);
    }

    @Test
    void aDamagedVersionNumberDoesNotPassForALaterVersion() throws Exception {
        try (SampleDisk disk = filledStore()) {
            disk.add(LATE);
        }
        damage(indexOf(LATE), 64);

        try (var disk = new SampleDisk(
                folder, SampleDisk.GROUP, refusing(bytes -> bytes[0] != 0, "another version of Hollowmere made it"))) {
            assertThat(disk.has(TIP)).isTrue();
        }
    }

    @Test
    void nothingIsWrittenToADamagedFileUntilASalvageSucceeds() throws Exception {
        filledStore().close();
        byte[] damaged = damage(CONTENT_START, 0xff);

        try (var disk = new SampleDisk(folder, SampleDisk.GROUP, new SampleRecords())) {
            assertThatIOException().isThrownBy(() -> failing("freeSpace", () -> disk.add(LATE)));
            assertThat(file()).hasBinaryContent(damaged);

            assertThat(disk.add(LATE) && disk.has(TIP) && disk.has(LATE)).isTrue();
            assertThat(disk.shelf.hasFoundDamage()).isTrue();
        }
    }

    @Test
    void aFailedSalvageDoesNotMakeADamagedPagePassForSound() throws Exception {
        try (SampleDisk disk = filledStore()) {
            byte[] damaged = damage(CONTENT_START, 0xff);
            for (int i = 0; i < 2; i++)
                assertThatIOException().isThrownBy(() -> failing("publish", () -> disk.add(LATE)));
            assertThat(file()).hasBinaryContent(damaged);
            assertThat(disk.reports).hasValue(1);
        }
    }

    @Test
    void aStoreThatOnceFailsToOpenAgainIsNotLeftClosed() throws Exception {
        try (SampleDisk disk = filledStore()) {
            damage(indexOf(TIP), 64);
            assertThatIOException().isThrownBy(() -> failing("settle", () -> disk.has(TIP)));

            assertThat(disk.has(TIP)).isFalse();
            assertThat(disk.add(TIP) && disk.has(TIP)).isTrue();
        }
    }

    private static Policy refusing(Predicate<byte[]> which, String why) {
        return new SampleRecords() {
            @Override
            public Entry verify(byte[] bytes) throws Malformed {
                if (which.test(bytes)) throw new Malformed(why);
                return super.verify(bytes);
            }
        };
    }

    private SampleDisk filledStore() throws IOException {
        var disk = SampleDisk.open(folder);
        disk.add(TIP);
        disk.dropCache();
        return disk;
    }

    private void sql(String command) throws SQLException {
        try (var connection = Platform.current().disk().openSqlite(file());
                var statement = connection.createStatement()) {
            statement.execute(command);
        }
    }

    private int indexOf(Entry entry) throws IOException {
        return FlippedBitTest.text(Files.readAllBytes(file())).indexOf(FlippedBitTest.text(entry.bytes()));
    }

    private byte[] damage(int at, int value) throws IOException {
        byte[] bytes = Files.readAllBytes(file());
        bytes[at] = (byte) value;
        Files.write(file(), bytes, StandardOpenOption.WRITE);
        return bytes;
    }

    private Path file() {
        return Shelf.fileIn(folder);
    }
}
