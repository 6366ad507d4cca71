package org.hollowmere.newsroom.journalist;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.hollowmere.newsroom.format.ConcurrentReplies;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.SeenTips;
import org.hollowmere.newsroom.journalist.StoredLetter.Mark;
import org.hollowmere.newsroom.journalist.ThreadIndex.Entry;

/**
 * A source who cannot see that a tip has arrived may seal it again. Equal tips are copies of one if they are concurrent,
 * which is to say that neither is among the other's {@link SeenTips}. A desk keeps every copy, since the files of any may
 * be lost, and shows the tip in the place of the last, since that may be the source's last word.
 */
final class Repeats {
    /**
     * A letter with its repeats, in the thread's order.
     *
     * @param lettersBetween how many other letters are shown between the places of the first and the last
     * @param orderUnknown whether the place of the last is a guess
     */
    record Copies(List<Entry> entries, int lettersBetween, boolean orderUnknown) {
        Entry last() {
            return entries.getLast();
        }

        boolean anyHas(Mark mark) {
            return entries.stream().anyMatch(entry -> entry.has(mark));
        }
    }

    /** A source cannot see a tip that was deleted, though it had arrived. So one that follows it is new. */
    private record Kind(long fingerprint, boolean hasFiles, boolean deleted) {}

    private static final class Group {
        final List<Entry> entries = new ArrayList<>();
        final Set<Integer> tags = new HashSet<>();
        int lettersBefore;

        boolean isRepeatedBy(Entry tip) {
            return tip.attachments() > 0 ? isConcurrentWith(tip) : isWrittenAgainAs(tip);
        }

        /** People do say the same words twice, so it takes a sign that this source did not know of the first time. */
        private boolean isWrittenAgainAs(Entry tip) {
            Entry last = entries.getLast();
            if (last.answers() != tip.answers()
                    || !SeenTips.covers(entries.getFirst().day(), tip.day())) return false;
            if (tip.seen().contains(last.id())) return tip.seen().contains(SeenTips.LAST_HAD_NO_RECEIPT);
            return last.number() == tip.number() && isConcurrentWith(tip);
        }

        private boolean isConcurrentWith(Entry tip) {
            if (!SeenTips.covers(entries.getFirst().day(), tip.day())) return false;
            if (tip.seen().tags().anyMatch(tags::contains)) return false;
            // A tip nearly always follows those that it saw. Joining all the lists would let a stranger fill the
            // memory.
            Entry last = entries.getLast();
            if (last.seen().contains(tip.id())) return false;
            // Without both lists, only a number that was used again shows that the other tip was not seen.
            return (last.seen().isKnown() && tip.seen().isKnown()) || last.number() == tip.number();
        }

        void add(Entry letter) {
            entries.add(letter);
            tags.add(SeenTips.tagOf(letter.id()));
        }
    }

    private Repeats() {}

    /** Each of a thread's letters once, oldest first. */
    static List<Copies> in(List<Entry> thread) {
        List<Entry> ordered = LetterOrder.of(thread);
        List<Group> groups = groupOfEach(ordered);
        Set<ItemId> guessed = new HashSet<>(UnknownOrder.among(ordered));
        ConcurrentReplies.among(ordered.stream().filter(Entry::reply).toList(), Entry::day, Entry::number)
                .forEach(reply -> guessed.add(reply.id()));
        var letters = new ArrayList<Copies>();
        for (int i = 0; i < ordered.size(); i++) {
            Group group = groups.get(i);
            if (ordered.get(i).id().equals(group.entries.getFirst().id())) group.lettersBefore = letters.size();
            if (ordered.get(i).id().equals(group.entries.getLast().id()))
                letters.add(new Copies(
                        Collections.unmodifiableList(group.entries),
                        letters.size() - group.lettersBefore,
                        guessed.contains(ordered.get(i).id())));
        }
        return letters;
    }

    private static List<Group> groupOfEach(List<Entry> ordered) {
        var latest = new HashMap<Kind, Group>();
        var groups = new ArrayList<Group>();
        for (Entry entry : ordered) {
            var kind = new Kind(entry.fingerprint(), entry.attachments() > 0, entry.has(Mark.DELETED_ELSEWHERE));
            Group group = latest.get(kind);
            if (group == null || !group.isRepeatedBy(entry)) group = new Group();
            if (entry.fingerprint() != 0) latest.put(kind, group);
            group.add(entry);
            groups.add(group);
        }
        return groups;
    }
}
