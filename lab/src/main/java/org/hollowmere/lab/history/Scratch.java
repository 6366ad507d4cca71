package org.hollowmere.lab.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;

/** A temporary directory, removed with all that is in it. */
public final class Scratch implements AutoCloseable {
    private final Path root = Files.createTempDirectory("hollowmere-lab-");

    public Scratch() throws IOException {}

    public Path resolve(String name) {
        return root.resolve(name);
    }

    @Override
    public void close() throws IOException {
        try (var paths = Files.walk(root)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) Files.delete(path);
        }
    }
}
