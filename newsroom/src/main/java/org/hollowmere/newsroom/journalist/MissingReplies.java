package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.MailboxTag;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.journalist.StoredLetter.Mark;
import org.hollowmere.newsroom.journalist.ThreadIndex.Entry;

/**
 * Marks the threads from which a reply was deleted before this desk had fetched it. No number need be missing, since a
 * source forgets the replies that they delete, but the tombstone names the thread's reply box. For one fetch.
 */
final class MissingReplies {
    private record ThreadDay(ThreadId thread, int day) {}

    private final Inbox inbox;

    /** Each costs a key generation, and a host can list any number of tombstones. */
    private final Map<ThreadDay, MailboxTag> replyBoxes = new HashMap<>();

    MissingReplies(Inbox inbox) {
        this.inbox = inbox;
    }

    /** {@code deleted} are the headers of letters that this desk never had. */
    void markThreadsOf(List<Item.Header> deleted) throws IOException {
        if (deleted.isEmpty()) return;
        Map<Integer, Set<MailboxTag>> boxesByDay = deleted.stream()
                .collect(Collectors.groupingBy(
                        Item.Header::day, Collectors.mapping(Item.Header::box, Collectors.toSet())));
        for (List<Entry> thread : inbox.entries().stream()
                .collect(Collectors.groupingBy(Entry::thread))
                .values()) {
            for (Map.Entry<Integer, Set<MailboxTag>> boxes : boxesByDay.entrySet())
                markIfAmong(thread, boxes.getKey(), boxes.getValue());
        }
    }

    private void markIfAmong(List<Entry> thread, int day, Set<MailboxTag> boxes) throws IOException {
        // The source's day may be one ahead of the journalist's.
        List<Entry> earlier =
                thread.stream().filter(entry -> entry.day() <= day + 1).toList();
        if (earlier.isEmpty() || !boxes.contains(replyBox(earlier.getFirst(), day))) return;
        // A tombstone has only a day. The first letter of a day is the same each time that a log is read.
        Entry place = earlier.stream()
                .min(Comparator.comparing((Entry entry) -> entry.day() > day)
                        .thenComparing(Entry::day, Comparator.reverseOrder())
                        .thenComparingLong(Entry::arrival))
                .orElseThrow();
        // Any of its repeats may be the one that is shown.
        List<ItemId> marked = earlier.stream()
                .filter(entry -> Repeats.keyOf(entry).equals(Repeats.keyOf(place)))
                .map(Entry::id)
                .toList();
        inbox.mark(marked, Mark.REPLY_MISSING, true);
    }

    private MailboxTag replyBox(Entry letter, int day) throws IOException {
        var key = new ThreadDay(letter.thread(), day);
        MailboxTag box = replyBoxes.get(key);
        if (box == null) {
            box = inbox.letter(letter.id()).letter().thread().replyBox(day);
            replyBoxes.put(key, box);
        }
        return box;
    }
}
