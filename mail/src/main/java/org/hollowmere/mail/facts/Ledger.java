package org.hollowmere.mail.facts;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.jspecify.annotations.Nullable;

/**
 * One run's {@link Facts}, and the store that it learns them from and writes them to. Several threads may use it. It holds its lock
 * while it thinks, and never while it waits for the store.
 */
public final class Ledger {
    /** After it is outbid, it waits for up to so many times as long as its last bid took. */
    private static final int BACKOFF_ROUNDS = 4;

    private static final Duration LONGEST_ROUND = Duration.ofSeconds(4);
    private static final int MAX_PICKS_PER_BALLOT = 1 << 23;

    private static final Duration UNHEARD_HOST_WITHIN = Duration.ofSeconds(2);

    /** The low bits of a ballot are random, so that two routers seldom bid the same. */
    private final int ballotStep = Platform.current().bound("ballots in a round", 1 << 15, 1);

    private final FactStore store;
    private final Facts facts;
    private final boolean isOneCopy;
    private final RandomGenerator random;
    private final Consumer<List<Key>> onDone;
    private volatile boolean hasListed;

    /** 0 unless two hosts have promised it to this run, and none has told of a higher one since. */
    private long ballot;

    private long highestBallot;
    private long picks;

    /** Whether the last try to have picks chosen has failed for another run's ballot. */
    private boolean wasOutbid;

    private Duration lastPreparing = Duration.ZERO;

    /**
     * It knows nothing yet.
     *
     * @param isOneCopy whether the store is a file, which has no other reader. Its order then stands for picks and skips.
     * @param onDone is told of the keys that it learns to be done, each once
     */
    public Ledger(FactStore store, Rows rows, boolean isOneCopy, RandomGenerator random, Consumer<List<Key>> onDone) {
        this.store = store;
        this.isOneCopy = isOneCopy;
        this.random = random;
        this.onDone = onDone;
        facts = new Facts(rows);
    }

    /** Learns what two hosts have now. Returns whether the third has been heard too, for which it waits a little if asked. */
    public boolean list(boolean ofAll) throws StorageFailure {
        long beganAt = think(Facts::beginListing);
        boolean isOfAll = store.list(ofAll, fact -> learn(List.of(fact), isOneCopy));
        change(it -> it.onListed(beganAt, isOfAll));
        hasListed = true;
        return isOfAll;
    }

    /** For a reader who waits. A host that the run has been calling in vain gets only a moment, though its listing goes on. */
    void listAllThatAnswer() throws StorageFailure {
        if (!store.hasUnheardHost()) {
            list(true);
            return;
        }
        var ofAll = new CompletableFuture<Boolean>();
        Platform.current().start(() -> {
            try {
                ofAll.complete(list(true));
            } catch (StorageFailure | Rows.Failed _) {
                ofAll.complete(false);
            }
        });
        list(false);
        pause(ofAll, UNHEARD_HOST_WITHIN);
    }

    public boolean hasListed() {
        return hasListed;
    }

    /** Notes a stored letter. A file's must come in their order, after its facts. Returns the facts that follow from that order. */
    public List<Fact> meet(StoredLetter letter) {
        return think(it -> {
            if (!it.inventory().add(letter)) return List.of();
            Object label = letter.label();
            if (label != null) it.learn(Fact.Label.of(letter, label.toString(), letter.sentAt()), false);
            it.learnFromErasures(letter);
            if (letter.messages().stream().anyMatch(part -> part.key() != null))
                store.seriesOf(letter).ifPresent(series -> it.inventory().addInSeries(letter, series));
            boolean mayBeSpent = letter.first() <= it.inventory().highestAck(letter.stream());
            for (StoredLetter.Part part : letter.messages())
                mayBeSpent = mayBeSpent || (part.key() != null && it.doneAs(part.key(), false) != null);
            if (mayBeSpent) it.inventory().markDue(new MessageName(letter.stream(), letter.first()));
            return isOneCopy ? it.inOrder(letter) : List.of();
        });
    }

    /** This run is about to write that letter. Another router may show it whatever this one hears. */
    public void onWriting(long stream, long last) {
        change(it -> it.inventory().onWriting(new MessageName(stream, last)));
    }

    /** These are on two hosts. */
    public void onWritten(List<? extends Fact> written) {
        learn(written, true);
    }

    /** Connections that have ended had given these to their applications. It empties the queue. */
    public synchronized void onGiven(Queue<MessageName> names) {
        for (MessageName name; (name = names.poll()) != null; )
            facts.inventory().onGiven(name);
    }

    /** Whether it has met that message's letter, or a later one of its stream. */
    public boolean hasMet(MessageName name) {
        return think(it -> it.inventory().letterReaching(name) != null
                || it.hasAck(new Fact.Ack.Entry(name.stream(), name.seq(), Long.MAX_VALUE, false)));
    }

    /** The {@code seq}s of a file's messages that are acknowledged and have no text. An earlier release did not mark those that it erased. */
    public Set<Long> emptiedIn(StoredLetter letter) {
        return think(facts -> letter.messages().stream()
                .filter(it -> it.data().length == 0)
                .filter(it -> it.key() != null
                        ? facts.standingOf(it.key()) == Standing.DONE
                        : facts.isReached(new MessageName(letter.stream(), it.seq()), letter.sentAt()))
                .map(StoredLetter.Part::seq)
                .collect(Collectors.toSet()));
    }

    /** Of a file's letter, once all before it have been met: whether its predecessor is neither stored nor acknowledged. */
    public boolean lacksPredecessor(StoredLetter letter) {
        return think(it -> it.lacksPredecessor(
                new MessageName(letter.stream(), letter.first()), letter.sentAt(), letter.previous()));
    }

    /** Whether a message with that key has been acknowledged for good. */
    public boolean isDone(Key key) {
        return think(it -> it.doneAs(key, false) != null);
    }

    /** The letter by address that has the original of that message, if it has met one. One in the drop may expire unread. */
    public @Nullable Position originalOf(Key key) {
        return think(it -> {
            for (Inventory.Held held : it.inventory().copiesOf(key)) {
                boolean isOriginal = it.doneAs(held.key(), false) == null
                        && it.inventory().copiesOf(held.key()).getFirst().equals(held);
                if (isOriginal && !held.letter().isInDrop()) return held.letter();
            }
            return null;
        });
    }

    /** Of a letter with a key, which it has met: whether a reader may yet discard it as withdrawn. */
    public boolean mayBeWithdrawn(Position letter) {
        return think(it -> it.inventory().isWithdrawable(letter));
    }

    /** Those that readers have chosen, and that unacknowledged mail has. */
    public List<String> readersLabels(int limit) {
        return think(it -> it.labels().unread(last -> it.isReached(last, 0), limit));
    }

    FactStore store() {
        return store;
    }

    boolean isOneCopy() {
        return isOneCopy;
    }

    synchronized <T extends @Nullable Object> T think(Function<Facts, T> thought) {
        return thought.apply(facts);
    }

    synchronized void change(Consumer<Facts> change) {
        change.accept(facts);
    }

    /** Anything but picks. */
    void write(List<? extends Fact> some) throws StorageFailure {
        if (some.isEmpty()) return;
        var _ = store.write(List.copyOf(some));
        learn(some, true);
    }

    /**
     * Tries to have these picks chosen, by Paxos, and writes the other facts with them. False if they must be planned anew, since it
     * has had to take a ballot first, or has been outbid. For one thread at a time.
     */
    boolean choose(List<Fact.Pick> proposed, List<Fact.Label> others) throws StorageFailure {
        if (proposed.isEmpty()) {
            write(others);
            return true;
        }
        if (ballot == 0 || picks > MAX_PICKS_PER_BALLOT) {
            // Runs that bid again at once would only keep outbidding each other.
            if (wasOutbid)
                pause(
                        new CompletableFuture<>(),
                        lastPreparing
                                .multipliedBy(random.nextInt(BACKOFF_ROUNDS * 16))
                                .dividedBy(16));
            long began = Platform.current().nanoTime();
            wasOutbid = !prepare();
            lastPreparing = Collections.min(List.of(Futures.since(began), LONGEST_ROUND));
            return false;
        }
        var all = new ArrayList<Fact>(others);
        for (Fact.Pick pick : proposed)
            all.add(new Fact.Pick(pick.letter(), pick.stream(), ballot, ++picks, pick.copies()));
        highestBallot = Math.max(highestBallot, store.write(all));
        if (Math.max(highestBallot, think(Facts::highestBallot)) > ballot) ballot = 0;
        else learn(all, true);
        wasOutbid = ballot == 0;
        return ballot != 0;
    }

    /** Tries to outbid every other run. For one thread at a time, and not while one reads. */
    public boolean prepare() throws StorageFailure {
        ballot = 0;
        long known = Math.max(Math.max(highestBallot, store.listedBallot()), think(Facts::highestBallot));
        long wanted = (known / ballotStep + 1) * ballotStep + random.nextInt(ballotStep);
        highestBallot = wanted; // It may be written even if this fails.
        long beganAt = think(Facts::beginListing);
        highestBallot = Math.max(wanted, store.prepare(wanted, fact -> learn(List.of(fact), false)));
        change(it -> it.onListed(beganAt, false));
        if (highestBallot == wanted) ballot = wanted;
        picks = 0;
        return ballot != 0;
    }

    private static void pause(CompletableFuture<?> until, Duration most) throws StorageFailure {
        try {
            var _ = Futures.completesWithin(until, most);
        } catch (InterruptedIOException _) {
            throw StorageFailure.offline();
        }
    }

    private synchronized void learn(List<? extends Fact> some, boolean isWritten) {
        for (Fact fact : some) {
            if (fact instanceof Fact.Done(List<Key> keys))
                onDone.accept(keys.stream()
                        .filter(it -> facts.doneAs(it, false) == null)
                        .toList());
            facts.learn(fact, isWritten);
        }
    }
}
