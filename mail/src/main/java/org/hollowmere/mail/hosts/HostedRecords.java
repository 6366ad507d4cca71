package org.hollowmere.mail.hosts;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.hollowmere.mail.box.Records;
import org.hollowmere.mail.box.Storage;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Acks;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.hosts.MailFormat.RecordType;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Found;
import org.hollowmere.store.client.Index;
import org.hollowmere.store.client.Receipts;
import org.hollowmere.store.client.Slice;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Tag;

/** A mailbox's records, sealed, on a group of hosts. Nothing counts until two hosts that serve have said so. Any thread may use it. */
public final class HostedRecords implements Records {
    final HostCalls hosts;
    final MailFormat.Sealer sealer;

    HostedRecords(HostCalls hosts, MailFormat.Sealer sealer) {
        this.hosts = hosts;
        this.sealer = sealer;
    }

    /** It has whatever any host that answers has shown. */
    @Override
    public Storage.Page list(Section section, Position after) throws StorageFailure {
        var items = new ArrayList<Item>();
        Optional<RecordId> from = Optional.of(sealer.id(new Name(section, after)));
        while (items.isEmpty() && from.isPresent()) {
            Slice slice = hosts.scan(sealer.box(section), from);
            for (Found found : slice.found()) items.add(open(found.entry()));
            from = slice.next();
        }
        return new Storage.Page(items, from.isPresent());
    }

    @Override
    public void write(List<Item> items) throws StorageFailure {
        put(items.stream().map(sealer::seal).toList());
    }

    @Override
    public boolean writeIfThereIsRoom(List<Item> items) throws StorageFailure {
        try {
            for (List<Entry> some : batches(items.stream().map(sealer::seal).toList()))
                hosts.confirm(hosts.writeAlone(some, MailFormat.canWait()).took(some));
            return true;
        } catch (StorageFailure e) {
            if (!e.isRefusal()) throw e;
            return false;
        }
    }

    @Override
    public void erase(List<Name> names) throws StorageFailure {
        put(names.stream().map(it -> sealer.unsealed(RecordType.TOMBSTONE, it)).toList());
    }

    Entry floor(RecordType type, Section section, long began) {
        return sealer.unsealed(type, new Name(section, new Position(Math.max(0, began), 0, 0)));
    }

    /** Of the parcels. Only an epoch that has not surely passed can matter, so this mostly lists nothing. */
    long newestEpoch() throws StorageFailure {
        Tag box = sealer.box(Section.PARCELS);
        for (long newest = 0, past = hosts.surelyPast(); ; ) {
            RecordId from = sealer.id(new Name(Section.PARCELS, new Position(Math.max(past / 1000, newest + 1), 0, 0)));
            Index index = hosts.peekAtNames(box, from);
            if (index.versions().isEmpty()) return newest;
            long named = MailFormat.positionOf(index.versions().lastKey()).began();
            if (named <= newest || 1000 * named > past + Acks.CLOCK_MILLIS) {
                // A host can invent names, so it must show a parcel that no clock's error explains.
                List<Found> shown = hosts.peek(box, HostCalls.NO_CREDENTIAL, Optional.of(from))
                        .found();
                if (shown.isEmpty()) return newest;
                named = HostedLetters.positionOf(shown.getLast().entry()).began();
            } else if (index.next().isEmpty()) {
                return named;
            }
            newest = named;
        }
    }

    boolean hasParcels() throws StorageFailure {
        Slice first = hosts.peekAtAll(sealer.box(Section.PARCELS), HostCalls.NO_CREDENTIAL, Optional.empty());
        return !first.found().isEmpty() || first.next().isPresent();
    }

    /** Every parcel that began before this second is erased. */
    long floorOfParcels() throws StorageFailure {
        RecordId end = sealer.id(new Name(Section.PARCELS, MailFormat.BALLOT.position()));
        return hosts.peek(sealer.box(Section.PARCELS), HostCalls.NO_CREDENTIAL, Optional.of(end))
                .floor()
                .map(found -> found.entry().version())
                .orElse(0L);
    }

    /** Whether two hosts say that they have it, or one shows it. */
    boolean has(Name name) throws StorageFailure {
        return shows(sealer.id(name));
    }

    /** Those that any host says it has. */
    List<Name> heldAmong(List<Name> names) throws StorageFailure {
        Receipts receipts = hosts.check(names.stream().map(sealer::id).toList(), HostCalls.NO_CREDENTIAL, true);
        return IntStream.range(0, names.size())
                .filter(i -> !receipts.whole(i).standings().isEmpty())
                .mapToObj(names::get)
                .toList();
    }

    boolean twoHoldEach(List<Name> names) throws StorageFailure {
        Receipts receipts = hosts.check(names.stream().map(sealer::id).toList(), HostCalls.NO_CREDENTIAL, true);
        return IntStream.range(0, names.size())
                .allMatch(i -> receipts.whole(i).standings().size() > 1);
    }

    /** No host has its move's mark, or will take one. */
    boolean isOfAbandonedMove(Position letter, long now) throws StorageFailure {
        if (!letter.isMoved() || !Marks.isTooLateToEnd(letter, now)) return false;

        Receipts receipts = hosts.check(List.of(sealer.id(Marks.endOfMove(letter))), HostCalls.NO_CREDENTIAL, true);
        return receipts.where(0, Holding::isAbsent).assurance() == Assurance.ALL;
    }

    boolean isRevoked() throws StorageFailure {
        return shows(Revocation.idFor(sealer.tenant()));
    }

    /** It fails unless two hosts answer. */
    private boolean shows(RecordId id) throws StorageFailure {
        Receipts receipts = hosts.check(List.of(id), HostCalls.NO_CREDENTIAL, false);
        int claims = receipts.whole(0).standings().size();
        return claims > 1 || (claims == 1 && hosts.getHighest(id).isPresent());
    }

    /** Returns the ids of those that some host calls erased. */
    Set<RecordId> put(List<Entry> entries) throws StorageFailure {
        var erased = new HashSet<RecordId>();
        for (List<Entry> some : batches(entries)) {
            Receipts receipts = hosts.write(some);
            hosts.confirm(receipts.took(some));
            for (int i = 0; i < some.size(); i++)
                if (!receipts.deleted(i).standings().isEmpty())
                    erased.add(some.get(i).id());
        }
        return erased;
    }

    Item open(Entry entry) throws StorageFailure {
        return StorageFailure.unlessMalformed(() -> sealer.open(MailFormat.sectionOf(entry), entry));
    }

    /** Each fits a request, with room for a ballot. */
    static List<List<Entry>> batches(List<Entry> entries) {
        var batches = new ArrayList<List<Entry>>();
        int bytes = 0;
        for (Entry entry : entries) {
            bytes += entry.bytes().length;
            if (batches.isEmpty()
                    || bytes > Storage.MAX_BYTES
                    || batches.getLast().size() == Entry.MAX_BATCH - 1) {
                batches.add(new ArrayList<>());
                bytes = entry.bytes().length;
            }
            batches.getLast().add(entry);
        }
        return batches;
    }
}
