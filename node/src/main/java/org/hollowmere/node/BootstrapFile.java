package org.hollowmere.node;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.Pasted;
import org.hollowmere.node.store.SmallFiles;
import org.hollowmere.text.BadSettings;
import org.hollowmere.text.Problem;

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
        // A package keeps its list beside the program, or with the system's settings.
        Path beside = Path.of(System.getProperty("hollowmere.home", "."), "bootstrap");
        for (Path file : List.of(beside, Path.of("/etc/hollowmere/bootstrap"))) {
            if (Files.isReadable(file)) cards.addAll(read(file, crypto));
        }
        return cards;
    }

    public static List<RouterInfo> read(Path file, Crypto crypto) throws Problem {
        List<String> lines;
        try {
            var text = new String(SmallFiles.read(file, MAX_BYTES), StandardCharsets.ISO_8859_1);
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
}
