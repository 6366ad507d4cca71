package org.hollowmere.newsroom.journalist;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.journalist.Repeats.Copies;
import org.hollowmere.newsroom.journalist.ThreadIndex.Entry;
import org.hollowmere.text.Text;

/** A thread's table of contents. A stranger can make a thread of any length, so its letters are loaded one at a time. */
final class Contents {
    /** In characters. Markup can make a text six times as long. */
    private static final int PAGE_LENGTH = 250_000;

    /** What a letter's heading, or a file's row, counts for. */
    private static final int ROW_LENGTH = 500;

    private final List<Entry> all;
    private final List<Entry> entries = new ArrayList<>();
    private final Map<ItemId, Copies> copies = new HashMap<>();
    private final Set<Integer> tipNumbers = new HashSet<>();
    private final Set<Integer> replyNumbers = new HashSet<>();

    /** Of a tip with {@link Repeats}, the copy is shown that has the most bytes of its files. */
    Contents(List<Entry> all, ToLongFunction<Entry> bytesFetched) {
        this.all = all;
        for (Copies letter : Repeats.in(all)) {
            Entry shown = Collections.max(letter.entries().reversed(), Comparator.comparingLong(bytesFetched));
            entries.add(shown);
            copies.put(shown.id(), letter);
        }
        for (Entry entry : all) (entry.reply() ? replyNumbers : tipNumbers).add(entry.number());
    }

    /** Oldest first. */
    List<Entry> entries() {
        return entries;
    }

    /** Some of the {@link #entries}, with their repeats. */
    List<Entry> withRepeats(List<Entry> shown) {
        return shown.stream()
                .flatMap(entry -> copiesOf(entry).entries().stream())
                .toList();
    }

    /** In no order. Which of a tip and its repeats is shown can change as their files arrive. */
    List<Entry> withRepeats() {
        return all;
    }

    /** Oldest first. They are filled from the end, since the last is the one that is shown first. */
    List<List<Entry>> pages() {
        var pages = new ArrayList<List<Entry>>();
        int end = entries.size();
        int length = 0;
        for (int i = end - 1; i >= 0; i--) {
            length += entries.get(i).textLength()
                    + ROW_LENGTH * (1 + entries.get(i).attachments());
            if (length < PAGE_LENGTH && i > 0) continue;
            pages.add(entries.subList(i, end));
            end = i;
            length = 0;
        }
        return pages.reversed();
    }

    /** Of one of the {@link #entries}, which is among them. */
    Copies copiesOf(Entry shown) {
        return requireNonNull(copies.get(shown.id()));
    }

    /** Whether an earlier letter of the same side is missing: expired, deleted, or withheld by the hosts. */
    boolean hasGapBefore(Entry shown) {
        Set<Integer> numbers = shown.reply() ? replyNumbers : tipNumbers;
        return copiesOf(shown).entries().stream().anyMatch(copy -> Letter.followsGap(copy.number(), numbers));
    }

    /** Says what showing a tip once leaves out: how often it was sent, and where it first stood. */
    Optional<String> describeRepeats(Entry shown) {
        Copies tip = copiesOf(shown);
        if (tip.entries().size() == 1) return Optional.empty();
        String often = Text.of(
                "desk_repeated", tip.entries().size(), Text.day(tip.last().day()));
        int firstDay = tip.entries().getFirst().day();
        if (firstDay != tip.last().day()) often += " " + Text.of("desk_repeated_since", Text.day(firstDay));
        return Optional.of(
                tip.lettersBetween() == 0 ? often : often + " " + Text.of("desk_repeated_first", tip.lettersBetween()));
    }

    /** Whether the numbers show a letter, of either side, that is not here. */
    boolean isIncomplete() {
        return tipNumbers.size() < countOf(false) || replyNumbers.size() < countOf(true);
    }

    /**
     * The most tips that the author of any reply can have known of. If a tip counts a later reply than any that is here,
     * that reply may have answered all the tips before it.
     */
    int tipsAnswered() {
        int repliesHere = replyNumbers.stream().mapToInt(Letter::after).max().orElse(0);
        return all.stream()
                .filter(entry -> entry.reply() || entry.answers() > repliesHere)
                .mapToInt(entry -> entry.reply() ? entry.answers() : entry.number())
                .max()
                .orElse(0);
    }

    /** How many replies, or tips, the thread has had. The letters' numbers show this even if some have expired. */
    int countOf(boolean replies) {
        return all.stream()
                .mapToInt(entry -> entry.reply() == replies ? Letter.after(entry.number()) : entry.answers())
                .max()
                .orElse(0);
    }
}
