package org.hollowmere.core.stream;

import java.util.function.IntSupplier;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.tunnel.Tunnels;

/** Holds a destination's transfers, all together, to the rate that a crowded network leaves them. */
final class TransferBrake {
    private static final int LEAST_FLIGHT = 2;
    /** Parcels that go together share an acknowledgement. */
    private static final int TRAIN = 3;

    private final Surroundings around;
    private final Timer release;
    private int inTrain;

    TransferBrake(Surroundings around, Runnable onRelease) {
        this.around = around;
        this.release = around.timers().timer(onRelease);
    }

    /** About a second's worth may be in flight. */
    boolean allows(IntSupplier inFlight) {
        Tunnels tunnels = around.tunnels();
        return !tunnels.isCrowded()
                || (!release.isSet() && inFlight.getAsInt() < LEAST_FLIGHT + tunnels.transferRate());
    }

    /** A window slows only as queues grow, so in a lasting crowd transfers keep to the clock as well. */
    void onSent() {
        if (!around.tunnels().isRationed() || ++inTrain < TRAIN) return;
        inTrain = 0;
        release.after((long) (1000 * TRAIN / around.tunnels().transferRate()));
    }
}
