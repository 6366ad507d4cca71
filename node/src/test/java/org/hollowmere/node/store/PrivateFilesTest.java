package org.hollowmere.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
    @Test
    void aFileThatCouldNotBeWrittenIsNotInTheWayOfTheNextTry(@TempDir Path folder) throws Exception {
        Path file = folder.resolve("exported");
        byte[] content = {1, 2, 3};
        // An interrupt fails the write but not the creation, as a full disk does.
        Thread.currentThread().interrupt();
        try {
            assertThatIOException().isThrownBy(() -> PrivateFiles.createAnywhere(file, content));
        } finally {
            var _ = Thread.interrupted();
        }

        PrivateFiles.createAnywhere(file, content);
        assertThatIOException().isThrownBy(() -> PrivateFiles.createAnywhere(file, new byte[1]));
        assertThat(file).hasBinaryContent(content);
    }
}
