package org.hollowmere.lab.hostile;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;

/** How {@code verify/harness} talks to an altered router or host: through the folder {@code hostile.folder}. */
public final class Orders {
    private static final long MAX_SEEN_BYTES = 200 << 20;

    private final Path folder = Path.of(System.getProperty("hostile.folder"));

    /** The ways in which it should misbehave now. */
    public List<String> current() {
        Path file = folder.resolve("orders");
        try {
            return Files.exists(file) ? Files.readAllLines(file) : List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Keeps what it was trusted with, which the checker searches for plain text and addresses. */
    public synchronized void keep(byte[] buffer, int offset, int length) {
        Path file = folder.resolve("seen");
        if (file.toFile().length() > MAX_SEEN_BYTES) return;
        byte[] bytes = Arrays.copyOfRange(buffer, offset, offset + length);
        try {
            Files.write(file, bytes, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
