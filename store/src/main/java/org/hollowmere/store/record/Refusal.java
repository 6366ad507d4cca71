package org.hollowmere.store.record;

import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * Why a host has not done what it was asked.
 *
 * @param detail the policy's own, such as a price
 */
public record Refusal(Reason reason, long detail) {
    /** When hosts give different reasons, the first of these says most. */
    public enum Reason {
        NOT_ALLOWED,
        /** The account, or the host's share for its kind, is used up. */
        QUOTA,
        DISK_FULL,
        WRONG_DATE,
        /** It takes a better proof of work. */
        PRICE,
        /** The request or the record does not verify. */
        INVALID,
        NOT_HELD,
        /** The host has just started, and is checking its disk or copying from the others. Asking again will help. */
        CATCHING_UP,
        /** Its disk fails. */
        FAILING,
        OTHER_VERSION,
        /** Another host has its seat. */
        OUSTED,
        /** Its answer does not verify. */
        FORGED,
        /** It has not answered. A write may have been carried out all the same. */
        UNREACHABLE
    }

    public static Refusal of(Reason reason) {
        return new Refusal(reason, 0);
    }

    public static Refusal read(WireReader in) throws Malformed {
        return new Refusal(in.oneOf(Reason.values()), in.i64());
    }

    public void write(WireWriter out) {
        out.u8(reason.ordinal()).i64(detail);
    }
}
