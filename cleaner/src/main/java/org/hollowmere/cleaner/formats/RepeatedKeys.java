package org.hollowmere.cleaner.formats;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.pdfbox.cos.COSName;
import org.jspecify.annotations.Nullable;

/**
 * Follows one parser through a PDF's dictionaries, and holds the file back if viewers may take different values for a
 * key. PDFBox takes the last, and says nothing.
 */
final class RepeatedKeys {
    /** Poppler takes the last value too, but sorts a larger dictionary first. Ordinary files repeat keys in small ones. */
    private static final int MAX_ENTRIES = 30;

    interface Step<T extends @Nullable Object> {
        T parse() throws IOException;
    }

    /** A value is a list, since a reference is parsed as two numbers. */
    private record Entry(COSName key, List<@Nullable Object> value) {}

    /** Of the dictionary that the parser is directly in. */
    private @Nullable List<Entry> entries;

    <T extends @Nullable Object> T dictionary(Step<T> step) throws IOException {
        var found = new ArrayList<Entry>();
        T parsed = within(found, step);
        Map<COSName, List<@Nullable Object>> first = new HashMap<>();
        found.forEach(entry -> first.putIfAbsent(entry.key, entry.value));
        boolean conflicts = found.stream().anyMatch(entry -> !entry.value.equals(first.get(entry.key)));
        boolean isAnnotation = first.containsKey(COSName.RECT);
        if (conflicts && (isAnnotation || found.size() > MAX_ENTRIES)) throw new HeldBack(Verdict.MAY_UNCOVER);
        return parsed;
    }

    COSName key(COSName name) {
        if (entries != null) entries.add(new Entry(name, new ArrayList<>()));
        return name;
    }

    <T extends @Nullable Object> T value(Step<T> step) throws IOException {
        T parsed = within(null, step);
        if (entries != null && !entries.isEmpty()) entries.getLast().value.add(parsed);
        return parsed;
    }

    /** In a page's content only an inline picture has tokens within a token, and they are its keys and values in turn. */
    @Nullable
    Object token(Step<@Nullable Object> step) throws IOException {
        Object parsed = dictionary(step);
        if (entries == null) return parsed;
        if (!entries.isEmpty() && entries.getLast().value.isEmpty())
            entries.getLast().value.add(parsed);
        else if (parsed instanceof COSName name) key(name);
        return parsed;
    }

    private <T extends @Nullable Object> T within(@Nullable List<Entry> inner, Step<T> step) throws IOException {
        List<Entry> outer = entries;
        entries = inner;
        try {
            return step.parse();
        } finally {
            entries = outer;
        }
    }
}
