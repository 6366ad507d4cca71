package org.hollowmere.text;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** The languages of a source's pages. The folder {@code translations} has a file for each but English. */
public enum Language {
    EN("English", false),
    ES("Español", false),
    FR("Français", false),
    RU("Русский", false),
    ZH("中文", false),
    AR("العربية", true),
    FA("فارسی", true);

    /** The demo serves a source and a journalist from one process, so the choice cannot be the whole program's. */
    private static final class Chosen {
        static final ThreadLocal<Language> BY_THREAD = new InheritableThreadLocal<>();
    }

    private final String ownName;
    private final boolean rightToLeft;

    Language(String ownName, boolean rightToLeft) {
        this.ownName = ownName;
        this.rightToLeft = rightToLeft;
    }

    public static Language current() {
        Language chosen = Chosen.BY_THREAD.get();
        return chosen == null ? EN : chosen;
    }

    /** {@link Text} then speaks it, on this thread and on those that this one starts. */
    public static void use(Language language) {
        Chosen.BY_THREAD.set(language);
    }

    /** The first that there is, of tags such as {@code de-AT,fr;q=0.8}. Browsers list them in the order of preference. */
    public static Optional<Language> among(String tags) {
        return Arrays.stream(tags.split(",", -1))
                .map(tag -> tag.strip().split("[-;]", -1)[0])
                .flatMap(tag -> Arrays.stream(values())
                        .filter(language -> language.name().equalsIgnoreCase(tag)))
                .findFirst();
    }

    public String tag() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** For templates. */
    public Map<String, Object> describe() {
        return new HashMap<>(Map.of(
                "tag",
                tag(),
                "own_language",
                ownName,
                "direction",
                rightToLeft ? "rtl" : "ltr",
                "by_model",
                this != EN));
    }
}
