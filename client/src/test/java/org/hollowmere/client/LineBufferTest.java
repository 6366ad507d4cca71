package org.hollowmere.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineBufferTest {
    private static final int LIMIT = 100_000;

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 4096, 1 << 20})
    void findsTheSameLinesHoweverTheInputIsSplit(int piece) throws IOException {
        String longest = "x".repeat(LIMIT);
        assertThat(lines("a\n\n" + longest + "\nb\nunfinished", piece)).containsExactly("a", "", longest, "b");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 4096, 1 << 20})
    void reportsAnOverlongLineOnceAndContinues(int piece) throws IOException {
        String input = "y".repeat(LIMIT + 1) + "\na\n" + "z".repeat(5 * LIMIT) + "\nb\n";
        assertThat(lines(input, piece)).containsExactly("cut y", "a", "cut z", "b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "the start of another"})
    void givesBackItsMemoryAsSoonAsALongLineIsTaken(String behind) throws IOException {
        byte[] input = ("x".repeat(LIMIT) + "\n" + behind).getBytes(US_ASCII);
        var channel = Channels.newChannel(new ByteArrayInputStream(input));
        var buffer = new LineBuffer(2 * LIMIT);
        while (!buffer.next((_, _, _, _) -> {})) buffer.fill(channel);

        assertThat(buffer.growth()).isZero();
    }

    private static List<String> lines(String input, int piece) throws IOException {
        var channel = Channels.newChannel(new ByteArrayInputStream(input.getBytes(US_ASCII)) {
            @Override
            public synchronized int read(byte[] into, int offset, int length) {
                return super.read(into, offset, Math.min(length, piece));
            }

            @Override
            public synchronized int available() {
                return 0;
            }
        });
        var found = new ArrayList<String>();
        LineBuffer.Receiver receiver = (bytes, offset, length, whole) ->
                found.add(whole ? new String(bytes, offset, length, US_ASCII) : "cut " + (char) bytes[offset]);
        var buffer = new LineBuffer(LIMIT);
        while (buffer.next(receiver) || buffer.fill(channel)) {}
        return found;
    }
}
