package org.hollowmere.mail.hosts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.hollowmere.mail.box.Parcel;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.drop.DropFormat;
import org.hollowmere.mail.drop.DropKey;
import org.hollowmere.mail.facts.Acks;
import org.hollowmere.mail.facts.FactStore.Finding;
import org.hollowmere.mail.facts.FactStore.Finding.Missing;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StoredLetter;
import org.hollowmere.mail.hosts.MailFormat.RecordType;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Found;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.client.Receipts;
import org.hollowmere.store.client.Slice;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Tag;

/**
 * A mailbox's letters at its hosts, by address and in the drop alike. One host's word makes a letter neither erased nor absent. Any
 * thread may use it.
 */
final class HostedLetters {
    /** After this, no host admits a letter to a drop. */
    private static final long SETTLED_MILLIS = DropFormat.LATEST_MILLIS + 20_000;

    final HostCalls hosts;
    final HostedDrop drop;
    private final HostedRecords records;

    HostedLetters(HostedRecords records, HostedDrop drop) {
        this.records = records;
        this.drop = drop;
        hosts = records.hosts;
    }

    static Position positionOf(Entry letter) {
        return DropKey.positionOf(letter.id());
    }

    /** Of any version: a letter, or what has taken its place. */
    static boolean isLetter(long version) {
        return version == 0 || version == MailFormat.KEPT;
    }

    /** By the network's clock alone, so a host that keeps a letter longer cannot show it after its successor. */
    static boolean hasExpired(Position letter, long now) {
        return letter.isInDrop() && DropFormat.expiry(letter) <= Days.of(now);
    }

    Tag box(boolean ofDrop) {
        return ofDrop ? drop.key().letters() : records.sealer.box(Section.PARCELS);
    }

    RecordId id(Position letter) {
        return id(letter, letter.isInDrop());
    }

    RecordId id(Position letter, boolean ofDrop) {
        return ofDrop ? drop.key().letter(letter) : records.sealer.id(new Name(Section.PARCELS, letter));
    }

    /** Empty for what is no letter to this drop's owner. */
    Optional<StoredLetter> open(Entry letter) throws StorageFailure {
        if (positionOf(letter).isInDrop()) return drop.read(letter);
        return Optional.of(Parcel.of(records.open(letter)).toLetter(true));
    }

    /** Offers letters that only one host has shown to the others, who may have no room. Returns those that are gone instead. */
    Map<Position, Missing> writeBack(List<Entry> letters) throws StorageFailure {
        var gone = new HashMap<Position, Missing>();
        for (boolean ofDrop : List.of(false, true)) {
            List<Entry> ofKind = letters.stream()
                    .filter(it -> positionOf(it).isInDrop() == ofDrop)
                    .toList();
            for (List<Entry> some : HostedRecords.batches(ofKind)) {
                List<Position> positions =
                        some.stream().map(HostedLetters::positionOf).toList();
                Receipts receipts = hosts.writeAlone(some, ofDrop ? drop.credential() : HostCalls.NO_CREDENTIAL);
                hosts.confirm(receipts.answered());
                // A host that could not write does not say what it holds.
                if (receipts.holdings().values().stream().flatMap(List::stream).anyMatch(Holding::isAbsent))
                    receipts = check(positions, false);
                gone.putAll(goneAmong(positions, receipts));
            }
        }
        return gone;
    }

    /** As {@link FactStore#find}. */
    Map<Position, Finding> find(List<Position> letters) throws StorageFailure {
        long now = hosts.networkTime();
        var findings = new HashMap<Position, Finding>();
        var open = new ArrayList<Position>();
        var expired = new ArrayList<Position>();
        for (Position letter : letters.subList(0, Math.min(letters.size(), Entry.MAX_BATCH)))
            (hasExpired(letter, now) ? expired : open).add(letter);
        // An erasure outlives its letter, and is all that an earlier release's ack has left.
        Map<Position, Missing> gone = expired.isEmpty() ? Map.of() : goneAmong(expired, check(expired, false));
        for (Position at : expired) findings.put(at, gone.get(at) == Missing.ERASED ? Missing.ERASED : Missing.EXPIRED);
        ask(open, false, findings);
        Position first = letters.getFirst();
        open.removeIf(it -> findings.containsKey(it)
                ? findings.get(it) != Missing.UNHEARD || (it.isInDrop() && now - 1000 * it.began() <= SETTLED_MILLIS)
                : !it.equals(first));
        ask(open, true, findings);
        if (!findings.containsKey(first)) throw StorageFailure.congested(); // A host has it, and has not given it.
        return findings;
    }

    List<Position> notOnTwo(List<Position> letters) throws StorageFailure {
        var lacking = new ArrayList<Position>();
        for (int from = 0; from < letters.size(); from += Entry.MAX_BATCH) {
            List<Position> some = letters.subList(from, Math.min(letters.size(), from + Entry.MAX_BATCH));
            Receipts receipts = check(some, false);
            for (int i = 0; i < some.size(); i++) {
                if (!receipts.where(i, it -> isLetter(it.version())).assurance().isAtLeast(Assurance.CONFIRMED))
                    lacking.add(some.get(i));
            }
        }
        return lacking;
    }

    void erase(List<Position> letters, boolean isAcknowledged) throws StorageFailure {
        records.put(letters.stream()
                .map(it -> it.isInDrop()
                        ? drop.erasure(it, isAcknowledged)
                        : records.sealer.unsealed(RecordType.TOMBSTONE, new Name(Section.PARCELS, it)))
                .toList());
    }

    /** As {@link FactStore#oldestLetter}. Unless it must be {@code ofAll}, it is two hosts' word. */
    OptionalLong oldest(boolean ofAll) throws StorageFailure {
        OptionalLong byAddress = oldestIn(box(false), ofAll);
        if (byAddress.isEmpty()) return byAddress;
        return oldestIn(box(true), ofAll).stream()
                .map(it -> Math.min(it, byAddress.getAsLong()))
                .findAny();
    }

    private OptionalLong oldestIn(Tag box, boolean ofAll) throws StorageFailure {
        long now = hosts.networkTime();
        Optional<RecordId> after = Optional.empty();
        do {
            Slice slice =
                    ofAll ? hosts.peekAtAll(box, drop.credential(), after) : hosts.peek(box, drop.credential(), after);
            if (ofAll && slice.quorum().assurance() != Assurance.ALL) return OptionalLong.empty();
            after = slice.next();
            for (Found found : slice.found()) {
                Position at = positionOf(found.entry());
                if (!isLetter(found.entry().version()) || hasExpired(at, now)) continue;
                if (!records.isOfAbandonedMove(at, now)) return OptionalLong.of(at.began());
                after = Optional.of(id(at.withNumber(-1)));
                break;
            }
        } while (after.isPresent());
        return OptionalLong.of(Long.MAX_VALUE);
    }

    private void ask(List<Position> letters, boolean ofAll, Map<Position, Finding> findings) throws StorageFailure {
        if (letters.isEmpty()) return;
        Receipts receipts = check(letters, ofAll);
        Map<Position, Missing> gone = goneAmong(letters, receipts);
        Map<Position, Entry> given =
                fetch(letters, receipts, (at, version) -> isLetter(version) && !gone.containsKey(at));
        var lone = new ArrayList<Entry>();
        for (int i = 0; i < letters.size(); i++) {
            Entry entry = given.get(letters.get(i));
            if (entry != null && receipts.whole(i).standings().size() < 2) lone.add(entry);
        }
        gone.putAll(writeBack(lone));
        long lastBreak = receipts.answered().lastBreak().orElse(0) + Acks.CLOCK_MILLIS;
        for (int i = 0; i < letters.size(); i++) {
            Position at = letters.get(i);
            Entry entry = given.get(at);
            Quorum lacking = receipts.where(i, Holding::isAbsent);
            boolean isAbsent = lacking.standings().size() == receipts.holdings().size();
            boolean isSure = ofAll && lacking.assurance() == Assurance.ALL;
            boolean mayBeLost = lastBreak >= 1000 * at.began();
            if (gone.containsKey(at)) findings.put(at, gone.get(at));
            else if (entry != null)
                findings.put(at, open(entry).<Finding>map(Finding.Stored::new).orElse(Missing.NEVER_STORED));
            else if (mayBeLost && (isSure || (ofAll && isAbsent && !at.isInDrop()))) findings.put(at, Missing.LOST);
            else if (isSure) findings.put(at, Missing.NEVER_STORED);
            else if (lacking.standings().size() > 1) findings.put(at, Missing.UNHEARD);
            else findings.remove(at);
        }
    }

    /** Two hosts must say so, or one must show the erasure or the floor. */
    private Map<Position, Missing> goneAmong(List<Position> letters, Receipts receipts) throws StorageFailure {
        var gone = new HashMap<Position, Missing>();
        var mayBeBelowFloor = new ArrayList<Position>();
        var kept = new HashSet<Position>();
        for (int i = 0; i < letters.size(); i++) {
            Position at = letters.get(i);
            if (!receipts.where(i, it -> it.version() == MailFormat.KEPT)
                    .standings()
                    .isEmpty()) kept.add(at);
            if (receipts.deleted(i).standings().size() > 1) gone.put(at, Missing.ERASED);
            else if (!at.isInDrop() && receipts.whole(i).standings().size() < 2) mayBeBelowFloor.add(at);
        }
        fetch(letters, receipts, (at, version) -> version >= 0 && !isLetter(version) && !gone.containsKey(at))
                .forEach((at, proof) -> gone.put(at, proof.isTombstone() ? Missing.ERASED : Missing.NEVER_STORED));
        for (Position at : kept) gone.remove(at, Missing.NEVER_STORED); // That outranks a void.
        mayBeBelowFloor.removeAll(gone.keySet());
        long floor = mayBeBelowFloor.isEmpty() ? 0 : records.floorOfParcels();
        for (Position at : mayBeBelowFloor) if (at.began() < floor) gone.put(at, Missing.ERASED);
        return gone;
    }

    /** Asks each host in turn for the first of those versions that it claims to have. */
    private Map<Position, Entry> fetch(List<Position> letters, Receipts receipts, BiPredicate<Position, Long> wanted) {
        var given = new HashMap<Position, Entry>();
        receipts.holdings().forEach((host, holdings) -> {
            List<RecordId> ids = IntStream.range(0, letters.size())
                    .filter(i -> !given.containsKey(letters.get(i))
                            && wanted.test(letters.get(i), holdings.get(i).version()))
                    .mapToObj(i -> holdings.get(i).id())
                    .toList();
            if (ids.isEmpty()) return;
            for (Entry entry : hosts.getFrom(host, ids, drop.credential()))
                if (wanted.test(positionOf(entry), entry.version())) given.put(positionOf(entry), entry);
        });
        return given;
    }

    private Receipts check(List<Position> letters, boolean ofAll) throws StorageFailure {
        return hosts.check(letters.stream().map(this::id).toList(), drop.credential(), ofAll);
    }
}
