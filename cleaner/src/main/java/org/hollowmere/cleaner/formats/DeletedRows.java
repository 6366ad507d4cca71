package org.hollowmere.cleaner.formats;

import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * The numbers of the rows that accepting changes has taken out of a text document's tables. Formulas cite cells by position, so
 * after that each must be frozen to what it shows.
 */
final class DeletedRows {
    private static final Pattern CELLS =
            Pattern.compile("(?i)\\b[a-z]{1,2}(\\d{1,6})(?::[a-z]{1,2}(\\d{1,6}))?|ABOVE|BELOW");

    private final NavigableSet<Integer> numbers = new TreeSet<>();
    private final Cleaning cleaning;

    DeletedRows(Cleaning cleaning) {
        this.cleaning = cleaning;
    }

    /** From 1, in any table. */
    void add(int number) {
        numbers.add(number);
    }

    boolean isEmpty() {
        return numbers.isEmpty();
    }

    /** Asks its owner, if what it shows may have counted a deleted row. */
    void onFrozen(String formula, String shown) {
        boolean stale = CELLS.matcher(formula).results().anyMatch(cells -> {
            if (cells.group(1) == null) return true;
            int one = Integer.parseInt(cells.group(1));
            int other = cells.group(2) == null ? one : Integer.parseInt(cells.group(2));
            return !numbers.subSet(Math.min(one, other), Math.max(one, other) + 1)
                    .isEmpty();
        });
        if (stale) cleaning.ask(Hidden.STALE_SUMS, shown);
    }
}
