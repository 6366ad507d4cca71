package org.hollowmere.text;

import java.util.Set;
import java.util.StringJoiner;

/**
 * Lays out lines that have other people's words in them. A terminal begins the rest of a long line in its first column, where
 * it could pass for the heading of another message. So lines are wrapped here, and each further row begins with a margin.
 */
public final class Wrapping {
    public static final int USUAL_COLUMNS = 80;

    private static final int TAB_STOP = 8;

    private static final int FIRST_WIDE_CHARACTER = 0x1100;

    /** Their terminals may draw Greek, Cyrillic and accented letters in two columns. */
    private static final Set<String> EAST_ASIAN = Set.of("zh", "ja", "ko");

    private Wrapping() {}

    /** Tabs become spaces, since enough of them reach the last column of any terminal. */
    public static String layOut(String lines, String margin, int columns) {
        // Some terminals wrap as soon as their last column is written to.
        int room = Math.max(columns - 1, margin.length() + 2);
        var rows = new StringJoiner("\n");
        for (String line : Text.printable(lines).split("\n", -1)) wrap(expandTabs(line), margin, room, rows);
        return rows.toString();
    }

    private static String expandTabs(String line) {
        var expanded = new StringBuilder();
        for (int at = 0; at < line.length(); at++) {
            if (line.charAt(at) == '\t') expanded.repeat(' ', TAB_STOP - expanded.length() % TAB_STOP);
            else expanded.append(line.charAt(at));
        }
        return expanded.toString();
    }

    /** A row ends at a space if its second half has one, and the spaces there are dropped. */
    private static void wrap(String line, String margin, int room, StringJoiner rows) {
        int start = 0;
        do {
            String before = start == 0 ? "" : margin;
            int end = endOfRow(line, start, room - before.length());
            if (end < line.length()) {
                int space = line.substring(start, end + 1).lastIndexOf(' ');
                if (2 * space > end - start) end = start + space;
            }
            rows.add(before + line.substring(start, end));
            start = end;
            while (start < line.length() && line.charAt(start) == ' ') start++;
        } while (start < line.length());
    }

    private static int endOfRow(String line, int start, int room) {
        int end = start;
        for (int used = 0; end < line.length(); end = line.offsetByCodePoints(end, 1)) {
            used += mostColumnsOf(line.codePointAt(end));
            if (used > room) break;
        }
        return end;
    }

    /** An upper bound, since terminals disagree about emoji, combining marks and new characters. */
    private static int mostColumnsOf(int character) {
        if (character < 0x80) return 1;
        return character < FIRST_WIDE_CHARACTER
                        && !EAST_ASIAN.contains(UserLocale.language().getLanguage())
                ? 1
                : 2;
    }
}
