package org.hollowmere.mail.facts;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The letters that a run has met and not erased, without their text, and the places at which the {@link Sweeper} has work. */
final class Inventory {
    /** @param lastUnkeyed the {@code seq} of its last message without a key, or -1 */
    record Header(
            long stream, long last, Position position, long first, long lastUnkeyed, long sentAt, Position previous) {}

    /** A keyed message of a letter. */
    record Held(Key key, MessageName name, Position letter) {}

    private final Table<Header> headers;
    private final Table<Held> byKey;
    private final Table<Held> byLetter;
    private final Table<Position> erased;

    /** The letters with keys that their senders may yet withdraw. */
    private final Table<Position> withdrawable;

    /** The letters that begin a stream which withdraws others, until a reader has taken them. */
    private final Table<Position> withdrawing;

    /** For each stream, where the sweeper must begin. */
    private final Table<MessageName> due;

    /** The same, once all three hosts have been heard. */
    private final Table<MessageName> deferred;

    /** For each stream, how far the readers of this run have been given it. */
    private final Table<MessageName> given;

    /** For each stream that this run stores, how far it has tried to. */
    private final Table<MessageName> written;

    /** For each stream, its highest ack. */
    private final Table<MessageName> acked;

    Inventory(Table.Space space) {
        headers = space.table(
                it -> List.of(it.stream, it.last, it.position, it.first, it.lastUnkeyed, it.sentAt, it.previous),
                in -> new Header(
                        in.number(), in.number(), in.position(), in.number(), in.number(), in.number(), in.position()));
        byKey = space.table(
                it -> List.of(it.key, it.name, it.letter), in -> new Held(in.key(), in.name(), in.position()));
        byLetter = space.table(it -> List.of(it.letter, it.name, it.key), in -> {
            Position letter = in.position();
            MessageName name = in.name();
            return new Held(in.key(), name, letter);
        });
        erased = space.table(List::of, Table.Fields::position);
        withdrawable = space.table(List::of, Table.Fields::position);
        withdrawing = space.table(List::of, Table.Fields::position);
        due = space.names();
        deferred = space.names();
        given = space.names();
        written = space.names();
        acked = space.names();
    }

    /** False if it has met it before. */
    boolean add(StoredLetter letter) {
        long lastUnkeyed = -1;
        for (StoredLetter.Part part : letter.messages()) if (part.key() == null) lastUnkeyed = part.seq();
        var header = new Header(
                letter.stream(),
                letter.last(),
                letter.position(),
                letter.first(),
                lastUnkeyed,
                letter.sentAt(),
                letter.previous());
        if (isErased(letter.position()) || headers.has(header.stream, header.last, header.position)) return false;
        headers.add(header);
        for (StoredLetter.Part part : letter.messages()) {
            Key key = part.key();
            if (key == null) continue;
            var held = new Held(key, new MessageName(letter.stream(), part.seq()), letter.position());
            byKey.add(held);
            byLetter.add(held);
        }
        return true;
    }

    void onErased(Header letter) {
        headers.remove(letter);
        for (Held held : keysOf(letter.position)) {
            byKey.remove(held);
            byLetter.remove(held);
        }
        withdrawable.remove(letter.position);
        withdrawing.remove(letter.position);
        erased.add(letter.position);
    }

    /** Of a new letter with a key. */
    void addInSeries(StoredLetter letter, Series series) {
        if (Withdrawals.mayCover(letter)) withdrawable.add(letter.position());
        if (letter.first() == 0 && series.failed() > 0) withdrawing.add(letter.position());
    }

    boolean awaitsReader(Position letter) {
        return withdrawing.has(letter);
    }

    void onTaken(StoredLetter letter) {
        if (letter.first() > 0 || !awaitsReader(letter.position())) return;

        withdrawing.remove(letter.position());
        markDue(new MessageName(letter.stream(), 0));
    }

    boolean isWithdrawable(Position letter) {
        return withdrawable.has(letter);
    }

    /** Another run has erased its predecessor, so it may be next. */
    void onErasedBefore(StoredLetter letter) {
        erased.add(letter.previous());
        markDue(new MessageName(letter.stream(), letter.first()));
    }

    boolean isErased(Position letter) {
        return erased.has(letter);
    }

    Iterable<Header> letters() {
        return headers.with();
    }

    /** Those of that stream that reach that {@code seq}, in order. */
    Iterable<Header> letters(long stream, long from) {
        return headers.from(stream, from);
    }

    @Nullable
    Header letterReaching(MessageName name) {
        var found = letters(name.stream(), name.seq()).iterator();
        return found.hasNext() ? found.next() : null;
    }

    /** Whether it has that letter, earlier on that message's stream. Only resends that were left out can lie between them. */
    boolean hasBefore(MessageName message, Position letter) {
        for (long from : List.of(message.seq() - 1, 0L)) {
            for (Header it : letters(message.stream(), from)) {
                if (it.last >= message.seq()) break;
                if (it.position.equals(letter)) return true;
            }
        }
        return false;
    }

    List<Held> keysOf(Position letter) {
        var keys = new ArrayList<Held>();
        byLetter.with(letter).forEach(keys::add);
        return keys;
    }

    /** The stored copies of that message, the oldest first. */
    List<Held> copiesOf(Key key) {
        var copies = new ArrayList<Held>();
        for (Held held : byKey.with(key.high(), key.low())) if (held.key.matches(key)) copies.add(held);
        return copies;
    }

    void onGiven(MessageName name) {
        if (name.seq() > givenUpTo(name.stream())) given.replace(name, name.stream());
    }

    long givenUpTo(long stream) {
        return seqOf(given, stream);
    }

    void onWriting(MessageName last) {
        written.replace(last, last.stream());
    }

    /** Or -1, of a stream that this run does not store. */
    long writtenUpTo(long stream) {
        return seqOf(written, stream);
    }

    /** Whether or not that ack counts. */
    long highestAck(long stream) {
        return seqOf(acked, stream);
    }

    void onAcked(Fact.Ack.Entry ack) {
        long before = highestAck(ack.stream());
        // An earlier ack may not have counted for all that it reached.
        boolean isPlain = ack.seq() > before && ack.sentBy() == Long.MAX_VALUE;
        Header oldest = letterReaching(new MessageName(ack.stream(), 0));
        long from = Math.min(before + 1, ack.seq());
        if (oldest != null && !(isPlain && deferred.has(ack.stream()))) from = Math.min(from, oldest.first);
        markDue(new MessageName(ack.stream(), from));
        if (ack.seq() > before) acked.replace(new MessageName(ack.stream(), ack.seq()), ack.stream());
    }

    void onDone(Key key) {
        for (Held held : copiesOf(key)) markDue(held.name);
    }

    void markDue(MessageName from) {
        lower(due, from);
    }

    void defer(MessageName from) {
        lower(deferred, from);
    }

    boolean hasDue() {
        return due.has();
    }

    boolean hasDeferred() {
        return deferred.has();
    }

    @Nullable
    MessageName takeDue() {
        MessageName next = due.first();
        if (next != null) due.remove(next);
        return next;
    }

    void resumeDeferred() {
        for (MessageName from : deferred.with()) {
            deferred.remove(from);
            markDue(from);
        }
    }

    private static void lower(Table<MessageName> marks, MessageName to) {
        MessageName mark = marks.first(to.stream());
        if (mark != null && mark.seq() <= to.seq()) return;
        if (mark != null) marks.remove(mark);
        marks.add(to);
    }

    private static long seqOf(Table<MessageName> marks, long stream) {
        MessageName mark = marks.first(stream);
        return mark == null ? -1 : mark.seq();
    }
}
