package org.hollowmere.newsroom.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.newsroom.format.Phrase;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource({"6, '2026-03-14 %s 4100'", "2048, '2026-03-14 %s 4100'", "6, '14/3 %s 41.50'", "2048, %s"})
    void aLedgerOrAListOfWordsPasses(int kinds, String row) {
        var random = new Random(kinds);
        List<String> words = Stream.generate(
                        () -> Phrase.generate(random).revealText().split(" ", -1)[0])
                .limit(kinds)
                .toList();
        for (int ledgers = 0; ledgers < 20; ledgers++) {
            String ledger = random.ints(600, 0, kinds)
                    .mapToObj(kind -> row.formatted(words.get(kind)))
                    .collect(Collectors.joining("\n"));
            assertThatCode(() -> Phrases.checkNotIn(ledger, Optional.of(OWN))).doesNotThrowAnyException();
            assertRefused(ledger + "\n" + WORDS, Optional.of(OWN));
            if (!row.equals("%s")) assertRefused(ledger + "\n" + WORDS, Optional.empty());
        }
    }

    @ParameterizedTest
    @CsvSource({"UTF-8, ' '", "UTF-16, ' '", "windows-1251, '\\r\\n1. '"})
    void aNoteWithTheSourcesOwnPhraseIsNotAttached(String encoding, String between) {
        Attachment note = fileOf(
                ("Фраза: " + WORDS.replace(" ", between.translateEscapes())).getBytes(Charset.forName(encoding)));

        assertThatThrownBy(() -> Phrases.checkNotIn(List.of(fileOf(new byte[9]), note), OWN))
                .hasMessageStartingWith(Text.of("problem_phrase_in_file", "note.txt"));
        assertThatCode(() -> Phrases.checkNotIn(List.of(note), Phrase.generate(new Random(7))))
                .doesNotThrowAnyException();
    }

    private static Attachment fileOf(byte[] bytes) {
        return new Attachment() {
            @Override
            public String name() {
                return "note.txt";
            }

            @Override
            public long length() {
                return bytes.length;
            }

            @Override
            public byte[] read(long offset, int length) {
                return Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
            }
        };
    }

    private static void assertRefused(String message, Optional<Phrase> own) {
        assertThatThrownBy(() -> Phrases.checkNotIn(message, own))
                .as(message)
                .hasMessageStartingWith(Text.of("problem_phrase_in_message"));
    }
}
