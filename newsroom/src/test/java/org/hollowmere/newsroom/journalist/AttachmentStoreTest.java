package org.hollowmere.newsroom.journalist;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicInteger;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.newsroom.format.FilesKey;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.UndecryptableFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A desk's disk that fails to read. */
class AttachmentStoreTest {
    private static final Seed SEED = new Seed(new byte[Seed.SIZE]);
    private static final UndecryptableFiles FILES =
            UndecryptableFiles.under(new FilesKey(SEED, 1, 2, 1000), NewsroomId.of(SEED));

    @Test
    void aReadErrorThatPassesIsNotTakenForDamage(@TempDir Path root) throws IOException {
        Path part = Files.write(root.resolve("part"), FILES.chunk());
        assertThat(chunksKept(part, 1)).isOne();
        assertThat(part).hasBinaryContent(FILES.chunk());
    }

    @Test
    void aDownloadGoesOnFromAChunkThatCannotBeRead(@TempDir Path root) throws IOException {
        Path part = Files.write(root.resolve("part"), FILES.chunk());
        assertThat(chunksKept(part, Integer.MAX_VALUE)).isZero();
        assertThat(part).isEmptyFile();
    }

    private static int chunksKept(Path part, int failingReads) throws IOException {
        var reads = new AtomicInteger();
        try (var file = Files.newByteChannel(part, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            InvocationHandler disk = (self, method, arguments) -> {
                if (method.getName().equals("read") && reads.getAndIncrement() < failingReads)
                    throw new IOException("Input/output error");
                Object result = method.invoke(file, arguments);
                return result instanceof SeekableByteChannel ? self : result;
            };
            var channel = (SeekableByteChannel) Proxy.newProxyInstance(
                    AttachmentStoreTest.class.getClassLoader(), new Class<?>[] {SeekableByteChannel.class}, disk);
            return AttachmentStore.keepSoundChunks(channel, FILES.item());
        }
    }
}
