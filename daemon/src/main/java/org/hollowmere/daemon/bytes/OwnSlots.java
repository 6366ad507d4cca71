package org.hollowmere.daemon.bytes;

import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.garlic.SlotSet;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.wire.Malformed;

/**
 * This router's slot, and which others its operator runs. A router in any other has stolen the keys.
 *
 * @param count the operator's are those below it. 0 if the operator has not said.
 */
public record OwnSlots(Slot here, int count) {
    public static final OwnSlots SOLE = new OwnSlots(Slot.SOLE, 0);

    /** From {@code K} or {@code K/N}. The exception's message is suitable for showing to a user. */
    public static OwnSlots parse(String text) throws Malformed {
        String[] parts = text.split("/", 2);
        Slot here = Slot.parse(parts[0]);
        if (parts.length == 1) return new OwnSlots(here, 0);
        if (!parts[1].matches("[1-8]") || Integer.parseInt(parts[1]) <= here.number())
            throw new Malformed("in K/N, N is the number of routers, at most 8, and K is from 0 to N - 1");
        return new OwnSlots(here, Integer.parseInt(parts[1]));
    }

    public boolean shared() {
        return here.shared();
    }

    /** In the turn that opened it. */
    public void applyTo(Destination destination) {
        if (!shared()) return;
        destination.takeSlot(here);
        destination.watchSlots(
                SlotSet.ALL.without(new SlotSet((1 << count) - 1)).without(SlotSet.of(here.number())));
    }
}
