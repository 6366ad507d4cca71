package org.hollowmere.newsroom.format;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;

/**
 * A tip's causal history: the recent tips with files that its source knew to have arrived, the last that its program got
 * a receipt for, the different ones that it had offered since, and the last that the hosts showed. So it follows those,
 * and is no repeat of them.
 * Each is named by the start of its id. A collision can show a repeat twice, but hides nothing.
 */
public final class SeenTips {
    /** Of a reply, of a tip by an earlier version, and of one whose list did not fit. */
    public static final SeenTips UNKNOWN = new SeenTips(false, List.of());

    /** In a list, this is no tip. It says that the last which the hosts showed are named, as earlier versions did not. */
    public static final ItemId NAMES_LAST_SHOWN = new ItemId(new byte[Id.SIZE]);

    /** In a list, this is no tip either. It says that the source may never have seen the receipts of those last tips. */
    public static final ItemId LAST_HAD_NO_RECEIPT =
            new ItemId(ByteBuffer.allocate(Id.SIZE).putInt(-1).array());

    private static final int MAX_TIPS = 127;
    static final int MAX_BYTES = 1 + Short.BYTES + MAX_TIPS * Integer.BYTES;

    private final boolean known;
    private final int[] tags;

    private SeenTips(boolean known, List<Integer> tags) {
        this.known = known;
        this.tags = tags.stream().mapToInt(tag -> tag).sorted().toArray();
    }

    public static SeenTips of(Collection<ItemId> tips) {
        if (tips.size() > MAX_TIPS) return UNKNOWN;
        return new SeenTips(true, tips.stream().map(SeenTips::tagOf).toList());
    }

    /** Whether tips of these days are close enough for one to repeat the other: while an upload can be resumed. */
    public static boolean covers(int day, int otherDay) {
        return Math.abs(day - otherDay) < ResumeNote.LIFETIME_DAYS;
    }

    public static int tagOf(ItemId tip) {
        return ByteBuffer.wrap(tip.reveal()).getInt();
    }

    public static SeenTips read(WireReader in) throws Malformed {
        return in.flag() ? new SeenTips(true, Encoding.list(in, MAX_TIPS, _ -> (int) in.u32())) : UNKNOWN;
    }

    public void write(WireWriter out) {
        out.flag(known);
        if (known) Encoding.writeList(out, tags().boxed().toList(), (tag, _) -> out.u32(Integer.toUnsignedLong(tag)));
    }

    public boolean isKnown() {
        return known;
    }

    public boolean contains(ItemId tip) {
        return Arrays.binarySearch(tags, tagOf(tip)) >= 0;
    }

    public IntStream tags() {
        return Arrays.stream(tags);
    }
}
