package org.hollowmere.daemon.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What {@link OutputQueue}, and the fake socket of its test, assume of the kernel. */
@EnabledOnOs(OS.LINUX)
class UnixSocketWritesTest {
    @ParameterizedTest
    @CsvSource({"1, 2048", "30000, 2048", "65536, 16384", "200000, 16384"})
    void theStartOfAWriteIsTakenWholeOrNotAtAll(int sendBuffer, int atomic, @TempDir Path folder) throws IOException {
        var address = UnixDomainSocketAddress.of(folder.resolve("s"));
        try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(address);
                var writer = SocketChannel.open(address);
                var reader = server.accept()) {
            writer.setOption(StandardSocketOptions.SO_SNDBUF, sendBuffer).configureBlocking(false);
            assertThat(OutputQueue.atomicBytesOf(writer)).isEqualTo(atomic);
            int cutShort = 0;
            for (int size = 1; size < 300_000; size += 1 + size / 100) {
                int taken = writer.write(ByteBuffer.allocate(size));
                if (taken > 0) assertThat(taken).isGreaterThanOrEqualTo(Math.min(size, atomic));
                if (taken > 0 && taken < size) cutShort++;
                reader.read(ByteBuffer.allocate(1 + size / 3));
            }
            assertThat(cutShort).isPositive();
        }
    }
}
