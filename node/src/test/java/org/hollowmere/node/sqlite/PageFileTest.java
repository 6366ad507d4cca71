package org.hollowmere.node.sqlite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.SyncFailedException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageFileTest {
    private static final int PAGE = 4096;

    @Test
    void zerosWhoseSyncFailedAreWrittenAndSyncedAgain(@TempDir Path folder) throws IOException {
        byte[] clean = new byte[2 * PAGE];
        ByteBuffer.wrap(clean).putChar(16, (char) PAGE).put(18, (byte) 1); // The file's header.
        ByteBuffer.wrap(clean).put(PAGE, (byte) 13).putChar(PAGE + 5, (char) PAGE); // An empty leaf.
        byte[] withCopy = clean.clone();
        withCopy[PAGE + 100] = 7;
        Path file = Files.write(folder.resolve("a.db"), withCopy);

        assertThatThrownBy(() -> scrub(file, () -> {
                    throw new SyncFailedException("the disk failed");
                }))
                .hasMessage("the disk failed");
        var syncs = new AtomicInteger();
        scrub(file, syncs::incrementAndGet);

        assertThat(syncs).hasValue(1);
        assertThat(file).hasBinaryContent(clean);
    }

    private static void scrub(Path file, PageFile.Sync sync) throws IOException {
        try (var raw = new RandomAccessFile(file.toFile(), "rw")) {
            var pages = new PageFile(raw);
            pages.zeroUnallocatedSpace(2);
            pages.sync(sync);
        }
    }
}
