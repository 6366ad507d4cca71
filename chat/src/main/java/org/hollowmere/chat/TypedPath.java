package org.hollowmere.chat;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.hollowmere.text.Problem;

/**
 * A path that no shell has read. A terminal gives a file that is dragged onto it as a shell's word, with quotes or
 * backslashes, or as a {@code file:} URL.
 */
final class TypedPath {
    private static final Pattern URL = Pattern.compile("file:(?://[^/]*)?(/.*)");

    /** The parts of a shell's word. Spaces are taken as they are, since there is only one word. */
    private static final Pattern PART = Pattern.compile(
            "\\$'(?<ansi>(?:[^'\\\\]|\\\\.)*+)'|'(?<single>[^']*+)'|\"(?<quoted>(?:[^\"\\\\]|\\\\.)*+)\"|\\\\(?<escaped>.)|[^'\"\\\\]",
            Pattern.DOTALL);

    private static final Pattern ANSI_ESCAPE =
            Pattern.compile("\\\\(?:(?<octal>[0-7]{1,3})|x(?<hex>\\p{XDigit}{1,2})|(?<other>.))|[^\\\\]++");

    /** Full paths in quotes, URLs, or a path of Windows. Any other path begins with a slash, as a command does. */
    private static final Pattern DRAGGED =
            Pattern.compile("\\$?['\"](/|file:/|[A-Z]:\\\\).*['\"]|((file:/|[A-Z]:\\\\)\\S++ *+)++");

    private TypedPath() {}

    /** Whether a line is only what a terminal writes when files are dragged onto it. */
    static boolean looksDragged(String line) {
        return DRAGGED.matcher(line).matches();
    }

    /** The first reading that names a file, with the text as it is before all others. Otherwise the likeliest. */
    static Path parse(String typed) throws Problem {
        String bare = typed.replaceFirst("^(['\"])(.*)\\1$", "$2");
        List<Path> quoted = Stream.of(unquote(typed), Optional.of(bare))
                .flatMap(Optional::stream)
                .flatMap(text -> toPath(fromUrl(text)).stream())
                .toList();
        Optional<Path> literal = toPath(typed);
        // In a name that is typed, as in Ada's and Ben's, an apostrophe is no quote.
        boolean isQuoted = typed.matches("(?s)(\\$?'|\"|file:|.*\\\\).*");
        return Stream.concat(literal.stream(), quoted.stream())
                .filter(Files::exists)
                .findFirst()
                .or(() -> isQuoted && !quoted.isEmpty() ? Optional.of(quoted.getFirst()) : literal)
                .orElseThrow(() -> new Problem("No file can have that name.", "Check how it is spelt."));
    }

    /** Empty if a quote is left open. */
    private static Optional<String> unquote(String word) {
        var text = new StringBuilder();
        Matcher part = PART.matcher(word);
        for (int at = 0; at < word.length(); at = part.end()) {
            if (!part.region(at, word.length()).lookingAt()) return Optional.empty();
            if (part.group("ansi") != null) text.append(unescape(part.group("ansi")));
            else if (part.group("single") != null) text.append(part.group("single"));
            else if (part.group("quoted") != null)
                text.append(part.group("quoted").replaceAll("\\\\([$`\"\\\\])", "$1"));
            else text.append(part.group("escaped") != null ? part.group("escaped") : part.group());
        }
        return Optional.of(text.toString());
    }

    /** The inside of {@code $'...'}, where a number stands for a byte. */
    private static String unescape(String escaped) {
        var bytes = new ByteArrayOutputStream();
        for (Matcher each = ANSI_ESCAPE.matcher(escaped); each.find(); ) {
            String other = each.group("other");
            if (each.group("octal") != null) bytes.write(Integer.parseInt(each.group("octal"), 8));
            else if (each.group("hex") != null) bytes.write(Integer.parseInt(each.group("hex"), 16));
            else if (other == null) bytes.writeBytes(each.group().getBytes(UTF_8));
            else bytes.writeBytes((other.matches("[tnr]") ? each.group().translateEscapes() : other).getBytes(UTF_8));
        }
        return bytes.toString(UTF_8);
    }

    private static String fromUrl(String text) {
        Matcher url = URL.matcher(text);
        if (!url.matches()) return text;
        try {
            return URLDecoder.decode(url.group(1).replace("+", "%2B"), UTF_8);
        } catch (IllegalArgumentException _) {
            return url.group(1); // Its percent sign is no escape.
        }
    }

    private static Optional<Path> toPath(String text) {
        String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
        try {
            boolean isInHome = text.equals("~") || text.startsWith("~/");
            return Optional.of((isInHome ? Path.of(home, text.substring(1)) : Path.of(text)).toAbsolutePath());
        } catch (InvalidPathException _) {
            return Optional.empty();
        }
    }
}
