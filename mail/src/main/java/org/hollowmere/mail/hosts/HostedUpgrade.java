package org.hollowmere.mail.hosts;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.hollowmere.mail.box.Converter;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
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

/**
 * Has a {@link Converter} turn what earlier releases left at a mailbox's hosts into facts. Two hosts' word is enough to go on. But one of
 * those may hide a record, so it is done again once all three answer, and only then are the old records erased.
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

    private final HostedRecords records;
    private final Supplier<LetterFeed> letters;
    private final Converter converter;

    HostedUpgrade(HostedRecords records, Supplier<LetterFeed> letters, Converter converter) {
        this.converter = converter;
        this.records = records;
        this.letters = letters;
    }

    /**
     * Returns whether every host has been heard. It then leaves {@link Marks#UPGRADED}, and otherwise {@link Marks#UPGRADED_AT_TWO}.
     *
     * @param isFirst whether no reader has yet gone by facts
     */
    boolean run(boolean isFirst, Rival rival) throws StorageFailure {
        long lastOldMail = isFirst ? records.hosts.networkTime() : Long.MIN_VALUE;
        var marks = new ArrayList<>(List.of(STOP));
        boolean hasHeardAll = true;
        try (var old = converter.ofHostedRecords()) {
            for (Section section : Converter.OLD_SECTIONS) hasHeardAll = read(section, hasHeardAll, old, marks);
            if (!old.isEmpty()) {
                putUnlessRefused(List.of(records.sealer.seal(STOP)));
                if (isFirst) old.separateStreams(records);
                meetLetters(old);
                if (rival.hasEnded()) return true;
                old.writeTo(records::write, lastOldMail);
            }
        }
        marks.add(new Item(hasHeardAll ? Marks.UPGRADED : Marks.UPGRADED_AT_TWO, 0, new byte[0]));
        var last = new ArrayList<Entry>(marks.stream().map(records.sealer::seal).toList());
        for (Section section : hasHeardAll ? List.of(Section.NOTES, Section.KEYS, Section.OWN) : List.<Section>of()) {
            last.add(records.floor(RecordType.FLOOR, section, LAST_SECOND));
            last.add(records.floor(RecordType.FLOOR_OF_TOMBSTONES, section, LAST_SECOND));
        }
        putUnlessRefused(last);
        return hasHeardAll;
    }

    /** Mail must be readable where there is no room. The next start then does it all again. */
    private void putUnlessRefused(List<Entry> entries) throws StorageFailure {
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

    private void meetLetters(Converter.Conversion old) throws StorageFailure {
        try (LetterFeed feed = letters.get()) {
            feed.poll(); // It then hears the third host too.
            for (List<StoredLetter> page = feed.next(); !page.isEmpty(); page = feed.next())
                for (StoredLetter letter : page) old.meet(letter);
        }
    }
}
