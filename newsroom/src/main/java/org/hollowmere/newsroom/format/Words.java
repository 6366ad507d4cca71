package org.hollowmere.newsroom.format;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;

/** The English word list of BIP 39: 2,048 words in alphabetical order, which differ in their first four letters. */
final class Words {
    static final int BITS = 11;
    static final List<String> ALL = load();

    private Words() {}

    private static List<String> load() {
        try (InputStream list = requireNonNull(Words.class.getResourceAsStream("bip39-english.txt"))) {
            return new String(list.readAllBytes(), US_ASCII).lines().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
