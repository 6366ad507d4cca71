package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.hollowmere.newsroom.format.MailboxTag;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.format.ThreadKeys;
import org.hollowmere.newsroom.format.Tombstone;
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

    /** Reading them from a letter costs several times as much. */
    private final Map<ThreadId, ThreadKeys> keys = new HashMap<>();

    MissingReplies(Inbox inbox) {
        this.inbox = inbox;
    }

    /** {@code deleted} are of letters that this desk never had. */
    void markThreadsOf(List<Tombstone> deleted) throws IOException {
        if (deleted.isEmpty()) return;
        Map<MailboxTag, List<Tombstone>> byBox = deleted.stream()
                .collect(Collectors.groupingBy(tombstone -> tombstone.header().box()));
        Set<Integer> days =
                deleted.stream().map(tombstone -> tombstone.header().day()).collect(Collectors.toSet());
        for (List<Entry> thread : inbox.entries().stream()
                .collect(Collectors.groupingBy(Entry::thread))
                .values()) {
            for (int day : days) {
                // The source's day may be one ahead of the journalist's.
                List<Entry> earlier =
                        thread.stream().filter(entry -> entry.day() <= day + 1).toList();
                if (earlier.isEmpty()) continue;
                List<Tombstone> inBox = byBox.get(replyBox(earlier.getFirst(), day));
                if (inBox != null && isAnyGenuine(inBox, earlier, day)) mark(earlier, day);
            }
        }
    }

    /** A host can make a tombstone for any box, with a token of its own or with one that a deletion has shown it. */
    private boolean isAnyGenuine(List<Tombstone> tombstones, List<Entry> thread, int day) throws IOException {
        var here = new HashSet<ByteBuffer>();
        for (Entry entry : thread) {
            if (entry.reply() && entry.day() == day)
                here.add(tokenOf(inbox.letter(entry.id()).tombstone()));
        }
        ThreadKeys ofThread = keysOf(thread.getFirst());
        return tombstones.stream()
                .anyMatch(tombstone ->
                        ofThread.isReplyToken(tombstone.deleteToken(), day) && !here.contains(tokenOf(tombstone)));
    }

    private void mark(List<Entry> earlier, int day) throws IOException {
        // A tombstone has only a day. The first letter of a day is the same each time that a log is read.
        Entry place = earlier.stream()
                .min(Comparator.comparing((Entry entry) -> entry.day() > day)
                        .thenComparing(Entry::day, Comparator.reverseOrder())
                        .thenComparingLong(Entry::arrival))
                .orElseThrow();
        inbox.mark(List.of(place.id()), Mark.REPLY_MISSING, true);
    }

    private MailboxTag replyBox(Entry letter, int day) throws IOException {
        ThreadKeys ofThread = keysOf(letter);
        return replyBoxes.computeIfAbsent(new ThreadDay(letter.thread(), day), _ -> ofThread.replyBox(day));
    }

    private ThreadKeys keysOf(Entry letter) throws IOException {
        ThreadKeys known = keys.get(letter.thread());
        if (known == null) {
            known = inbox.letter(letter.id()).letter().thread();
            keys.put(letter.thread(), known);
        }
        return known;
    }

    private static ByteBuffer tokenOf(Tombstone tombstone) {
        return ByteBuffer.wrap(tombstone.deleteToken().reveal());
    }
}
