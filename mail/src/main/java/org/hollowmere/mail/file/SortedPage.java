package org.hollowmere.mail.file;

import static org.hollowmere.mail.file.ScratchSpace.PAGE_BYTES;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A leaf of a B+ tree: entries in the order of their keys. Each is the lengths of its key and its value, and then those. Zeros follow. */
final class SortedPage {
    /** So that one half of a split has room for any entry. */
    static final int MAX_ENTRY_BYTES = PAGE_BYTES / 2 - 8;

    private static final int HEAD = 3;

    private final byte[] bytes;
    /** Where each entry begins, and then where the last ends. */
    private int[] starts = new int[16];

    private int size;

    SortedPage() {
        this(new byte[PAGE_BYTES]);
    }

    /** From {@link #bytes}. */
    SortedPage(byte[] bytes) {
        this.bytes = bytes;
        for (int at = 0; at + HEAD <= bytes.length && keyLengthAt(at) > 0; starts[++size] = at) {
            at += HEAD + keyLengthAt(at) + bytes[at + 2];
            makeRoomForAStart();
        }
    }

    byte[] bytes() {
        return bytes;
    }

    int size() {
        return size;
    }

    /** As {@link Arrays#binarySearch}. */
    int find(byte[] key) {
        int low = 0;
        for (int high = size - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            int order = compare(middle, key);
            if (order == 0) return middle;

            if (order < 0) low = middle + 1;
            else high = middle - 1;
        }
        return -low - 1;
    }

    int compare(int index, byte[] key) {
        return Arrays.compareUnsigned(bytes, starts[index] + HEAD, endOfKey(index), key, 0, key.length);
    }

    byte[] key(int index) {
        return Arrays.copyOfRange(bytes, starts[index] + HEAD, endOfKey(index));
    }

    byte[] value(int index) {
        return Arrays.copyOfRange(bytes, endOfKey(index), starts[index + 1]);
    }

    /** False if it has no room. */
    boolean insert(int index, byte[] key, byte[] value) {
        assert key.length > 0 && value.length <= Byte.MAX_VALUE && key.length + value.length <= MAX_ENTRY_BYTES;
        int length = HEAD + key.length + value.length;
        if (starts[size] + length > bytes.length) return false;

        int at = starts[index];
        System.arraycopy(bytes, at, bytes, at + length, starts[size] - at);
        ByteBuffer.wrap(bytes, at, length)
                .putShort((short) key.length)
                .put((byte) value.length)
                .put(key)
                .put(value);
        makeRoomForAStart();
        for (int i = ++size; i > index; i--) starts[i] = starts[i - 1] + length;
        return true;
    }

    void remove(int index) {
        int end = starts[size];
        int length = starts[index + 1] - starts[index];
        System.arraycopy(bytes, starts[index + 1], bytes, starts[index], end - starts[index + 1]);
        Arrays.fill(bytes, end - length, end, (byte) 0);
        for (int i = index + 1; i < size; i++) starts[i] = starts[i + 1] - length;
        size--;
    }

    /** Gives up the later half of its entries, of which it has at least two. */
    SortedPage split() {
        assert size > 1;
        int first = 1;
        while (first < size - 1 && starts[first] < starts[size] / 2) first++;
        var later = new byte[PAGE_BYTES];
        System.arraycopy(bytes, starts[first], later, 0, starts[size] - starts[first]);
        Arrays.fill(bytes, starts[first], starts[size], (byte) 0);
        size = first;
        return new SortedPage(later);
    }

    /** Adds the entries of the page that follows it, unless that would leave it more than three quarters full. */
    boolean absorb(SortedPage next) {
        if (starts[size] + next.starts[next.size] > PAGE_BYTES * 3 / 4) return false;

        for (int i = 0; i < next.size; i++) insert(size, next.key(i), next.value(i));
        return true;
    }

    boolean isSparse() {
        return starts[size] < PAGE_BYTES / 4;
    }

    private int endOfKey(int index) {
        return starts[index] + HEAD + keyLengthAt(starts[index]);
    }

    private int keyLengthAt(int at) {
        return bytes[at] << Byte.SIZE | Byte.toUnsignedInt(bytes[at + 1]);
    }

    private void makeRoomForAStart() {
        if (size + 2 > starts.length) starts = Arrays.copyOf(starts, 2 * starts.length);
    }
}
