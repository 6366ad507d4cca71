package org.hollowmere.cleaner.formats;

import java.util.Collection;
import java.util.stream.Collectors;
import org.hollowmere.text.Text;

/** Lists a few things from a file in a sentence for its owner. */
final class Examples {
    static final int MAX_LISTED = 6;

    private Examples() {}

    static String quoted(String example) {
        return Text.of("list_item", Text.firstLine(example.strip(), 100));
    }

    static String quoted(Collection<String> examples) {
        return joined(examples.stream().map(Examples::quoted).toList());
    }

    static String joined(Collection<String> examples) {
        String first = examples.stream().limit(MAX_LISTED).collect(Collectors.joining(", "));
        return examples.size() > MAX_LISTED ? Text.of("list_more", first) : first;
    }
}
