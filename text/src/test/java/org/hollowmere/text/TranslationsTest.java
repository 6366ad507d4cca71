package org.hollowmere.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TranslationsTest {
    static final Path WEB = Path.of("../web/src/main/text");

    private static final Path OWN = Path.of("src/main/resources/org/hollowmere/text/translations");
    private static final String SOURCE = "source_es.properties";
    private static final String CLEANING = "cleaning_es.properties";
    private static final Pattern PLACEHOLDER = Pattern.compile("%[^a-z]*[a-z]?");

    @ParameterizedTest
    @EnumSource(names = "EN", mode = EnumSource.Mode.EXCLUDE)
    void eachHasTheSameSentencesWithTheirPlaceholders(Language language) throws IOException {
        for (Path spanish : List.of(OWN.resolve(SOURCE), OWN.resolve(CLEANING), WEB.resolve(SOURCE))) {
            Path folder = spanish.resolveSibling("");
            String file = spanish.getFileName().toString().replace("_es", "_" + language.tag());
            Map<String, String> english = folder.equals(WEB) ? read(WEB.resolve("text.properties")) : Text.all();
            Map<String, String> translated = read(folder.resolve(file));
            assertThat(translated.keySet()).isEqualTo(read(spanish).keySet()).isSubsetOf(english.keySet());
            translated.forEach((key, text) -> {
                assertThat(placeholders(text)).as(key).isEqualTo(placeholders(english.get(key)));
                // Once its owner agrees, a page replaces these words.
                if (english.getOrDefault(key, "").startsWith(Text.of("file_until_agreed")))
                    assertThat(text).as(key).startsWith(in(language, "file_until_agreed"));
            });
        }
    }

    @Test
    void allThatASourceIsToldOfAFileOrAReceiptIsTranslated() throws IOException {
        var translated = new HashMap<>(read(OWN.resolve(SOURCE)));
        translated.putAll(read(OWN.resolve(CLEANING)));
        assertThat(read(OWN.resolveSibling("cleaning.properties")).keySet())
                .filteredOn(key -> !key.startsWith("desk_"))
                .isSubsetOf(translated.keySet());
        assertThat(Text.all().keySet())
                .filteredOn(key -> key.matches("sent(_(?!file).*)?"))
                .isSubsetOf(translated.keySet());
    }

    /** Or the page would show the translation of what is true only of the program. */
    @Test
    void whatTheWebPageSaysDifferentlyIsTranslatedToo() throws IOException {
        Map<String, String> program = read(OWN.resolve(SOURCE));
        Map<String, String> page = read(WEB.resolve(SOURCE));
        assertThat(read(WEB.resolve("text.properties")).keySet())
                .filteredOn(key -> program.containsKey(key))
                .isNotEmpty()
                .isSubsetOf(page.keySet());
    }

    @Test
    void oneThreadsChoiceIsNotAnothers() {
        assertThat(in(Language.FA, "source_send")).isEqualTo("ارسال");
        assertThat(in(Language.FA, "desk_lock")).as("what is not translated").isEqualTo("Lock");
        assertThat(Text.of("source_send")).isEqualTo("Send");
    }

    @Test
    void theBrowsersFirstLanguageThatThereIsWins() {
        assertThat(Language.among("de-AT, zh-TW;q=0.9,en;q=0.8")).contains(Language.ZH);
        assertThat(Language.among("de,*")).isEmpty();
    }

    static Map<String, String> read(Path file) throws IOException {
        var properties = new Properties();
        try (Reader in = Files.newBufferedReader(file)) {
            properties.load(in);
        }
        var texts = new HashMap<String, String>();
        properties.stringPropertyNames().forEach(key -> texts.put(key, properties.getProperty(key)));
        return texts;
    }

    private static String in(Language language, String key) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            Language.use(language);
                            return Text.of(key);
                        },
                        Thread::startVirtualThread)
                .join();
    }

    private static List<String> placeholders(@Nullable String text) {
        return PLACEHOLDER
                .matcher(String.valueOf(text))
                .results()
                .map(MatchResult::group)
                .toList();
    }
}
