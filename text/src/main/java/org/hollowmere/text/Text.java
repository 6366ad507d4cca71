package org.hollowmere.text;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.FormatStyle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.ResourceBundle;
import java.util.concurrent.ConcurrentHashMap;

/** Every word that sources and journalists are shown, from the property files beside this class or their translations. */
public final class Text {
    private static final Map<Language, Map<String, String>> LOADED = new ConcurrentHashMap<>();

    private Text() {}

    public static String of(String key, Object... arguments) {
        return String.format(Locale.ROOT, requireNonNull(all().get(key), key), arguments);
    }

    /** From the keys {@code problem_KEY} and {@code problem_KEY_hint}. */
    public static Problem problem(String key, Object... arguments) {
        return new Problem(of("problem_" + key, arguments), of("problem_" + key + "_hint", arguments), key);
    }

    /** A hint that speaks of options or commands has other words for a page, under {@code page_problem_KEY_hint}. */
    public static String hintForPage(Problem problem) {
        return all().keySet().stream()
                .filter(key -> key.endsWith("_hint") && all().containsKey("page_" + key))
                .filter(key -> problem.hint().equals(all().get(key)))
                .findFirst()
                .map(key -> of("page_" + key))
                .orElse(problem.hint());
    }

    /** Translates a cause that came from a parser or a socket, if it is one of the keys {@code why_*}. */
    public static String cause(String english) {
        return in(Language.EN).entrySet().stream()
                .filter(text ->
                        text.getKey().startsWith("why_") && text.getValue().equals(english))
                .findFirst()
                .map(text -> of(text.getKey()))
                .orElse(english);
    }

    /** For templates. */
    public static Map<String, String> all() {
        return in(Language.current());
    }

    /** A stranger's text, without what could drive a terminal or reorder what follows it. */
    public static String printable(String text) {
        return text.replaceAll("\\R", "\n").replaceAll("[\\p{Cc}\\u202a-\\u202e\\u2066-\\u2069&&[^\\n\\t]]", "?");
    }

    /** The start of a stranger's text, on one line of at most about {@code length} characters. */
    public static String firstLine(String text, int length) {
        String line = printable(text).strip().replaceAll("\\s+", " ");
        if (line.codePointCount(0, line.length()) <= length) return line;
        return line.substring(0, line.offsetByCodePoints(0, length)) + "…";
    }

    public static String size(long bytes) {
        if (bytes < 1000) return of("size_0", bytes);
        int power = Math.min((int) Math.log10((double) bytes) / 3, 3);
        return of("size_" + power, bytes / Math.pow(1000, power));
    }

    /** As minutes and seconds, such as 2:05. */
    public static String clock(Duration duration) {
        return of("clock", duration.toMinutes(), duration.toSecondsPart());
    }

    public static String day(int day) {
        return LocalDate.ofEpochDay(day)
                .format(DateTimeFormatter.ofLocalizedDate(FormatStyle.LONG).withLocale(dates()));
    }

    public static String time(long unixSeconds) {
        return DateTimeFormatter.ofLocalizedDateTime(FormatStyle.MEDIUM, FormatStyle.SHORT)
                .withLocale(dates())
                .format(Instant.ofEpochSecond(unixSeconds).atZone(ZoneId.systemDefault()));
    }

    private static Map<String, String> in(Language language) {
        return LOADED.computeIfAbsent(language, Text::load);
    }

    /** A sentence that has not been translated stays in English. */
    private static Map<String, String> load(Language language) {
        String folder = Text.class.getPackageName() + ".";
        var bundles = new ArrayList<ResourceBundle>();
        for (String name : List.of("text", "cleaning"))
            bundles.add(ResourceBundle.getBundle(folder + name, UserLocale.language()));
        if (language != Language.EN) {
            for (String name : List.of("source", "cleaning"))
                bundles.add(ResourceBundle.getBundle(folder + "translations." + name + "_" + language.tag()));
        }
        var texts = new HashMap<String, String>();
        for (ResourceBundle bundle : bundles) bundle.keySet().forEach(key -> texts.put(key, bundle.getString(key)));
        return Map.copyOf(texts);
    }

    private static Locale dates() {
        return Language.current() == Language.EN
                ? UserLocale.dates()
                : Locale.forLanguageTag(Language.current().tag());
    }
}
