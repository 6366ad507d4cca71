package org.hollowmere.mail.hosts;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.hollowmere.mail.box.Converter;
import org.hollowmere.mail.box.FactFormat;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.FactStore;
import org.hollowmere.mail.facts.LetterFeed;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StoredLetter;
import org.hollowmere.mail.hosts.MailFormat.RecordType;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Found;
import org.hollowmere.store.client.Slice;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * Has a {@link Converter} turn what earlier releases left at a mailbox's hosts into facts. Two hosts' word is enough to go on. But one of
 * those may hide a record, so it is done again once all three answer, and only then are the old records erased.
 *
 * <p>The facts take no room that is kept for reading. What the hosts refuse is known only to this run, and the next converts it again.
 */
final class HostedUpgrade {
    /** Above every epoch. Earlier releases kept their own marks there. */
    private static final long LAST_SECOND = 0xffff_ffffL;

    private static final Name OLD_RESTORED = new Name(Section.NOTES, new Position(LAST_SECOND, 0, 1));

    /** Earlier releases cannot read it, and take the mailbox offline. They would show acknowledged mail, and misread acks. */
    private static final Item STOP =
            new Item(new Name(Section.KEYS, new Position(LAST_SECOND, 0, 1)), 3, new byte[] {2});

    @FunctionalInterface
    interface Rival {
        /** Whether another router has meanwhile ended the upgrade, and may have erased some of what this one was reading. */
        boolean hasEnded() throws StorageFailure;
    }

    /** The old records, as they have been read. */
    private final class Attempt implements AutoCloseable {
        final Converter.Conversion old = converter.ofHostedRecords();
        final List<Item> marks = new ArrayList<>(List.of(STOP));
        boolean hasHeardAll = true;
        boolean isWritten = true;
        /** Null if the letters need not be met. */
        @Nullable
        LetterFeed unmet;

        void meetLetters() throws StorageFailure {
            if (unmet == null) return;

            for (List<StoredLetter> page = unmet.next(); !page.isEmpty(); page = unmet.next())
                for (StoredLetter letter : page) old.meet(letter);
        }

        @Override
        public void close() {
            if (unmet != null) unmet.close();
            old.close();
        }
    }

    private final HostedRecords records;
    private final Supplier<LetterFeed> letters;
    private final Converter converter;
    /** One whose letters could not all be fetched. It goes on from there, since a device's call may be too short for them. */
    private volatile @Nullable Attempt attempt;
    /** When the first reader went by facts, until what follows from that is written. */
    private long lastOldMail = Long.MIN_VALUE;

    private volatile boolean isClosed;

    HostedUpgrade(HostedRecords records, Supplier<LetterFeed> letters, Converter converter) {
        this.converter = converter;
        this.records = records;
        this.letters = letters;
    }

    /**
     * Returns whether every host has been heard. If all is written, it then leaves {@link Marks#UPGRADED}, and otherwise {@link Marks#UPGRADED_AT_TWO}.
     * For one thread at a time.
     *
     * @param isFirst whether neither mark exists, and this run has not converted the records yet
     * @param began as {@link Marks#UPGRADE_BEGAN} says
     * @param sink is given the facts that the hosts have no room for
     */
    boolean run(boolean isFirst, OptionalLong began, Rival rival, FactStore.Sink sink) throws StorageFailure {
        Attempt resumed = attempt;
        Attempt it = resumed != null ? resumed : begin(isFirst, began);
        attempt = it;
        it.meetLetters();
        attempt = null;
        if (isClosed) throw StorageFailure.offline(); // A closed feed ends early.

        try (it) {
            if (!it.old.isEmpty()) {
                if (rival.hasEnded()) return true;

                it.old.writeTo(items -> write(items, it, sink), lastOldMail);
            }
            if (it.isWritten) end(it);
            return it.hasHeardAll;
        }
    }

    void close() {
        isClosed = true;
        Attempt unfinished = attempt;
        if (unfinished != null) unfinished.close();
    }

    private Attempt begin(boolean isFirst, OptionalLong began) throws StorageFailure {
        if (isFirst) lastOldMail = began.isPresent() ? began.getAsLong() : records.hosts.networkTime();
        var it = new Attempt();
        try {
            for (Section section : Converter.OLD_SECTIONS)
                it.hasHeardAll = read(section, it.hasHeardAll, it.old, it.marks);
            if (it.old.isEmpty()) return it;

            putUnlessRefused(it.marks);
            if (isFirst && began.isEmpty()) {
                it.old.separateStreams(records);
                putUnlessRefused(List.of(new Item(Marks.UPGRADE_BEGAN, Marks.countdownTo(lastOldMail), new byte[0])));
            }
            // Readers left a record of each repeat that they went past in the drop, but not always among the parcels.
            if (it.old.tellsOfLetters() || records.hasParcels()) {
                it.unmet = letters.get();
                it.unmet.poll(); // It then hears the third host too.
            }
            return it;
        } catch (StorageFailure e) {
            it.close();
            throw e;
        }
    }

    /** Skips are few, and an ack could name unread mail without them, so they may use the room for reading. */
    private void write(List<Item> facts, Attempt it, FactStore.Sink sink) throws StorageFailure {
        it.isWritten = it.isWritten && records.writeIfThereIsRoom(facts);
        if (it.isWritten) return;

        putUnlessRefused(facts.stream()
                .filter(fact -> fact.name().section() == Section.SKIPS)
                .toList());
        for (Item fact : facts) sink.take(FactFormat.of(fact));
    }

    private void end(Attempt it) throws StorageFailure {
        it.marks.add(new Item(it.hasHeardAll ? Marks.UPGRADED : Marks.UPGRADED_AT_TWO, 0, new byte[0]));
        var last =
                new ArrayList<Entry>(it.marks.stream().map(records.sealer::seal).toList());
        for (Section section :
                it.hasHeardAll ? List.of(Section.NOTES, Section.KEYS, Section.OWN) : List.<Section>of()) {
            last.add(records.floor(RecordType.FLOOR, section, LAST_SECOND));
            last.add(records.floor(RecordType.FLOOR_OF_TOMBSTONES, section, LAST_SECOND));
        }
        putEntriesUnlessRefused(last);
        lastOldMail = Long.MIN_VALUE;
    }

    private void putUnlessRefused(List<Item> items) throws StorageFailure {
        putEntriesUnlessRefused(items.stream().map(records.sealer::seal).toList());
    }

    /** Mail must be readable where there is no room. The next start then does it all again. */
    private void putEntriesUnlessRefused(List<Entry> entries) throws StorageFailure {
        try {
            records.put(entries);
        } catch (StorageFailure e) {
            if (!e.isRefusal()) throw e;
        }
    }

    /** Returns whether all three hosts have answered for every page. */
    private boolean read(Section section, boolean ofAll, Converter.Conversion old, List<Item> marks)
            throws StorageFailure {
        boolean hasHeardAll = ofAll;
        Optional<RecordId> after = Optional.empty();
        do {
            Slice slice = hasHeardAll
                    ? records.hosts.scanAll(records.sealer.box(section), after)
                    : records.hosts.scan(records.sealer.box(section), after);
            hasHeardAll &= slice.quorum().assurance() == Assurance.ALL;
            for (Found found : slice.found()) {
                Item item = records.open(found.entry());
                if (item.name().position().began() < LAST_SECOND) old.take(List.of(item));
                else if (item.name().equals(OLD_RESTORED))
                    marks.add(new Item(Marks.RESTORED, item.version(), new byte[0]));
            }
            after = slice.next();
        } while (after.isPresent());
        return hasHeardAll;
    }
}
