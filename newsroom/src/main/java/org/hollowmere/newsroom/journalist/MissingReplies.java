package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.MailboxTag;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.format.ThreadKeys;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.journalist.StoredLetter.Mark;
import org.hollowmere.newsroom.journalist.ThreadIndex.Entry;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.text.Problem;

/**
 * Marks the threads that have had a reply which this desk will never show: it was deleted before the desk had fetched it, or
 * its author has been removed. No later reply need show the gap. For one fetch.
 */
final class MissingReplies {
    private record ThreadDay(ThreadId thread, int day) {}

    private record Removed(ThreadId thread, int day, int answers) {}

    private final Inbox inbox;
    private final Set<Removed> byRemovedAuthors = new HashSet<>();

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
                if (inBox == null) continue;
                for (Tombstone reply : genuineAmong(inBox, earlier, day)) {
                    mark(earlier, day);
                    OptionalInt number = keysOf(earlier.getFirst()).numberOfReply(reply);
                    if (number.isPresent())
                        inbox.onReplyMissed(earlier.getFirst().thread(), number.getAsInt());
                }
            }
        }
    }

    /**
     * The logs may have shown a reply's tombstone while this desk did not have its thread. Only today's box is listed, which the
     * next reply names anyway: another would let a host link the two.
     */
    void countDeletedToday(ThreadKeys thread, HostGroup hosts) throws Problem, IOException {
        for (Tombstone reply : hosts.deletedIn(thread.replyBox(hosts.dayForWriting()))) {
            OptionalInt number = thread.numberOfReply(reply);
            if (number.isPresent()) inbox.onReplyMissed(thread.id(), number.getAsInt());
        }
    }

    /** For a reply that a removed journalist has signed. It is not shown, since a thief may have written it. */
    void onRemovedAuthor(Letter reply) {
        byRemovedAuthors.add(new Removed(reply.thread().id(), reply.day(), reply.answers()));
    }

    /** Marks the last tip that each such reply had answered, once the desk has it. */
    void markRemovedAuthors() throws IOException {
        if (byRemovedAuthors.isEmpty()) return;
        Map<ThreadId, List<Entry>> tips =
                inbox.entries().stream().filter(entry -> !entry.reply()).collect(Collectors.groupingBy(Entry::thread));
        for (Removed reply : List.copyOf(byRemovedAuthors)) {
            Optional<Entry> place = tips.getOrDefault(reply.thread, List.of()).stream()
                    .filter(tip -> tip.number() < reply.answers && tip.day() <= reply.day + 1)
                    .max(Comparator.comparingInt(Entry::day).thenComparingInt(Entry::number));
            if (place.isEmpty()) continue;
            inbox.mark(List.of(place.get().id()), Mark.REPLY_MISSING, true);
            byRemovedAuthors.remove(reply);
        }
    }

    /** A host can make a tombstone for any box, with a token of its own or with one that a deletion has shown it. */
    private List<Tombstone> genuineAmong(List<Tombstone> tombstones, List<Entry> thread, int day) throws IOException {
        var here = new HashSet<ByteBuffer>();
        for (Entry entry : thread) {
            if (entry.reply() && entry.day() == day)
                here.add(tokenOf(inbox.letter(entry.id()).tombstone()));
        }
        ThreadKeys ofThread = keysOf(thread.getFirst());
        return tombstones.stream()
                .filter(tombstone -> ofThread.isOfReply(tombstone) && here.add(tokenOf(tombstone)))
                .toList();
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
