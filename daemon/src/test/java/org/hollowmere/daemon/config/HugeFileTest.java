package org.hollowmere.daemon.config;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.newsroom.admin.RosterFile;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.node.BootstrapFile;
import org.hollowmere.store.host.HostedStore;
import org.hollowmere.text.Problem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator names the wrong file, such as a host's database or a backup. That used to exhaust the memory. */
class HugeFileTest {
    @Test
    void isNoHostKey(@TempDir Path folder) throws IOException {
        Path file = hugeFileIn(folder);

        assertThatThrownBy(() -> HostedStore.readKey(file, NewsroomRecord.PURPOSE))
                .isInstanceOf(Problem.class)
                .hasMessageContaining("longer than");
    }

    @Test
    void isNoRoster(@TempDir Path folder) throws IOException {
        Path file = hugeFileIn(folder);

        assertThatThrownBy(() -> RosterFile.read(file))
                .isInstanceOf(Problem.class)
                .hasMessageContaining("longer than");
    }

    @Test
    void isNoBootstrapFile(@TempDir Path folder) throws IOException {
        Path file = hugeFileIn(folder);

        assertThatThrownBy(() -> BootstrapFile.read(file, new SodiumCrypto()))
                .isInstanceOf(Problem.class)
                .hasMessageContaining("longer than");
    }

    @Test
    void isNoConfiguration(@TempDir Path folder) throws IOException {
        Path file = hugeFileIn(folder);

        assertThatThrownBy(() -> ConfigFile.read(file))
                .isInstanceOf(Problem.class)
                .hasMessageContaining("longer than");
    }

    private static Path hugeFileIn(Path folder) throws IOException {
        Path file = folder.resolve("backup");
        try (var sparse = new RandomAccessFile(file.toFile(), "rw")) {
            sparse.setLength(3L << 30);
        }
        return file;
    }
}
