package org.hollowmere.web.jdk.util.regex;

import java.util.ArrayList;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.teavm.jso.JSBody;
import org.teavm.jso.JSObject;

public final class BrowserMatcher implements MatchResult {
    private final BrowserPattern pattern;
    private final String text;
    private @Nullable JSObject match;
    private int next;

    BrowserMatcher(BrowserPattern pattern, String text) {
        this.pattern = pattern;
        this.text = text;
    }

    public boolean matches() {
        return search(pattern.whole, 0);
    }

    public boolean lookingAt() {
        return search(pattern.atStart, 0);
    }

    public boolean find() {
        return search(pattern.anywhere, next);
    }

    public Stream<MatchResult> results() {
        var results = new ArrayList<MatchResult>();
        while (find()) {
            var result = new BrowserMatcher(pattern, text);
            result.match = match;
            results.add(result);
        }
        return results.stream();
    }

    public String replaceAll(String replacement) {
        return replace(_ -> replacement, Integer.MAX_VALUE);
    }

    public String replaceAll(Function<MatchResult, String> replacer) {
        return replace(replacer, Integer.MAX_VALUE);
    }

    public String replaceFirst(String replacement) {
        return replace(_ -> replacement, 1);
    }

    @Override
    public int start() {
        return start(0);
    }

    @Override
    public int start(int group) {
        return bound(group, 0);
    }

    @Override
    public int end() {
        return end(0);
    }

    @Override
    public int end(int group) {
        return bound(group, 1);
    }

    @Override
    public String group() {
        return text.substring(start(), end());
    }

    @Override
    public @Nullable String group(int group) {
        return start(group) < 0 ? null : text.substring(start(group), end(group));
    }

    @Override
    public int groupCount() {
        return pattern.groups;
    }

    private boolean search(JSObject regex, int from) {
        match = exec(regex, text, from);
        if (match == null) return false;
        next = end();
        if (start() == next) next += next < text.length() ? Character.charCount(text.codePointAt(next)) : 1;
        return true;
    }

    private String replace(Function<MatchResult, String> replacer, int most) {
        var out = new StringBuilder();
        int from = 0;
        next = 0;
        for (int done = 0; done < most && find(); done++) {
            out.append(text, from, start());
            expand(replacer.apply(this), out);
            from = end();
        }
        return out.append(text, from, text.length()).toString();
    }

    /** Only groups 0 to 9 can be named. */
    private void expand(String replacement, StringBuilder out) {
        int at = 0;
        while (at < replacement.length()) {
            char each = replacement.charAt(at++);
            if (each != '$') {
                out.append(each == '\\' ? replacement.charAt(at++) : each);
                continue;
            }
            String found = group(replacement.charAt(at++) - '0');
            if (found != null) out.append(found);
        }
    }

    private int bound(int group, int side) {
        if (match == null) throw new IllegalStateException("nothing has matched");
        if (group < 0 || group > pattern.groups) throw new IndexOutOfBoundsException();
        return indexIn(match, group, side);
    }

    @JSBody(
            params = {"regex", "text", "from"},
            script = "regex.lastIndex = from; return regex.exec(text);")
    private static native @Nullable JSObject exec(JSObject regex, String text, int from);

    @JSBody(
            params = {"match", "group", "side"},
            script =
                    "var bounds = group ? match.indices.groups['g' + group] : match.indices[0]; return bounds ? bounds[side] : -1;")
    private static native int indexIn(JSObject match, int group, int side);
}
