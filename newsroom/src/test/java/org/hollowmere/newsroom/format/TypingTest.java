package org.hollowmere.newsroom.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;

/** What people copy by hand. */
class TypingTest {
    @Test
    void aPhraseSurvivesCapitalsAndPunctuation() throws Exception {
        var random = new SplittableRandom(Seeds.of(1));
        for (int i = 0; i < 200; i++) {
            String text = Phrase.generate(random).revealText();
            String typed = " " + text.toUpperCase(Locale.ROOT).replace(" ", ",\n ") + ".";
            assertThat(Phrase.parse(typed).revealText()).isEqualTo(text);
        }
    }

    @Test
    void eachKindOfMistakeInAPhraseIsNamed() {
        List<String> words = List.of(Example.PHRASE.revealText().split(" ", -1));
        assertThatThrownBy(() -> Phrase.parse(String.join(" ", words.subList(1, 9))))
                .hasMessage("WORD_COUNT");
        assertThatThrownBy(() -> Phrase.parse(String.join(" ", words) + "q")).hasMessage("UNKNOWN_WORD");
        assertThatThrownBy(() -> Phrase.parse(String.join(" ", words.reversed())))
                .hasMessage("CHECKSUM");
    }

    @Test
    void anInvitationSurvivesLineBreaksButNoWrongCharacter() throws Exception {
        var invitation = new Invitation(Example.NEWSROOM, List.of(Example.address(Example.HOST)), List.of("a card"));
        String link = invitation.link();
        assertThat(Invitation.parse(link.toUpperCase(Locale.ROOT).replaceAll("(.{40})", "$1\r\n")))
                .isEqualTo(invitation);
        for (int at = 0; at < link.length(); at++) {
            String wrong = link.substring(0, at) + (link.charAt(at) == 'a' ? 'b' : 'a') + link.substring(at + 1);
            String cut = link.substring(0, at);
            assertThatThrownBy(() -> Invitation.parse(wrong)).isInstanceOf(Malformed.class);
            assertThatThrownBy(() -> Invitation.parse(cut)).isInstanceOf(Malformed.class);
        }
    }
}
