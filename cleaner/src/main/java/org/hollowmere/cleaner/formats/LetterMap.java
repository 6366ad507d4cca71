package org.hollowmere.cleaner.formats;

import java.util.Arrays;
import java.util.function.IntFunction;

/** Replaces each code point of a text by itself, and remembers by what. That is far quicker than normalising whole texts. */
final class LetterMap {
    private final IntFunction<String> rule;

    // Threads may race to fill these, since each writes the same.
    /** 0 unless the replacement is known, and is one other char than that. */
    private final char[] single = new char[Character.MAX_VALUE + 1];

    private final String[] others = new String[Character.MAX_VALUE + 1];

    LetterMap(IntFunction<String> rule) {
        this.rule = rule;
    }

    String apply(String text) {
        char[] in = text.toCharArray();
        char[] out = new char[in.length];
        int length = 0;
        for (int at = 0; at < in.length; at++) {
            char known = single[in[at]];
            if (known != 0) {
                out[length++] = known;
                continue;
            }
            int letter = Character.codePointAt(in, at);
            at += Character.charCount(letter) - 1;
            String replacement = replacementOf(letter);
            int needed = length + replacement.length() + in.length - at - 1;
            if (needed > out.length) out = Arrays.copyOf(out, needed + needed / 2);
            for (int i = 0; i < replacement.length(); i++) out[length++] = replacement.charAt(i);
        }
        return new String(out, 0, length);
    }

    private String replacementOf(int letter) {
        if (!Character.isBmpCodePoint(letter)) return rule.apply(letter);
        String replacement = others[letter];
        if (replacement != null) return replacement;

        replacement = rule.apply(letter);
        boolean isSingle = replacement.length() == 1 && letter != 0 && !Character.isHighSurrogate((char) letter);
        if (isSingle) single[letter] = replacement.charAt(0);
        else others[letter] = replacement;
        return replacement;
    }
}
