package org.hollowmere.newsroom.source;

import java.text.Normalizer;
import java.util.Locale;
import java.util.Optional;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.Phrase;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/** Reads a phrase as a source types it, and keeps it out of their messages. */
public final class Phrases {
    private Phrases() {}

    public static Phrase parse(String text) throws Problem {
        try {
            return Phrase.parse(plain(text));
        } catch (Phrase.Mistyped e) {
            throw Text.problem("phrase_" + e.mistake.name().toLowerCase(Locale.ROOT), e.number, Phrase.WORDS);
        }
    }

    /** Whoever reads a phrase in a message can read its replies, and write as its owner. Nobody ever needs to. */
    public static void checkNotIn(String message, Optional<Phrase> own) throws Problem {
        if (message.length() > Letter.MAX_TEXT_BYTES) throw Text.problem("too_long");
        String text = plain(message);
        if (Phrase.isAnyIn(text)
                || own.filter(phrase -> phrase.isMostlyIn(text)).isPresent()) throw Text.problem("phrase_in_message");
    }

    /** Text from a page or a PDF can have ligatures, and invisible characters inside its words. A Turkish keyboard gives İ and ı. */
    private static String plain(String text) {
        return Normalizer.normalize(text, Normalizer.Form.NFKD)
                .replaceAll("[\\p{Cf}\\p{M}]", "")
                .replace('ı', 'i');
    }
}
