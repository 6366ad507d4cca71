package org.hollowmere.newsroom.journalist;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.journalist.ThreadIndex.Entry;

/** A thread's table of contents. A stranger can make a thread of any length, so its letters are loaded one at a time. */
final class Contents {
    /** In characters. Markup can make a text six times as long. */
    private static final int PAGE_LENGTH = 250_000;

    /** What a letter's heading, or a file's row, counts for. */
    private static final int ROW_LENGTH = 500;

    private final List<Entry> all;
    private final List<Entry> entries;
    private final Set<Integer> tipNumbers = new HashSet<>();
    private final Set<Integer> replyNumbers = new HashSet<>();

    /** The numbers of {@code all} are used up, though their {@link Repeats} are not {@code shown}. */
    Contents(List<Entry> all, List<Entry> shown) {
        this.all = all;
        entries = LetterOrder.of(shown);
        for (Entry entry : all) (entry.reply() ? replyNumbers : tipNumbers).add(entry.number());
    }

    /** Oldest first. */
    List<Entry> entries() {
        return entries;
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

    /** Whether an earlier letter of the same side is missing: expired, deleted, or withheld by the hosts. */
    boolean hasGapBefore(Letter letter) {
        return letter.followsGapIn(letter.isReply() ? replyNumbers : tipNumbers);
    }

    /** How many replies, or tips, the thread has had. The letters' numbers show this even if some have expired. */
    int countOf(boolean replies) {
        return all.stream()
                .mapToInt(entry -> entry.reply() == replies ? Letter.after(entry.number()) : entry.answers())
                .max()
                .orElse(0);
    }
}
