package org.hollowmere.daemon.drop;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.hollowmere.daemon.problem.Problem;
import org.hollowmere.daemon.store.DataDirectory;

/** A drop's folder, {@code drops/NAME}. It can be read whether or not the router is running. */
public record Drop(String name, Path folder) {
    public static Drop named(String name, DataDirectory directory) throws Problem {
        return new Drop(name, home(directory).resolve(DataDirectory.checkName(name)));
    }

    public static List<Drop> all(DataDirectory directory) throws Problem {
        try {
            return foldersIn(home(directory)).stream()
                    .map(folder -> new Drop(folder.getFileName().toString(), folder))
                    .toList();
        } catch (IOException e) {
            throw Problem.cannot("list the drops in " + directory.root(), e, "Check that the directory is yours.");
        }
    }

    public boolean exists() {
        return Files.isDirectory(folder);
    }

    /** The oldest first. Those that are still arriving are among them. */
    public List<Submission> submissions() throws IOException {
        // Each time is read once, since it may change while the list is sorted.
        return everything().stream()
                .filter(Submission::isBegun)
                .map(submission -> Map.entry(submission.lastChanged(), submission))
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
    }

    /** With the remains of any that a crash caught being begun or removed. */
    List<Submission> everything() throws IOException {
        return foldersIn(folder).stream().map(Submission::new).toList();
    }

    /** An empty file that keeps the drop from opening when the router starts. */
    Path closedMarker() {
        return folder.resolve("closed");
    }

    Submission submission(byte[] token) {
        return new Submission(folder.resolve(Request.idOf(token)));
    }

    private static Path home(DataDirectory directory) {
        return directory.root().resolve("drops");
    }

    private static List<Path> foldersIn(Path parent) throws IOException {
        if (Files.notExists(parent)) return List.of();
        try (var entries = Files.list(parent)) {
            return entries.filter(Files::isDirectory)
                    .sorted(Comparator.naturalOrder())
                    .toList();
        }
    }
}
