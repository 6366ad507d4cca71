package org.hollowmere.core.tunnel.cell;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.flow.ReplayWindow;
import org.hollowmere.core.wire.Bytes;

/**
 * The key that a tunnel's owner shares with one hop, and the operations of both sides on it.
 *
 * <p>Outward, cells are {@link Onion}s. Inward, the hop that originates a cell or notice seals it, and every hop then
 * masks it (XORs it with a keystream) under a fresh sequence number, so that even a replayed or modified one comes out
 * looking random.
 */
public final class HopCipher {
    /** What overtakes a transfer's cell while the longest link resends it several times. */
    private static final int LEAST_REPLAY_WINDOW = 2_048;

    private static final int NUMBER = 4;
    private static final int STEP = Crypto.TAG + NUMBER;
    public static final int OUTWARD_OVERHEAD = Onion.HOPS * STEP;
    /** Where the endpoint finds the payload of an outward cell. */
    public static final int OUTWARD_PAYLOAD_AT = (Onion.HOPS - 1) * STEP;
    /**
     * Inward, each hop appends its number and drops as many bytes from the front, so the payload starts after those.
     */
    public static final int INWARD_PAYLOAD_AT = Onion.HOPS * NUMBER;

    public static final int INWARD_OVERHEAD = INWARD_PAYLOAD_AT + Crypto.TAG;
    private static final long MASK_DOMAIN = 2L << 32;
    private static final long SEAL_DOMAIN = 3L << 32;

    private final Crypto crypto;
    private final byte[] key;
    /** Numbers start at a secret point, so that they differ from hop to hop. */
    private final int firstNumber;

    private final ReplayWindow seen;
    private int nextNumber;

    public HopCipher(Crypto crypto, byte[] buildKey, byte[] ephemeralSecret, RateClass rateClass) {
        this.crypto = crypto;
        key = crypto.hmac(buildKey, Bytes.ascii("hop key"), ephemeralSecret);
        firstNumber = Bytes.i32(crypto.hmac(key, Bytes.ascii("first number")), 0) >>> 2;
        seen = new ReplayWindow(Math.max(8 * rateClass.window, LEAST_REPLAY_WINDOW));
        nextNumber = firstNumber;
    }

    /** The owner's next layer for this hop. */
    public Onion.Layer outwardLayer() {
        byte[] number = new byte[NUMBER];
        Bytes.putI32(number, 0, nextNumber);
        return new Onion.Layer(key, nextNumber++, new byte[0], number);
    }

    /** Opens an outward cell in place, unless it was changed or has been seen before. */
    public boolean peel(byte[] cell, int at, int length) {
        int number = Bytes.i32(cell, at + length - NUMBER);
        return isNew(number) && crypto.open(key, number, cell, at, 0, length - STEP) && markSeen(number);
    }

    /** Turns a peeled cell into the next hop's. */
    public void passOutward(byte[] peeled, int at, int length, byte[] next, int nextAt) {
        Onion.fill(crypto, key, Bytes.i32(peeled, at + length - NUMBER), next, nextAt, STEP);
        System.arraycopy(peeled, at, next, nextAt + STEP, length - STEP);
    }

    /** Seals and masks in place {@code length} bytes that hold a payload at {@link #INWARD_PAYLOAD_AT}. */
    public void startInward(byte[] buffer, int at, int length) {
        crypto.seal(key, SEAL_DOMAIN | nextNumber, buffer, at + INWARD_PAYLOAD_AT, 0, length - INWARD_OVERHEAD);
        passInward(buffer, at, length, buffer, at);
    }

    public void passInward(byte[] from, int at, int length, byte[] next, int nextAt) {
        System.arraycopy(from, at + NUMBER, next, nextAt, length - NUMBER);
        crypto.xorKeystream(key, MASK_DOMAIN | nextNumber, next, nextAt, length - NUMBER);
        Bytes.putI32(next, nextAt + length - NUMBER, nextNumber++);
    }

    /** The owner undoes {@link #passInward} in place, but for the bytes pushed off the front. Returns the number. */
    public int unmask(byte[] buffer, int at, int length) {
        int number = Bytes.i32(buffer, at + length - NUMBER);
        crypto.xorKeystream(key, MASK_DOMAIN | Integer.toUnsignedLong(number), buffer, at, length - NUMBER);
        System.arraycopy(buffer, at, buffer, at + NUMBER, length - NUMBER);
        return number;
    }

    /** The owner opens, in place and only once, what this hop started. */
    public boolean openInward(int number, byte[] buffer, int at, int length) {
        return isNew(number)
                && crypto.open(key, SEAL_DOMAIN | number, buffer, at + INWARD_PAYLOAD_AT, 0, length - INWARD_OVERHEAD)
                && markSeen(number);
    }

    /**
     * Overwrites the key with its hash rather than zeros, so that a cell encrypted afterwards by mistake stays secret.
     */
    public void erase() {
        System.arraycopy(crypto.hash(key), 0, key, 0, key.length);
    }

    private boolean isNew(int number) {
        return number >= firstNumber && seen.isNew(number - firstNumber);
    }

    private boolean markSeen(int number) {
        seen.add(number - firstNumber);
        return true;
    }
}
