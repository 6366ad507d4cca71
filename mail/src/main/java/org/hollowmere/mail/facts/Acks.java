package org.hollowmere.mail.facts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.hollowmere.core.time.NetworkTime;
import org.jspecify.annotations.Nullable;

/** Turns what applications acknowledge into facts, and writes them. That erases nothing, and reaches no mail that is stored later. */
public final class Acks {
    /** By which two routers' clocks may differ. */
    public static final long CLOCK_MILLIS = 2 * NetworkTime.MAX_ERROR_MILLIS;

    /**
     * The application on that connection has everything up to {@code seq} under that label.
     *
     * @param stream null unless the connection knew what the label meant when the ack came
     * @param isCarried whether another connection chose the label
     */
    public record Request(
            Reading connection,
            String label,
            long seq,
            @Nullable Long stream,
            boolean isCarried) {
        public static Request of(Reading connection, String label, long seq) {
            if (StreamLabels.isRouters(label))
                return new Request(connection, label, seq, StreamLabels.numberOf(label), false);
            Labels.Meaning meaning = connection.labels().meaningOf(label);
            return meaning == null
                    ? new Request(connection, label, seq, null, true)
                    : new Request(connection, label, seq, meaning.stream(), !meaning.isOwn());
        }

        /** {@link Labels} may have forgotten a stream of the connection's own, which it has been given under that label. */
        private Request recalled() {
            Long own = stream != null ? null : connection.progress().ownStreamUnder(LabelUses.numberOf(label));
            return own != null && seq <= connection.progress().givenUpTo(own)
                    ? new Request(connection, label, seq, own, false)
                    : this;
        }

        private boolean isOfWhatWasGiven() {
            return stream != null && seq <= connection.progress().givenUpTo(stream);
        }
    }

    public enum Result {
        DONE,
        /** It is known to name no message. */
        NOTHING,
        /** Its label may mean more than one stream, so it was not written. */
        AMBIGUOUS,
        /** Another connection chose its label, and a host was not heard, which may know of another use. So it was not written. */
        UNPROVEN,
        /** No host that was heard has its message, and one was not heard. It must be sent again. */
        UNFOUND
    }

    /**
     * What has become of a request.
     *
     * @param entry as it was written, if it is done
     * @param letter the one that has its message, if that has been met
     */
    public record Resolved(
            Result result,
            Fact.Ack.@Nullable Entry entry,
            @Nullable Position letter) {
        public Resolved(Result result) {
            this(result, null, null);
        }
    }

    /** Each request's, and what they name in letters that this run has not met, whose room is freed once it does. */
    public record Outcome(List<Resolved> results, List<MessageName> unmet) {}

    private final Facts facts;
    private final boolean isOneCopy;
    private final boolean knowsAllLabels;
    private final boolean hasSoughtAtAll;
    private final long now;
    private final List<Fact.Ack.Entry> entries = new ArrayList<>();

    /** What requests name, and is not known to have been stored. */
    private final List<MessageName> doubtful = new ArrayList<>();

    private final List<Key> done = new ArrayList<>();
    private final Set<Fact> labels = new LinkedHashSet<>();
    private final List<MessageName> unmet = new ArrayList<>();

    /** How far each connection's streams have had their keys looked at. */
    private final Map<List<Object>, Long> settled = new HashMap<>();

    private final List<Runnable> onceWritten = new ArrayList<>();

    private Acks(Facts facts, boolean isOneCopy, boolean knowsAllLabels, boolean hasSoughtAtAll, long now) {
        this.facts = facts;
        this.hasSoughtAtAll = hasSoughtAtAll;
        this.isOneCopy = isOneCopy;
        this.knowsAllLabels = knowsAllLabels;
        this.now = now;
    }

    /**
     * It takes one round trip. A label that another connection chose takes one more before it, to all three hosts: of the two that have
     * recorded a use, one may lie. A message of which this run knows nothing is first sought.
     */
    public static Outcome write(Ledger ledger, List<Request> asMade, long now) throws StorageFailure {
        List<Request> requests =
                ledger.think(_ -> asMade.stream().map(Request::recalled).toList());
        boolean knowsAllLabels = requests.stream().anyMatch(Request::isCarried) && ledger.list(true);
        boolean hasSoughtAtAll = ledger.isOneCopy() || seekDoubtful(ledger, requests, knowsAllLabels, now);
        Acks acks = ledger.think(facts -> new Acks(facts, ledger.isOneCopy(), knowsAllLabels, hasSoughtAtAll, now));
        List<Resolved> resolved =
                requests.stream().map(it -> ledger.think(_ -> acks.resolve(it))).toList();
        var all = new ArrayList<>(acks.labels);
        all.addAll(Sweeper.asFacts(acks.entries, acks.done));
        ledger.write(all);
        ledger.change(_ -> acks.onceWritten.forEach(Runnable::run));
        return new Outcome(resolved, acks.unmet);
    }

    /** Whether each names a message that its own connection has been given. */
    public static boolean areOfWhatWasGiven(Ledger ledger, List<Request> requests) {
        return ledger.think(_ -> requests.stream().map(Request::recalled).allMatch(Request::isOfWhatWasGiven));
    }

    /** Meets the letters from the oldest on, until it has all that the requests name. False if it has not, and a host is unheard. */
    private static boolean seekDoubtful(Ledger ledger, List<Request> requests, boolean knowsAllLabels, long now)
            throws StorageFailure {
        Acks trial = ledger.think(facts -> new Acks(facts, false, knowsAllLabels, false, now));
        for (Request request : requests) ledger.change(_ -> trial.resolve(request));
        if (trial.doubtful.isEmpty()) return true;

        if (!knowsAllLabels) ledger.list(false);
        try (LetterFeed feed = ledger.store().letters()) {
            if (trial.findsAll(ledger, feed)) return true;
            if (!ledger.list(true)) return false;

            feed.poll();
            var _ = trial.findsAll(ledger, feed);
            return true;
        }
    }

    private boolean findsAll(Ledger ledger, LetterFeed feed) throws StorageFailure {
        while (true) {
            ledger.change(_ -> doubtful.removeIf(this::hasBeenStored));
            List<StoredLetter> page = doubtful.isEmpty() ? List.of() : feed.next();
            if (page.isEmpty()) return doubtful.isEmpty();
            page.forEach(ledger::meet);
        }
    }

    /** That message, or a later one of its stream. */
    private boolean hasBeenStored(MessageName name) {
        Inventory inventory = facts.inventory();
        return name.seq() <= Math.max(inventory.givenUpTo(name.stream()), inventory.writtenUpTo(name.stream()))
                || inventory.letterReaching(name) != null
                || facts.isReached(name, Long.MAX_VALUE)
                || facts.named(name.stream(), name.seq()).iterator().hasNext();
    }

    private Resolved resolve(Request request) {
        Progress progress = request.connection.progress();
        if (StreamLabels.isRouters(request.label))
            return resolve(progress, StreamLabels.numberOf(request.label), request.seq);
        Set<Long> users = facts.labels().usersOf(LabelUses.numberOf(request.label));
        if (request.stream != null) users.add(request.stream);
        Resolved resolved;
        if (request.isCarried) {
            if (users.size() > 1) return new Resolved(Result.AMBIGUOUS);
            if (!knowsAllLabels) return new Resolved(Result.UNPROVEN);
            if (users.isEmpty()) return new Resolved(Result.NOTHING);
            resolved = resolve(progress, users.iterator().next(), request.seq);
        } else if (!request.isOfWhatWasGiven() && users.stream().anyMatch(it -> !it.equals(request.stream))) {
            return new Resolved(Result.AMBIGUOUS); // It can only be an old ack, of another stream.
        } else if (request.stream == null) {
            return new Resolved(Result.NOTHING);
        } else {
            resolved = resolve(progress, request.stream, Math.min(request.seq, progress.givenUpTo(request.stream)));
        }
        if (resolved.entry != null) renew(request.label, resolved.entry);
        return resolved;
    }

    private Resolved resolve(Progress progress, long stream, long wanted) {
        long given = progress.givenUpTo(stream);
        long seq = wanted <= given ? wanted : Math.min(wanted, mostShown(stream, wanted));
        if (seq < 0) return new Resolved(Result.NOTHING);
        var name = new MessageName(stream, seq);
        Inventory.Header letter = facts.inventory().letterReaching(name);
        settleKeys(progress, new MessageName(stream, Math.min(seq, given)), seq);
        onceWritten.add(() -> progress.origins().onAcknowledged(name));
        if (seq > given && !hasBeenStored(name)) return resolveBeyondEnd(name, given);

        if (letter == null && seq > given && !facts.isReached(name, 0)) unmet.add(name);
        entries.add(new Fact.Ack.Entry(stream, seq, Long.MAX_VALUE, true));
        return new Resolved(Result.DONE, entries.getLast(), letter == null ? null : letter.position());
    }

    /** It reaches what is stored, and what is too old to be on its way: that may have expired, or be on a host that is unheard. */
    private Resolved resolveBeyondEnd(MessageName name, long given) {
        doubtful.add(name);
        long settled = now - 1000 * Planner.SETTLED_SECONDS;
        boolean isSure = hasSoughtAtAll;
        // An earlier try is dated as this one is, and came after the message was shown.
        for (Facts.MetAck earlier : facts.acks(name.stream(), name.seq()))
            isSure |= earlier.entry().sentBy() + 1000 * Planner.SETTLED_SECONDS + CLOCK_MILLIS <= settled;

        entries.add(new Fact.Ack.Entry(name.stream(), name.seq(), settled, true));
        long last = Math.max(given, facts.inventory().givenUpTo(name.stream()));
        for (Inventory.Header it : facts.inventory().letters(name.stream(), last)) last = it.last();
        if (last >= 0) entries.add(new Fact.Ack.Entry(name.stream(), last, Long.MAX_VALUE, false));
        return new Resolved(isSure ? Result.DONE : Result.UNFOUND, entries.getLast(), null);
    }

    /** No reader has been shown more of that stream. That is known of a file's streams, and of the ones that this run stores. */
    private long mostShown(long stream, long wanted) {
        Inventory inventory = facts.inventory();
        long written = inventory.writtenUpTo(stream);
        // Another router may have shown what this run has stored, but no application was shown a message that does not
        // exist.
        if (written >= 0) return isOneCopy || wanted > written ? inventory.givenUpTo(stream) : written;
        if (!isOneCopy || inventory.letterReaching(new MessageName(stream, wanted)) != null) return wanted;
        long last = Math.max(inventory.givenUpTo(stream), inventory.highestAck(stream));
        for (Inventory.Header it : inventory.letters(stream, last)) last = it.last();
        return last;
    }

    /** No earlier reader can have skipped a message that was both sent and shown during this connection. */
    private void settleKeys(Progress progress, MessageName given, long exactly) {
        List<Object> which = List.of(progress, given.stream());
        long before = settled.getOrDefault(which, -1L);
        settled.put(which, Math.max(before, given.seq()));
        for (Progress.Shown it : progress.unacknowledged(given.stream(), before + 1)) {
            if (it.name().seq() > given.seq()) break;
            boolean isDone = it.isNew() || it.name().seq() == exactly;
            if (isDone) done.add(it.key());
            onceWritten.add(() -> progress.onAcknowledged(it, isDone));
        }
    }

    /** The ack may be sent again for a week, so no other stream may take its label until then. */
    private void renew(String label, Fact.Ack.Entry ack) {
        Inventory.Header letter = facts.inventory().letterReaching(new MessageName(ack.stream(), 0));
        if (letter == null || facts.labels().hasUse(LabelUses.numberOf(label), ack.stream(), now, false)) return;
        labels.add(new Fact.Label(letter.position(), label, ack.stream(), letter.last(), LabelUses.periodOf(now)));
    }
}
