package org.hollowmere.mail.box;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import org.hollowmere.core.stream.Receipt;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Page;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Fact;
import org.hollowmere.mail.facts.Key;
import org.hollowmere.mail.facts.LetterFeed;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StoredLetter;
import org.hollowmere.node.Deadline;
import org.hollowmere.store.platform.Platform;
import org.jspecify.annotations.Nullable;

/** One run of a mailbox whose letters and facts are in a file. Nobody else uses the file, so it never has news. */
public final class FileMail implements MailStorage {
    /** Its version is the floor. */
    private static final Name FLOOR = new Name(Section.OWN, Position.START.withCount(2));

    /** A label is needed for so long after its last use. */
    private static final long LABEL_MILLIS = Duration.ofDays(9).toMillis();

    /** Each takes far more in the index than a short one does in the file. */
    private final int messagesPerPage = Platform.current().bound("messages in a page", 4096, 1);

    private final Storage file;
    private final Converter converter;
    private final long factsWriter = Platform.current().random().nextLong();
    private final AtomicLong facts = new AtomicLong();
    private final Turns listing = new Turns();
    private boolean hasListed;
    private volatile long raisedFloor;

    /** The first and the last of this run's parcels, or the start. */
    private volatile Position firstOwn = Position.START;

    private volatile Position lastOwn = Position.START;

    public FileMail(Storage file, Converter converter) {
        this.file = file;
        this.converter = converter;
    }

    public Storage file() {
        return file;
    }

    @Override
    public Receipt receipt() {
        return Receipt.HELD;
    }

    @Override
    public boolean isRemote() {
        return false;
    }

    @Override
    public Continuity continuity() {
        return file.continuity();
    }

    @Override
    public boolean mayLackLetters() {
        return file.mayLackParcels();
    }

    @Override
    public long quotaBytes() {
        return file.quotaBytes();
    }

    @Override
    public long newestEpoch() {
        return file.newestEpoch();
    }

    @Override
    public void beginEpoch(long began) throws StorageFailure {
        file.beginEpoch(began);
    }

    @Override
    public boolean hasRoomForIndex() throws StorageFailure {
        return file.hasRoomForIndex();
    }

    @Override
    public boolean hasFailed() {
        return file.hasFailed();
    }

    /** For one batch at a time. It takes all of them or none. */
    @Override
    public Map<Position, StorageFailure> append(
            List<Parcel> parcels, List<Fact.Label> labels, Map<Position, Deadline> deadlines, long networkTime)
            throws StorageFailure {
        if (firstOwn.equals(Position.START)) firstOwn = parcels.getFirst().position();
        var beside = new ArrayList<>(items(labels));
        for (Fact.Label label : labels) beside.add(textOf(label));
        file.append(parcels.stream().map(Parcel::toItem).toList(), beside, deadlines.values(), networkTime);
        lastOwn = parcels.getLast().position();
        return Map.of();
    }

    @Override
    public boolean hasUnconfirmed() {
        return file.hasUnconfirmed();
    }

    @Override
    public void retractUnconfirmed() throws StorageFailure {
        file.retractUnconfirmed();
    }

    /** What this run has met in a file is there until it erases that itself. */
    @Override
    public List<Position> notOnTwo(List<Position> letters) {
        return List.of();
    }

    @Override
    public boolean list(boolean ofAll, Sink sink) throws StorageFailure {
        try (var _ = listing.take()) {
            if (hasListed) return true;
            converter.convertRecords(file, sink);
            Optional<Item> floor = file.get(FLOOR);
            // An earlier release stored parcels below its floor, and so does a spool after the clock has gone back.
            if (floor.isPresent())
                sink.take(new Fact.Floor(
                        Math.min(floor.get().version(), oldestLetter().orElseThrow())));
            for (Section section : FactFormat.SECTIONS) {
                file.forEachPage(section, items -> {
                    for (Item item : items) sink.take(FactFormat.of(item));
                });
            }
            hasListed = true;
            return true;
        }
    }

    @Override
    public long prepare(long ballot, Sink sink) {
        return ballot;
    }

    @Override
    public long write(List<Fact> some) throws StorageFailure {
        assert raisedFloor <= file.newestEpoch() : "the floor has passed the epoch that dates new facts";
        file.write(items(some));
        return 0;
    }

    @Override
    public LetterFeed letters() {
        return new Feed();
    }

    /** Only acks and salvage take a parcel out of a file. */
    @Override
    public Map<Position, Finding> find(List<Position> letters) throws StorageFailure {
        Item item = file.get(new Name(Section.PARCELS, letters.getFirst())).orElse(null);
        Finding missing = mayLackLetters() ? Finding.Missing.LOST : Finding.Missing.ERASED;
        return Map.of(letters.getFirst(), item == null ? missing : new Finding.Stored(letterOf(item)));
    }

    @Override
    public void erase(List<Position> letters) throws StorageFailure {
        var names = new ArrayList<Name>();
        for (Position letter : letters) {
            var text = new Name(Section.LABELS, letter);
            if (file.get(text).isPresent()) names.add(text);
            names.add(new Name(Section.PARCELS, letter));
        }
        file.erase(names);
    }

    @Override
    public void eraseText(Map<Position, LongPredicate> messages) throws StorageFailure {
        var changed = new ArrayList<Item>();
        for (var it : messages.entrySet()) {
            Item whole = file.get(new Name(Section.PARCELS, it.getKey())).orElse(null);
            if (whole == null) continue;
            Item left = Parcel.of(whole).withoutDataOf(it.getValue()).toItem();
            if (!Arrays.equals(left.body(), whole.body())) changed.add(left);
        }
        file.write(changed);
    }

    @Override
    public void discard(List<Position> letters) {
        throw new IllegalStateException("a file has no drop");
    }

    @Override
    public OptionalLong oldestLetter() throws StorageFailure {
        List<Item> first = file.list(Section.PARCELS, Position.START).items();
        return OptionalLong.of(
                first.isEmpty()
                        ? Long.MAX_VALUE
                        : first.getFirst().name().position().began());
    }

    /** A file has no drop and no other reader, so its facts can go as soon as no stored or later parcel needs them. */
    @Override
    public void raiseFloor(long began) throws StorageFailure {
        file.write(List.of(new Item(FLOOR, began, new byte[0])));
        raisedFloor = began;
        for (Section section : FactFormat.SECTIONS) {
            file.forEachPage(section, items -> {
                var old = new ArrayList<Name>();
                for (Item item : items) if (neededUntil(item) < 1000 * began) old.add(item.name());
                if (!old.isEmpty()) file.erase(old);
            });
        }
    }

    /** The whole file is deleted. */
    @Override
    public void forgetKeys() {}

    @Override
    public void close() {
        file.close();
    }

    /** A file is not sealed, so it has a label's text only in this record, which goes with its parcel. */
    public static Item textOf(Fact.Label label) {
        return new Item(
                new Name(Section.LABELS, label.letter()),
                0,
                FactFormat.toItem(label, label::letter).body());
    }

    private static long neededUntil(Item item) throws StorageFailure {
        return switch (FactFormat.of(item)) {
            case Fact.Done done -> done.keys().stream().mapToLong(Key::until).reduce(0, Math::max);
            case Fact.Label label -> label.at() + LABEL_MILLIS;
            default -> 1000 * item.name().position().began();
        };
    }

    /** They are dated by the newest epoch, so no floor passes them before all that they tell of. */
    private List<Item> items(List<? extends Fact> some) {
        return some.stream()
                .map(it -> it instanceof Fact.Label label ? label.withoutText() : it)
                .map(it -> FactFormat.toItem(
                        it, () -> new Position(file.newestEpoch(), factsWriter, facts.incrementAndGet())))
                .toList();
    }

    private static StoredLetter letterOf(Item item) throws StorageFailure {
        return Parcel.of(item).toLetter(false);
    }

    /** Earlier runs' parcels, and then this one's. That is their order, unless the clock went back while the file was being checked. */
    private final class Feed implements LetterFeed {
        private @Nullable Position afterOthers = Position.START;
        private Position afterOwn = Position.START;

        private final Queue<StoredLetter> listed = new ArrayDeque<>();

        @Override
        public List<StoredLetter> next() throws StorageFailure {
            if (listed.isEmpty()) listed.addAll(list());
            var page = new ArrayList<StoredLetter>();
            for (int messages = 0;
                    messages < messagesPerPage && !listed.isEmpty();
                    messages += page.getLast().messages().size()) page.add(listed.remove());
            return page;
        }

        private List<StoredLetter> list() throws StorageFailure {
            var letters = new ArrayList<StoredLetter>();
            while (letters.isEmpty() && afterOthers != null) {
                Page page = file.list(Section.PARCELS, afterOthers);
                for (Item item : page.items()) if (!isOwn(item)) letters.add(letterOf(item));
                Item last = page.more() ? page.items().getLast() : null;
                afterOthers = last == null ? null : last.name().position();
                if (last != null && isOwn(last))
                    afterOthers = last.name().position().withCount(Long.MAX_VALUE);
            }
            for (Position end = lastOwn; letters.isEmpty() && afterOwn.compareTo(end) < 0; ) {
                if (afterOwn.equals(Position.START)) afterOwn = firstOwn.withCount(0);
                Page page = file.list(Section.PARCELS, afterOwn);
                List<Item> items = page.items().stream()
                        .filter(it -> it.name().position().compareTo(end) <= 0)
                        .toList();
                for (Item item : items) if (isOwn(item)) letters.add(letterOf(item));
                boolean isCut = page.more() && items.size() == page.items().size();
                afterOwn = isCut ? items.getLast().name().position() : end;
            }
            return letters;
        }

        private boolean isOwn(Item parcel) {
            return !firstOwn.equals(Position.START) && parcel.name().position().writer() == firstOwn.writer();
        }

        @Override
        public void poll() {}

        @Override
        public void follow(Runnable onNews) {}

        @Override
        public void close() {}
    }
}
