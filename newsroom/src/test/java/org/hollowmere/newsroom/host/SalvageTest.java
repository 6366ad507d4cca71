package org.hollowmere.newsroom.host;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hollowmere.newsroom.format.SampleMail.DAY;
import static org.hollowmere.newsroom.format.SampleMail.NEWSROOM;
import static org.hollowmere.store.FaultyDisk.failing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.SampleMail;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.sql.Database;
import org.hollowmere.store.wire.Encoding;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A salvage that is not called for, or that fails, does no harm. */
class SalvageTest {
    /** The low byte of where the cells begin in the first page of {@code items}. */
    private static final int CONTENT_START = 4096 + 6;

    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theKeyOfAnotherNewsroomErasesNothing(boolean hasDirectory) throws Exception {
        Item files = SampleMail.files(1);
        try (var store = new HostStore(folder, NEWSROOM)) {
            if (hasDirectory) store.saveDirectory(Encoding.bytesOf(SampleMail.directory()::write));
            store.add(SampleMail.letter("tip"), 7, 1, DAY);
            store.add(files, 7, 1, DAY);
            store.addChunk(files.id(), 0, SampleMail.chunk(1, 0), DAY);
        }
        byte[] before = Files.readAllBytes(file());

        assertThatIOException()
                .isThrownBy(() -> new HostStore(folder, new NewsroomId(new byte[Id.SIZE])).close())
                .withMessageContaining("this host key");
        assertThat(file()).hasBinaryContent(before);
        try (var store = new HostStore(folder, NEWSROOM)) {
            assertThat(store.chunk(files.id(), 0)).isPresent();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"VACUUM", "ANALYZE"})
    void anOperatorsMaintenanceIsNotTakenForDamage(String command) throws Exception {
        filledStore().close();
        try (var connection = Platform.current().disk().openSqlite(file());
                var statement = connection.createStatement()) {
            statement.execute(command);
        }

        try (var store = new HostStore(folder, NEWSROOM)) {
            assertThat(store.hasFoundDamage()).isFalse();
            assertThat(store.directory()).isPresent();
        }
        assertThat(file()).content(ISO_8859_1).doesNotContain("sqlite_stat");
    }

    @Test
    void theDirectoryOfALaterVersionIsNotErased() throws Exception {
        try (HostStore store = filledStore()) {
            store.saveDirectory(new WireWriter()
                    .u8(99)
                    .bytes(NEWSROOM.reveal())
                    .bytes(new byte[200])
                    .toBytes());
        }
        byte[] before = Files.readAllBytes(file());

        assertThatThrownBy(() -> new HostStore(folder, NEWSROOM).close()).isInstanceOf(Database.OtherVersion.class);
        assertThat(file()).hasBinaryContent(before);
    }

    @Test
    void aDamagedVersionNumberDoesNotPassForALaterVersion() throws Exception {
        byte[] directory = Encoding.bytesOf(SampleMail.directory()::write);
        directory[0] ^= 64;
        try (HostStore store = filledStore()) {
            store.saveDirectory(directory);
        }

        try (var store = new HostStore(folder, NEWSROOM)) {
            assertThat(store.get(SampleMail.letter("tip").id())).isPresent();
        }
    }

    @Test
    void nothingIsWrittenToADamagedFileUntilASalvageSucceeds() throws Exception {
        filledStore().close();
        byte[] damaged = damage(CONTENT_START, 0xff);
        Item late = SampleMail.letter("late");
        var reports = new AtomicInteger();

        try (HostStore store = failing("freeSpace", () -> new HostStore(folder, NEWSROOM))) {
            store.onDamage(reports::incrementAndGet);
            assertThatIOException().isThrownBy(() -> failing("freeSpace", () -> add(store, late)));
            assertThat(file()).hasBinaryContent(damaged);
            assertThat(reports).hasValue(0);
            assertThat(store.get(SampleMail.letter("tip").id())).isPresent();

            add(store, late);
            assertThat(store.allChanges(0)).hasSize(2);
            assertThat(reports).hasValue(1);
        }
    }

    @Test
    void aFailedSalvageDoesNotMakeADamagedPagePassForSound() throws Exception {
        Item late = SampleMail.letter("late");
        try (HostStore store = filledStore()) {
            byte[] damaged = damage(CONTENT_START, 0xff);
            for (int i = 0; i < 2; i++) {
                assertThatIOException().isThrownBy(() -> failing("publish", () -> add(store, late)));
            }
            assertThat(file()).hasBinaryContent(damaged);
        }
    }

    @Test
    void aStoreThatOnceFailsToOpenAgainIsNotLeftClosed() throws Exception {
        Item tip = SampleMail.letter("tip");
        try (HostStore store = filledStore()) {
            String body = new String(Encoding.bytesOf(tip::write), ISO_8859_1);
            int at = Files.readString(file(), ISO_8859_1).indexOf(body.substring(100, 130));
            damage(at, ~body.charAt(100));
            assertThatIOException().isThrownBy(() -> failing("settle", () -> store.get(tip.id())));

            assertThat(store.get(tip.id())).isEmpty();
            add(store, tip);
            assertThat(store.get(tip.id())).isPresent();
        }
    }

    private HostStore filledStore() throws Exception {
        var store = new HostStore(folder, NEWSROOM);
        store.saveDirectory(Encoding.bytesOf(SampleMail.directory()::write));
        add(store, SampleMail.letter("tip"));
        store.markFetched(0, false, List.of()); // It changes nothing, but SQLite's cache is then dropped.
        return store;
    }

    private static boolean add(HostStore store, Item item) throws IOException {
        store.add(item, 7, 1, DAY);
        return true;
    }

    private byte[] damage(int at, int value) throws IOException {
        byte[] bytes = Files.readAllBytes(file());
        bytes[at] = (byte) value;
        Files.write(file(), bytes, StandardOpenOption.WRITE);
        return bytes;
    }

    private Path file() {
        return folder.resolve("host.db");
    }
}
