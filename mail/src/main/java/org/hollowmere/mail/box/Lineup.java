package org.hollowmere.mail.box;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.LinkedBlockingQueue;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.box.MailStore.Shown;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.jspecify.annotations.Nullable;

/** The parcels of one kind that a pass has met, until it is settled which of their messages it shows. For one thread at a time. */
final class Lineup {
    private static final int MAX_HELD_BYTES = 2 << 20;

    /**
     * What is known of a parcel besides its record.
     *
     * @param label that of its stream, for this reader
     * @param isNew whether it was stored since the reader came
     * @param hasMetOldMail whether every older copy of its messages would be known by now
     * @param posting null unless it is in the drop
     */
    record Context(Object label, boolean isNew, boolean hasMetOldMail, StoredMessage.@Nullable Posting posting) {}

    @FunctionalInterface
    interface Source {
        /** Adds the next parcels, if any. False if there was nothing to do. */
        boolean step() throws StorageFailure, Malformed;
    }

    private static final class Waiting {
        final Parcel parcel;
        final Context context;
        final Deque<Parcel.Letter> letters;
        final List<byte[]> repeats = new ArrayList<>();
        boolean hasShown;

        /** The first of its letters, if that has been shown without a pin. */
        long unpinnedSeq = -1;

        Waiting(Parcel parcel, Context context) {
            this.parcel = parcel;
            this.context = context;
            letters = new ArrayDeque<>(parcel.letters());
        }

        List<KeyPin> keyed() {
            return letters.stream()
                    .filter(it -> it.digest().length > 0)
                    .map(it -> KeyPin.of(parcel, it))
                    .toList();
        }
    }

    private final long pass;
    private final Storage storage;
    private final ParcelIndex parcels;
    private final KeyIndex keys;
    private final Election election;
    private final Originals originals;
    private final NoteIndex notes;
    private final List<Waiting> waiting = new ArrayList<>();
    private final Queue<Position> originalsElsewhere = new LinkedBlockingQueue<>(Storage.MAX_RECORDS);
    private volatile boolean isHeldUp;

    Lineup(long pass, Storage storage, Scratch scratch, ParcelIndex parcels, KeyIndex keys, Election election) {
        this.pass = pass;
        this.storage = storage;
        this.parcels = parcels;
        this.keys = keys;
        this.election = election;
        originals = new Originals(scratch);
        notes = new NoteIndex(scratch);
    }

    void add(Parcel parcel, Context context) throws StorageFailure {
        if (parcels.add(parcel, pass, context.isNew)) waiting.add(new Waiting(parcel, context));
    }

    /** The next few messages, or none at the source's end. It fails if all that are left wait for the hosts to have room. */
    List<Shown> next(Source source) throws StorageFailure, Malformed {
        List<Shown> shown = settle();
        while (shown.isEmpty()
                && waiting.stream().mapToInt(it -> it.parcel.size()).sum() < MAX_HELD_BYTES
                && source.step()) shown = settle();
        if (shown.isEmpty() && isHeldUp)
            throw new StorageFailure(
                    StorageFailure.Kind.OVER_QUOTA,
                    "The mail hosts have had no room to record what is shown.",
                    "Acknowledge what you have been shown.");
        return shown;
    }

    /** Any thread may call it, and it does not wait. */
    boolean mayLackOriginal() {
        return !originalsElsewhere.isEmpty();
    }

    boolean isHeldUp() {
        return isHeldUp;
    }

    /** Whether a repeat has lately been hidden for a parcel that the pass has not met. Any thread may call it. */
    boolean lacksOriginal() throws StorageFailure {
        boolean lacks = false;
        for (Position parcel; (parcel = originalsElsewhere.poll()) != null; ) lacks |= !parcels.hasMet(parcel, pass);
        return lacks;
    }

    private List<Shown> settle() throws StorageFailure {
        var asked = new HashMap<Position, Boolean>();
        Set<KeyPin> chosen = election.choose(
                waiting.stream()
                        .flatMap(it -> it.keyed().stream().map(copy -> CopyList.Named.of(copy, it.parcel, storage)))
                        .toList(),
                pass,
                other -> {
                    if (!asked.containsKey(other)) asked.put(other, parcels.isStored(other, pass));
                    return asked.getOrDefault(other, false);
                });
        Set<KeyPin> inTheWay = detachAllBut(chosen);
        if (!isHeldUp)
            asked.forEach((parcel, isStored) -> {
                if (isStored && !parcel.isInDrop()) originalsElsewhere.offer(parcel);
            });
        var shown = new ArrayList<Shown>();
        var held = new HashSet<Object>();
        for (Waiting it : waiting) {
            if (!held.contains(it.context.label)) show(it, chosen, inTheWay, shown);
            if (!it.letters.isEmpty()) held.add(it.context.label);
        }
        waiting.removeIf(it -> it.letters.isEmpty());
        return shown;
    }

    /** Returns those for whose record the hosts have no room. What follows them has to wait, since its ack might or might not mean them. */
    private Set<KeyPin> detachAllBut(Set<KeyPin> chosen) throws StorageFailure {
        var repeats = new ArrayList<KeyPin>();
        var inTheWay = new HashSet<KeyPin>();
        for (Waiting it : waiting) {
            for (KeyPin copy : it.keyed()) {
                if (keys.isAcknowledged(copy)) continue;
                boolean isDetached = originals.isDetached(copy);
                // It was shown and has lost since, so only its own ack names it.
                if (copy.seq() == it.unpinnedSeq && (isDetached || !chosen.contains(copy))) inTheWay.add(copy);
                if (isDetached || inTheWay.contains(copy)) continue;
                boolean isDecided = election.isDecided(copy, chosen.contains(copy), pass);
                if ((isDecided && chosen.contains(copy))
                        || notes.orBlank(it.parcel).covers(copy.seq())) continue;
                (isDecided ? repeats : inTheWay).add(copy);
            }
        }
        boolean areDetached = MailStore.unlessRefused(() -> {
            election.detach(repeats);
            return true;
        });
        if (!areDetached) inTheWay.addAll(repeats);
        isHeldUp = !inTheWay.isEmpty();
        return inTheWay;
    }

    private void show(Waiting it, Set<KeyPin> chosen, Set<KeyPin> inTheWay, List<Shown> shown) throws StorageFailure {
        Parcel parcel = it.parcel;
        Note note = notes.orBlank(parcel);
        OptionalLong number = parcels.numberOf(parcel.position());
        if (number.isEmpty()) { // It has been erased meanwhile.
            it.letters.clear();
            return;
        }
        String stream = parcel.label().toString();
        StoredMessage.Posting posting = it.context.posting;
        if (posting != null && posting.followsGap() && !it.hasShown) parcels.onGap(stream, pass);
        for (; !it.letters.isEmpty(); it.letters.remove()) {
            Parcel.Letter letter = it.letters.element();
            Object label = it.context.label;
            boolean isNew = it.context.isNew;
            boolean isDetached = false;
            boolean isUnpinned = false;
            if (letter.digest().length > 0) {
                KeyPin copy = KeyPin.of(parcel, letter);
                boolean wasShown = letter.seq() == it.unpinnedSeq;
                isUnpinned = inTheWay.contains(copy);
                if (isUnpinned && (wasShown || !chosen.contains(copy))) return;
                boolean isAcknowledged = keys.isAcknowledged(copy);
                if (isAcknowledged && !storage.isRemote() && letter.data().length > 0)
                    parcels.onSpent(parcel.position());
                if (wasShown || isAcknowledged) continue;
                isDetached = originals.isDetached(copy);
                if (isDetached || !(chosen.contains(copy) || note.covers(letter.seq())))
                    it.repeats.add(letter.digest());
                if (!chosen.contains(copy)) continue;
                if (isDetached) label = copy.ownLabel();
                isNew = isNew
                        && it.context.hasMetOldMail
                        && originals.chosenLike(copy, pass, true).size() == 1;
            }
            if (!isDetached && note.covers(letter.seq())) continue;
            it.hasShown = true;
            var message = new StoredMessage(
                    label,
                    letter.seq(),
                    parcel.from(),
                    letter.data(),
                    posting == null
                            ? null
                            : new StoredMessage.Posting(
                                    posting.replyTo(), !isDetached && parcels.takeGap(stream, pass)));
            long offset = letter.seq() - parcel.letters().getFirst().seq();
            shown.add(new Shown(
                    message, number.getAsLong() == 0 ? 0 : number.getAsLong() + offset, storage.isRemote() && !isNew));
            if (isUnpinned) {
                it.unpinnedSeq = letter.seq();
                return;
            }
        }
        parcels.onRead(parcel, pass, it.hasShown, it.repeats);
    }
}
