package org.hollowmere.daemon.config;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.Pasted;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.node.store.SmallFiles;
import org.hollowmere.text.Problem;

/** The short names that a user has given to addresses. It is read at each use, so an edit holds at once. */
public record NameFile(Path file) {
    private static final int MAX_BYTES = 1 << 20;

    /** It has no dot, and is shorter than an address without its suffix, so it cannot be taken for either. */
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9-]{0,31}");

    private static final Pattern ENTRY = Pattern.compile("(?U)\\s*+(" + NAME + ")[\\s=]++(\\S++)\\s*+(?:#.*)?");
    private static final Pattern NO_ENTRY = Pattern.compile("(?U)\\s*+(#.*)?");
    private static final String FORM =
            "Each line has a name of up to 32 letters from a to z, digits and dashes, then a space, and an address.";

    public static NameFile in(DataDirectory directory) {
        return new NameFile(directory.root().resolve("names"));
    }

    public static boolean isName(String text) {
        return NAME.matcher(text).matches();
    }

    /** The text of an address, or of a drop's. A problem quotes nothing from the file, so it may be logged. */
    public Optional<String> find(String name) throws Problem {
        return Optional.ofNullable(read().get(name.toLowerCase(Locale.ROOT)));
    }

    /** As {@link #find}, for a name that the user has typed. */
    public String addressOf(String name) throws Problem {
        return find(name)
                .orElseThrow(() -> new Problem(
                        "'" + name + "' is not an address, and not a name in " + file + ".",
                        "An address ends in " + Address.SUFFIX + ". To give one this name, add a line to that file: "
                                + name + " ADDRESS"));
    }

    private Map<String, String> read() throws Problem {
        List<String> lines = lines();
        var addresses = new HashMap<String, String>();
        for (int i = 0; i < lines.size(); i++) {
            if (NO_ENTRY.matcher(lines.get(i)).matches()) continue;
            String line = "Line " + (i + 1) + " of " + file;
            Matcher entry = ENTRY.matcher(lines.get(i));
            if (!entry.matches()) throw new Problem(line + " is not a name and an address.", FORM);
            String address = address(entry.group(2), line);
            String earlier = addresses.put(entry.group(1).toLowerCase(Locale.ROOT), address);
            if (earlier != null && !earlier.equals(address)) {
                throw new Problem(line + " gives a name a second address.", "Remove one of the two lines.");
            }
        }
        return addresses;
    }

    private List<String> lines() throws Problem {
        try {
            return Decoding.utf8(SmallFiles.read(file, MAX_BYTES), file.toString())
                    .lines()
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            throw Problem.cannot("read the names in " + file, e, FORM);
        }
    }

    private static String address(String text, String line) throws Problem {
        try {
            return DropAddress.resembles(text)
                    ? DropAddress.parse(text).revealText()
                    : Address.parse(Pasted.token(text)).revealText();
        } catch (Malformed e) {
            throw new Problem(line + " has no address: " + e.getMessage() + ".", "Copy all of it again.");
        }
    }
}
