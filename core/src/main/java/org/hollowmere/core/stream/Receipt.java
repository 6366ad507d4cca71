package org.hollowmere.core.stream;

import java.util.List;
import java.util.Locale;
import org.hollowmere.core.wire.Malformed;

/** What a stream's receipts stand for, by the receiver's word. The codes are part of the application interface. */
public enum Receipt {
    /** The application has the message. */
    ACKNOWLEDGED,
    /** Two of a mailbox's hosts have synced it. */
    STORED,
    /** A mailbox has synced it to its one disk. */
    HELD;

    /** On the wire it takes the top two bits of another field's byte. */
    private static final int SHIFT = 6;

    private static final List<Receipt> ALL = List.of(values());

    public static Receipt in(int shared) throws Malformed {
        if (shared >> SHIFT >= ALL.size()) throw new Malformed("unknown kind of receipt");
        return ALL.get(shared >> SHIFT);
    }

    /** The other field, which must be below {@code limit}. */
    public static int beside(int shared, int limit) throws Malformed {
        int other = shared & ((1 << SHIFT) - 1);
        if (other >= limit) throw new Malformed("unknown value");
        return other;
    }

    public int with(int other) {
        return ordinal() << SHIFT | other;
    }

    public String code() {
        return name().toLowerCase(Locale.ROOT);
    }
}
