package org.hollowmere.lab.history;

import java.util.Arrays;
import java.util.List;

/** One column of an event. If {@code spellings} is not empty, its values count through that list of JSON texts. */
public record Field(String name, List<String> spellings) {
    static Field number(String name) {
        return new Field(name, List.of());
    }

    static Field flag(String name) {
        return new Field(name, List.of("false", "true"));
    }

    static Field word(String name, Class<? extends Enum<?>> words) {
        return new Field(
                name,
                Arrays.stream(words.getEnumConstants())
                        .map(word -> '"' + Kind.code(word) + '"')
                        .toList());
    }
}
