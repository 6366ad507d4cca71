package org.hollowmere.core.stream;

import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;

/** One incoming message, from its first piece until the application acknowledges it. */
final class Assembly {
    private static final byte[][] HANDED_OVER = {};

    final long firstSeen;
    final int size;
    private byte[][] pieces;
    private int missingBytes;
    private boolean reserved;

    /** One that is {@code reserved} is charged for all of itself at once, so that it can always be finished. */
    Assembly(long firstSeen, int size, boolean reserved) {
        this.firstSeen = firstSeen;
        this.size = size;
        this.reserved = reserved;
        this.pieces = new byte[Piece.count(size)][];
        this.missingBytes = size;
    }

    boolean isReserved() {
        return reserved;
    }

    boolean isWhole() {
        return missingBytes == 0;
    }

    boolean has(Piece piece) throws Malformed {
        if (piece.frameSize() != size) throw new Malformed("a message changed its size");
        return pieces[piece.index()] != null;
    }

    void add(Piece piece) {
        pieces[piece.index()] = piece.bytes();
        missingBytes -= piece.bytes().length;
    }

    /** What it takes of the destination's memory. */
    int charge() {
        if (reserved || isWhole()) return Memory.costOf(size);
        return Memory.costOf(Math.min(size, size - missingBytes + Integer.BYTES * pieces.length));
    }

    /** From now on it is charged only for the pieces that have come. Says how much less that is. */
    int giveUpReservation() {
        int before = charge();
        reserved = false;
        return before - charge();
    }

    Frame frame() throws Malformed {
        if (pieces.length == 1) return Frame.read(pieces[0]);
        var whole = new WireWriter(size);
        for (byte[] piece : pieces) whole.bytes(piece);
        return Frame.read(whole.toBytes());
    }

    void onHandedOver() {
        pieces = HANDED_OVER;
    }
}
