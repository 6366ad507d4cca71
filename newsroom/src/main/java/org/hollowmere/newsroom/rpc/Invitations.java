package org.hollowmere.newsroom.rpc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.Pasted;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/** Reads an invitation as people give it. */
public final class Invitations {
    private static final int MAX_FILE = 64 << 10;

    private Invitations() {}

    public static Invitation fromLink(String link) throws Problem {
        try {
            return Invitation.parse(inLink(link).orElse(link));
        } catch (Malformed e) {
            // People see letters, and not the bytes that those stand for.
            String why = String.valueOf(e.getMessage())
                    .replace("it ends in the middle of a byte", "a part is missing or mistyped");
            throw Text.problem("bad_invitation", Text.cause(why), Invitation.PREFIX);
        }
    }

    public static Invitation fromLinkOrFile(String text) throws Problem {
        if (Pasted.token(text).toLowerCase(Locale.ROOT).startsWith("hollowmere:")
                || inLink(text).isPresent()) return fromLink(text);
        try (InputStream file = Files.newInputStream(Path.of(text))) {
            return fromLink(new String(file.readNBytes(MAX_FILE), ISO_8859_1));
        } catch (IOException | InvalidPathException _) {
            throw Text.problem("no_invitation", Invitation.PREFIX);
        }
    }

    /** A newsroom publishes its invitation as the fragment of a link to the web page. Some programs escape its colons. */
    private static Optional<String> inLink(String text) {
        return Optional.of(text.substring(text.indexOf('#') + 1).replaceAll("%3[Aa]", ":"))
                .filter(fragment ->
                        text.contains("#") && fragment.toLowerCase(Locale.ROOT).startsWith(Invitation.PREFIX));
    }
}
