package org.hollowmere.mail.facts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.mail.facts.FactStore.Finding.Missing;
import org.hollowmere.mail.facts.Progress.Place;
import org.hollowmere.store.wire.Suite;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a connection is shown of some letters, and what must be recorded first. It does no I/O, and changes neither the facts nor
 * the connection's progress. Only a reader's label, once it has been given to a stream, stays with that.
 *
 * <p>Nothing is lost because whoever goes past a keyed message has shown it, knows it to be acknowledged, or has first put a skip on two
 * hosts. The picks only keep names steady.
 */
final class Planner {
    /** A sender has given a letter up this long after its time, so a later one shows that it had its receipt. */
    static final long SETTLED_SECONDS = 90;

    /** What becomes of a letter. */
    sealed interface Step {
        StoredLetter letter();

        /**
         * The connection goes through it.
         *
         * @param pick it must be chosen first
         * @param label it must be written first
         * @param skip it must be written after the picks are chosen, and before anything behind it is shown
         */
        record Take(
                StoredLetter letter,
                Fact.@Nullable Pick pick,
                Fact.@Nullable Label label,
                Fact.@Nullable Skip skip,
                List<Showing> showings,
                Place place)
                implements Step {}

        record Wait(StoredLetter letter, Obstacle obstacle) implements Step {}

        /** It is withdrawn, or follows one that was never stored. Either way its sender was told that it had failed. */
        record Discard(StoredLetter letter) implements Step {}

        /** The connection is past it. */
        record Ignore(StoredLetter letter) implements Step {}
    }

    sealed interface Obstacle {
        /** An earlier letter of its stream waits. */
        record Queue() implements Obstacle {}

        /** That letter of its stream has not been met. It is its predecessor, or an earlier one with a repeat of unread mail. */
        record Predecessor(Position letter) implements Obstacle {}

        /** Another copy of one of its messages is picked, and has not been shown. */
        record OtherCopy(Facts.Copy pick) implements Obstacle {}

        /** An ack bears on it, and the facts have not been listed since that was met. */
        record Listing() implements Obstacle {}
    }

    /**
     * The connection.
     *
     * @param connection as in its streams' {@link Asker}s
     * @param isNew whether a letter was sent after it began
     */
    record Reader(
            long connection,
            Labels labels,
            Progress progress,
            Predicate<StoredLetter> isNew,
            Function<StoredLetter, Optional<Series>> seriesOf) {}

    private final Facts facts;
    private final Reader reader;
    private final Progress progress;
    private final long now;

    // What the steps so far will have done.
    private final Map<Long, Place> places = new HashMap<>();
    private final Map<Long, List<Key>> keys = new HashMap<>();
    private final Set<Position> settled = new HashSet<>();
    private final Set<Position> waiting = new HashSet<>();
    private final Set<Position> discarded = new HashSet<>();
    private final Map<Long, Position> blocked = new HashMap<>();

    private Planner(Facts facts, Reader reader, long now) {
        this.facts = facts;
        this.reader = reader;
        this.now = now;
        progress = reader.progress;
    }

    /** A step for each letter. */
    static List<Step> plan(Facts facts, Reader reader, List<StoredLetter> letters, long now) {
        var planner = new Planner(facts, reader, now);
        var steps = new ArrayList<Step>();
        for (StoredLetter letter : letters) {
            Step step = planner.stepFor(letter);
            if (step instanceof Step.Wait) planner.blocked.putIfAbsent(letter.stream(), letter.position());
            (step instanceof Step.Wait ? planner.waiting : planner.settled).add(letter.position());
            if (step instanceof Step.Discard) planner.discarded.add(letter.position());
            steps.add(step);
        }
        return steps;
    }

    private Step stepFor(StoredLetter letter) {
        Place place = places.computeIfAbsent(letter.stream(), progress::placeIn);
        if (letter.position().compareTo(place.letter()) <= 0
                || facts.inventory().isErased(letter.position())) return new Step.Ignore(letter);
        if (reader.seriesOf
                .apply(letter)
                .filter(it -> Withdrawals.cover(facts, letter, it))
                .isPresent()) return new Step.Discard(letter);
        if (isBehindAnother(letter)) return new Step.Wait(letter, new Obstacle.Queue());
        Obstacle passed = obstacleBehindAck(letter, place);
        if (passed != null) return new Step.Wait(letter, passed);
        if (followsOn(letter, place)) return take(letter, place, null);

        Missing why = discarded.contains(letter.previous())
                ? Missing.NEVER_STORED
                : progress.whyAbsent(letter.stream(), letter.previous());
        if (why == Missing.NEVER_STORED && !letter.isPreviousStored()) return new Step.Discard(letter);
        if (why == null || why == Missing.UNHEARD || (why == Missing.LOST && !hadReceipt(letter)))
            return new Step.Wait(letter, new Obstacle.Predecessor(letter.previous()));
        if (why == Missing.ERASED) return take(letter, place, null);
        long from = facts.ackedUpTo(letter.stream(), place.seq(), timeOf(letter.previous(), letter.sentAt())) + 1;
        return take(letter, place, from < letter.first() ? new Fact.Skip.Range(from, letter.first() - 1) : null);
    }

    private boolean isBehindAnother(StoredLetter letter) {
        Position first = blocked.get(letter.stream());
        if (first != null && first.compareTo(letter.position()) < 0) return true;
        for (Progress.Waiting other : progress.waiting().with(letter.stream()))
            if (!settled.contains(other.position())) return other.position().compareTo(letter.position()) < 0;
        return false;
    }

    /** An ack may have passed a repeat whose original is unread. What follows must wait for that on every connection. */
    private @Nullable Obstacle obstacleBehindAck(StoredLetter letter, Place place) {
        if (letter.previous().compareTo(place.letter()) <= 0) return null;

        for (Facts.Named it : facts.named(letter.stream(), place.seq() + 1)) {
            if (it.name().seq() >= letter.first()) break;
            if (!facts.isSkipped(it.name()) || facts.standingOf(it.key()) != Standing.UNREAD) continue;
            if (isAmong(it.key(), keys) || progress.hasShown(it.key())) continue;

            for (Position earlier : facts.lettersOf(it))
                if (earlier.compareTo(place.letter()) > 0
                        && earlier.compareTo(letter.position()) < 0
                        && !settled.contains(earlier)
                        && !facts.inventory().isErased(earlier)
                        && progress.whyAbsent(letter.stream(), earlier) == null)
                    return new Obstacle.Predecessor(earlier);
        }
        return null;
    }

    /** Whether all before it on its stream has been taken or acknowledged. */
    private boolean followsOn(StoredLetter letter, Place place) {
        Position previous = letter.previous();
        return previous.compareTo(place.letter()) <= 0
                || isPassed(facts, new MessageName(letter.stream(), letter.first()), letter.sentAt(), previous);
    }

    /** Whether all before a letter is acknowledged. Only acknowledged mail is erased, or goes below the floor. */
    static boolean isPassed(Facts facts, MessageName first, long sentAt, Position previous) {
        return facts.isReached(new MessageName(first.stream(), first.seq() - 1), timeOf(previous, sentAt))
                || facts.inventory().isErased(previous)
                || (!previous.isInDrop() && previous.began() < facts.floor());
    }

    /** A predecessor was sent by then. */
    private static long timeOf(Position previous, long successorSentAt) {
        return previous.isInDrop() ? 1000 * previous.began() : successorSentAt;
    }

    /** A failure ends its stream, so a later letter can show that this one's predecessor was stored. */
    private boolean hadReceipt(StoredLetter letter) {
        if (letter.isPreviousStored()) return true;
        for (Progress.Waiting later : progress.waiting().with(letter.stream())) {
            boolean isMuchLater = later.position().began() - letter.previous().began() > SETTLED_SECONDS;
            if (later.position().compareTo(letter.position()) > 0 && (later.isPreviousStored() || isMuchLater))
                return true;
        }
        return false;
    }

    /** @param lacking the messages before it that it goes past */
    private Step take(StoredLetter letter, Place place, Fact.Skip.@Nullable Range lacking) {
        var draft = new Draft(letter, place);
        if (lacking != null) draft.goPast(lacking);
        for (StoredLetter.Part part : letter.messages()) {
            Obstacle obstacle = draft.add(part);
            if (obstacle != null) return new Step.Wait(letter, obstacle);
        }
        draft.shownKeys.forEach((high, some) ->
                keys.computeIfAbsent(high, _ -> new ArrayList<>()).addAll(some));
        Step.Take step = draft.finish();
        places.put(letter.stream(), step.place);
        return step;
    }

    private static boolean isAmong(Key key, Map<Long, List<Key>> keys) {
        return keys.getOrDefault(key.high(), List.of()).stream().anyMatch(key::matches);
    }

    /** The step for one letter, message by message. */
    private final class Draft {
        final StoredLetter letter;
        final List<Fact.Pick.Copy> copies = new ArrayList<>();
        final List<Fact.Skip.Range> skips = new ArrayList<>();
        final List<Showing> showings = new ArrayList<>();
        final Map<Long, List<Key>> shownKeys = new HashMap<>();

        /** Null until a message is shown in the stream. */
        @Nullable
        Object label;

        boolean needsPick;
        boolean owesGap;
        boolean isUnderId;

        Draft(StoredLetter letter, Place before) {
            this.letter = letter;
            owesGap = before.owesGap();
            isUnderId = before.isUnderId();
        }

        /** That is a gap, unless those messages only repeated mail that the reader has had. */
        void goPast(Fact.Skip.Range range) {
            skip(range);
            long next = range.first();
            for (Facts.Named it : facts.named(letter.stream(), next)) {
                if (it.name().seq() > Math.min(next, range.last())) break;
                if (isShown(it.key()) || facts.standingOf(it.key()) != Standing.UNREAD)
                    next = it.name().seq() + 1;
            }
            owesGap |= next <= range.last();
        }

        @Nullable
        Obstacle add(StoredLetter.Part part) {
            if (part.isErased()) return null;

            var name = new MessageName(letter.stream(), part.seq());
            boolean isReached = facts.isReached(name, letter.sentAt());
            Key key = part.key();
            if (key != null) return addKeyed(part, key, name, isReached);
            if (!isReached) show(part, name, false);
            return null;
        }

        @Nullable
        Obstacle addKeyed(StoredLetter.Part part, Key key, MessageName name, boolean isReached) {
            Standing standing = facts.standingOf(key);
            if (standing == Standing.UNCHECKED) return new Obstacle.Listing();
            Facts.Copy pick = standing == Standing.DONE ? null : facts.pickFor(key);
            boolean isPicked =
                    pick != null && pick.name().equals(name) && pick.letter().equals(letter.position());
            MessageName shownAs = null;
            if (standing == Standing.UNREAD && !isShown(key)) {
                Facts.Copy earlier = pick == null ? earlierCopyThatWaits(key) : null;
                if (earlier != null) return new Obstacle.OtherCopy(earlier);

                if (pick != null && !pick.name().equals(pick.shownAs())) shownAs = pick.shownAs();
                else if (pick != null && !isPicked && isAwaited(pick)) {
                    if (!progress.hasGivenUp(pick, true)) return new Obstacle.OtherCopy(pick);
                } else if (!isReached && (pick == null || isPicked) && !facts.isSkipped(name)) shownAs = name;
                else shownAs = alone(part);
            }
            if (shownAs != null) {
                shownKeys.computeIfAbsent(key.high(), _ -> new ArrayList<>()).add(key);
                show(part, shownAs, pick != null && !pick.isChosen());
            }
            boolean isOver = standing.isAtLeast(Standing.PROVEN);
            // Where an ack has come first, a skip would undo it.
            if (!name.equals(shownAs) && !isOver && !isReached) skip(new Fact.Skip.Range(part.seq(), part.seq()));
            // The ack that hides it may have had no reply, and be lost. It must then have the same name.
            if (pick != null && isPicked && standing != Standing.UNREAD) shownAs = pick.shownAs();
            copies.add(new Fact.Pick.Copy(part.seq(), key, shownAs));
            needsPick |= !isOver && !facts.isChosen(letter.position(), copies.getLast());
            return null;
        }

        boolean isShown(Key key) {
            return isAmong(key, shownKeys) || isAmong(key, keys) || progress.hasShown(key);
        }

        /** It stands for a pick, of a rank that none has. To show this copy would put the message ahead of what that one follows. */
        Facts.@Nullable Copy earlierCopyThatWaits(Key key) {
            for (Inventory.Held it : facts.inventory().copiesOf(key)) {
                long stream = it.name().stream();
                if (stream == letter.stream()) return null;

                var copy = new Facts.Copy(it.key(), it.name(), it.letter(), -1, it.name(), false);
                boolean waits = waiting.contains(it.letter())
                        || (!settled.contains(it.letter()) && progress.waiting().has(stream, it.letter()));
                if (waits && isAwaited(copy) && !progress.hasGivenUp(copy, true)) return copy;
            }
            return null;
        }

        /** Whether this connection may yet come to that copy. */
        boolean isAwaited(Facts.Copy pick) {
            Place there = places.computeIfAbsent(pick.name().stream(), progress::placeIn);
            return pick.letter().compareTo(there.letter()) > 0 && !progress.hasGivenUp(pick, false);
        }

        MessageName alone(StoredLetter.Part part) {
            byte[] hash = Suite.hash("mail repeat", letter.position().toBytes(), Bytes.of(part.seq()));
            return new MessageName(Bytes.i64(hash, 0), part.seq());
        }

        void skip(Fact.Skip.Range range) {
            if (facts.hasSkip(letter.stream(), range, true)) return;
            boolean continues = !skips.isEmpty() && skips.getLast().last() + 1 == range.first();
            skips.add(continues ? new Fact.Skip.Range(skips.removeLast().first(), range.last()) : range);
        }

        void show(StoredLetter.Part part, MessageName name, boolean wasPicked) {
            assert part.key() == null || facts.standingOf(part.key()) == Standing.UNREAD : "its key is acknowledged";
            if (name.stream() != letter.stream()) {
                showings.add(new Showing(letter, part, name, StreamLabels.of(name.stream()), false, true));
                return;
            }
            if (label == null) label = labelOfStream();
            isUnderId = !label.equals(letter.label());
            boolean isNew = reader.isNew.test(letter) && !wasPicked;
            showings.add(new Showing(letter, part, name, label, owesGap, !isNew));
            owesGap = false;
        }

        Object labelOfStream() {
            Object chosen = letter.label();
            if (chosen == null || isUnderId) return StreamLabels.of(letter.stream());
            long number = LabelUses.numberOf(chosen.toString());
            Long holder = progress.streamUnder(number);
            boolean isOnlyUser =
                    Set.of(letter.stream()).containsAll(facts.labels().usersOf(number));
            boolean isOwn = letter.asker().connection() == reader.connection;
            boolean holds = (holder == null || holder == letter.stream())
                    && reader.labels.claim(chosen.toString(), letter.stream(), isOwn, isOnlyUser);
            // It keeps the label whatever Labels has forgotten, or an ack of its id would cover what came under that.
            if (holder != null && holder == letter.stream()) return chosen;
            if (!holds) return StreamLabels.of(letter.stream());

            progress.onLabelled(number, letter.stream(), isOwn);
            return chosen;
        }

        Step.Take finish() {
            Fact.Label use = null;
            if (label != null && label.equals(letter.label())) {
                String text = label.toString();
                if (!facts.labels().hasUse(LabelUses.numberOf(text), letter.stream(), now, true))
                    use = Fact.Label.of(letter, text, LabelUses.periodOf(now));
            }
            return new Step.Take(
                    letter,
                    needsPick ? new Fact.Pick(letter.position(), letter.stream(), 0, 0, copies) : null,
                    use,
                    skips.isEmpty() ? null : new Fact.Skip(letter.position(), letter.stream(), skips),
                    showings,
                    new Place(letter.stream(), letter.position(), letter.last(), owesGap, isUnderId));
        }
    }
}
