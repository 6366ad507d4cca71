package org.hollowmere.newsroom.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.hollowmere.attachment.Attachment;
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

    /** Such as the note in which a source keeps it. Only its letters count, so that the encoding does not matter. */
    public static void checkNotIn(List<Attachment> files, Phrase own) throws Problem {
        String phrase = letters(own.revealText());
        for (Attachment file : files) {
            if (file.length() > Attachment.READ_BYTES) continue;
            try {
                if (letters(new String(file.read(0, (int) file.length()), ISO_8859_1))
                        .contains(phrase)) throw Text.problem("phrase_in_file", Text.printable(file.name()));
            } catch (IOException _) {
                // Sending reads it next, and says why it cannot.
            }
        }
    }

    private static String letters(String text) {
        return text.replaceAll("[^A-Za-z]+", "").toLowerCase(Locale.ROOT);
    }

    /** Text from a page or a PDF can have ligatures, and invisible characters inside its words. A Turkish keyboard gives İ and ı. */
    private static String plain(String text) {
        return Normalizer.normalize(text, Normalizer.Form.NFKD)
                .replaceAll("[\\p{Cf}\\p{M}]", "")
                .replace('ı', 'i');
    }
}
