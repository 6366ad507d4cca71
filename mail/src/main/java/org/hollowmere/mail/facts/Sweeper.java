package org.hollowmere.mail.facts;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.hollowmere.mail.facts.Inventory.Header;
import org.hollowmere.store.platform.Platform;

/**
 * Frees the room of acknowledged mail. Nothing else erases a confirmed letter, and this does so only on proof: an ack reaches its end, all
 * its keys are done, and both facts are on two hosts. Any router may sweep at any time. In one run it is for one thread at a time.
 */
public final class Sweeper {
    /** Of the letters and keys in one round. */
    private final int roundSize = Platform.current().bound("round of a sweep", 1024, 1);

    /** A bid for each round would come so often that no other router's reader got a pick chosen in between. */
    private static final int PICKS_PER_BID = 1 << 16;

    /** Far longer than an epoch of any writer, and than clocks differ. A file has no other writer. */
    private static final long FLOOR_AGE_SECONDS = Duration.ofDays(2).toSeconds();

    /** Hosts keep facts for so long behind the floor. */
    static final long FACTS_AGE_SECONDS = Duration.ofDays(32).toSeconds();

    /** {@link Ledger#prepare}, in turn with the run's reader. */
    @FunctionalInterface
    public interface Bidder {
        boolean outbidAll() throws StorageFailure;
    }

    private final Ledger ledger;

    /** Which listing began at each time at which the floor was due. */
    private final NavigableMap<Long, Long> listings = new TreeMap<>();

    private long forgottenUpTo;

    public Sweeper(Ledger ledger) {
        this.ledger = ledger;
    }

    public boolean hasWork() {
        return ledger.think(facts -> facts.inventory().hasDue());
    }

    /** Whether room could be freed if all three hosts were heard. */
    public boolean awaitsThirdHost() {
        return ledger.think(facts -> facts.inventory().hasDeferred());
    }

    /** Does all that is due. Returns whether it has erased a letter. */
    public boolean sweep(boolean asksThirdHost) throws StorageFailure {
        boolean hasErased = sweepDue();
        // Its own acks, and others that come meanwhile, need another listing.
        for (boolean goesOn = asksThirdHost; goesOn && awaitsThirdHost() && ledger.list(true); hasErased |= goesOn) {
            ledger.change(facts -> facts.inventory().resumeDeferred());
            goesOn = sweepDue();
        }
        if (asksThirdHost && ledger.store().takeTurnToCompactLabels() && ledger.list(true))
            ledger.store()
                    .compactLabels(it -> ledger.think(
                            facts -> facts.isReached(new MessageName(it.stream(), it.last()), Long.MAX_VALUE)));
        return hasErased;
    }

    /**
     * Lets the store forget what is old. It needs all three hosts, and passes no stored letter, nor an ack whose keys are not done.
     *
     * @param otherClock hosts take no mail below the floor, so two clocks must agree on it
     * @param mayHaveLostMail it then passes no missing predecessor of a letter that it has met, which would pass for acknowledged
     */
    public void raiseFloor(long networkTime, long otherClock, boolean mayHaveLostMail) throws StorageFailure {
        long now = Math.min(networkTime, otherClock);
        listings.put(Math.max(networkTime, otherClock) / 1000, ledger.think(Facts::beginListing));
        if (!ledger.list(true)) return;
        var _ = sweep(true);
        OptionalLong oldest =
                awaitsThirdHost() ? OptionalLong.empty() : ledger.store().oldestLetter();
        if (oldest.isEmpty()) return;
        long floor = Math.min(oldest.getAsLong(), now / 1000 - (ledger.isOneCopy() ? 0 : FLOOR_AGE_SECONDS));
        if (mayHaveLostMail) floor = Math.min(floor, ledger.think(Sweeper::oldestLoss));
        if (floor <= ledger.think(Facts::floor)) return;
        ledger.store().raiseFloor(floor);
        ledger.onWritten(List.of(new Fact.Floor(floor)));
        forgetWhatCameBefore(floor - FACTS_AGE_SECONDS);
    }

    /**
     * Erases the picks whose keys are all done, since a start lists every pick. A listing is no snapshot, so one that is under way may
     * miss both a pick and its done keys. Its reader is therefore outbid first, and lists again before it shows a keyed message.
     *
     * @param least fewer are left for a later call, since it takes up to four round trips
     */
    public void erasePicks(int least, Bidder bidder) throws StorageFailure {
        for (Position after = Position.START; ; ) {
            var spent = new SpentPicks(after);
            while (spent.letters.size() < PICKS_PER_BID && ledger.think(spent::weighNext))
                if (spent.unwritten.size() >= Fact.MAX_ENTRIES) writeKeysOf(spent);
            if (spent.letters.size() < least) return;

            writeKeysOf(spent);
            if (!bidder.outbidAll()) return;

            for (int from = 0; from < spent.letters.size(); from += roundSize) {
                List<Position> some = spent.letters.subList(from, Math.min(spent.letters.size(), from + roundSize));
                ledger.store().erasePicks(some);
                ledger.change(facts -> some.forEach(facts.picked()::clear));
            }
            after = spent.last;
        }
    }

    private void writeKeysOf(SpentPicks spent) throws StorageFailure {
        ledger.write(asFacts(List.of(), List.copyOf(spent.unwritten)));
        spent.unwritten.clear();
    }

    /**
     * Of a file whose letters have not all been met: takes the text out of the messages with those keys, if they are done. That is
     * far quicker than meeting every letter, for which an ack cannot wait in a large file.
     */
    public void eraseTextOfRepeats(Predicate<Key> sought) throws StorageFailure {
        try (LetterFeed feed = ledger.store().letters()) {
            for (List<StoredLetter> page = feed.next(); !page.isEmpty(); page = feed.next()) {
                var parts = new HashMap<Position, LongPredicate>();
                for (StoredLetter letter : page) {
                    Set<Long> spent = letter.messages().stream()
                            .filter(it -> it.key() != null && sought.test(it.key()) && ledger.isDone(it.key()))
                            .map(StoredLetter.Part::seq)
                            .collect(Collectors.toSet());
                    if (!spent.isEmpty()) parts.put(letter.position(), spent::contains);
                }
                if (!parts.isEmpty()) ledger.store().eraseText(parts);
            }
        }
    }

    static List<Fact> asFacts(List<Fact.Ack.Entry> acks, List<Key> done) {
        var facts = new ArrayList<Fact>();
        for (int from = 0; from < acks.size(); from += Fact.MAX_ENTRIES)
            facts.add(new Fact.Ack(acks.subList(from, Math.min(acks.size(), from + Fact.MAX_ENTRIES))));
        for (int from = 0; from < done.size(); from += Fact.MAX_ENTRIES)
            facts.add(new Fact.Done(done.subList(from, Math.min(done.size(), from + Fact.MAX_ENTRIES))));
        return facts;
    }

    private static long oldestLoss(Facts facts) {
        long oldest = Long.MAX_VALUE;
        for (Header it : facts.inventory().letters())
            if (!it.previous().isInDrop()
                    && facts.lacksPredecessor(new MessageName(it.stream(), it.first()), it.sentAt(), it.previous()))
                oldest = Math.min(oldest, it.previous().began());
        return oldest;
    }

    /** It reads all that the run knows, so it does that once a day. */
    private void forgetWhatCameBefore(long second) {
        Map.Entry<Long, Long> listing = listings.floorEntry(second);
        if (listing == null || second - forgottenUpTo < Duration.ofDays(1).toSeconds()) return;
        forgottenUpTo = second;
        for (long[] next = {}; next != null; ) {
            long[] from = next;
            next = ledger.think(facts -> facts.forget(from, listing.getValue()));
        }
        listings.headMap(listing.getKey()).clear();
    }

    private boolean sweepDue() throws StorageFailure {
        boolean hasErased = false;
        while (hasWork()) {
            Round round = ledger.think(facts -> new Round(facts, ledger.isOneCopy(), roundSize));
            try {
                carryOut(round);
            } catch (StorageFailure e) {
                ledger.change(facts -> round.places.forEach(facts.inventory()::markDue));
                throw e;
            }
            hasErased |= !round.letters.isEmpty();
        }
        return hasErased;
    }

    private void carryOut(Round round) throws StorageFailure {
        ledger.write(asFacts(List.copyOf(round.acks), List.copyOf(round.keys)));
        assert ledger.think(_ -> round.isProven())
                : "a letter would be erased without a written ack, or with a key that is not done";
        if (!round.letters.isEmpty())
            ledger.store().erase(round.letters.stream().map(Header::position).toList());
        ledger.change(facts -> {
            for (Header letter : round.letters) {
                if (ledger.isOneCopy()) facts.forgetPicksOf(letter.position());
                facts.inventory().onErased(letter);
            }
        });
        if (!round.parts.isEmpty()) ledger.store().eraseText(round.parts);
    }

    /** Some picks that can go, once those of their keys are written that are not known to be on two hosts. */
    private static final class SpentPicks {
        final List<Position> letters = new ArrayList<>();
        final Set<Key> unwritten = new LinkedHashSet<>();
        Position last;

        SpentPicks(Position after) {
            last = after;
        }

        /** False if no pick is left. */
        boolean weighNext(Facts facts) {
            Facts.Picked next = facts.picked().firstBeyond(last);
            if (next == null) return false;
            last = next.letter();
            var keys = new ArrayList<Key>();
            for (Facts.Picked it : facts.picked().with(last)) {
                Key done = facts.doneAs(it.key(), false);
                if (done == null) return true;
                if (facts.doneAs(it.key(), true) == null) keys.add(done);
            }
            letters.add(last);
            unwritten.addAll(keys);
            return true;
        }
    }

    /** What follows from the facts at some of the places that are due. It does no I/O. */
    private static final class Round {
        final Facts facts;
        final Inventory inventory;
        final boolean isOneCopy;
        final int roundSize;
        final List<MessageName> places = new ArrayList<>();

        // To be written before anything is erased.
        final Set<Fact.Ack.Entry> acks = new LinkedHashSet<>();
        final Set<Key> keys = new LinkedHashSet<>();

        final List<Header> letters = new ArrayList<>();
        final Set<Position> positions = new HashSet<>();

        /** Of letters that stay, the messages that will never be shown. */
        final Map<Position, LongPredicate> parts = new HashMap<>();

        Round(Facts facts, boolean isOneCopy, int roundSize) {
            this.roundSize = roundSize;
            this.facts = facts;
            this.isOneCopy = isOneCopy;
            inventory = facts.inventory();
            for (MessageName from; !isFull() && places.size() < roundSize && (from = inventory.takeDue()) != null; ) {
                places.add(from);
                if (settleKeys(from)) erase(from);
            }
        }

        /** As verify/models/facts.pml proves of an erasure. A letter of repeats needs no ack, since its keys hide it. */
        boolean isProven() {
            return letters.stream()
                    .allMatch(it -> inventory.keysOf(it.position()).stream()
                                    .allMatch(held -> facts.doneAs(held.key(), true) != null)
                            && (it.lastUnkeyed() < 0 || reaches(it, it.lastUnkeyed(), true)));
        }

        boolean isFull() {
            return letters.size() + parts.size() >= roundSize || keys.size() >= Fact.MAX_ENTRIES;
        }

        /** Makes the keys done that acks are proven to name, whether or not their letters are stored. False if the round is full. */
        boolean settleKeys(MessageName from) {
            long upTo = inventory.highestAck(from.stream());
            for (Facts.Named it : facts.named(from.stream(), from.seq())) {
                if (it.name().seq() > upTo) break;
                if (isFull()) {
                    inventory.markDue(from);
                    return false;
                }
                switch (facts.standingOf(it.key())) {
                    case PROVEN -> keys.add(it.key());
                    case UNCHECKED, HIDDEN -> inventory.defer(it.name());
                    case UNREAD, DONE -> {}
                }
            }
            return true;
        }

        /** It goes by the keys that were done before this round. Those of this one make their letters due again. */
        void erase(MessageName from) {
            for (Header letter : inventory.letters(from.stream(), from.seq())) {
                if (isFull()) {
                    inventory.markDue(new MessageName(letter.stream(), letter.first()));
                    return;
                }
                List<Inventory.Held> held = inventory.keysOf(letter.position());
                List<Inventory.Held> spent = held.stream()
                        .filter(it -> facts.doneAs(it.key(), false) != null)
                        .toList();
                boolean isReached = reaches(letter, letter.last(), false);
                if (spent.size() == held.size() && (isReached || hasOnlyRepeatsLeft(letter))) {
                    erase(letter, spent);
                    continue;
                }
                if (isOneCopy) eraseText(letter, held, spent);
                if (!isReached && spent.isEmpty()) return;
            }
        }

        void erase(Header letter, List<Inventory.Held> spent) {
            if (!positions.add(letter.position())) return;
            letters.add(letter);
            for (Inventory.Held it : spent) {
                Key key = it.key();
                Key done = Objects.requireNonNull(facts.doneAs(key, false));
                // The first repeat through the drop may itself be repeated there for a month.
                if (key.isInDrop() && !done.isInDrop()) keys.add(key);
                else if (facts.doneAs(key, true) == null) keys.add(done);
            }
            if (reaches(letter, letter.last(), true)) return;
            // A letter that names no predecessor may have one, which an ack would reach.
            boolean mayFollowUnread = letter.previous().equals(Position.START)
                    && letter.first() > 0
                    && !reaches(letter, letter.first() - 1, false);
            if (!mayFollowUnread) acks.add(new Fact.Ack.Entry(letter.stream(), letter.last(), Long.MAX_VALUE, false));
        }

        /** Whether all before it is acknowledged, and no message without a key is left in it, nor a withdrawal. */
        boolean hasOnlyRepeatsLeft(Header letter) {
            if (letter.lastUnkeyed() >= 0) return reaches(letter, letter.lastUnkeyed(), false);
            if (inventory.awaitsReader(letter.position())) return false;
            if (positions.contains(letter.previous())) return true;
            // One that is stored counts, whatever the floor says.
            for (Header it : inventory.letters(letter.stream(), inventory.highestAck(letter.stream()) + 1)) {
                if (it.last() >= letter.first()) break;
                if (!positions.contains(it.position())) return false;
            }
            return letter.previous().equals(Position.START)
                    || Planner.isPassed(
                            facts,
                            new MessageName(letter.stream(), letter.first()),
                            letter.sentAt(),
                            letter.previous());
        }

        void eraseText(Header letter, List<Inventory.Held> held, List<Inventory.Held> spent) {
            long upTo = facts.ackedUpTo(letter.stream(), letter.first() - 1, letter.sentAt());
            if (upTo < letter.first() && spent.isEmpty()) return;
            Set<Long> keyed = seqsOf(held);
            Set<Long> done = seqsOf(spent);
            parts.put(letter.position(), seq -> keyed.contains(seq) ? done.contains(seq) : seq <= upTo);
        }

        /** Whether an ack reaches that message. */
        boolean reaches(Header letter, long seq, boolean mustBeWritten) {
            for (Facts.MetAck ack : facts.acks(letter.stream(), seq)) {
                Fact.Ack.Entry it = ack.entry();
                if (it.sentBy() >= letter.sentAt() && (ack.isWritten() || !mustBeWritten)) return true;
            }
            return false;
        }

        static Set<Long> seqsOf(List<Inventory.Held> held) {
            return held.stream().map(it -> it.name().seq()).collect(Collectors.toSet());
        }
    }
}
