package org.hollowmere.mail.hosts;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.box.Parcel;
import org.hollowmere.mail.box.Records;
import org.hollowmere.mail.box.Storage;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Fact;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.Rows;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.store.wire.Suite;

/**
 * What files have brought to a mailbox's hosts. They keep a fingerprint of each such message for ever, and how far each of a file's
 * writers had come. So no copy of a file brings a message again, even one that an upgrade has converted under other positions.
 */
final class MovedMail implements AutoCloseable {
    private static final int FINGERPRINT_BYTES = 16;

    private static final int RECORD_BYTES = Fact.MAX_ENTRIES * FINGERPRINT_BYTES;
    // The versions of the records.
    private static final long FINGERPRINTS = 0;
    private static final long REACHES = 1;

    // An earlier release told them apart by their epochs. A file still has its reaches under the second.
    private static final long EPOCH_OF_FINGERPRINTS = 1;
    private static final long EPOCH_OF_REACHES = Storage.REACHES;
    private static final long EPOCH_OF_TAKEN_BACK = 3;

    // The first field of a row.
    private static final long FINGERPRINT = 0;
    private static final long STREAM = 1;
    private static final long MOVING = 2;

    private final Rows rows;

    /** For each writer, the count up to which a file that has moved has had its parcels. Those that it lacked were acknowledged. */
    private final Map<Long, Long> reaches = new HashMap<>();

    /** For each writer, the count of its last parcel that this move has met. */
    private final Map<Long, Long> met = new HashMap<>();

    private WireWriter unwritten = new WireWriter();
    private long copies;
    private boolean hasHadMove;

    /** How many moves an earlier release has taken back. That is a part of each fingerprint, and voids theirs. */
    private long takenBack;

    MovedMail(Rows rows) {
        this.rows = rows;
    }

    /** From some of the records that a file keeps for itself. */
    static Item reaches(List<Item> ofFile, Position at) {
        var list = new WireWriter();
        for (Item item : ofFile) {
            Position reach = item.name().position();
            if (reach.began() == EPOCH_OF_REACHES) list.i64(reach.writer()).i64(item.version());
        }
        return new Item(new Name(Section.MOVED, at), REACHES, list.toBytes());
    }

    void load(Records hosts, List<Position> abandoned) throws StorageFailure {
        var ended = new HashSet<Position>();
        hosts.forEachPage(
                Section.MARKS, items -> items.forEach(it -> ended.add(it.name().position())));
        ended.removeIf(it -> !it.isMoved() || abandoned.contains(it));
        hasHadMove = !ended.isEmpty();
        hosts.forEachPage(Section.MOVED, items -> {
            for (Item item : items) {
                Position at = item.name().position();
                if (!at.isMoved()) loadOld(item);
                else if (ended.contains(at.withNumber(0))) load(item.version(), item.body());
            }
        });
    }

    /** How far this move has come in its file. The file keeps it, so a second try knows it whatever a host hides. */
    byte[] extent() {
        var list = new WireWriter();
        met.forEach((writer, count) -> list.i64(writer).i64(count));
        return list.toBytes();
    }

    /** Takes the {@link #extent} of an earlier try that has ended. */
    void addExtent(byte[] extent) {
        load(REACHES, extent);
    }

    boolean hasHadMove() {
        return hasHadMove;
    }

    /** The parcel without the messages that have moved before, unless all have. It may be asked once for each. */
    Optional<Parcel> without(Parcel parcel) {
        met.merge(parcel.position().writer(), parcel.position().count(), Math::max);
        if (parcel.position().count() <= reaches.getOrDefault(parcel.position().writer(), 0L)) return Optional.empty();
        int moved = 0;
        for (int i = 0; i < parcel.letters().size(); i++) {
            Parcel.Letter letter = parcel.letters().get(i);
            long[] row = rowOf(ByteBuffer.wrap(fingerprint(parcel, letter)), 0);
            List<Rows.Row> found = rows.between(row, new long[] {row[0], row[1], row[2], Long.MAX_VALUE}, 1);
            if (!found.isEmpty()) {
                rows.remove(
                        found.getFirst().fields()); // An early release could store two that are alike in everything.
                moved = i + 1; // Those before it had moved too, or been acknowledged.
            } else if (parcel.isUndated() && parcel.hasReadersLabel() && letter.data().length > 0) {
                break; // A reader may use a label again, so this may be another stream.
            }
        }
        parcel.letters().subList(0, moved).clear();
        return Optional.of(parcel).filter(it -> !it.letters().isEmpty());
    }

    /** Notes the stream's newest parcel of this move, and returns the one before it, or the start. */
    Position follow(long stream, Position parcel) {
        List<Rows.Row> last = rows.between(new long[] {STREAM, stream}, new long[] {STREAM, stream, Long.MAX_VALUE}, 1);
        last.forEach(it -> rows.remove(it.fields()));
        rows.add(new long[] {STREAM, stream}, parcel.count());
        return last.isEmpty()
                ? Position.START
                : parcel.withCount(last.getFirst().stamp());
    }

    void onMoving(Parcel parcel) {
        for (Parcel.Letter letter : parcel.letters()) unwritten.bytes(fingerprint(parcel, letter));
        rows.add(movingRowOf(parcel), 0);
    }

    /** Whether this move brings that parcel's last message. */
    boolean isMoving(Parcel parcel) {
        long[] row = movingRowOf(parcel);
        return !rows.between(row, new long[] {row[0], row[1], row[2], Long.MAX_VALUE}, 1)
                .isEmpty();
    }

    /** Of what has been moving since the last call. */
    List<Item> takeFingerprints(Supplier<Position> next) {
        byte[] all = unwritten.toBytes();
        unwritten = new WireWriter();
        var records = new ArrayList<Item>();
        for (int from = 0; from < all.length; from += RECORD_BYTES) {
            byte[] some = Arrays.copyOfRange(all, from, Math.min(all.length, from + RECORD_BYTES));
            records.add(new Item(new Name(Section.MOVED, next.get()), FINGERPRINTS, some));
        }
        return records;
    }

    @Override
    public void close() {
        rows.close();
    }

    /** An empty record ended a move. */
    private void loadOld(Item item) {
        Position at = item.name().position();
        hasHadMove |= at.began() == EPOCH_OF_REACHES || (item.body().length == 0 && item.version() == 0);
        if (at.began() == EPOCH_OF_TAKEN_BACK) takenBack = Math.max(takenBack, at.count());
        else load(at.began() == EPOCH_OF_FINGERPRINTS ? FINGERPRINTS : REACHES, item.body());
    }

    private void load(long kind, byte[] list) {
        for (var in = ByteBuffer.wrap(list); in.remaining() >= FINGERPRINT_BYTES; ) {
            if (kind == REACHES) reaches.merge(in.getLong(), in.getLong(), Math::max);
            else rows.add(rowOf(in, ++copies), 0);
        }
    }

    private long[] movingRowOf(Parcel parcel) {
        var last = ByteBuffer.wrap(fingerprint(parcel, parcel.letters().getLast()));
        return new long[] {MOVING, last.getLong(), last.getLong()};
    }

    private static long[] rowOf(ByteBuffer fingerprint, long copy) {
        return new long[] {FINGERPRINT, fingerprint.getLong(), fingerprint.getLong(), copy};
    }

    private byte[] fingerprint(Parcel parcel, Parcel.Letter letter) {
        byte[] header = new WireWriter()
                .blob(parcel.label().toString().getBytes(StandardCharsets.UTF_8))
                .bytes(parcel.from().reveal())
                .i64(parcel.storedAt())
                .i64(letter.seq() ^ (takenBack << 48))
                .toBytes();
        return Arrays.copyOf(Suite.hash("mail moved", header, letter.data()), FINGERPRINT_BYTES);
    }
}
