package org.hollowmere.core.stream;

import java.util.BitSet;
import java.util.TreeMap;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/**
 * Puts pieces together and gives out each message once, in order. A message takes its whole size from the moment of its
 * first piece, so that one that was begun can always be finished, until the application acknowledges it.
 */
final class Inbox {
    private static final int MAX_BYTES = Memory.STREAM_BYTES + Memory.costOf(Frame.MAX_SIZE);
    private static final int SMALL_FRAME = 64 << 10;
    private static final byte[] HANDED_OVER = {};

    enum Fate {
        NEW,
        KNOWN,
        NO_ROOM
    }

    private static final class Entry {
        final long firstSeen;
        final int size;
        final BitSet missing;
        byte[] frame;

        Entry(long firstSeen, int size) {
            this.firstSeen = firstSeen;
            this.size = size;
            this.frame = new byte[size];
            this.missing = new BitSet(Piece.count(size));
            missing.set(0, Piece.count(size));
        }
    }

    private final Memory memory;
    private final TreeMap<Long, Entry> entries = new TreeMap<>();
    private long handedOver;
    private long receipts;
    private int bytes;

    Inbox(Memory memory) {
        this.memory = memory;
    }

    long handedOver() {
        return handedOver;
    }

    long receipts() {
        return receipts;
    }

    Fate add(Piece piece, long now) throws Malformed {
        if (piece.seq() < handedOver) return Fate.KNOWN;
        Entry entry = entries.get(piece.seq());
        if (entry == null) {
            if (!hasRoomFor(piece)) return Fate.NO_ROOM;
            entry = new Entry(now, piece.frameSize());
            entries.put(piece.seq(), entry);
            hold(Memory.costOf(entry.size));
        }
        if (piece.frameSize() != entry.size) throw new Malformed("a message changed its size");
        if (!entry.missing.get(piece.index())) return Fate.KNOWN;
        entry.missing.clear(piece.index());
        System.arraycopy(piece.bytes(), 0, entry.frame, piece.index() * Piece.MAX_BYTES, piece.bytes().length);
        return Fate.NEW;
    }

    /** The next message, if it is whole. It stays the next until {@link #onHandedOver}. */
    @Nullable
    Frame next() throws Malformed {
        Entry entry = entries.get(handedOver);
        return entry == null || !entry.missing.isEmpty() ? null : Frame.read(entry.frame);
    }

    void onHandedOver() {
        Entry entry = entries.get(handedOver++);
        if (entry != null) entry.frame = HANDED_OVER;
    }

    /** Takes the application's word for the messages up to {@code seq}, and says whether that is news. */
    boolean acknowledge(long seq) {
        long before = receipts;
        for (; receipts <= seq && receipts < handedOver; receipts++) {
            hold(-Memory.costOf(entries.pollFirstEntry().getValue().size));
        }
        return receipts > before;
    }

    /** When the sender is sure to have failed the oldest message here, and with it the stream. */
    long hopelessAt() {
        if (entries.isEmpty()) return Timers.NEVER;
        return entries.firstEntry().getValue().firstSeen + Stream.OUTCOME_WITHIN_MILLIS;
    }

    void clear() {
        entries.clear();
        hold(-bytes);
    }

    private boolean hasRoomFor(Piece piece) {
        if (piece.seq() >= receipts + Memory.STREAM_MESSAGES) return false;
        if (bytes + Memory.costOf(piece.frameSize()) > MAX_BYTES) return false;
        if (piece.seq() > handedOver) return memory.isBelow(Memory.AMPLE);
        if (Piece.count(piece.frameSize()) == 1) return memory.isBelow(Memory.BRIM);
        return memory.isBelow(piece.frameSize() <= SMALL_FRAME ? Memory.FULL : Memory.TIGHT);
    }

    private void hold(int more) {
        bytes += more;
        memory.add(more);
    }
}
