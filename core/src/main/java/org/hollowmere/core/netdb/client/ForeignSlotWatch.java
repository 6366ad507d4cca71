package org.hollowmere.core.netdb.client;

import java.util.function.IntConsumer;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.garlic.SlotSet;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/**
 * Polls for a destination's own address in the slots that its owner does not run. Floodfills cannot report those, as they do for
 * a {@link DuplicateKeyDetector}, since they do not know which are the owner's. The evidence is a fresh, signed lease set.
 */
public final class ForeignSlotWatch implements LookupClient.Listener {
    private static final long POLL_MILLIS = 45_000;
    private static final long REMEMBERED_MILLIS = 120_000;

    private final Timers timers;
    private final LookupClient lookups;
    private final Address address;
    private final SlotSet foreign;
    private final IntConsumer onAppeared;
    private final Timer poll;
    private final long[] onlineUntil = new long[Slot.COUNT];
    private SlotSet everSeen = SlotSet.NONE;

    public ForeignSlotWatch(
            Timers timers, LookupClient lookups, Address address, SlotSet foreign, IntConsumer onAppeared) {
        this.timers = timers;
        this.lookups = lookups;
        this.address = address;
        this.foreign = foreign;
        this.onAppeared = onAppeared;
        poll = timers.timer(this::poll);
        if (!foreign.isEmpty()) poll.after(POLL_MILLIS);
    }

    /** Those that were found in the last two minutes. */
    public SlotSet online() {
        SlotSet online = SlotSet.NONE;
        for (int number : everSeen.numbers()) {
            if (timers.now() < onlineUntil[number]) online = online.with(SlotSet.of(number));
        }
        return online;
    }

    public void close() {
        poll.cancel();
    }

    @Override
    public SlotSet wanted() {
        return foreign;
    }

    @Override
    public void onFound(LeaseSet found) {
        int number = found.slot().number();
        if (!foreign.has(number)) return;
        boolean isNews = !online().has(number);
        everSeen = everSeen.with(SlotSet.of(number));
        onlineUntil[number] = timers.now() + REMEMBERED_MILLIS;
        if (isNews) onAppeared.accept(number);
    }

    @Override
    public void onFailed(LookupClient.Failure failure) {}

    private void poll() {
        poll.after(POLL_MILLIS);
        lookups.lookUp(address, 0, true, this);
    }
}
