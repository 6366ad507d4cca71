package org.hollowmere.daemon.share;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.wire.Base32;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/**
 * The folder in which a sender keeps an unfinished share. The same command finds it again by the paths as they were named. It
 * also lists the hashes of its files' real paths, so that it can be given up under any other way of naming them.
 */
public final class KeptShare {
    static final String SECRET = "secret";

    private static final String SOURCES = "sources";
    private static final int HASH_BYTES = 10;

    private final Path shares;
    private final Path folder;
    private final Set<String> sources = new TreeSet<>();

    /**
     * @param shares the folder of this user's unfinished shares
     * @param named what the user has named
     * @param files the files among those, and in those
     */
    public KeptShare(Path shares, List<Path> named, List<Path> files) throws Problem {
        this.shares = shares;
        folder = shares.resolve(hashOf(String.join(
                "\0",
                named.stream()
                        .map(path -> path.toAbsolutePath().normalize().toString())
                        .toList())));
        for (Path file : files) {
            try {
                sources.add(hashOf(file.toRealPath().toString()));
            } catch (IOException _) {
                throw Text.problem("not_a_file", file);
            }
        }
    }

    /** Makes the links of all shares with any of these files useless, or fails and changes none. Returns their number. */
    public int giveUpEarlier() throws Problem {
        var earlier = new ArrayList<WorkFolder>();
        try {
            try {
                for (Path other : earlierFolders())
                    earlier.add(WorkFolder.tryOpen(other).orElseThrow(KeptShare::running));
                for (WorkFolder each : earlier) each.delete(SECRET);
            } finally {
                for (WorkFolder each : earlier) each.close();
            }
        } catch (IOException e) {
            throw diskProblem(e);
        }
        if (earlier.isEmpty())
            throw new Problem(
                    "No unfinished share in " + shares + " has any of these files, so no link was given up.",
                    "Name the files, and --data, as you did then. If they have moved, stop that share and delete that folder."
                            + " For a first link, leave out --new-link.");
        return earlier.size();
    }

    /** A folder may have had other files in earlier runs, whose links work again if those come back. So none is forgotten. */
    WorkFolder open() throws IOException, Problem {
        WorkFolder opened = WorkFolder.open(folder);
        try {
            var all = new TreeSet<>(sources);
            if (Files.exists(folder.resolve(SECRET))) all.addAll(sourcesIn(folder));
            opened.write(SOURCES, String.join("\n", all).getBytes(US_ASCII));
            return opened;
        } catch (IOException e) {
            opened.close();
            throw e;
        }
    }

    static Problem diskProblem(IOException failure) {
        return Problem.cannot("keep the state of this share", failure, "Choose another --data.");
    }

    private List<Path> earlierFolders() throws IOException {
        var found = new ArrayList<Path>();
        if (Files.notExists(shares)) return found;
        try (Stream<Path> all = Files.list(shares)) {
            for (Path other : all.toList()) {
                if (!Files.exists(other.resolve(SECRET))) continue;
                // One that has no list, as b664abbb left them, may have any file.
                List<String> listed = sourcesIn(other);
                if (other.equals(folder) || listed.isEmpty() || listed.stream().anyMatch(sources::contains))
                    found.add(other);
            }
        }
        return found;
    }

    private static List<String> sourcesIn(Path folder) throws IOException {
        Path list = folder.resolve(SOURCES);
        return Files.exists(list) ? Files.readAllLines(list, US_ASCII) : List.of();
    }

    private static Problem running() {
        return new Problem(
                "A share with some of these files is still running, so no link was given up.",
                "Stop it, and run this again.");
    }

    private static String hashOf(String text) {
        return Base32.encode(Arrays.copyOf(new SodiumCrypto().hash(text.getBytes(UTF_8)), HASH_BYTES));
    }
}
