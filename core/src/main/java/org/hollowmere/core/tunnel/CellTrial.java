package org.hollowmere.core.tunnel;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * The rival cell formats of journal/cell-sizes.md, for one commit. {@code -Dcells.parcels=128,976} gives a cell size
 * for each of those parcel lengths. {@code -Dcells.one=566} gives one cell size, and cuts parcels into fragments.
 * {@code -Dcells.trace=true} prints what each hop sees.
 */
final class CellTrial {
    static final int ONE_SIZE = Integer.getInteger("cells.one", 0);
    /** Windows and rates count cells, so they are multiplied by this to stand for the same bytes. */
    static final int SCALE = ONE_SIZE == 0 ? 1 : Math.ceilDiv(1132, ONE_SIZE);
    /** A fragment is {@code length u16, item u16, index and last flag u8}, and its bytes. */
    static final int FRAGMENT_HEADER = 5;

    private static final boolean TRACE = Boolean.getBoolean("cells.trace");
    private static final int MAX_UNFINISHED = 256;

    private final Map<Integer, Map<Integer, byte[]>> unfinished = new LinkedHashMap<>();

    static int[] parcels() {
        return Arrays.stream(System.getProperty("cells.parcels", "128,976").split(",", -1))
                .mapToInt(Integer::parseInt)
                .toArray();
    }

    static void trace(String where, HopCipher cipher, long now, Object what) {
        if (TRACE) System.out.println("TRACE " + where + " " + cipher.name() + " " + now + " " + what);
    }

    /** Hands on each item that this payload completes. */
    void reassemble(WireReader in, Consumer<byte[]> items) throws Malformed {
        for (int length; in.remaining() > FRAGMENT_HEADER && (length = in.u16()) > 0; ) {
            int item = in.u16();
            int position = in.u8();
            if (unfinished.size() == MAX_UNFINISHED)
                unfinished.remove(unfinished.keySet().iterator().next());
            Map<Integer, byte[]> parts = unfinished.computeIfAbsent(item, _ -> new HashMap<>());
            parts.put(position, in.bytes(length));
            if (!parts.containsKey(2 * parts.size() - 1)) continue;
            unfinished.remove(item);
            var whole = new WireWriter();
            parts.keySet().stream()
                    .sorted()
                    .map(parts::get)
                    .forEach(part -> whole.bytes(java.util.Objects.requireNonNull(part)));
            items.accept(whole.toBytes());
        }
    }
}
