package org.hollowmere.node.network;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.store.SmallFiles;
import org.hollowmere.text.BadSettings;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;

/** Reads network files from the disk, and chooses the one to begin with. It never looks at a clock. */
public final class NetworkFiles {
    private NetworkFiles() {}

    public static NetworkFile read(Path file) throws Problem {
        return parse(text(file), file);
    }

    /** {@code text} is that of {@code file}, which may be a pipe that can be read only once. */
    public static NetworkFile parse(byte[] text, Path file) throws Problem {
        try {
            return NetworkFile.parse(text, new SodiumCrypto());
        } catch (Malformed e) {
            throw refusal(file, e);
        }
    }

    public static byte[] text(Path file) throws Problem {
        try {
            return SmallFiles.read(file, NetworkFile.MAX_TEXT_BYTES);
        } catch (IOException e) {
            throw Text.problem("network_unreadable", file, Problem.describe(e));
        }
    }

    public static Problem refusal(Path file, Malformed cause) {
        Problem problem = Text.problem("network_refused", file, cause.getMessage());
        return new BadSettings(problem.what(), problem.hint());
    }

    /** The one that came with the program. */
    public static Optional<NetworkFile> packaged() throws Problem {
        return isPackaged() ? Optional.of(read(packagedPath())) : Optional.empty();
    }

    public static boolean isPackaged() {
        return Files.isRegularFile(packagedPath());
    }

    private static Path packagedPath() {
        return Path.of(System.getProperty("hollowmere.home", "."), "network");
    }

    /**
     * The newest of them. A named file of other keepers is refused. One that was kept gives way to a package of other keepers,
     * since a new package is how a network recovers from the loss of its keys.
     *
     * @param kept the newest that an earlier run had
     * @param remarks is told if the named file is passed over
     */
    public static Optional<NetworkFile> choose(
            Optional<NetworkFile> packaged,
            Optional<NetworkFile> kept,
            @Nullable Path named,
            boolean testnet,
            Consumer<String> remarks)
            throws Problem {
        boolean triesOtherNetwork = testnet && (named != null || kept.isPresent());
        Optional<NetworkFile> pinned = packaged.filter(file -> !triesOtherNetwork || !isPublic(file));
        Optional<NetworkFile> known = kept.filter(file ->
                        pinned.isEmpty() || (file.isOfSameNetwork(pinned.get()) && file.isNewerThan(pinned.get())))
                .or(() -> pinned);
        if (named == null) return known;
        NetworkFile offered = read(named);
        if (known.isEmpty()) return Optional.of(offered);
        try {
            known.get().checkSameNetwork(offered);
        } catch (Malformed e) {
            throw refusal(named, e);
        }
        try {
            known.get().checkNotOlder(offered);
            return Optional.of(offered);
        } catch (Malformed e) {
            // An option in a script or a service names the same file for years, so this must not stop the program.
            remarks.accept(Text.of("network_passed_over", named, e.getMessage()));
            return known;
        }
    }

    private static boolean isPublic(NetworkFile file) {
        return file.listing().cards().stream()
                .anyMatch(card -> Internet.PUBLIC.mayDial(card.contact().endpoint()));
    }
}
