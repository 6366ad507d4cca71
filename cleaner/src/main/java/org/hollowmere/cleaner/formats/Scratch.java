package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;

/** A private folder in memory, for the programs that read only files. It is made when it is first needed. */
public final class Scratch {
    private static final Path MEMORY = Path.of("/dev/shm");

    private final Path folder;
    private boolean made;
    private int files;

    public Scratch(UUID id) {
        folder = MEMORY.resolve(id.toString());
    }

    public void remove() {
        try (var all = Files.walk(folder)) {
            for (Path file : all.sorted(Comparator.reverseOrder()).toList()) Files.deleteIfExists(file);
        } catch (IOException | UncheckedIOException _) {
            // It was never made. Or it is in memory, and goes when the computer is switched off.
        }
    }

    /** Copies the content there, if there is room for it and for as much again. */
    Path store(InputStream content, long length) throws IOException {
        if (!Files.isDirectory(MEMORY) || !Files.getFileStore(MEMORY).type().equals("tmpfs")) {
            throw new HeldBack(Verdict.NO_MEMORY_FOLDER);
        }
        if (Files.getFileStore(MEMORY).getUsableSpace() / 2 < length) throw new HeldBack(Verdict.TOO_LARGE);
        if (!made) {
            Files.createDirectory(
                    folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        }
        made = true;
        Path file = newName("");
        Files.copy(content, file);
        return file;
    }

    Path newName(String suffix) {
        return folder.resolve(++files + suffix);
    }

    /** Runs a program there, and returns what it printed. It fails if the program does. */
    String run(List<String> command) throws IOException {
        var builder = new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true);
        for (String variable : List.of("HOME", "TMPDIR", "XDG_CACHE_HOME")) {
            builder.environment().put(variable, folder.toString());
        }
        Process process;
        try {
            process = builder.start();
        } catch (IOException _) {
            throw new HeldBack(
                    Verdict.NO_CLEANER, command.getFirst().equals("ffprobe") ? "ffmpeg" : command.getFirst());
        }
        String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (printed.startsWith("Unrecognized option 'fps_mode")) throw new HeldBack(Verdict.NO_CLEANER, "ffmpeg 5.1");
        if (process.onExit().join().exitValue() != 0) throw new IOException(command.getFirst() + " failed");
        return printed;
    }
}
