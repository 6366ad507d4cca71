package org.hollowmere.daemon.serve;

import java.nio.charset.StandardCharsets;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.fuzz.Input;
import org.hollowmere.text.Problem;

/** Where a service listens, and the slot that it takes, as they are typed. */
public final class ServiceTarget implements org.hollowmere.fuzz.Target {
    @Override
    public void run(Input in) throws Malformed {
        boolean isSlot = in.flag();
        String text = new String(in.rest(), StandardCharsets.UTF_8);
        try {
            if (isSlot) Slot.parse(text);
            else if (Target.parse(text).addresses().isEmpty()) throw new AssertionError("it listens nowhere");
        } catch (Problem _) {
            // The right answer to most inputs.
        }
    }
}
