package org.hollowmere.mail.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.hollowmere.mail.facts.Rows;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;

/**
 * Rows that last for one run of a mailbox, or one connection. They are a B+ tree whose inner nodes are a map on the heap. The leaves that
 * were last used are there too, and the others in a {@link ScratchSpace}. If that fails the rows may be wrong, so every later use fails too.
 */
public final class Scratch implements Rows {
    static final int CACHE_BYTES = 2 << 20;

    /** It has a page, or a slot, or both if the two are the same. */
    private static final class Leaf {
        @Nullable
        SortedPage page;

        ScratchSpace.@Nullable Slot slot;
    }

    private final ScratchSpace space;
    /** By the least key that each may have. */
    private final NavigableMap<byte[], Leaf> leaves = new TreeMap<>(Arrays::compareUnsigned);
    /** Those with a page, the least recently used first. */
    private final SequencedSet<Leaf> cached = new LinkedHashSet<>();

    private volatile @Nullable String failure;

    public Scratch() {
        this(ScratchSpace.temporary());
    }

    Scratch(ScratchSpace space) {
        this.space = space;
    }

    /** Of an index that cannot be kept. */
    public static StorageFailure failure(@Nullable String why) {
        return new StorageFailure(
                StorageFailure.Kind.DISK_FULL,
                "Cannot keep a mailbox's index: " + why + ".",
                "Acknowledge what you have been shown, or free some space on the router's disk.");
    }

    @Override
    public boolean hasFailed() {
        return failure != null;
    }

    @Override
    public boolean isShortOfRoom() {
        return space.isShort();
    }

    @Override
    public synchronized boolean add(long[] fields, long stamp) {
        requireSound();
        byte[] key = bytes(fields);
        byte[] value = bytes(new long[] {stamp});
        if (key.length + value.length > SortedPage.MAX_ENTRY_BYTES)
            throw new IllegalArgumentException("a row is too long");
        if (leaves.isEmpty()) addLeaf(new byte[0], new SortedPage());

        while (true) {
            Leaf leaf = leaves.floorEntry(key).getValue();
            SortedPage page = pageOf(leaf);
            int found = page.find(key);
            if (found >= 0) return false;

            freeSlot(leaf);
            if (page.insert(-found - 1, key, value)) return true;

            // Rows often come in their order, and would leave each page half empty.
            SortedPage later = -found - 1 == page.size() ? new SortedPage() : page.split();
            addLeaf(later.size() == 0 ? key : later.key(0), later);
        }
    }

    @Override
    public synchronized void remove(long[] fields) {
        requireSound();
        byte[] key = bytes(fields);
        Map.Entry<byte[], Leaf> at = leaves.floorEntry(key);
        if (at == null) return;

        SortedPage page = pageOf(at.getValue());
        int found = page.find(key);
        if (found < 0) return;

        freeSlot(at.getValue());
        page.remove(found);
        Map.Entry<byte[], Leaf> before = page.isSparse() ? leaves.lowerEntry(at.getKey()) : null;
        if (before == null || !(page.size() == 0 || pageOf(before.getValue()).absorb(page))) return;

        if (page.size() > 0) freeSlot(before.getValue());
        cached.remove(leaves.remove(at.getKey()));
    }

    @Override
    public synchronized List<Row> between(long[] from, long[] to, int limit) {
        requireSound();
        byte[] first = bytes(from);
        byte[] end = bytes(to);
        var rows = new ArrayList<Row>();
        for (Map.Entry<byte[], Leaf> at = leaves.floorEntry(first);
                at != null && rows.size() < limit && Arrays.compareUnsigned(at.getKey(), end) < 0;
                at = leaves.higherEntry(at.getKey())) {
            SortedPage page = pageOf(at.getValue());
            int found = page.find(first);
            for (int i = found < 0 ? -found - 1 : found; i < page.size(); i++) {
                if (rows.size() == limit || page.compare(i, end) >= 0) return rows;

                rows.add(new Row(fields(page.key(i)), fields(page.value(i))[0]));
            }
        }
        return rows;
    }

    @Override
    public synchronized void close() {
        failure = "the mailbox has been closed";
        leaves.values().forEach(this::freeSlot);
        leaves.clear();
        cached.clear();
    }

    private void requireSound() {
        String why = failure;
        if (why != null) throw new Failed(failure(why));
    }

    private void addLeaf(byte[] least, SortedPage page) {
        var leaf = new Leaf();
        leaf.page = page;
        leaves.put(least, leaf);
        var _ = pageOf(leaf);
    }

    private SortedPage pageOf(Leaf leaf) {
        try {
            if (leaf.page == null) leaf.page = new SortedPage(space.read(Objects.requireNonNull(leaf.slot)));
            SortedPage page = leaf.page;
            cached.addLast(leaf);
            if (cached.size() > CACHE_BYTES / ScratchSpace.SLOT_BYTES) {
                Leaf idlest = cached.removeFirst();
                if (idlest.slot == null)
                    idlest.slot =
                            space.write(Objects.requireNonNull(idlest.page).bytes());
                idlest.page = null;
            }
            return page;
        } catch (IOException e) {
            failure = Problem.describe(e);
            throw new Failed(failure(failure));
        }
    }

    private void freeSlot(Leaf leaf) {
        if (leaf.slot != null) space.free(leaf.slot);
        leaf.slot = null;
    }

    /** They sort as the numbers do: each is a byte for its sign and length, and then its significant bytes. */
    private static byte[] bytes(long[] fields) {
        var out = ByteBuffer.allocate(fields.length * (Long.BYTES + 1));
        for (long field : fields) {
            int length = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(field < 0 ? ~field : field), Byte.SIZE);
            out.put((byte) (field < 0 ? Long.BYTES - length : Long.BYTES + 1 + length));
            for (int i = length - 1; i >= 0; i--) out.put((byte) (field >> (Byte.SIZE * i)));
        }
        return Arrays.copyOf(out.array(), out.position());
    }

    private static long[] fields(byte[] bytes) {
        LongStream.Builder fields = LongStream.builder();
        for (var in = ByteBuffer.wrap(bytes); in.hasRemaining(); ) {
            int head = in.get();
            long field = head <= Long.BYTES ? -1 : 0;
            for (int left = field < 0 ? Long.BYTES - head : head - Long.BYTES - 1; left > 0; left--)
                field = (field << Byte.SIZE) | Byte.toUnsignedInt(in.get());
            fields.add(field);
        }
        return fields.build().toArray();
    }
}
