package org.hollowmere.mail.hosts;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Receipt;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.box.Continuity;
import org.hollowmere.mail.box.Converter;
import org.hollowmere.mail.box.FactFormat;
import org.hollowmere.mail.box.MailStorage;
import org.hollowmere.mail.box.Parcel;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.box.Turns;
import org.hollowmere.mail.drop.Heading;
import org.hollowmere.mail.facts.Fact;
import org.hollowmere.mail.facts.LetterFeed;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.Series;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StoredLetter;
import org.hollowmere.mail.hosts.MailFormat.RecordType;
import org.hollowmere.node.Deadline;
import org.hollowmere.store.client.Receipts;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.rpc.RpcTransport;

/** One run of a mailbox at a group of hosts. */
public final class HostedMail implements MailStorage {
    private static final long FACTS_BEHIND_SECONDS = Duration.ofDays(32).toSeconds();
    private static final long LONGEST_WRITE_MILLIS = 60_000;

    private final HostCalls hosts;
    private final HostedRecords records;
    private final HostedDrop drop;
    private final HostedUpgrade upgrade;
    private final HostedFacts facts;
    private final HostedLetters letters;
    private final Runnable hangUp;
    private final Set<HostedFeed> feeds = new CopyOnWriteArraySet<>();

    /** The parcels that are on their way. Its lock keeps a new feed from missing one. */
    private final Set<Position> unsettled = new HashSet<>();

    private final Turns findingEpoch = new Turns();
    private volatile long newestEpoch = -1;

    /**
     * It calls nobody yet.
     *
     * @param onAnswered is told before anything is first confirmed, and again whenever a host has been replaced
     */
    public HostedMail(
            RpcTransport network,
            Runnable hangUp,
            Seed keys,
            Token token,
            Converter converter,
            Consumer<Token> onAnswered) {
        this.hangUp = hangUp;
        hosts = new HostCalls(network, token, onAnswered);
        records = new HostedRecords(hosts, new MailFormat.Sealer(keys, token));
        drop = new HostedDrop(hosts, network.address(), keys, token);
        upgrade = new HostedUpgrade(records, this::letters, converter);
        facts = new HostedFacts(records, () -> feeds.forEach(HostedFeed::onMoveEnded), upgrade);
        letters = new HostedLetters(records, drop);
    }

    /** For a move, which must end before anything else is asked. */
    public HostedRecords records() {
        return records;
    }

    @Override
    public Receipt receipt() {
        return Receipt.STORED;
    }

    @Override
    public boolean isRemote() {
        return true;
    }

    @Override
    public Continuity continuity() {
        long restored = facts.restoredAt();
        return restored > hosts.unbrokenSince()
                ? new Continuity(restored, true, restored)
                : Continuity.ofHosts(hosts.unbrokenSince());
    }

    @Override
    public long quotaBytes() {
        return drop.quotaBytes();
    }

    @Override
    public Optional<HostedDrop> drop() {
        return Optional.of(drop);
    }

    @Override
    public void probe() throws StorageFailure {
        hosts.probe();
    }

    @Override
    public long timeOr(long guess) throws StorageFailure {
        return hosts.networkTime();
    }

    @Override
    public boolean isCongested() {
        return hosts.isCongested();
    }

    @Override
    public long newestEpoch() throws StorageFailure {
        if (newestEpoch >= 0) return newestEpoch;
        try (var _ = findingEpoch.take()) {
            if (newestEpoch < 0) newestEpoch = records.newestEpoch();
            return newestEpoch;
        }
    }

    /** It takes all its time, since the line may only be slow. A {@link #probe} tells whether the hosts are there. */
    @Override
    public Map<Position, StorageFailure> append(
            List<Parcel> parcels, List<Fact.Label> labels, Map<Position, Deadline> deadlines, long networkTime)
            throws StorageFailure {
        synchronized (unsettled) {
            unsettled.addAll(deadlines.keySet());
            for (HostedFeed feed : feeds) deadlines.keySet().forEach(feed::onWriting);
        }
        var confirmed = new ArrayList<Parcel>();
        try {
            Map<Position, StorageFailure> failures = write(parcels, labels, deadlines, networkTime);
            parcels.stream().filter(it -> !failures.containsKey(it.position())).forEach(confirmed::add);
            return failures;
        } finally {
            synchronized (unsettled) {
                unsettled.removeAll(deadlines.keySet());
                var failed = new HashSet<>(deadlines.keySet());
                confirmed.forEach(it -> failed.remove(it.position()));
                for (HostedFeed feed : feeds) {
                    confirmed.forEach(feed::onConfirmed);
                    failed.forEach(feed::onFailed);
                }
            }
        }
    }

    @Override
    public List<Position> notOnTwo(List<Position> positions) throws StorageFailure {
        return letters.notOnTwo(positions);
    }

    @Override
    public boolean list(boolean ofAll, Sink sink) throws StorageFailure {
        return facts.listAll(ofAll, sink);
    }

    @Override
    public boolean hasUnheardHost() {
        return hosts.hasUnheardHost();
    }

    @Override
    public long prepare(long ballot, Sink sink) throws StorageFailure {
        return facts.prepare(ballot, sink);
    }

    @Override
    public long listedBallot() {
        return facts.listedBallot();
    }

    @Override
    public long write(List<Fact> some) throws StorageFailure {
        return facts.write(some);
    }

    @Override
    public LetterFeed letters() {
        drop.doubtRegistration();
        var feed = new HostedFeed(letters, facts, feeds::remove);
        synchronized (unsettled) {
            unsettled.forEach(feed::onWriting);
            feeds.add(feed);
        }
        return feed;
    }

    @Override
    public Map<Position, Finding> find(List<Position> positions) throws StorageFailure {
        return letters.find(positions);
    }

    @Override
    public void erase(List<Position> positions) throws StorageFailure {
        letters.erase(positions, true);
    }

    @Override
    public void erasePicks(List<Position> positions) throws StorageFailure {
        records.erase(positions.stream().map(it -> new Name(Section.PICKS, it)).toList());
    }

    @Override
    public boolean takeTurnToCompactLabels() {
        return facts.labels.takeTurn();
    }

    @Override
    public void compactLabels(Predicate<Fact.Label> isAcknowledged) throws StorageFailure {
        facts.labels.run(isAcknowledged);
    }

    @Override
    public Optional<Series> seriesOf(StoredLetter letter) {
        return Heading.of(letter.header(), letter.from()).series();
    }

    @Override
    public boolean withdraws(byte[] header, Address from) {
        return Heading.of(header, from).series().filter(it -> it.failed() > 0).isPresent();
    }

    @Override
    public void discard(List<Position> positions) throws StorageFailure {
        letters.erase(positions, false);
    }

    @Override
    public OptionalLong oldestLetter() throws StorageFailure {
        return letters.oldest(true);
    }

    /** What keeps a letter from being shown again goes only after the letter's own floor is confirmed. */
    @Override
    public void raiseFloor(long began) throws StorageFailure {
        records.put(List.of(records.floor(RecordType.FLOOR, Section.PARCELS, began)));
        var floors = new ArrayList<Entry>();
        floors.add(records.floor(RecordType.FLOOR_OF_TOMBSTONES, Section.PARCELS, began));
        for (Section section : FactFormat.SECTIONS) {
            boolean isBrief = section == Section.ACKS || section == Section.LABELS;
            long behind = isBrief ? HostedFacts.ACKS_BEHIND_SECONDS : FACTS_BEHIND_SECONDS;
            floors.add(records.floor(RecordType.FLOOR, section, began - behind));
            if (section == Section.PICKS
                    || section == Section.DONE
                    || (section == Section.LABELS && facts.labels.hasTombstones()))
                floors.add(records.floor(RecordType.FLOOR_OF_TOMBSTONES, section, began - behind));
        }
        records.put(floors);
    }

    /** Only a look at the letters after a page was listed shows that none of its records is about new mail. */
    @Override
    public void forgetKeys() throws StorageFailure {
        for (Section section : List.of(Section.PICKS, Section.DONE)) {
            records.forEachPage(section, items -> {
                if (letters.oldest(false).orElse(0) == Long.MAX_VALUE)
                    records.erase(items.stream().map(Item::name).toList());
            });
        }
    }

    @Override
    public void close() {
        upgrade.close();
        feeds.forEach(HostedFeed::close);
        hosts.close();
        hangUp.run();
    }

    private Map<Position, StorageFailure> write(
            List<Parcel> parcels, List<Fact.Label> labels, Map<Position, Deadline> deadlines, long networkTime)
            throws StorageFailure {
        var credential = new WireWriter();
        long limit = 0;
        for (var deadline : deadlines.entrySet()) {
            long left = Math.min(deadline.getValue().millisLeft(), LONGEST_WRITE_MILLIS);
            MailFormat.writeDeadline(credential, deadline.getKey(), networkTime + left);
            limit = Math.max(limit, left);
        }
        var entries = new ArrayList<Entry>();
        var ends = new ArrayList<>(List.of(0));
        for (Parcel parcel : parcels) {
            for (Fact.Label label : labels)
                if (label.letter().equals(parcel.position())) entries.add(facts.seal(label, networkTime / 1000));
            entries.add(records.sealer.seal(parcel.toItem()));
            ends.add(entries.size());
        }
        long startedAt = Platform.current().nanoTime();
        Receipts receipts = hosts.write(entries, credential.toBytes(), Duration.ofMillis(limit));
        if (receipts.holdings().values().stream().flatMap(List::stream).anyMatch(Holding::isDeleted))
            receipts = hosts.writeToAll(entries, credential.toBytes(), Duration.ofMillis(limit));
        var failures = new HashMap<Position, StorageFailure>();
        for (int i = 0; i < parcels.size(); i++) {
            Position at = parcels.get(i).position();
            try {
                confirmStored(
                        entries.subList(ends.get(i), ends.get(i + 1)), receipts.between(ends.get(i), ends.get(i + 1)));
            } catch (StorageFailure e) {
                boolean isLate = e.kind() == StorageFailure.Kind.UNAVAILABLE
                        && Futures.hasPassed(Duration.ofMillis(limit), startedAt);
                failures.put(at, isLate ? StorageFailure.late() : e);
            }
            if (Objects.requireNonNull(deadlines.get(at)).hasPassed()) failures.putIfAbsent(at, StorageFailure.late());
        }
        facts.onWritten(
                labels.stream().filter(it -> !failures.containsKey(it.letter())).toList());
        return failures;
    }

    /** A host that calls new mail deleted, as one does below a floor, has not stored it. */
    private void confirmStored(List<Entry> entries, Receipts receipts) throws StorageFailure {
        hosts.confirm(new Receipts(receipts.took(entries), receipts.holdings()).whole(entries.size() - 1));
    }
}
