package org.hollowmere.core.router;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/**
 * Decides when a sleeping device's calls begin and end. Each begins a random time after the last was due, whatever has
 * happened since, and lasts a whole number of steps. See journal/decisions/sleeping-devices.md.
 */
final class Calls implements Sleep {
    /** Nearly every call that fetches or sends a few messages needs only one, and so lasts as long as one that has none. */
    static final long STEP_MILLIS = 10_000;

    /** For an application that is started with the router. */
    private static final long FIRST_CALL_MILLIS = 3 * STEP_MILLIS;

    /** To reach the network, and then again to build tunnels. Promise 4 allows as long for a whole restart. */
    static final long PATIENCE_MILLIS = 45_000;

    /** After this a call only awaits its outcomes. Otherwise whoever keeps writing to a device could keep it awake. */
    static final long LONGEST_MILLIS = 300_000;

    /** The tunnels close first, and their guards must have time to acknowledge that. */
    private static final long LEAVING_MILLIS = HostedDestination.LINGER_MILLIS + 1_000;

    /** What makes the calls. */
    interface Device {
        void connect();

        void onOnline();

        boolean awaitsTunnels();

        /** Whether a message that was accepted has no outcome yet, or a lookup no answer. */
        boolean awaitsOutcomes();

        /** Whether a stream is in use, or was just now. */
        boolean isTalking();

        void closeDestinations();

        void hangUp();
    }

    private enum Phase {
        ASLEEP,
        CONNECTING,
        ONLINE,
        LEAVING
    }

    private final Timers timers;
    private final RandomGenerator random;
    private final long meanMillis;
    private final Device device;
    private final Timer scheduled;
    private final Timer requested;
    private final Timer endOfStep;

    /** Bounded by the driver, which has a few for each mailbox or request. */
    private final Set<Listener> listeners = new LinkedHashSet<>();

    private final Set<Object> holds = new HashSet<>();
    private Phase phase = Phase.CONNECTING;
    private long dueAt;
    private long onlineAt;
    private long earliestEnd = Timers.NEVER;
    private boolean overdue;

    /** The first call has begun. */
    Calls(Timers timers, RandomGenerator random, long meanMillis, Device device) {
        this.timers = timers;
        this.random = random;
        this.meanMillis = meanMillis;
        this.device = device;
        scheduled = timers.timer(this::onDue);
        requested = timers.timer(this::begin);
        endOfStep = timers.after(PATIENCE_MILLIS, this::onEndOfStep);
        dueAt = timers.now();
        drawNext();
    }

    @Override
    public boolean isEnabled() {
        return true;
    }

    @Override
    public boolean isAsleep() {
        return phase == Phase.ASLEEP && !requested.isSet();
    }

    @Override
    public boolean isOnline() {
        return isConnected() && !overdue;
    }

    @Override
    public void wake() {
        requested.after(0);
    }

    @Override
    public void backdate(long millis) {
        dueAt = timers.now() - millis;
        drawNext();
    }

    @Override
    public Runnable hold() {
        var hold = new Object();
        holds.add(hold);
        return () -> holds.remove(hold);
    }

    @Override
    public Runnable listen(Listener listener) {
        listeners.add(listener);
        return () -> listeners.remove(listener);
    }

    boolean isConnecting() {
        return phase == Phase.CONNECTING;
    }

    boolean isConnected() {
        return phase == Phase.ONLINE;
    }

    boolean takesMessages() {
        return isConnected() && (!overdue || isHeld());
    }

    void onConnected() {
        phase = Phase.ONLINE;
        overdue = false;
        onlineAt = timers.now();
        if (earliestEnd == Timers.NEVER) earliestEnd = onlineAt + FIRST_CALL_MILLIS;
        endOfStep.at(Math.max(earliestEnd, onlineAt + STEP_MILLIS));
        tell(Listener::onOnline);
        device.onOnline();
    }

    /** A call that fell due during a suspend is left out, since it would show when the user came back. */
    private void onDue() {
        boolean missed = timers.now() - dueAt > STEP_MILLIS;
        drawNext();
        if (!missed && phase == Phase.ASLEEP) begin();
    }

    private void drawNext() {
        while (dueAt <= timers.now()) dueAt += meanMillis / 2 + random.nextLong(meanMillis + 1);
        scheduled.at(dueAt);
    }

    private void begin() {
        if (phase == Phase.ONLINE) {
            onConnected();
            return;
        }
        if (phase == Phase.ASLEEP) device.connect();
        phase = Phase.CONNECTING;

        endOfStep.after(PATIENCE_MILLIS);
    }

    private void onEndOfStep() {
        if (phase == Phase.LEAVING) {
            device.hangUp();
            phase = Phase.ASLEEP;
            return;
        }
        boolean wasOnline = isConnected();
        overdue = wasOnline && timers.now() - onlineAt >= LONGEST_MILLIS;
        if (wasOnline && (device.awaitsOutcomes() || isHeld() || (!overdue && isInUse()))) {
            endOfStep.after(STEP_MILLIS);
            return;
        }
        phase = Phase.LEAVING;
        endOfStep.after(LEAVING_MILLIS);
        device.closeDestinations();
        if (wasOnline) tell(Listener::onOffline);
    }

    /** A letter that was accepted at the last moment still needs requests of its own. */
    private boolean isHeld() {
        return !holds.isEmpty() && timers.now() - onlineAt < LONGEST_MILLIS + Stream.OUTCOME_WITHIN_MILLIS;
    }

    private boolean isInUse() {
        return device.isTalking() || (device.awaitsTunnels() && timers.now() - onlineAt < PATIENCE_MILLIS);
    }

    private void tell(Consumer<Listener> event) {
        for (Listener listener : List.copyOf(listeners)) {
            if (listeners.contains(listener)) event.accept(listener);
        }
    }
}
