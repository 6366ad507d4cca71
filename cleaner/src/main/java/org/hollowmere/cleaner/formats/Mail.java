package org.hollowmere.cleaner.formats;

import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * E-mail is held back. Its headers name whoever received it, and are also what proves it real, so that no copy is right
 * for everyone.
 */
final class Mail {
    private static final Pattern HEADER = Pattern.compile("([!-9;-~]++):[ \\t]*+(.*)");
    private static final Pattern KNOWN = Pattern.compile(
            "(?i)from|to|cc|subject|date|received|delivered-to|return-path|message-id|mime-version|dkim-signature");
    private static final Pattern OF_DELIVERY =
            Pattern.compile("(?i)received|delivered-to|return-path|message-id|mime-version");
    private static final Pattern OF_MIME =
            Pattern.compile("(?i)mime-version|content-(type|transfer-encoding|location)");
    private static final Pattern RECIPIENT = Pattern.compile("(?i)(.*-)?(to|b?cc|recipient)");
    private static final Pattern SENDER = Pattern.compile("(?i)from|sender|return-path");
    private static final Pattern ROUTE = Pattern.compile("(?i)received|x-originating-ip");

    private Mail() {}

    /** A memo may begin with From and To as well, but has no addresses there. */
    static boolean isMail(String start) {
        List<Map.Entry<String, String>> known = headers(start).stream()
                .filter(header -> KNOWN.matcher(header.getKey()).matches())
                .toList();
        return known.size() >= 2
                && known.stream()
                        .anyMatch(header -> header.getValue().contains("@")
                                || OF_DELIVERY.matcher(header.getKey()).matches());
    }

    /** A document may be wrapped as mail is, with its parts encoded, as Word's "Single File Web Page" is. */
    static boolean isMime(String start) {
        return headers(start).stream()
                .anyMatch(header -> OF_MIME.matcher(header.getKey()).matches());
    }

    /** The recipients first, since its owner is most likely among those. */
    static List<Finding> findings(byte[] start) {
        List<Map.Entry<String, String>> headers = headers(TextFormats.decode(start));
        return Stream.of(RECIPIENT, SENDER, ROUTE)
                .flatMap(names -> headers.stream()
                        .filter(header -> names.matcher(header.getKey()).matches())
                        .map(header -> Finding.of(
                                names == ROUTE ? Finding.Kind.ROUTE : Finding.Kind.ADDRESS,
                                header.getKey(),
                                header.getValue())))
                .toList();
    }

    /** RFC 5322, section 2.2, after the line that mbox or Apple Mail puts before a message. */
    private static List<Map.Entry<String, String>> headers(String start) {
        String unfolded =
                start.stripLeading().replaceFirst("^(From .*|\\d+ *)\\R", "").replaceAll("\\r?\\n[ \\t]+", " ");
        return unfolded.lines()
                .map(HEADER::matcher)
                .takeWhile(Matcher::matches)
                .map(header -> Map.entry(header.group(1), header.group(2)))
                .toList();
    }
}
