package org.hollowmere.store.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hollowmere.node.store.PrivateFiles;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class TmpfsMemoryTest {
    private Path folder;

    @BeforeEach
    void create() throws IOException {
        folder = Files.createTempDirectory(Path.of("/dev/shm"), "test");
    }

    @AfterEach
    void delete() throws IOException {
        PrivateFiles.deleteTree(folder);
    }

    @Test
    void theNextToOpenItFindsWhatWasLastWritten() throws IOException {
        try (BootMemory memory = TmpfsMemory.open(folder, "a")) {
            assertThat(memory.read()).isEmpty();
            memory.write(new byte[] {1, 2, 3});
            memory.write(new byte[] {4});
        }
        try (BootMemory memory = TmpfsMemory.open(folder, "a")) {
            assertThat(memory.read()).containsExactly(4);
        }
    }

    @Test
    void aFolderOnADiskIsNotUsed(@TempDir Path onDisk) throws IOException {
        assumeFalse(Files.getFileStore(onDisk).type().equals("tmpfs"));

        assertThat(TmpfsMemory.open(onDisk, "a")).isSameAs(BootMemory.NONE);
        assertThat(onDisk).isEmptyDirectory();
    }

    @Test
    void norIsALink(@TempDir Path elsewhere) throws IOException {
        Files.createSymbolicLink(folder.resolve("a"), Files.createFile(elsewhere.resolve("target")));

        assertThat(TmpfsMemory.open(folder, "a")).isSameAs(BootMemory.NONE);
    }
}
