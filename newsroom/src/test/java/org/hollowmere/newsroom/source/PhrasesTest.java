package org.hollowmere.newsroom.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import org.hollowmere.newsroom.format.Phrase;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.Test;

class PhrasesTest {
    private static final Phrase OWN = Phrase.generate(new Random(1));
    private static final String WORDS = OWN.revealText();

    @Test
    void aMessageWithAnyonesPhraseIsRefused() {
        for (String message : List.of(
                WORDS,
                "Hello again. My phrase: " + WORDS + ". Any news?",
                WORDS.toUpperCase(Locale.ROOT).replace(" ", ",\n2. "),
                WORDS.replace("e", "e\u00ad"))) assertRefused(message, Optional.empty());
    }

    @Test
    void soIsOneWithMostOfTheSourcesOwn() {
        List<String> words = List.of(WORDS.split(" "));
        assertRefused(String.join(" ", words.subList(2, 9)), Optional.of(OWN));
        assertRefused(String.join(", then ", words.reversed()), Optional.of(OWN));
        assertRefused("x" + WORDS + "x", Optional.of(OWN));
    }

    @Test
    void soIsOneWithTheSourcesOwnRunTogether() {
        assertRefused("#" + WORDS.replace(" ", ""), Optional.of(OWN));
    }

    /** Its key for i gives İ among capitals, and the key in the place of i gives ı. */
    @Test
    void aPhraseFromATurkishKeyboardIsTheSamePhrase() throws Exception {
        for (String typed : List.of(WORDS.toUpperCase(Locale.of("tr")), WORDS.replace('i', 'ı'))) {
            assertThat(typed).containsAnyOf("İ", "ı");
            assertThat(Phrases.parse(typed).revealText()).isEqualTo(WORDS);
            assertRefused(typed, Optional.empty());
        }
    }

    @Test
    void ordinaryTextPasses() {
        String apart = WORDS.replace(" ", " is one word of a rather long sentence about ");
        assertThatCode(() -> Phrases.checkNotIn(apart, Optional.of(OWN))).doesNotThrowAnyException();
        assertThatCode(() -> Phrases.checkNotIn("", Optional.of(OWN))).doesNotThrowAnyException();
    }

    private static void assertRefused(String message, Optional<Phrase> own) {
        assertThatThrownBy(() -> Phrases.checkNotIn(message, own))
                .as(message)
                .hasMessageStartingWith(Text.of("problem_phrase_in_message"));
    }
}
