package org.hollowmere.web.browser;

import java.util.Map;
import java.util.regex.Pattern;

/**
 * Rewrites one of Java's regular expressions for JavaScript's flag {@code v}, by recursive descent. Group n is named
 * {@code gn}. It throws on any syntax that it does not know.
 */
public final class RegexTranslation {
    private static final String ANY = "[\\s\\S]";
    private static final String BREAKS = "\\n\\r\\u0085\\u2028\\u2029";
    private static final String SPACES = "\\t-\\r ";
    private static final String END = "(?!" + ANY + ")";
    private static final Map<String, String> POSIX = Map.of(
            "ASCII", "\\0-\\x7f", "Cntrl", "\\0-\\x1f\\x7f", "Alpha", "A-Za-z", "Alnum", "A-Za-z0-9", "Space", SPACES);

    private final String regex;
    private int flags;
    private int at;
    private int groups;
    private int atomics;
    private final String source;

    public RegexTranslation(String regex, int flags) {
        this.regex = regex;
        this.flags = flags;
        if (regex.startsWith("(?") && regex.indexOf(')') > 2 && readsAsFlags(regex.substring(2, regex.indexOf(')'))))
            at = regex.indexOf(')') + 1;
        require((this.flags & ~(Pattern.CASE_INSENSITIVE | Pattern.DOTALL | Pattern.MULTILINE)) == 0);
        source = sequence();
        require(at == regex.length());
    }

    public String source() {
        return source;
    }

    /** Matches only to the end of the text. */
    public String wholeSource() {
        return "(?:" + source + ")" + END;
    }

    public String flags() {
        return has(Pattern.CASE_INSENSITIVE) ? "dvi" : "dv";
    }

    public int groups() {
        return groups;
    }

    private boolean readsAsFlags(String letters) {
        if (!letters.chars().allMatch(letter -> "ism".indexOf(letter) >= 0)) return false;
        if (letters.contains("i")) flags |= Pattern.CASE_INSENSITIVE;
        if (letters.contains("s")) flags |= Pattern.DOTALL;
        if (letters.contains("m")) flags |= Pattern.MULTILINE;
        return true;
    }

    private String sequence() {
        var out = new StringBuilder();
        while (at < regex.length() && regex.charAt(at) != ')') out.append(take("|") ? "|" : quantified(atom()));
        return out.toString();
    }

    private String quantified(String atom) {
        int from = at;
        if (take("{")) at = regex.indexOf('}', at) + 1;
        else if (!take("*") && !take("+") && !take("?")) return atom;
        String repeated = "(?:" + atom + ")" + regex.substring(from, at);
        if (take("+")) return atomic(repeated);
        return take("?") ? repeated + "?" : repeated;
    }

    /** JavaScript has no such groups, but it never backtracks into a lookahead. */
    private String atomic(String inner) {
        atomics++;
        return "(?:(?=(?<a" + atomics + ">" + inner + "))\\k<a" + atomics + ">)";
    }

    private String atom() {
        if (take("(")) return group();
        if (take("[")) return characterClass();
        if (take(".")) return has(Pattern.DOTALL) ? ANY : "[^" + BREAKS + "]";
        if (take("^")) return has(Pattern.MULTILINE) ? "(?<![^" + BREAKS + "])(?!(?<=\\r)\\n)(?=" + ANY + ")" : "^";
        if (take("$"))
            return "(?!(?<=\\r)\\n)"
                    + (has(Pattern.MULTILINE)
                            ? "(?![^" + BREAKS + "])"
                            : "(?=(?:\\r\\n|[" + BREAKS + "])?" + END + ")");
        if (take("\\R")) return "(?:\\r\\n|[\\v\\f" + BREAKS + "])";
        if (take("\\A")) return "^";
        if (take("\\z")) return END;
        if (take("\\b")) return "\\b";
        return character();
    }

    private String group() {
        if (take("?>")) return atomic(rest());
        for (String kind : new String[] {"?:", "?=", "?!", "?<=", "?<!"}) {
            if (take(kind)) return "(" + kind + rest() + ")";
        }
        require(!take("?"));
        groups++;
        return "(?<g" + groups + ">" + rest() + ")";
    }

    private String rest() {
        String inner = sequence();
        require(take(")"));
        return inner;
    }

    private String characterClass() {
        var out = new StringBuilder(take("^") ? "[^[" : "[[");
        for (boolean first = true; first || !take("]"); first = false) {
            if (take("&&")) out.append("]&&[");
            else if (take("[")) out.append(characterClass());
            else {
                String member = character();
                boolean isRange = member.startsWith("\\u")
                        && !regex.startsWith("-]", at)
                        && !regex.startsWith("-[", at)
                        && take("-");
                out.append(isRange ? member + "-" + character() : member);
            }
        }
        return out + "]]";
    }

    /** One character, or a class that an escape names. */
    private String character() {
        if (!take("\\")) return literal(next());
        int letter = next();
        return switch (letter) {
            case 'd', 'D', 'w', 'W' -> "\\" + (char) letter;
            case 's' -> "[" + SPACES + "]";
            case 'S' -> "[^" + SPACES + "]";
            case 'h' -> "[\\t\\u180e\\p{Zs}]";
            case 'p', 'P' -> property(letter == 'P' ? "[^" : "[", inBraces());
            case 't' -> literal('\t');
            case 'n' -> literal('\n');
            case 'r' -> literal('\r');
            case 'f' -> literal('\f');
            case 'u' -> literal(hex(4));
            case 'x' -> literal(regex.startsWith("{", at) ? Integer.parseInt(inBraces(), 16) : hex(2));
            default -> {
                require(letter >= 128 || !Character.isLetterOrDigit(letter));
                yield literal(letter);
            }
        };
    }

    private String property(String opening, String name) {
        require(POSIX.containsKey(name) || name.length() <= 2);
        return opening + POSIX.getOrDefault(name, "\\p{" + name + "}") + "]";
    }

    private String inBraces() {
        require(take("{"));
        int from = at;
        at = regex.indexOf('}', at) + 1;
        return regex.substring(from, at - 1);
    }

    private int hex(int digits) {
        at += digits;
        return Integer.parseInt(regex.substring(at - digits, at), 16);
    }

    private static String literal(int codePoint) {
        return "\\u{" + Integer.toHexString(codePoint) + "}";
    }

    private int next() {
        int codePoint = regex.codePointAt(at);
        at += Character.charCount(codePoint);
        return codePoint;
    }

    private boolean take(String text) {
        if (!regex.startsWith(text, at)) return false;
        at += text.length();
        return true;
    }

    private boolean has(int flag) {
        return (flags & flag) != 0;
    }

    private void require(boolean holds) {
        if (!holds)
            throw new IllegalArgumentException("RegexTranslation does not know what is before " + at + " in " + regex);
    }
}
