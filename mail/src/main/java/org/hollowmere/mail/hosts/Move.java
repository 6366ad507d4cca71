package org.hollowmere.mail.hosts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.hollowmere.mail.box.FactFormat;
import org.hollowmere.mail.box.FileMail;
import org.hollowmere.mail.box.MailStorage;
import org.hollowmere.mail.box.Parcel;
import org.hollowmere.mail.box.Storage;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Fact;
import org.hollowmere.mail.facts.Ledger;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.Rows;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StoredLetter;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Refusal;
import org.slf4j.LoggerFactory;

/**
 * Moves a mail file to a mailbox's hosts, while the mailbox is offline. Every record that it uploads has the move's position, and readers
 * ignore those until the move's mark exists. So a move that fails shows nobody anything. The file notes how far each try has come.
 */
public final class Move {
    /** From then on the file is only ever moved again: nothing is read from it or added to it. */
    @FunctionalInterface
    public interface Freezer {
        void freeze() throws StorageFailure;
    }

    /** What tries that have not ended may have left at the hosts. */
    public enum Leftovers {
        NONE,
        /** This file may be a copy of one whose move is still going on. */
        RECENT,
        DUE
    }

    /** The version of a try's record in the file. */
    private enum Stage {
        BEGUN,
        /** Its upload is whole, and its mark may exist. The record says how far the upload went. */
        FROZEN,
        /** Its letters are being erased, so it has brought nothing, even if its mark turns up. */
        ABANDONED,
        ERASED
    }

    private final Storage file;
    private final MailStorage mail;
    private final HostedRecords hosts;
    private final Supplier<Rows> newRows;
    private final Map<Position, Stage> tries = new LinkedHashMap<>();
    private boolean hasEnded;

    public Move(FileMail from, HostedMail to, Supplier<Rows> newRows) {
        this.newRows = newRows;
        file = from.file();
        mail = from;
        hosts = to.records();
    }

    /**
     * It can be repeated, wherever it was cut short. Returns why the hosts have refused the mail, of which they then show no more than
     * before. Otherwise the file can be deleted.
     */
    public Optional<StorageFailure> run(Freezer freezer) throws StorageFailure {
        var uploaded = new HashMap<Position, byte[]>();
        for (Item item : triesIn(file)) {
            tries.put(item.name().position(), stageOf(item));
            uploaded.put(item.name().position(), item.body());
        }
        var brought = new ArrayList<byte[]>();
        for (Position earlier : List.copyOf(tries.keySet())) {
            Stage stage = tries.get(earlier);
            if (stage == Stage.FROZEN) {
                freezer.freeze();
                // This file may be a copy of a frozen one, and have had mail since, so it is moved again in any case.
                if (isUnbrokenSince(earlier) && end(earlier)) {
                    hasEnded = true;
                    brought.add(uploaded.get(earlier));
                    continue;
                }
            }
            // This file may be a copy that was made during a move which has ended since.
            if (stage != Stage.ERASED && (stage != Stage.BEGUN || !hosts.has(Marks.endOfMove(earlier))))
                abandon(earlier);
        }
        if (hosts.isRevoked()) return Optional.of(HostCalls.failure(Refusal.Reason.NOT_ALLOWED));
        long began = Math.max(hosts.hosts.networkTime() / 1000, hosts.newestEpoch() + 1);
        Position move = Position.ofMove(began, Platform.current().random().nextLong());
        note(move, Stage.BEGUN);
        byte[] extent;
        long parcels;
        try (var known = new MovedMail(newRows.get());
                Rows facts = newRows.get()) {
            known.load(
                    hosts,
                    tries.keySet().stream()
                            .filter(it -> tries.get(it) == Stage.ERASED)
                            .toList());
            brought.forEach(known::addExtent);
            parcels = upload(move, known, facts);
            eraseTwins(known);
            extent = known.extent();
        } catch (StorageFailure e) {
            if (!e.isRefusal()) throw e;
            tryToAbandon(move);
            return Optional.of(e);
        }
        note(move, Stage.FROZEN, extent);
        freezer.freeze();
        // A host's fast clock can date an old break days ahead, and the frozen file cannot wait so long.
        if (!((isUnbrokenSince(move) || areHeld(move, parcels)) && end(move))) throw StorageFailure.congested();
        return Optional.empty();
    }

    /** It calls no host. */
    public static Leftovers leftoversOf(FileMail mail, long now) throws StorageFailure {
        List<Item> open = triesIn(mail.file()).stream().filter(Move::isCutShort).toList();
        if (open.isEmpty()) return Leftovers.NONE;
        return open.stream().anyMatch(it -> Marks.isTooLateToEnd(it.name().position(), now))
                ? Leftovers.DUE
                : Leftovers.RECENT;
    }

    /** For a file that stays in use. It erases an upload only if all three hosts say that its move has not ended, and cannot. */
    public void eraseLeftovers() throws StorageFailure {
        for (Item item : triesIn(file)) {
            Position move = item.name().position();
            if (isCutShort(item) && hosts.isOfAbandonedMove(move, hosts.hosts.networkTime())) abandon(move);
        }
    }

    private static List<Item> triesIn(Storage file) throws StorageFailure {
        var all = new ArrayList<Item>();
        file.forEachPage(Section.MARKS, all::addAll);
        return all;
    }

    private static Stage stageOf(Item aTry) {
        return Stage.values()[Math.clamp(aTry.version(), 0, 3)];
    }

    private static boolean isCutShort(Item aTry) {
        return stageOf(aTry) == Stage.BEGUN || stageOf(aTry) == Stage.ABANDONED;
    }

    /** Whether an earlier try has ended, so that the mailbox has its hosts even if this one is refused. */
    public boolean hasEnded() {
        return hasEnded;
    }

    /** False if it has not ended, and the hosts may have lost its letters. */
    private boolean isUnbrokenSince(Position move) throws StorageFailure {
        hosts.hosts.probe();
        return hosts.hosts.unbrokenSince() < 1000 * move.began() || hosts.has(Marks.endOfMove(move));
    }

    private boolean areHeld(Position move, long parcels) throws StorageFailure {
        for (long last = 0; last < parcels; last += Entry.MAX_BATCH)
            if (!hosts.twoHoldEach(parcelsOf(move, last + 1, Math.min(parcels, last + Entry.MAX_BATCH)))) return false;
        return true;
    }

    /** False if it is too old. */
    private boolean end(Position move) throws StorageFailure {
        try {
            hosts.write(List.of(new Item(Marks.endOfMove(move), 0, new byte[0])));
            return true;
        } catch (StorageFailure e) {
            if (e.kind() != StorageFailure.Kind.LATE) throw e;
            return false;
        }
    }

    /** Returns how many parcels it has written. */
    private long upload(Position move, MovedMail known, Rows rows) throws StorageFailure {
        var numbers = new AtomicLong();
        Supplier<Position> next = () -> move.withNumber(numbers.incrementAndGet());
        var ledger = new Ledger(mail, rows, true, Platform.current().random(), _ -> {});
        ledger.list(false);
        var parcels = new AtomicLong();
        file.forEachPage(Section.PARCELS, items -> {
            var records = new ArrayList<Item>();
            for (Item item : items) {
                Parcel whole = Parcel.of(item);
                StoredLetter letter = whole.toLetter(false);
                List<Fact> derived = ledger.meet(letter);
                Parcel parcel = known.without(whole).orElse(null);
                if (parcel == null) continue;
                // A host that hid their ack would have them shown again, as messages with no text.
                Set<Long> emptied = ledger.emptiedIn(letter);
                parcel.letters().removeIf(it -> emptied.contains(it.seq()));
                if (parcel.letters().isEmpty()) continue;
                Position at = move.withNumber(parcels.incrementAndGet());
                Position previous = known.follow(letter.stream(), at);
                // No parcel has the last number, so readers find the same gap at the hosts.
                if (mail.mayLackLetters() && ledger.lacksPredecessor(letter)) previous = move.withNumber(-1);
                records.add(parcel.at(at).after(previous).toItem());
                for (Fact fact : derived) records.add(FactFormat.toItem(about(at, fact), next));
                known.onMoving(parcel);
            }
            hosts.write(records);
            hosts.write(known.takeFingerprints(next));
        });
        for (Section section : List.of(Section.LABELS, Section.ACKS, Section.DONE)) {
            file.forEachPage(section, items -> {
                var records = new ArrayList<Item>();
                for (Item item : items) records.add(FactFormat.toItem(about(move, FactFormat.of(item)), next));
                hosts.write(records);
            });
        }
        // A torn copy may lack mail that is unread.
        if (!mail.continuity().restored())
            file.forEachPage(Section.OWN, items -> hosts.write(List.of(MovedMail.reaches(items, next.get()))));
        // The reader of a file that has moved before may have acknowledged whatever else this one has.
        if (mail.continuity().isNews() || (known.hasHadMove() && parcels.get() > 0))
            hosts.write(List.of(new Item(Marks.RESTORED, hosts.hosts.networkTime(), new byte[0])));
        return parcels.get();
    }

    /** An earlier release's move showed each parcel at once, and wrote its fingerprints later. One that was cut short has left twins. */
    private void eraseTwins(MovedMail known) throws StorageFailure {
        hosts.forEachPage(Section.PARCELS, items -> {
            var twins = new ArrayList<Name>();
            for (Item item : items) {
                if (item.name().position().isMoved() || !HostedLetters.isLetter(item.version())) continue;
                if (known.isMoving(Parcel.of(item))) twins.add(item.name());
            }
            hosts.erase(twins);
        });
    }

    private static Fact about(Position letter, Fact fact) {
        return switch (fact) {
            case Fact.Pick it -> new Fact.Pick(letter, it.stream(), it.ballot(), it.count(), it.copies());
            case Fact.Skip it -> new Fact.Skip(letter, it.stream(), it.ranges());
            case Fact.Label it -> new Fact.Label(letter, it.label(), it.stream(), it.last(), it.at());
            default -> fact;
        };
    }

    private void tryToAbandon(Position move) {
        try {
            abandon(move);
        } catch (StorageFailure e) {
            LoggerFactory.getLogger("mail")
                    .warn("Mail that could not move uses the token's quota for two days. {}", e.getMessage());
        }
    }

    /** The newest letters go first, so that what is left has no gap, and is found again. */
    private void abandon(Position move) throws StorageFailure {
        note(move, Stage.ABANDONED);
        var held = new ArrayList<Name>();
        for (long last = 0; last == 0 || held.contains(parcelOf(move, last)); last += Entry.MAX_BATCH)
            held.addAll(hosts.heldAmong(parcelsOf(move, last + 1, last + Entry.MAX_BATCH)));
        hosts.erase(held.reversed());
        hosts.forEachPage(
                Section.MOVED,
                items -> hosts.erase(items.stream()
                        .map(Item::name)
                        .filter(it -> it.position().withNumber(0).equals(move))
                        .toList()));
        note(move, Stage.ERASED);
    }

    private static List<Name> parcelsOf(Position move, long first, long last) {
        return LongStream.rangeClosed(first, last)
                .mapToObj(number -> parcelOf(move, number))
                .toList();
    }

    private static Name parcelOf(Position move, long number) {
        return new Name(Section.PARCELS, move.withNumber(number));
    }

    private void note(Position move, Stage stage) throws StorageFailure {
        note(move, stage, new byte[0]);
    }

    private void note(Position move, Stage stage, byte[] extent) throws StorageFailure {
        file.write(List.of(new Item(Marks.endOfMove(move), stage.ordinal(), extent)));
        tries.put(move, stage);
    }
}
