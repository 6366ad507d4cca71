package org.hollowmere.node;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.Pasted;
import org.hollowmere.node.network.NetworkFiles;
import org.hollowmere.node.store.SmallFiles;
import org.hollowmere.text.BadSettings;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;

/** Contact cards, one to a line. Blank lines, and those that start with #, are skipped. */
public final class BootstrapFile {
    public static final String HOW_TO_GET_CARDS =
            "Ask someone who runs a router for the line that `hollowmere card` prints, and name a file of such lines"
                    + " with --bootstrap.";

    private static final int MAX_BYTES = 4 << 20;

    private BootstrapFile() {}

    /** The cards that came with the program, which may be none. */
    public static List<RouterInfo> readPackaged(Crypto crypto) throws Problem {
        var cards = new ArrayList<RouterInfo>();
        for (Path file : packagedLists()) {
            if (Files.isReadable(file)) cards.addAll(read(file, crypto));
        }
        return cards;
    }

    /** Whether that is where a package keeps its list. The packaged service names it, whatever it holds. */
    public static boolean isPackaged(@Nullable Path named) {
        return named != null && packagedLists().contains(named);
    }

    /**
     * Whether the user has chosen cards of their own, given the list that they named. A package with a network file ships its
     * list empty, so any card there is the user's.
     */
    public static boolean hasOwnCards(@Nullable Path named, Crypto crypto) throws Problem {
        if (named != null) return !isPackaged(named) || !read(named, crypto).isEmpty();
        return NetworkFiles.isPackaged() && !readPackaged(crypto).isEmpty();
    }

    /** False if it cannot be read. {@link #read} then says why. */
    public static boolean isNetworkFile(Path file) {
        try {
            return NetworkFile.isMeant(SmallFiles.read(file, MAX_BYTES));
        } catch (IOException _) {
            return false;
        }
    }

    /** A network file may stand in for a list. Then only its cards count, whatever its date. */
    public static List<RouterInfo> read(Path file, Crypto crypto) throws Problem {
        List<String> lines;
        try {
            byte[] bytes = SmallFiles.read(file, MAX_BYTES);
            if (NetworkFile.isMeant(bytes))
                return NetworkFiles.parse(bytes, file).listing().cards();
            var text = new String(bytes, StandardCharsets.ISO_8859_1);
            lines = Pasted.unwrapped(text.lines().map(Pasted::line).toList(), RouterInfo.PREFIX);
        } catch (IOException e) {
            throw Problem.cannot("read the bootstrap file " + file, e, HOW_TO_GET_CARDS);
        }
        var cards = new ArrayList<RouterInfo>();
        for (int i = 0; i < lines.size(); i++) {
            String line = lines.get(i);
            try {
                if (!line.isEmpty() && !line.startsWith("#")) cards.add(RouterInfo.parse(line, crypto));
            } catch (Malformed e) {
                throw new BadSettings(
                        "Line " + (i + 1) + " of the bootstrap file " + file + " is not a contact card: "
                                + e.getMessage() + ".",
                        "Copy it again, or remove it.");
            }
        }
        return cards;
    }

    /** A package keeps its list beside the program, or with the system's settings. */
    private static List<Path> packagedLists() {
        return List.of(
                Path.of(System.getProperty("hollowmere.home", "."), "bootstrap"), Path.of("/etc/hollowmere/bootstrap"));
    }
}
