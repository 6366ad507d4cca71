package org.hollowmere.web.jdk.util.regex;

import java.util.ArrayList;
import java.util.stream.Stream;
import org.hollowmere.web.browser.RegexTranslation;
import org.teavm.jso.JSBody;
import org.teavm.jso.JSObject;

/** On the browser's engine. TeaVM's own gets nested classes wrong, and overflows its stack on a file of 64 kB. */
public final class BrowserPattern {
    final JSObject anywhere;
    final JSObject atStart;
    final JSObject whole;
    final int groups;

    private BrowserPattern(RegexTranslation regex) {
        anywhere = inBrowser(regex.source(), regex.flags() + "g");
        atStart = inBrowser(regex.source(), regex.flags() + "y");
        whole = inBrowser(regex.wholeSource(), regex.flags() + "y");
        groups = regex.groups();
    }

    public static BrowserPattern compile(String regex) {
        return compile(regex, 0);
    }

    public static BrowserPattern compile(String regex, int flags) {
        return new BrowserPattern(new RegexTranslation(regex, flags));
    }

    public static boolean matches(String regex, CharSequence text) {
        return compile(regex).matcher(text).matches();
    }

    public BrowserMatcher matcher(CharSequence text) {
        return new BrowserMatcher(this, text.toString());
    }

    public String[] split(CharSequence text) {
        return split(text, 0);
    }

    public String[] split(CharSequence text, int limit) {
        String all = text.toString();
        var parts = new ArrayList<String>();
        int from = 0;
        for (BrowserMatcher matcher = matcher(all); (limit <= 0 || parts.size() < limit - 1) && matcher.find(); ) {
            if (matcher.end() == 0) continue;
            parts.add(all.substring(from, matcher.start()));
            from = matcher.end();
        }
        parts.add(all.substring(from));
        while (limit == 0 && from > 0 && !parts.isEmpty() && parts.getLast().isEmpty()) parts.removeLast();
        return parts.toArray(new String[0]);
    }

    public Stream<String> splitAsStream(CharSequence text) {
        return Stream.of(split(text));
    }

    @JSBody(
            params = {"source", "flags"},
            script = "return new RegExp(source, flags);")
    private static native JSObject inBrowser(String source, String flags);
}
