package org.hollowmere.mail.facts;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** How far one connection has come. It ends with the connection, and is for one thread at a time. */
final class Progress {
    private static final long DAY_SECONDS = 86_400;

    /**
     * Of one stream.
     *
     * @param letter the last that has been taken
     * @param owesGap whether the next message that is shown there follows a gap
     * @param isUnderId whether it has been shown under the router's label. It then stays so, or an ack under the reader's would cover messages that did not have it.
     */
    record Place(long stream, Position letter, long seq, boolean owesGap, boolean isUnderId) {}

    /** A letter that waits. Its text is fetched again when its turn comes. */
    record Waiting(long stream, Position position, boolean isPreviousStored) {}

    /** A keyed message that has been shown, and whether it was also sent during the connection. */
    record Shown(MessageName name, Key key, boolean isNew) {}

    private record Labelled(long label, long stream, boolean isOwn) {}

    private record Absent(long stream, Position letter, FactStore.Finding.Missing why) {}

    private record GivenUp(Position letter, long rank, boolean willCome) {}

    /** @param first the number of a stream's first message, negated, so that the latest stream comes first */
    private record InSeries(long series, long first, long last) {}

    private final Table<Place> places;
    private final Table<Key> keys;
    private final Table<Shown> shown;
    private final Table<Waiting> waiting;
    private final Table<Absent> absent;
    private final Table<GivenUp> givenUp;
    private final Table<MessageName> given;
    private final Table<InSeries> takenInSeries;
    private final Table<Labelled> labelled;
    private final Table<Long> due;
    private final Table<Long> stuck;
    private final Origins origins;

    // Rows are stamped with the days since the first, which takes the least room.
    private long firstDay = -1;
    private long day;
    private long forgottenBefore;

    Progress(Rows rows) {
        var space = new Table.Space(rows, () -> day);
        places = space.table(
                it -> List.of(it.stream, it.letter, it.seq, it.owesGap, it.isUnderId),
                in -> new Place(in.number(), in.position(), in.number(), in.flag(), in.flag()));
        keys = space.table(List::of, Table.Fields::key);
        shown = space.table(it -> List.of(it.name, it.key, it.isNew), in -> new Shown(in.name(), in.key(), in.flag()));
        waiting = space.table(
                it -> List.of(it.stream, it.position, it.isPreviousStored),
                in -> new Waiting(in.number(), in.position(), in.flag()));
        absent = space.table(
                it -> List.of(it.stream, it.letter, (long) it.why.ordinal()),
                in -> new Absent(in.number(), in.position(), FactStore.Finding.Missing.values()[(int) in.number()]));
        givenUp = space.table(
                it -> List.of(it.letter, it.rank, it.willCome),
                in -> new GivenUp(in.position(), in.number(), in.flag()));
        given = space.names();
        takenInSeries = space.table(
                it -> List.of(it.series, it.first, it.last), in -> new InSeries(in.number(), in.number(), in.number()));
        labelled = space.table(
                it -> List.of(it.label, it.stream, it.isOwn), in -> new Labelled(in.number(), in.number(), in.flag()));
        due = space.numbers();
        stuck = space.numbers();
        origins = new Origins(space, stream -> placeIn(stream).seq);
    }

    /**
     * Both are in seconds. Only what its labels mean is kept for as long as the connection lasts.
     *
     * @param erasedBefore it forgets what it met before then, as the facts do
     */
    void onTime(long now, long erasedBefore) {
        if (firstDay < 0) firstDay = now / DAY_SECONDS;
        day = Math.max(day, now / DAY_SECONDS - firstDay);
        long before = Math.min(day, erasedBefore / DAY_SECONDS - firstDay);
        if (before <= forgottenBefore) return;

        forgottenBefore = before;
        for (Table<?> table : List.of(places, keys, shown, absent, givenUp, given, takenInSeries)) table.forget(before);
    }

    Place placeIn(long stream) {
        Place place = places.first(stream);
        return place != null ? place : new Place(stream, Position.START, -1, false, false);
    }

    void moveTo(Place place) {
        assert place.letter.compareTo(placeIn(place.stream).letter) > 0 : "a stream would be shown out of order";
        places.replace(place, place.stream);
    }

    boolean hasShown(Key key) {
        for (Key it : keys.with(key.high(), key.low())) if (it.matches(key)) return true;
        return false;
    }

    void onShown(Shown message) {
        keys.add(message.key);
        shown.add(message);
    }

    /** Those of that stream, from that {@code seq} on, that no ack on this connection has reached. */
    Iterable<Shown> unacknowledged(long stream, long from) {
        return shown.from(stream, from);
    }

    /** A key that is done keeps its repeats out by itself. */
    void onAcknowledged(Shown message, boolean isDone) {
        shown.remove(message);
        if (isDone) keys.remove(message.key);
    }

    /** The application has been given it, and not only its connection. */
    void onGiven(MessageName name) {
        if (name.seq() > givenUpTo(name.stream())) given.replace(name, name.stream());
    }

    long givenUpTo(long stream) {
        MessageName mark = given.first(stream);
        return mark == null ? -1 : mark.seq();
    }

    /** It has taken those numbers of a {@link Series}, which are of one stream. */
    void onTakenInSeries(long series, long first, long last) {
        takenInSeries.replace(new InSeries(series, -first, last), series, -first);
    }

    /** The highest number that it has taken of the streams which begin below that one, or -1. */
    long takenInSeries(long series, long below) {
        var earlier = takenInSeries.from(series, 1 - below).iterator();
        return earlier.hasNext() ? earlier.next().last : -1;
    }

    /** The one stream that this connection is shown under a reader's label, by {@link LabelUses#numberOf}. */
    @Nullable
    Long streamUnder(long label) {
        Labelled it = labelled.first(label);
        return it == null ? null : it.stream;
    }

    /** The same, if this connection has opened it. */
    @Nullable
    Long ownStreamUnder(long label) {
        Labelled it = labelled.first(label);
        return it == null || !it.isOwn ? null : it.stream;
    }

    void onLabelled(long label, long stream, boolean isOwn) {
        assert streamUnder(label) == null : "an ack under that label would cover two streams";
        labelled.add(new Labelled(label, stream, isOwn));
    }

    Origins origins() {
        return origins;
    }

    Table<Waiting> waiting() {
        return waiting;
    }

    /** The streams whose waiting letters are to be planned again. */
    Table<Long> due() {
        return due;
    }

    /** The streams whose first waiting letter has been asked about in vain. */
    Table<Long> stuck() {
        return stuck;
    }

    /** It counts only once the facts have been listed after the hosts said so. False if it was known. */
    boolean onAbsent(long stream, Position letter, FactStore.Finding.Missing why) {
        if (whyAbsent(stream, letter) == why) return false;
        absent.replace(new Absent(stream, letter, why), stream, letter);
        return true;
    }

    FactStore.Finding.@Nullable Missing whyAbsent(long stream, Position letter) {
        Absent it = absent.first(stream, letter);
        return it == null ? null : it.why;
    }

    /**
     * No other copy waits for that pick any more. False if that was known.
     *
     * @param willCome whether its copy will be shown on this connection all the same. Otherwise another must be.
     */
    boolean giveUp(Facts.Copy pick, boolean willCome) {
        return givenUp.add(new GivenUp(pick.letter(), pick.rank(), willCome));
    }

    boolean hasGivenUp(Facts.Copy pick, boolean willCome) {
        return givenUp.has(pick.letter(), pick.rank(), willCome);
    }
}
