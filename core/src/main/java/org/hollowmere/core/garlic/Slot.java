package org.hollowmere.core.garlic;

import org.hollowmere.core.wire.Malformed;

/**
 * Which of the routers that serve one address a lease set belongs to. Each slot has one writer, and versions, incarnations
 * and prekeys of its own.
 *
 * @param shared whether the operator has named the slot, and so says that there may be others
 */
public record Slot(int number, boolean shared) {
    public static final int COUNT = 8;

    /** Of a router that takes itself for the only one. */
    public static final Slot SOLE = new Slot(0, false);

    public Slot {
        if (number < 0 || number >= (shared ? COUNT : 1)) throw new IllegalArgumentException("no such slot");
    }

    public static Slot of(int number) {
        return new Slot(number, true);
    }

    /** The exception's message is suitable for showing to a user. */
    public static Slot parse(String text) throws Malformed {
        if (!text.matches("[0-7]")) throw new Malformed("a slot is a number from 0 to " + (COUNT - 1));
        return of(Integer.parseInt(text));
    }

    public static Slot ofCode(int code) throws Malformed {
        if (code > COUNT) throw new Malformed("no such slot");
        return code == 0 ? SOLE : of(code - 1);
    }

    /** Its byte on the wire. */
    public int code() {
        return shared ? number + 1 : 0;
    }
}
