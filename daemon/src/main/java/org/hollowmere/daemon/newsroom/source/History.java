package org.hollowmere.daemon.newsroom.source;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.newsroom.net.Hosts;
import org.hollowmere.daemon.newsroom.text.Text;
import org.hollowmere.daemon.problem.Problem;
import org.hollowmere.newsroom.format.Box;
import org.hollowmere.newsroom.format.Days;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.ResumeNote;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.SealedLetter;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.format.ThreadKeys;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.protocol.Request;

/**
 * What the hosts still hold of a source's conversation.
 *
 * @param replies oldest first
 * @param tips how many the source has sent, as far as anything still shows
 * @param unverified replies that are not shown, since their authors are not in the roster
 * @param complete false if a host did not answer or had not caught up, so that there may be more
 */
public record History(List<Reply> replies, int tips, int unverified, List<ResumeNote> notes, boolean complete) {
    static final History NONE = new History(List.of(), 0, 0, List.of(), true);

    /** With {@code afterGap}, the reply before this one has expired, been deleted or been withheld. */
    public record Reply(ItemId id, String from, Letter letter, Tombstone tombstone, boolean afterGap) {}

    static History fetch(Hosts hosts, Roster roster, SourceKeys keys) throws Problem {
        ThreadKeys thread = keys.thread();
        int today = Days.of(hosts.now());
        var boxes = new ArrayList<Box>();
        for (int day = today + 1; roster.expiryOfItem(day) > today; day--) {
            boxes.add(thread.sourceBox(day));
            boxes.add(thread.replyBox(day));
        }
        Hosts.Survey survey = hosts.survey((_, after) -> new Request.ListBoxes(after, boxes), _ -> true);
        var reader = new Reader(roster, keys, thread);
        boolean fetched = hosts.fetch(survey, reader::read);
        return reader.history(survey.complete() && fetched);
    }

    /** It says that there are none only if every host has said so. */
    public String whyNoReplies() {
        return Text.of(!complete ? "no_replies_so_far" : tips == 0 ? "no_history" : "no_replies");
    }

    public List<String> warnings() {
        var warnings = new ArrayList<String>();
        if (!complete) warnings.add(Text.of("source_incomplete"));
        if (unverified > 0) warnings.add(Text.of("source_unverified"));
        return warnings;
    }

    /** How many replies there have been, as far as anything still shows. */
    int answers() {
        return replies.stream()
                .mapToInt(reply -> Letter.after(reply.letter.number()))
                .max()
                .orElse(0);
    }

    private static final class Reader {
        private final Roster roster;
        private final SourceKeys keys;
        private final ThreadKeys thread;
        private final List<Reply> replies = new ArrayList<>();
        private final List<ResumeNote> notes = new ArrayList<>();
        private int tips;
        private int unverified;

        Reader(Roster roster, SourceKeys keys, ThreadKeys thread) {
            this.roster = roster;
            this.keys = keys;
            this.thread = thread;
        }

        void read(Item item) {
            Item.Header header = item.header();
            try {
                if (header.kind() == Item.Kind.NOTE) {
                    notes.add(ResumeNote.open(item, keys));
                } else if (header.box().equals(thread.sourceBox(header.day()))) {
                    tips = Math.max(tips, Letter.after(SealedLetter.number(item, keys)));
                } else {
                    readReply(item.id(), SealedLetter.open(item, keys.replyKey()));
                }
            } catch (Malformed _) {
                // A host can put anything in a box. What does not open is not ours.
            }
        }

        private void readReply(ItemId id, SealedLetter.Opened opened) {
            Letter letter = opened.letter();
            JournalistId author = letter.journalist();
            if (author == null || !letter.thread().id().equals(thread.id())) return;
            Optional<Journalist> journalist = roster.journalist(author);
            if (journalist.isEmpty()) {
                unverified++;
                return;
            }
            replies.add(new Reply(id, journalist.get().name(), letter, opened.tombstone(), false));
            tips = Math.max(tips, letter.answers());
        }

        History history(boolean complete) {
            Set<Integer> numbers =
                    replies.stream().map(reply -> reply.letter.number()).collect(Collectors.toSet());
            List<Reply> ordered = replies.stream()
                    .sorted(Comparator.comparing(Reply::letter, Letter.IN_ORDER))
                    .map(it -> new Reply(it.id, it.from, it.letter, it.tombstone, it.letter.followsGapIn(numbers)))
                    .toList();
            return new History(ordered, tips, unverified, List.copyOf(notes), complete);
        }
    }
}
