package org.hollowmere.newsroom.journalist;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hollowmere.newsroom.format.FilesLink;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.SeenTips;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.journalist.Repeats.Copies;
import org.hollowmere.newsroom.journalist.StoredLetter.Mark;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;

/** What is kept in memory of a desk's letters and threads, which is enough to list them. Guarded by its {@link Inbox}. */
final class ThreadIndex {
    private static final int TWIN_DIGITS = 12;
    private static final int PREVIEW_LENGTH = 160;

    /**
     * A letter's place in the index.
     *
     * @param fingerprint 0 for a reply
     */
    record Entry(
            ItemId id,
            ThreadId thread,
            int day,
            int expires,
            int number,
            int answers,
            long arrival,
            boolean reply,
            Set<Mark> marks,
            @Nullable FilesLink files,
            long fingerprint,
            SeenTips seen,
            int attachments,
            int textLength,
            String preview) {
        static Entry of(StoredLetter stored) {
            Letter letter = stored.letter();
            FilesLink files = letter.files();
            return new Entry(
                    stored.id(),
                    letter.thread().id(),
                    letter.day(),
                    stored.tombstone().header().expires(),
                    letter.number(),
                    letter.answers(),
                    stored.arrival(),
                    letter.isReply(),
                    stored.marks(),
                    files,
                    letter.isReply() ? 0 : letter.fingerprint(),
                    stored.seen(),
                    letter.attachments().size(),
                    letter.text().length(),
                    Text.firstLine(letter.text(), PREVIEW_LENGTH));
        }

        boolean has(Mark mark) {
            return marks.contains(mark);
        }
    }

    private final Map<ItemId, Entry> letters = new HashMap<>();
    private final Map<ThreadId, Labels> labels = new HashMap<>();
    private long lastArrival;
    private long changes;

    /** Newest first. */
    List<ThreadSummary> threads() {
        Map<ThreadId, List<Entry>> all = letters.values().stream().collect(Collectors.groupingBy(Entry::thread));
        Map<String, List<ThreadId>> named = all.keySet().stream().collect(Collectors.groupingBy(ThreadId::name));
        var threads = new ArrayList<ThreadSummary>();
        named.forEach((name, twins) -> {
            for (ThreadId id : twins) {
                String suffix = twins.size() == 1 ? "" : "-" + Encoding.hex(id).substring(0, TWIN_DIGITS);
                threads.add(summarise(id, name + suffix, requireNonNull(all.get(id))));
            }
        });
        threads.sort(Comparator.comparingInt(ThreadSummary::lastDay)
                .thenComparingLong(ThreadSummary::lastArrival)
                .reversed());
        return threads;
    }

    long changes() {
        return changes;
    }

    Optional<Entry> get(ItemId letter) {
        return Optional.ofNullable(letters.get(letter));
    }

    Stream<Entry> entries() {
        return letters.values().stream();
    }

    List<Entry> entriesOf(ThreadId thread) {
        return entries().filter(entry -> entry.thread.equals(thread)).toList();
    }

    Labels labelsOf(ThreadId thread) {
        return labels.getOrDefault(thread, Labels.NONE);
    }

    long nextArrival() {
        return lastArrival + 1;
    }

    void put(Entry entry) {
        letters.put(entry.id, entry);
        lastArrival = Math.max(lastArrival, entry.arrival);
        changes++;
    }

    void label(ThreadId thread, Labels changed) {
        labels.put(thread, changed);
        lastArrival = Math.max(lastArrival, changed.listedUpTo());
        changes++;
    }

    void remove(Set<ThreadId> threads) {
        letters.values().removeIf(entry -> threads.contains(entry.thread));
        labels.keySet().removeAll(threads);
        changes++;
    }

    private ThreadSummary summarise(ThreadId id, String name, List<Entry> all) {
        List<Copies> shownOnce = Repeats.in(all);
        List<Entry> entries = shownOnce.stream().map(Copies::last).toList();
        Entry last = entries.getLast();
        List<Entry> tips = all.stream().filter(entry -> !entry.reply).toList();
        Entry shown = latestTip(shownOnce).orElse(last);
        boolean deleted = !tips.isEmpty() && tips.stream().allMatch(tip -> tip.has(Mark.DELETED_ELSEWHERE));
        long arrival = all.stream().mapToLong(Entry::arrival).max().orElseThrow();
        int unread = (int)
                shownOnce.stream().filter(letter -> letter.anyHas(Mark.UNREAD)).count();
        int replies = (int) entries.stream().filter(Entry::reply).count();
        int files = entries.stream().mapToInt(Entry::attachments).sum();
        return new ThreadSummary(
                id,
                name,
                entries.size(),
                unread,
                last.day,
                last.reply,
                replies,
                files,
                shown.preview,
                arrival,
                deleted,
                labelsOf(id));
    }

    /** If that is not known, the last to arrive is the best guess. */
    private static Optional<Entry> latestTip(List<Copies> letters) {
        List<Copies> tips =
                letters.stream().filter(letter -> !letter.last().reply).toList();
        if (!tips.isEmpty() && !tips.getLast().orderUnknown())
            return Optional.of(tips.getLast().last());
        return tips.stream()
                .flatMap(tip -> tip.entries().stream())
                .max(Comparator.comparingInt(Entry::day).thenComparingLong(Entry::arrival));
    }
}
