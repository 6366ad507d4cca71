package org.hollowmere.mail.facts;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.hollowmere.core.time.NetworkTime;
import org.jspecify.annotations.Nullable;

/** Turns what applications acknowledge into facts, and writes them. That needs no letter, and erases nothing. */
public final class Acks {
    /** By which two routers' clocks may differ. */
    public static final long CLOCK_MILLIS = 2 * NetworkTime.MAX_ERROR_MILLIS;

    /** The application on that connection has everything up to {@code seq} under that label. */
    public record Request(Reading connection, String label, long seq) {}

    public enum Result {
        DONE,
        /** It is known to name no message. */
        NOTHING,
        /** Its label may mean more than one stream, so it was not written. */
        AMBIGUOUS
    }

    /**
     * @param letters for each, the letter that has its message, if it has been met
     * @param unmet what they name in letters that this run has not met, whose room is freed once it does
     */
    public record Outcome(List<Result> results, List<@Nullable Position> letters, List<MessageName> unmet) {}

    private final Facts facts;
    private final boolean isOneCopy;
    private final long writer;
    private final long now;
    private final List<Fact.Ack.Entry> entries = new ArrayList<>();
    private final List<Key> done = new ArrayList<>();
    private final List<Fact> labels = new ArrayList<>();
    private final List<@Nullable Position> letters = new ArrayList<>();
    private final List<MessageName> unmet = new ArrayList<>();
    private final List<Runnable> onceWritten = new ArrayList<>();

    private Acks(Facts facts, boolean isOneCopy, long writer, long now) {
        this.facts = facts;
        this.isOneCopy = isOneCopy;
        this.writer = writer;
        this.now = now;
    }

    /**
     * It takes one round trip. A label that another connection chose takes one more before it.
     *
     * @param writer of this run's own parcels
     */
    public static Outcome write(Ledger ledger, List<Request> requests, long writer, long now) throws StorageFailure {
        if (requests.stream().anyMatch(Acks::hasOthersLabel)) ledger.list(false);
        Acks acks = ledger.think(facts -> new Acks(facts, ledger.isOneCopy(), writer, now));
        List<Result> results =
                ledger.think(_ -> requests.stream().map(acks::add).toList());
        var all = new ArrayList<>(acks.labels);
        all.addAll(Sweeper.asFacts(acks.entries, acks.done));
        ledger.write(all);
        ledger.change(_ -> acks.onceWritten.forEach(Runnable::run));
        return new Outcome(results, acks.letters, acks.unmet);
    }

    /** Whether each names a message that its own connection has been given. */
    public static boolean areOfWhatWasGiven(Ledger ledger, List<Request> requests) {
        return ledger.think(_ -> requests.stream().allMatch(it -> {
            Labels.Meaning meaning = it.connection.labels().meaningOf(it.label);
            Long stream = meaning == null ? null : meaning.stream();
            if (StreamLabels.isRouters(it.label)) stream = StreamLabels.numberOf(it.label);
            return stream != null && it.seq <= it.connection.progress().givenUpTo(stream);
        }));
    }

    private static boolean hasOthersLabel(Request request) {
        Labels.Meaning meaning = request.connection.labels().meaningOf(request.label);
        return !StreamLabels.isRouters(request.label) && (meaning == null || !meaning.isOwn());
    }

    private Result add(Request request) {
        letters.add(null);
        Progress progress = request.connection.progress();
        if (StreamLabels.isRouters(request.label))
            return add(progress, StreamLabels.numberOf(request.label), request.seq, null);
        Labels.Meaning meaning = request.connection.labels().meaningOf(request.label);
        Long stream = meaning == null ? null : meaning.stream();
        if (meaning != null && meaning.isOwn()) {
            // Beyond what it has been given, this can only be an old ack, of another stream.
            if (stream == null) return Result.NOTHING;
            Result result = add(progress, stream, Math.min(request.seq, progress.givenUpTo(stream)), null);
            if (result == Result.DONE) renew(request.label, stream, request.seq);
            return result;
        }
        Set<Long> users = facts.labels().usersOf(LabelUses.numberOf(request.label));
        if (stream != null) users.add(stream);
        if (users.size() != 1) return users.isEmpty() ? Result.NOTHING : Result.AMBIGUOUS;
        long only = users.iterator().next();
        Result result = add(progress, only, request.seq, isOneCopy ? null : request.label);
        if (result == Result.DONE) renew(request.label, only, request.seq);
        return result;
    }

    /** @param label on which the ack depends, since a host may hide that another stream has had it */
    private Result add(Progress progress, long stream, long wanted, @Nullable String label) {
        long given = progress.givenUpTo(stream);
        long seq = wanted <= given ? wanted : Math.min(wanted, mostShown(stream, wanted));
        if (seq < 0) return Result.NOTHING;
        var name = new MessageName(stream, seq);
        Inventory.Header letter = facts.inventory().letterReaching(name);
        if (letter != null) letters.set(letters.size() - 1, letter.position());
        boolean isOld = facts.standingOf(name, 0) != Standing.UNREAD;
        if (letter == null && seq > given && !isOld) unmet.add(name);

        // An ack of a message that is not known to exist must not reach mail that comes later.
        long sentBy = Math.max(now + CLOCK_MILLIS, letter == null ? 0 : letter.sentAt());
        if (label == null && (letter != null || seq <= given)) sentBy = Long.MAX_VALUE;
        var entry = new Fact.Ack.Entry(stream, seq, sentBy, true, label == null ? 0 : LabelUses.numberOf(label));
        if (!facts.labels().allows(entry)) return Result.AMBIGUOUS;
        entries.add(entry);
        if (label == null) settleKeys(progress, new MessageName(stream, Math.min(seq, given)), seq);
        return Result.DONE;
    }

    /** No reader has been shown more of that stream. That is known of a file's streams, and of the ones that this run stores. */
    private long mostShown(long stream, long wanted) {
        Inventory.Header last = facts.inventory().letterReaching(new MessageName(stream, wanted));
        boolean exists = last != null;
        if (!exists) for (Inventory.Header it : facts.inventory().letters(stream, 0)) last = it;
        long given = facts.inventory().givenUpTo(stream);
        if (last == null) return isOneCopy ? Math.max(given, facts.inventory().highestAck(stream)) : Long.MAX_VALUE;
        boolean isOwn = last.position().writer() == writer;
        if (isOneCopy) return isOwn ? given : last.last();
        return isOwn && !exists && !facts.named(stream, wanted).iterator().hasNext() ? given : Long.MAX_VALUE;
    }

    /** No earlier reader can have skipped a message that was both sent and shown during this connection. */
    private void settleKeys(Progress progress, MessageName given, long exactly) {
        for (Progress.Shown it : progress.unacknowledged().with(given.stream())) {
            if (it.name().seq() > given.seq()) break;
            if (it.isNew() || it.name().seq() == exactly) done.add(it.key());
            onceWritten.add(() -> progress.unacknowledged().remove(it));
        }
    }

    /** The ack may be sent again for a week, so no other stream may take its label until then. */
    private void renew(String label, long stream, long seq) {
        Inventory.Header letter = facts.inventory().letterReaching(new MessageName(stream, 0));
        if (letter == null || facts.labels().hasUse(LabelUses.numberOf(label), stream, now, false)) return;
        var use = new Fact.Label(
                letter.position(), label, stream, Math.min(seq, letter.last()), LabelUses.periodOf(now), List.of());
        if (!labels.contains(use)) labels.add(use);
    }
}
