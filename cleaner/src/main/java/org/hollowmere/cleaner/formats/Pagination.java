package org.hollowmere.cleaner.formats;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The pages of a text document, as far as it says itself: by its breaks, and by the count that it was saved with. Nothing is laid
 * out, so a header that none of these pages shows is asked about, and not dropped.
 *
 * @param <S> what says which headers a section has
 */
final class Pagination<S> {
    private static final Pattern AT_MOST_A_PAGE_NUMBER = Pattern.compile(
            "(?iU)\\W*+((page|seite|p[aá]gina|sid[ae]|strona|стр)\\W*+)?(\\d{1,3}\\b\\W*+(\\p{L}{1,3}\\b\\W*+)?(\\d{1,3}\\W*+)?)?");

    /** Later pages bring no other header. */
    private static final int MAX_COUNT = 10_000;

    /** @param index from 0, within its section */
    record Page<S>(S section, int index, boolean isEven) {}

    /** A header or a footer. Its pictures are the names of parts. */
    record Margin(StringBuilder words, Set<String> pictures) {
        Margin() {
            this(new StringBuilder(), new HashSet<>());
        }
    }

    private static final class Section<S> {
        final S layout;
        final boolean beginsPage;
        final String firstNumber;
        int breaks;
        long letters;

        Section(S layout, boolean beginsPage, String firstNumber) {
            this.layout = layout;
            this.beginsPage = beginsPage;
            this.firstNumber = firstNumber;
        }
    }

    private final List<Section<S>> sections = new ArrayList<>();

    /** The {@code firstNumber} is empty if the numbers go on. */
    void beginSection(S layout, boolean onNewPage, String firstNumber) {
        sections.add(new Section<>(layout, onNewPage || sections.isEmpty(), firstNumber));
    }

    boolean hasBegun() {
        return !sections.isEmpty();
    }

    void addBreaks(int count) {
        sections.getLast().breaks += count;
    }

    void addText(String text) {
        sections.getLast().letters += text.length();
    }

    /** Pages that were counted, and that no break accounts for, are taken to be in the longest section. */
    List<Page<S>> pages(String savedCount) {
        var pages = new ArrayList<Page<S>>();
        if (sections.isEmpty()) return pages;
        int known = sections.stream()
                .mapToInt(own -> own.breaks + (own.beginsPage ? 1 : 0))
                .sum();
        int spare = Math.clamp(numberOr(savedCount, 0) - known, 0, MAX_COUNT);
        int longest = sections.indexOf(Collections.max(sections, Comparator.comparingLong(own -> own.letters)));
        int number = 1;
        for (int i = 0; i < sections.size(); i++) {
            Section<S> section = sections.get(i);
            number = numberOr(section.firstNumber, number);
            int last = section.breaks + (i == longest ? spare : 0);
            for (int index = section.beginsPage ? 0 : 1; index <= last; index++)
                pages.add(new Page<>(section.layout, index, number++ % 2 == 0));
        }
        return pages;
    }

    static void askAboutUnshown(Collection<Margin> all, Set<Margin> shown, Cleaning cleaning) {
        var shownWords = new HashSet<String>();
        var shownPictures = new HashSet<String>();
        for (Margin margin : shown) {
            shownWords.add(margin.words.toString());
            shownPictures.addAll(margin.pictures);
        }
        for (Margin margin : all) {
            String words = margin.words.toString();
            boolean saysMore = !shownWords.contains(words)
                    && !AT_MOST_A_PAGE_NUMBER.matcher(words).matches();
            if (saysMore || !shownPictures.containsAll(margin.pictures)) cleaning.ask(Hidden.HEADERS, words);
        }
    }

    private static int numberOr(String text, int otherwise) {
        return text.matches("\\d{1,9}") ? Integer.parseInt(text) : otherwise;
    }
}
