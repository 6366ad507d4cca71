package org.hollowmere.newsroom.attachment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads every dictionary of a PDF in one pass, those in object streams and in earlier revisions too (ISO 32000, sections
 * 7.2 to 7.5). It follows no reference. A value is given as its first tokens, such as "/Link", "5 0 R", "[ ]" or
 * "<< /W 0 >>". Viewers recover from errors in their own ways, so it fails where one of them could read something else.
 */
final class PdfDictionaries {
    private static final int MAX_DEPTH = 100;
    private static final int MAX_TEXT = 128;
    private static final String SPACES = HiddenObjects.SPACES;
    private static final String DELIMITERS = SPACES + "()<>[]{}/%";
    private static final String END_OF_STREAM = "endstream";
    private static final Set<String> NO_VALUES = Set.of(")", ">", "{", "}");

    /** The keys of an annotation, of an object stream, and of the states of layers. */
    private static final Set<String> DECISIVE_KEYS =
            Set.of("/Rect", "/First", "/OFF", "/BaseState", "/ViewState", "/PrintState");

    private static final Pattern ESCAPE = Pattern.compile("#(\\p{XDigit}{2})");
    private static final int ESCAPE_DIGITS = 2;
    private static final Pattern BROKEN_ESCAPE = Pattern.compile("00|\\p{XDigit}\\P{XDigit}");
    private static final Pattern NUMBER = Pattern.compile("[\\d.]+");
    private static final Pattern REFERENCE_SO_FAR = Pattern.compile("\\d+ \\d+( R)?");
    private static final Pattern UNFINISHED_REFERENCE = Pattern.compile("\\d+ \\d+");

    /** One whose end has not been read yet. */
    private static final class Dictionary {
        final Map<String, String> entries = new HashMap<>();
        String key = "";
        int openArrays;

        @Nullable
        String earlierValue;

        /** Whether a token was neither a key nor part of a value, or a key had two values. */
        boolean isIrregular;

        void add(String token) throws IOException {
            // Poppler drops the rest of a dictionary after such a value.
            if (NO_VALUES.contains(token)) throw malformed();
            String value = entries.getOrDefault(key, "none");
            if (token.startsWith("/") && openArrays == 0 && !value.isEmpty()) {
                endValue();
                key = token;
                earlierValue = entries.put(key, "");
                return;
            }
            if (openArrays == 0 && !value.isEmpty()) {
                // A viewer skips a stray bracket, and takes what it encloses for more entries.
                if (token.equals("[") || token.startsWith("<<")) throw malformed();
                isIrregular |= !REFERENCE_SO_FAR.matcher(value + " " + token).matches();
            }
            if (token.equals("[")) openArrays++;
            if (token.equals("]") && --openArrays < 0) throw malformed();
            if (value.length() < MAX_TEXT) entries.put(key, value.isEmpty() ? token : value + " " + token);
        }

        /** Some programs write a font's name with a space in it, so only those that decide what is drawn must be regular. */
        void close() throws IOException {
            endValue();
            if (openArrays > 0
                    || "".equals(entries.get(key))
                    || (isIrregular && DECISIVE_KEYS.stream().anyMatch(entries::containsKey))) throw malformed();
        }

        private void endValue() {
            String value = entries.getOrDefault(key, "");
            isIrregular |= UNFINISHED_REFERENCE.matcher(value).matches()
                    || (earlierValue != null && !earlierValue.equals(value));
        }

        /** Only its numbers, so that no array can pass for more entries. A long or irregular one is given as empty. */
        String asValue() {
            var text = new StringBuilder("<<");
            entries.forEach((name, value) -> {
                if (NUMBER.matcher(value).matches())
                    text.append(' ').append(name).append(' ').append(value);
            });
            return text.length() < MAX_TEXT && !isIrregular ? text + " >>" : "<< >>";
        }
    }

    private final PushbackInputStream in;
    private final Consumer<Map<String, String>> visitor;
    private final boolean isObjectStream;
    private final HiddenObjects hidden;

    private PdfDictionaries(InputStream pdf, Consumer<Map<String, String>> visitor, boolean isObjectStream) {
        in = new PushbackInputStream(new BufferedInputStream(pdf), ESCAPE_DIGITS);
        this.visitor = visitor;
        this.isObjectStream = isObjectStream;
        hidden = new HiddenObjects(isObjectStream);
    }

    /** It fails if some may have been missed, as they would be in an encrypted object stream. */
    static void forEach(InputStream pdf, Consumer<Map<String, String>> visitor) throws IOException {
        new PdfDictionaries(pdf, visitor, false).read();
    }

    private void read() throws IOException {
        var open = new ArrayDeque<Dictionary>();
        Map<String, String> latest = Map.of();
        for (String token = nextToken(); !token.isEmpty(); token = nextToken()) {
            if (token.equals("<<")) {
                if (open.size() == MAX_DEPTH) throw malformed();
                open.push(new Dictionary());
            } else if (open.isEmpty()) {
                if (!isObjectStream && token.equals("stream")) readStream(latest);
            } else if (token.equals(">>")) {
                Dictionary closed = open.pop();
                closed.close();
                latest = closed.entries;
                visitor.accept(latest);
                if (!open.isEmpty()) open.element().add(closed.asValue());
            } else {
                open.element().add(token);
            }
        }
        if (!open.isEmpty()) throw malformed();
    }

    private void readStream(Map<String, String> dictionary) throws IOException {
        // Poppler does not ask an object stream for its type.
        if (!dictionary.containsKey("/First")) {
            copyStream(OutputStream.nullOutputStream());
            return;
        }
        String filter = dictionary.getOrDefault("/Filter", "").replaceAll("[\\[ \\]]", "");
        // Only compressed data shows where it ends.
        if (!filter.equals("/FlateDecode") || dictionary.containsKey("/DecodeParms") || dictionary.containsKey("/DP"))
            throw malformed();
        skipLine();
        var data = new ByteArrayOutputStream();
        copyStream(data);
        var raw = new ByteArrayInputStream(data.toByteArray());
        try (InputStream objects = new InflaterInputStream(raw)) {
            new PdfDictionaries(objects, visitor, true).read();
        }
    }

    /** Up to and with its last keyword, since its length may be in an object that comes later. */
    private void copyStream(OutputStream out) throws IOException {
        for (int matched = 0; matched < END_OF_STREAM.length(); ) {
            int next = nextByte();
            out.write(next);
            // The keyword's first letter comes again in it, as in Knuth, Morris and Pratt's search.
            if (next != END_OF_STREAM.charAt(matched)) matched = matched == "endstre".length() && next == 'n' ? 1 : 0;
            if (next == END_OF_STREAM.charAt(matched)) matched++;
        }
    }

    /** Empty at the end. A string is given as "()". */
    private String nextToken() throws IOException {
        for (int first = in.read(); first >= 0; first = in.read()) {
            if (first == '%') skipLine();
            else if (first == '(') return skipString();
            else if (first == '<') return take('<') ? "<<" : skipHexString();
            else if (first == '>') return take('>') ? ">>" : ">";
            else if (first == '/' || DELIMITERS.indexOf(first) < 0) return word(first);
            else if (SPACES.indexOf(first) < 0) return Character.toString(first);
        }
        return "";
    }

    private String word(int first) throws IOException {
        var word = new StringBuilder().append((char) first);
        int next = in.read();
        for (; next >= 0 && DELIMITERS.indexOf(next) < 0; next = in.read()) {
            if (first == '/' && next == '#') checkEscape();
            if (word.length() < MAX_TEXT) word.append((char) next);
        }
        if (next >= 0) in.unread(next);
        return ESCAPE.matcher(word).replaceAll(escape -> Matcher.quoteReplacement(decode(escape)));
    }

    /** Poppler ends a name at "#00", and takes any byte for the second digit, even a delimiter. */
    private void checkEscape() throws IOException {
        byte[] digits = in.readNBytes(ESCAPE_DIGITS);
        in.unread(digits);
        if (BROKEN_ESCAPE.matcher(new String(digits, ISO_8859_1)).matches()) throw malformed();
    }

    /** A delimiter stays escaped, or one name could pass for several tokens. */
    private static String decode(MatchResult escape) {
        int character = Integer.parseInt(escape.group(1), 16);
        return DELIMITERS.indexOf(character) < 0 ? Character.toString(character) : escape.group();
    }

    private String skipString() throws IOException {
        for (int depth = 1; depth > 0; ) {
            int next = nextByte();
            if (next == '\\') nextByte();
            else if (next == '(') depth++;
            else if (next == ')') depth--;
        }
        return "()";
    }

    private String skipHexString() throws IOException {
        for (int next = nextByte(); next != '>'; next = nextByte()) {
            if (Character.digit(next, 16) < 0 && SPACES.indexOf(next) < 0) throw malformed();
        }
        return "()";
    }

    private void skipLine() throws IOException {
        int next = skipByte();
        while (next >= 0 && next != '\n' && next != '\r') next = skipByte();
        if (next == '\r') take('\n');
    }

    private boolean take(char wanted) throws IOException {
        int next = in.read();
        if (next >= 0 && next != wanted) in.unread(next);
        return next == wanted;
    }

    private int nextByte() throws IOException {
        int next = skipByte();
        if (next < 0) throw malformed();
        return next;
    }

    /** Of a comment, a string or a stream. It is -1 at the end. */
    private int skipByte() throws IOException {
        int next = in.read();
        if (next >= 0 && hidden.oneBeginsAt(next)) throw malformed();
        return next;
    }

    private static IOException malformed() {
        return new IOException("a PDF's objects cannot all be read");
    }
}
