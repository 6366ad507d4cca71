package org.hollowmere.mail.facts;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that one run of a mailbox has learned, and what follows from it. It does no I/O. What it concludes depends on the set of facts,
 * and on which listings began after each ack was met, but not on their order. It is for one thread at a time.
 */
final class Facts {
    /** For one message. A stream may have millions, and later ones could at most save a listing. */
    private static final int MAX_ACKS_WEIGHED = 8;

    /**
     * One entry of a pick.
     *
     * @param shownAs null if another copy is shown for it
     * @param isChosen whether this run has had it chosen
     */
    record Copy(
            Key key,
            MessageName name,
            Position letter,
            long rank,
            @Nullable MessageName shownAs,
            boolean isChosen) {}

    /** @param isWritten here and below: whether this run knows it to be on two hosts */
    record MetAck(Fact.Ack.Entry entry, boolean isWritten, long metAt) {}

    /** A copy's own name, or the one under which it is shown alone. */
    record Named(MessageName name, Key key) {}

    /** A key that the pick of that letter names. */
    record Picked(Position letter, Key key) {}

    private record Done(Key key, boolean isWritten) {}

    private record Skipped(long stream, long last, long first, boolean isWritten) {}

    private final Table.Space space;
    private final Table<MetAck> acks;
    private final Table<Done> done;
    private final Table<Copy> copies;
    private final Table<Named> names;
    private final Table<Skipped> skips;

    /** For each stream, the longest of its skips. */
    private final Table<MessageName> longestSkips;

    /** Of the picks at the hosts that name all their letters' keys. An upgrade's may not. */
    private final Table<Picked> picked;

    private final LabelUses labels;
    private final Inventory inventory;

    /** It counts the listings that have begun. */
    private long clock;

    private long heardTwoAt;
    private long heardAllAt;
    private long floor;
    private long highestBallot;

    Facts(Rows rows) {
        space = new Table.Space(rows, () -> clock);
        acks = space.table(
                it -> List.of(it.entry.stream(), it.entry.seq(), it.entry.sentBy(), it.entry.isExact(), it.isWritten),
                in -> new MetAck(
                        new Fact.Ack.Entry(in.number(), in.number(), in.number(), in.flag()), in.flag(), in.stamp()));
        done = space.table(it -> List.of(it.key, it.isWritten), in -> new Done(in.key(), in.flag()));
        copies = space.table(Facts::fieldsOf, Facts::copy);
        names = space.table(it -> List.of(it.name, it.key), in -> new Named(in.name(), in.key()));
        skips = space.table(
                it -> List.of(it.stream, it.last, it.first, it.isWritten),
                in -> new Skipped(in.number(), in.number(), in.number(), in.flag()));
        longestSkips = space.names();
        picked = space.table(it -> List.of(it.letter, it.key), in -> new Picked(in.position(), in.key()));
        labels = new LabelUses(space);
        inventory = new Inventory(space);
    }

    LabelUses labels() {
        return labels;
    }

    Inventory inventory() {
        return inventory;
    }

    Table<Picked> picked() {
        return picked;
    }

    /** @param isWritten for a pick, whether it is chosen */
    void learn(Fact fact, boolean isWritten) {
        switch (fact) {
            case Fact.Ack ack -> ack.entries().forEach(it -> learn(it, isWritten));
            case Fact.Pick pick -> {
                learn(pick, isWritten);
                if (pick.ballot() > 0 || pick.letter().isMoved())
                    pick.copies().forEach(it -> picked.add(new Picked(pick.letter(), it.key())));
            }
            case Fact.Skip skip -> skip.ranges().forEach(it -> learn(skip.stream(), it, isWritten));
            case Fact.Label label -> labels.learn(label, isWritten);
            case Fact.Floor raised -> floor = Math.max(floor, raised.began());
            case Fact.Done keys -> {
                for (Key key : keys.keys()) if (done.add(new Done(key, isWritten))) inventory.onDone(key);
            }
        }
    }

    /** Only what is acknowledged is erased. So an erased message stands in for its ack or its done key, if damage has taken that. */
    void learnFromErasures(StoredLetter letter) {
        for (StoredLetter.Part part : letter.messages().reversed()) {
            if (!part.isErased()) continue;

            Key key = part.key();
            if (key != null) {
                if (doneAs(key, false) == null) learn(new Fact.Done(List.of(key)), false);
            } else if (!isReached(new MessageName(letter.stream(), part.seq()), letter.sentAt())) {
                learn(new Fact.Ack.Entry(letter.stream(), part.seq(), Long.MAX_VALUE, false), false);
            }
        }
    }

    /** Of a file's letter that is erased. Its keys are done, so what followed from its order matters no more. */
    void forgetPicksOf(Position letter) {
        for (Inventory.Held held : inventory.keysOf(letter)) {
            for (Copy copy : copiesOf(held.key())) if (copy.letter.equals(letter)) copies.remove(copy);
            names.remove(new Named(held.name(), held.key()));
        }
    }

    /** Whether the letter before the one that begins with that message has neither been met nor is acknowledged. */
    boolean lacksPredecessor(MessageName first, long sentAt, Position previous) {
        return !previous.equals(Position.START)
                && !Planner.isPassed(this, first, sentAt, previous)
                && !inventory.hasBefore(first, previous);
    }

    /** Returns what {@link #onListed} needs. */
    long beginListing() {
        return ++clock;
    }

    void onListed(long beganAt, boolean isOfAll) {
        heardTwoAt = Math.max(heardTwoAt, beganAt);
        if (isOfAll) heardAllAt = Math.max(heardAllAt, beganAt);
    }

    /** Forgets some of what it had learned before that listing began. Returns where to go on, or null. */
    long @Nullable [] forget(long[] from, long listing) {
        return space.forget(from, listing);
    }

    long floor() {
        return floor;
    }

    long highestBallot() {
        return highestBallot;
    }

    /** Of the message with that key, whichever copy was acknowledged. */
    Standing standingOf(Key key) {
        if (doneAs(key, false) != null) return Standing.DONE;
        Standing best = Standing.UNREAD;
        for (Copy copy : copiesOf(key)) {
            // A repeat does not prolong its key.
            if (!copy.key.equals(key) && doneAs(copy.key, false) != null) continue;
            long sentAt = copy.key.sentAt();
            best = best.or(standingOf(copy.name, sentAt, isSkipped(copy.name) ? Reach.ONLY_EXACT : Reach.KEYED));
            if (copy.shownAs != null && !copy.shownAs.equals(copy.name))
                best = best.or(standingOf(copy.shownAs, sentAt, Reach.ANY));
        }
        return best;
    }

    /** Whether an ack reaches that place in a stream. A keyed message that was skipped there may be unread all the same. */
    boolean isReached(MessageName name, long sentAt) {
        return standingOf(name, sentAt, Reach.ANY) != Standing.UNREAD;
    }

    /** The key that is done, and that this one repeats. One that came through the drop is preferred, since it lasts longer. */
    @Nullable
    Key doneAs(Key key, boolean mustBeWritten) {
        Key found = null;
        for (Done it : done.with(key.high(), key.low()))
            if (it.key.matches(key) && (it.isWritten || !mustBeWritten) && (found == null || it.key.isInDrop()))
                found = it.key;
        return found;
    }

    /** The copy that the highest pick shows for that key. */
    @Nullable
    Copy pickFor(Key key) {
        Copy top = null;
        for (Copy copy : copiesOf(key)) if (copy.shownAs != null && (top == null || outranks(copy, top))) top = copy;
        return top;
    }

    /** Two tries of a move bring the same pick. The first may have been abandoned and erased, though its mark turned up. */
    private static boolean outranks(Copy one, Copy other) {
        if (one.rank != other.rank) return one.rank > other.rank;
        return one.name.equals(other.name) && one.letter.compareTo(other.letter) > 0;
    }

    /** Whether this run has had that entry chosen, and knows of no pick that overrules it. */
    boolean isChosen(Position letter, Fact.Pick.Copy wanted) {
        Copy last = null;
        for (Copy copy : copiesOf(wanted.key())) {
            boolean isIt = copy.letter.equals(letter) && copy.name.seq() == wanted.seq();
            if (isIt && (last == null || copy.rank >= last.rank)) last = copy;
        }
        if (last == null || !last.isChosen || !Objects.equals(last.shownAs, wanted.shownAs())) return false;
        return last.shownAs == null || Objects.requireNonNull(pickFor(wanted.key())).rank == last.rank;
    }

    /** The keyed messages of that stream that picks tell of, from that {@code seq} on. */
    Iterable<Named> named(long stream, long from) {
        return names.from(stream, from);
    }

    /** Those that picks say have that message. Two tries of a move may both have brought it. */
    List<Position> lettersOf(Named message) {
        return copiesOf(message.key).stream()
                .filter(it -> it.name.equals(message.name))
                .map(Copy::letter)
                .toList();
    }

    /** Those that reach that {@code seq}. */
    Iterable<MetAck> acks(long stream, long from) {
        return acks.from(stream, from);
    }

    /** The highest {@code seq} that an ack reaches on that stream, in a letter of that time, if it is above {@code known}. */
    long ackedUpTo(long stream, long known, long sentAt) {
        long upTo = known;
        for (MetAck ack : acks.from(stream, known + 1)) if (ack.entry.sentBy() >= sentAt) upTo = ack.entry.seq();
        return upTo;
    }

    boolean hasAck(Fact.Ack.Entry it) {
        return acks.has(it.stream(), it.seq(), it.sentBy(), it.isExact());
    }

    boolean isSkipped(MessageName name) {
        return hasSkip(name.stream(), new Fact.Skip.Range(name.seq(), name.seq()), false);
    }

    boolean hasSkip(long stream, Fact.Skip.Range range, boolean mustBeWritten) {
        MessageName longest = longestSkips.first(stream);
        if (longest == null) return false;
        for (Skipped it : skips.from(stream, range.last())) {
            if (it.last - longest.seq() > range.first()) return false;
            if (it.first <= range.first() && (it.isWritten || !mustBeWritten)) return true;
        }
        return false;
    }

    /**
     * The pick and the skip that follow from the order of a file, whose readers show the first copy of each message. It learns them,
     * so it must be given each letter in turn.
     */
    List<Fact> inOrder(StoredLetter letter) {
        var entries = new ArrayList<Fact.Pick.Copy>();
        var passed = new ArrayList<Fact.Skip.Range>();
        for (StoredLetter.Part part : letter.messages()) {
            Key key = part.key();
            if (key == null) continue;
            var name = new MessageName(letter.stream(), part.seq());
            Copy first = pickFor(key);
            boolean isRepeat = doneAs(key, false) != null
                    || (first != null && !(first.name.equals(name) && first.letter.equals(letter.position())));
            var entry = new Fact.Pick.Copy(part.seq(), key, isRepeat ? null : name);
            learn(new Fact.Pick(letter.position(), letter.stream(), 0, 0, List.of(entry)), true);
            entries.add(entry);
            if (isRepeat) passed.add(new Fact.Skip.Range(part.seq(), part.seq()));
        }
        var derived = new ArrayList<Fact>();
        if (!entries.isEmpty()) derived.add(new Fact.Pick(letter.position(), letter.stream(), 0, 0, entries));
        if (!passed.isEmpty()) {
            derived.add(new Fact.Skip(letter.position(), letter.stream(), passed));
            learn(derived.getLast(), true);
        }
        return derived;
    }

    /** Which acks name a message. */
    private enum Reach {
        /** All that reach it. */
        ANY,
        /** Those too, but one that only passes it counts no further than the hosts have listed the skips. */
        KEYED,
        /** Only its own. */
        ONLY_EXACT
    }

    private Standing standingOf(MessageName name, long sentAt, Reach reach) {
        Standing best = Standing.UNREAD;
        int left = MAX_ACKS_WEIGHED;
        for (MetAck ack : acks.from(name.stream(), name.seq())) {
            boolean isOwn = ack.entry.seq() == name.seq();
            if (!isOwn && reach == Reach.ONLY_EXACT) break;
            boolean isExact = isOwn && ack.entry.isExact();
            if (ack.entry.sentBy() < sentAt || (reach == Reach.ONLY_EXACT && !isExact)) continue;
            if (isExact || reach == Reach.ANY || ack.metAt < heardAllAt) return Standing.PROVEN;
            best = best.or(ack.metAt < heardTwoAt ? Standing.HIDDEN : Standing.UNCHECKED);
            if (--left == 0) break;
        }
        return best;
    }

    private List<Copy> copiesOf(Key key) {
        var found = new ArrayList<Copy>();
        for (Copy copy : copies.with(key.high(), key.low())) if (copy.key.matches(key)) found.add(copy);
        return found;
    }

    private void learn(Fact.Ack.Entry entry, boolean isWritten) {
        if (!acks.add(new MetAck(entry, isWritten, clock))) return;
        inventory.onAcked(entry);
        labels.forgetText(new MessageName(entry.stream(), entry.seq()));
    }

    private void learn(Fact.Pick pick, boolean isChosen) {
        highestBallot = Math.max(highestBallot, pick.ballot());
        for (Fact.Pick.Copy it : pick.copies()) {
            var name = new MessageName(pick.stream(), it.seq());
            copies.add(new Copy(it.key(), name, pick.letter(), pick.rank(), it.shownAs(), isChosen));
            addName(name, it.key());
            if (it.shownAs() != null && !name.equals(it.shownAs())) addName(it.shownAs(), it.key());
        }
    }

    private void addName(MessageName name, Key key) {
        if (names.add(new Named(name, key))
                && acks.from(name.stream(), name.seq()).iterator().hasNext()) inventory.markDue(name);
    }

    private void learn(long stream, Fact.Skip.Range range, boolean isWritten) {
        skips.add(new Skipped(stream, range.last(), range.first(), isWritten));
        MessageName longest = longestSkips.first(stream);
        long length = Math.max(range.last() - range.first(), longest == null ? 0 : longest.seq());
        longestSkips.replace(new MessageName(stream, length), stream);
    }

    private static List<Object> fieldsOf(Copy it) {
        MessageName shownAs = it.shownAs == null ? it.name : it.shownAs;
        return List.of(it.key, it.name, it.letter, it.rank, it.shownAs != null, shownAs, it.isChosen);
    }

    private static Copy copy(Table.Fields in) {
        Key key = in.key();
        MessageName name = in.name();
        Position letter = in.position();
        long rank = in.number();
        boolean isShown = in.flag();
        MessageName shownAs = in.name();
        return new Copy(key, name, letter, rank, isShown ? shownAs : null, in.flag());
    }
}
