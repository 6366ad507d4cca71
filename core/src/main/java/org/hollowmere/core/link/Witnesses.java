package org.hollowmere.core.link;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.IntFunction;
import org.hollowmere.core.time.Timers;

/**
 * A second opinion on whether our line loses what we send. Anyone can open links and lie about what they missed, so it
 * comes from neighbours of our own choosing, which are sent a few frames of zeros to judge by.
 */
final class Witnesses {
    private static final int MOST = 4;
    private static final int FRAMES_EACH = 5;
    private static final int FRAME_BYTES = 600;
    /** More than one of them can report. */
    private static final int LEAST_LOSSES = FRAMES_EACH + 1;

    private static final double CONFIRMING_LOSS = 0.35;
    private static final long HEARING_MILLIS = 2_000;

    private final Timers timers;
    private final IntFunction<List<LinkEnd>> chosenLinks;
    private final IdentityHashMap<Outbox, Integer> awaited = new IdentityHashMap<>(MOST);
    private long calledAt;
    private int heard;
    private int losses;

    Witnesses(Timers timers, IntFunction<List<LinkEnd>> chosenLinks) {
        this.timers = timers;
        this.chosenLinks = chosenLinks;
        this.calledAt = timers.now() - HEARING_MILLIS;
    }

    /** Does nothing if they were asked a moment ago. */
    void ask() {
        if (timers.now() < calledAt + HEARING_MILLIS) return;
        calledAt = timers.now();
        dismiss();
        timers.defer(this::call);
    }

    /** True once for each time that they do. */
    boolean haveConfirmed() {
        boolean recent = timers.now() < calledAt + 2 * HEARING_MILLIS;
        if (!recent || losses < LEAST_LOSSES || losses < CONFIRMING_LOSS * heard) return false;
        dismiss();
        return true;
    }

    void onFate(Outbox link, boolean lost) {
        if (awaited.isEmpty() || !awaited.containsKey(link)) return;
        awaited.computeIfPresent(link, (_, left) -> left > 1 ? left - 1 : null);
        heard++;
        if (lost) losses++;
    }

    private void call() {
        for (LinkEnd link : chosenLinks.apply(MOST)) {
            awaited.put(link.outbox(), FRAMES_EACH);
            for (int i = link.queued(); i < FRAMES_EACH; i++) link.send(new byte[FRAME_BYTES]);
        }
    }

    private void dismiss() {
        awaited.clear();
        heard = 0;
        losses = 0;
    }
}
