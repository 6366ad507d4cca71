package org.hollowmere.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PhoneWordsTest {
    @Test
    void theWebPageDoesNotCallAPhoneAComputer() throws IOException {
        Map<String, String> shown = new HashMap<>(Text.all());
        shown.keySet()
                .retainAll(TranslationsTest.read(
                                Path.of("src/main/resources/org/hollowmere/text/translations/source_es.properties"))
                        .keySet());
        shown.putAll(TranslationsTest.read(TranslationsTest.WEB.resolve("text.properties")));

        assertThat(shown.values()).noneMatch(text -> text.matches("(?is).*this computer.*"));
    }
}
