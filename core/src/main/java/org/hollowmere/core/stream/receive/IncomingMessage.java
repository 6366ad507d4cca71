package org.hollowmere.core.stream.receive;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.hollowmere.core.stream.memory.MemoryBudget;
import org.hollowmere.core.stream.wire.Fragment;
import org.hollowmere.core.stream.wire.MessageFrame;
import org.hollowmere.core.stream.wire.Parity;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;

/** One incoming message, from its first fragment until the application acknowledges it. */
final class IncomingMessage {
    private static final byte[][] HANDED_OVER = {};

    final long firstSeen;
    final int size;
    private byte[][] fragments;

    /** Always fewer than are missing in their group, so they fit in what was reserved for those. */
    private List<Fragment> parity = List.of();

    private int missingBytes;
    private boolean reserved;
    private boolean forfeited;

    /** The part of its charge that is in the {@code OverflowMemory}. */
    int overflowed;

    /** Whether all of it is in the memory of a loan, and so has no charge. */
    final boolean borrowed;

    IncomingMessage(long firstSeen, int size, boolean borrowed) {
        this.borrowed = borrowed;
        this.firstSeen = firstSeen;
        this.size = size;
        this.fragments = new byte[Fragment.count(size)][];
        this.missingBytes = size;
    }

    boolean isReserved() {
        return reserved;
    }

    /**
     * Charges its full size, so that it can always be completed, if that much has arrived and it has not had its
     * chance.
     */
    void reserveIfPaid(int downPayment) {
        if (!forfeited && size - missingBytes >= downPayment) reserved = true;
    }

    boolean hasForfeited() {
        return forfeited;
    }

    boolean isWhole() {
        return missingBytes == 0;
    }

    boolean has(Fragment fragment) throws Malformed {
        if (fragment.frameSize() != size) throw new Malformed("a message changed its size");
        return fragments[fragment.index()] != null;
    }

    void add(Fragment fragment) {
        put(fragment);
        if (!parity.isEmpty()) repair(groupOf(fragment));
    }

    /** Its sender relies on none of it, so it is ignored unless the whole message has its memory. */
    void addParity(Fragment fragment) throws Malformed {
        if (fragment.frameSize() != size) throw new Malformed("a message changed its size");
        if (isWhole() || !(reserved || borrowed)) return;
        if (parity.stream().anyMatch(kept -> kept.index() == fragment.index())) return;
        if (parity.isEmpty()) parity = new ArrayList<>();
        parity.add(fragment);
        repair(groupOf(fragment));
    }

    private int groupOf(Fragment fragment) {
        return (fragment.index() - (fragment.isParity() ? fragments.length : 0)) % Parity.groups(fragments.length);
    }

    private void repair(int group) {
        var missing = new ArrayList<Integer>();
        for (int i = group; i < fragments.length; i += Parity.groups(fragments.length))
            if (fragments[i] == null) missing.add(i);
        List<Fragment> rows =
                parity.stream().filter(kept -> groupOf(kept) == group).toList();
        if (rows.isEmpty() || rows.size() < missing.size()) return;
        byte[][] found = Parity.decode(fragments, missing, rows);
        for (int i = 0; i < found.length; i++) {
            int index = missing.get(i);
            put(new Fragment(0, size, index, Arrays.copyOf(found[i], Fragment.length(size, index))));
        }
        parity.removeIf(kept -> groupOf(kept) == group);
    }

    private void put(Fragment fragment) {
        assert fragments[fragment.index()] == null;
        fragments[fragment.index()] = fragment.bytes();
        missingBytes -= fragment.bytes().length;
        assert missingBytes >= 0;
    }

    /** The bytes that it counts against the destination's memory budget. */
    int charge() {
        if (borrowed) return 0;
        if (reserved || isWhole()) return MemoryBudget.costOf(size);
        return MemoryBudget.costOf(Math.min(size, size - missingBytes + Integer.BYTES * fragments.length));
    }

    /** From now on it is charged only for the fragments received. Returns the number of bytes freed. */
    int giveUpReservation() {
        int before = charge();
        forfeited |= reserved;
        reserved = false;
        if (!borrowed) parity = List.of();
        return before - charge();
    }

    MessageFrame frame() throws Malformed {
        if (fragments.length == 1) return MessageFrame.read(fragments[0]);
        var whole = new WireWriter(size);
        for (byte[] fragment : fragments) whole.bytes(fragment);
        return MessageFrame.read(whole.toBytes());
    }

    void onHandedOver() {
        fragments = HANDED_OVER;
        parity = List.of();
    }
}
