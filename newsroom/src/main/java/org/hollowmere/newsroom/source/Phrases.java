package org.hollowmere.newsroom.source;

import java.text.Normalizer;
import java.util.Locale;
import org.hollowmere.newsroom.format.Phrase;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/** Reads a phrase as a source types it. */
public final class Phrases {
    private Phrases() {}

    public static Phrase parse(String text) throws Problem {
        try {
            // Text from a page or a PDF can have ligatures, and invisible characters inside its words.
            return Phrase.parse(Normalizer.normalize(text, Normalizer.Form.NFKC).replaceAll("\\p{Cf}", ""));
        } catch (Phrase.Mistyped e) {
            throw Text.problem("phrase_" + e.mistake.name().toLowerCase(Locale.ROOT), e.number, Phrase.WORDS);
        }
    }
}
