package org.hollowmere.mail.facts;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Predicate;
import org.hollowmere.mail.facts.FactStore.Finding;
import org.hollowmere.mail.facts.Planner.Obstacle;
import org.hollowmere.mail.facts.Planner.Step;
import org.hollowmere.store.platform.Platform;
import org.jspecify.annotations.Nullable;

/**
 * One connection's way through the mail. It fetches letters, has the {@link Planner} judge them, records what that asks for, and finds out
 * what has become of the letters that others wait for. It is for one thread at a time, and a call that fails can be repeated.
 */
public final class Reading implements AutoCloseable {
    /** Of the letters that are fetched again, or asked about, at once. */
    private final int pageSize = Platform.current().bound("letters that wait", 64, 1);

    /** Of one page. Two routers that keep outbidding each other must pause. */
    private static final int MAX_PLANS = 8;

    private final Ledger ledger;
    private final LetterFeed feed;
    private final Rows rows;
    private final Progress progress;
    private final Planner.Reader reader;

    /** The streams that wait for a picked copy which is stored. */
    private final Map<Long, Facts.Copy> deadlocked = new LinkedHashMap<>();

    /** Letters that have been fetched, and not yet been taken or set to wait. */
    private List<StoredLetter> page = List.of();

    private boolean mustList = true;
    private volatile boolean mustAskAgain;
    private volatile boolean isWaiting;
    private volatile boolean lacksLetter;

    /** The predicate says whether a letter was sent after the connection began, so that no earlier reader has been shown it. */
    public Reading(Ledger ledger, Rows rows, long connection, Predicate<StoredLetter> isNew) {
        this.ledger = ledger;
        this.rows = rows;
        feed = ledger.store().letters();
        progress = new Progress(rows);
        reader = new Planner.Reader(connection, new Labels(), progress, isNew, ledger.store()::seriesOf);
    }

    /** The next few messages, or none if it has shown all that it can for now. */
    public List<Showing> next(long now) throws StorageFailure {
        listIfDue();
        ledger.change(facts -> progress.onTime(now / 1000, facts.floor() - Sweeper.FACTS_AGE_SECONDS));
        if (mustAskAgain) {
            mustAskAgain = false;
            ledger.change(_ -> progress.stuck().clear());
        }
        while (true) {
            if (page.isEmpty()) page = fetchDue();
            if (page.isEmpty()) { // Also between questions about what waits, of which a stranger can leave any amount.
                page = feed.next();
                mustList = feed.hasMetFacts();
                boolean mayHaveMore = mustList;
                listIfDue();
                if (page.isEmpty() && mayHaveMore) continue;
            }
            if (page.isEmpty() && !askAboutObstacles(now)) return List.of();
            List<Showing> showings = page.isEmpty() ? List.of() : takePage(now);
            if (!showings.isEmpty()) return showings;
        }
    }

    /** Learns the facts that were written before the connection began, or that the feed has met since. */
    public void listIfDue() throws StorageFailure {
        if (mustList) ledger.list(false);
        mustList = false;
    }

    /** Has the next call ask the hosts for all that has come since. Any thread may call it, as it may the next five. */
    public void poll() {
        feed.poll();
        askAgain();
    }

    /** Has the next call ask again about the letters that others wait for. */
    public void askAgain() {
        mustAskAgain = true;
    }

    public void follow(Runnable onNews) {
        feed.follow(onNews);
    }

    /** Whether letters waited for others when it last had nothing to show. */
    public boolean isWaiting() {
        return isWaiting;
    }

    /** Whether one of those waited for a confirmed letter. */
    public boolean lacksLetter() {
        return lacksLetter;
    }

    public Labels labels() {
        return reader.labels();
    }

    /** Of the stream that this connection has been shown under that label or id, unless it has long been acknowledged. Any thread may ask. */
    public Optional<Origin> originOf(String label) {
        return ledger.think(facts -> {
            Long stream = StreamLabels.isRouters(label)
                    ? Long.valueOf(StreamLabels.numberOf(label))
                    : progress.streamUnder(LabelUses.numberOf(label));
            Origin kept = stream == null ? null : progress.origins().of(stream);
            if (stream == null || kept == null) return Optional.empty();

            Iterator<Facts.Named> keyed = facts.named(stream, 0).iterator();
            Facts.Named first = keyed.hasNext() ? keyed.next() : null;
            byte[] key = first != null && first.name().seq() == 0 ? first.key().digest() : kept.key();
            return Optional.of(new Origin(kept.from(), kept.header(), kept.isInDrop(), key));
        });
    }

    /** The application has been given these. It empties the queue. */
    public void onGiven(Queue<MessageName> names) {
        ledger.change(facts -> {
            for (MessageName name; (name = names.poll()) != null; ) {
                progress.onGiven(name);
                facts.inventory().onGiven(name);
            }
        });
    }

    /** It fetches no more letters. Its acks can still be written. */
    public void stop() {
        feed.close();
    }

    @Override
    public void close() {
        stop();
        ledger.change(_ -> rows.close());
    }

    /** Only under the ledger's lock. */
    Progress progress() {
        return progress;
    }

    private List<Showing> takePage(long now) throws StorageFailure {
        page.forEach(ledger::meet);
        for (int plans = 0; plans < MAX_PLANS; plans++) {
            List<Step> steps = ledger.think(facts -> Planner.plan(facts, reader, page, now));
            if (steps.stream().anyMatch(it -> obstacleOf(it) instanceof Obstacle.Listing)) {
                ledger.listAllThatAnswer();
                continue;
            }
            Withdrawals withdrawals = ledger.think(facts -> new Withdrawals(facts, progress, steps, ledger.store()));
            if (!withdrawals.skips.isEmpty() && unlessFull(() -> ledger.write(withdrawals.skips))) continue;
            if (record(steps)) return ledger.think(facts -> commit(facts, steps, withdrawals));
        }
        throw new StorageFailure(
                StorageFailure.Kind.LATE, "Another router is reading the mailbox too.", "Its mail comes in a moment.");
    }

    /** False if the steps must be planned anew. */
    private boolean record(List<Step> steps) throws StorageFailure {
        var picks = new ArrayList<Fact.Pick>();
        var labels = new ArrayList<Fact.Label>();
        var skips = new ArrayList<Fact.Skip>();
        var orphans = new ArrayList<Position>();
        for (Step step : steps) {
            if (step instanceof Step.Discard) orphans.add(step.letter().position());
            if (!(step instanceof Step.Take take)) continue;
            if (take.pick() != null) picks.add(take.pick());
            if (take.label() != null) labels.add(take.label());
            if (take.skip() != null) skips.add(take.skip());
        }
        if (ledger.isOneCopy()) {
            unlessFull(() -> ledger.write(labels)); // Its parcels have them too.
            ledger.onWritten(skips);
            return true;
        }
        if (!ledger.choose(picks, labels)) return false;
        ledger.write(skips);
        if (!orphans.isEmpty()) unlessFull(() -> ledger.store().discard(orphans));
        return true;
    }

    private List<Showing> commit(Facts facts, List<Step> steps, Withdrawals withdrawals) {
        withdrawals.commit();
        var showings = new ArrayList<Showing>();
        for (Step step : steps) {
            StoredLetter letter = step.letter();
            var waiting = new Progress.Waiting(letter.stream(), letter.position(), letter.isPreviousStored());
            if (step instanceof Step.Wait) {
                if (progress.waiting().add(waiting)) progress.stuck().remove(letter.stream());
                continue;
            }
            if (step instanceof Step.Discard)
                progress.onAbsent(letter.stream(), letter.position(), Finding.Missing.NEVER_STORED);
            if (step instanceof Step.Take take) {
                progress.moveTo(take.place());
                facts.inventory().onTaken(letter);
                for (Showing it : take.showings()) showings.add(onShown(facts, it));
                take.showings().stream()
                        .map(it -> it.name().stream())
                        .distinct()
                        .forEach(it -> progress.origins().onShown(it, letter));
            }
            if (!progress.waiting().has(letter.stream())) continue;
            progress.waiting().remove(waiting);
            progress.due().add(letter.stream());
        }
        page = List.of();
        // What waited for another copy may be free now.
        if (showings.stream().anyMatch(it -> it.part().key() != null))
            deadlocked.keySet().forEach(progress.stuck()::remove);
        return showings;
    }

    private Showing onShown(Facts facts, Showing it) {
        Key key = it.part().key();
        if (key != null) progress.onShown(new Progress.Shown(it.name(), key, !it.mayBeKnown()));
        boolean wasGiven = it.name().seq() <= facts.inventory().givenUpTo(it.name().stream());
        return wasGiven ? new Showing(it.letter(), it.part(), it.name(), it.label(), it.followsGap(), true) : it;
    }

    /** The first waiting letters of a stream that has moved on. */
    private List<StoredLetter> fetchDue() throws StorageFailure {
        for (Long stream; (stream = ledger.think(_ -> progress.due().first())) != null; ) {
            long due = stream;
            List<StoredLetter> letters = fetch(ledger.think(_ -> {
                progress.stuck().remove(due);
                return first(progress.waiting().with(due));
            }));
            ledger.change(_ -> progress.due().remove(due));
            if (!letters.isEmpty()) return letters;
        }
        return List.of();
    }

    /** Those that are gone wait no more. */
    private List<StoredLetter> fetch(List<Progress.Waiting> waiting) throws StorageFailure {
        if (waiting.isEmpty()) return List.of();
        Map<Position, Finding> found = ledger.store()
                .find(waiting.stream().map(Progress.Waiting::position).toList());
        var letters = new ArrayList<StoredLetter>();
        for (Progress.Waiting it : waiting) {
            Finding finding = found.get(it.position());
            if (finding instanceof Finding.Stored(StoredLetter letter)) letters.add(letter);
            else if (finding == Finding.Missing.UNHEARD)
                ledger.change(_ -> progress.stuck().add(it.stream()));
            else if (finding != null) ledger.change(_ -> progress.waiting().remove(it));
        }
        return letters;
    }

    /** For some streams that wait, and have not been asked about. False if there are none, and no wait can be given up. */
    private boolean askAboutObstacles(long now) throws StorageFailure {
        List<Progress.Waiting> heads = ledger.think(_ -> heads(false));
        if (heads.isEmpty()) return giveUpDeadlock();
        List<StoredLetter> letters = fetch(heads);
        List<Step> steps = ledger.think(facts -> Planner.plan(facts, reader, letters, now));
        List<Position> sought =
                steps.stream().flatMap(it -> awaitedBy(it).stream()).distinct().toList();
        Map<Position, Finding> found =
                sought.isEmpty() ? Map.of() : ledger.store().find(sought);
        // Absence counts only if the facts are listed afterwards: the letter may have gone for an ack.
        if (found.values().stream().anyMatch(Finding.Missing.class::isInstance)) ledger.list(false);
        var next = new ArrayList<StoredLetter>();
        ledger.change(facts -> {
            for (Step step : steps) {
                Finding finding = awaitedBy(step).map(found::get).orElse(null);
                Obstacle obstacle = obstacleOf(step);
                if (finding == Finding.Missing.ERASED
                        && new Obstacle.Predecessor(step.letter().previous()).equals(obstacle))
                    facts.inventory().onErasedBefore(step.letter());
                boolean isStuck = finding != null ? !note(step, finding, next) : obstacle instanceof Obstacle.Queue;
                if (isStuck) progress.stuck().add(step.letter().stream());
                next.add(step.letter());
            }
        });
        page = next;
        return true;
    }

    private static Optional<Position> awaitedBy(Step step) {
        return switch (obstacleOf(step)) {
            case Obstacle.Predecessor(Position letter) -> Optional.of(letter);
            case Obstacle.OtherCopy(Facts.Copy pick) -> Optional.of(pick.letter());
            case null, default -> Optional.empty();
        };
    }

    /** Returns whether that is news of an absence, with which the letter may come further. A stored letter joins the page. */
    private boolean note(Step waits, Finding finding, List<StoredLetter> next) {
        long stream = waits.letter().stream();
        Facts.Copy pick = obstacleOf(waits) instanceof Obstacle.OtherCopy(Facts.Copy it) ? it : null;
        if (finding instanceof Finding.Stored(StoredLetter letter) && (pick != null || letter.stream() == stream)) {
            if (pick != null) deadlocked.put(stream, pick);
            if (!progress.waiting().has(letter.stream(), letter.position())) next.add(letter);
            return false;
        }
        if (pick != null) return progress.giveUp(pick, false);
        // A sender can name any letter as its predecessor.
        Finding.Missing why = finding instanceof Finding.Missing it ? it : Finding.Missing.NEVER_STORED;
        return progress.onAbsent(stream, awaitedBy(waits).orElseThrow(), why);
    }

    /** Last, and one at a time. A pick that only waits for other picks will come. One behind a missing letter may not. */
    private boolean giveUpDeadlock() {
        return ledger.think(_ -> {
            while (!deadlocked.isEmpty()) {
                long stream = endOfWaits(deadlocked.keySet().iterator().next());
                Facts.Copy pick = Objects.requireNonNull(deadlocked.remove(stream));
                if (progress.hasShown(pick.key()) || !progress.waiting().has(stream)) continue;
                progress.giveUp(pick, deadlocked.containsKey(pick.name().stream()));
                progress.due().add(stream);
                return true;
            }
            List<Progress.Waiting> heads = heads(true);
            isWaiting = !heads.isEmpty();
            lacksLetter = heads.stream().anyMatch(Progress.Waiting::isPreviousStored);
            return false;
        });
    }

    /** Follows waits for picks to the last stream, or into a cycle. A stream that only waits behind that keeps its order. */
    private long endOfWaits(long stream) {
        for (var met = new HashSet<Long>(); met.add(stream); ) {
            long next = Objects.requireNonNull(deadlocked.get(stream)).name().stream();
            if (deadlocked.containsKey(next)) stream = next;
        }
        return stream;
    }

    /** The first waiting letter of some streams. */
    private List<Progress.Waiting> heads(boolean areStuck) {
        var heads = new ArrayList<Progress.Waiting>();
        for (Progress.Waiting head = progress.waiting().first();
                head != null && heads.size() < pageSize;
                head = progress.waiting().firstBeyond(head.stream())) {
            if (progress.stuck().has(head.stream()) == areStuck) heads.add(head);
        }
        return heads;
    }

    private <T> List<T> first(Iterable<T> all) {
        var some = new ArrayList<T>();
        for (var it = all.iterator(); some.size() < pageSize && it.hasNext(); ) some.add(it.next());
        return some;
    }

    private static @Nullable Obstacle obstacleOf(Step step) {
        return step instanceof Step.Wait wait ? wait.obstacle() : null;
    }

    @FunctionalInterface
    private interface Write {
        void make() throws StorageFailure;
    }

    /** For what can wait. Mail must be readable where there is no room, or none could ever be freed. False if it was refused. */
    private static boolean unlessFull(Write write) throws StorageFailure {
        try {
            write.make();
            return true;
        } catch (StorageFailure e) {
            if (!e.isRefusal()) throw e;
            return false;
        }
    }
}
