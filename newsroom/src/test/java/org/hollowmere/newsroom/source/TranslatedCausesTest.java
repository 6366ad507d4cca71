package org.hollowmere.newsroom.source;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.hollowmere.newsroom.rpc.Invitations;
import org.hollowmere.node.bridge.Bridges;
import org.hollowmere.text.Language;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Parsers give their causes in English, which a source may not read. */
class TranslatedCausesTest {
    private static final String ENGLISH_WORDS = ".*[a-z]+ [a-z]{2,} .*";

    @BeforeEach
    void chooseRussian() {
        Language.use(Language.RU);
    }

    @AfterEach
    void chooseEnglish() {
        Language.use(Language.EN);
    }

    @Test
    void aMiscopiedInvitationIsExplained() {
        for (String rest : List.of("a", "aaaa1", "aaaaaaaaaaaaaaaa"))
            assertThatThrownBy(() -> Invitations.fromLink("hollowmere:invitation:" + rest))
                    .message()
                    .doesNotMatch(ENGLISH_WORDS);
        assertThatThrownBy(() -> Invitations.fromLink("hello")).message().doesNotMatch(ENGLISH_WORDS);
    }

    @Test
    void aMiscopiedCardIsExplained() {
        for (String card : List.of("hello", "hollowmere-bridge:aaaa", "# nothing"))
            assertThatThrownBy(() -> Bridges.parse(card, "x")).message().doesNotMatch(ENGLISH_WORDS);
    }
}
