package org.hollowmere.lab.hostile;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.netdb.record.BlindedKey;
import org.hollowmere.core.netdb.record.LeaseRecord;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.Instruments;
import org.hollowmere.core.router.Router;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.lab.scenario.Change.Betrayal;
import org.jspecify.annotations.Nullable;

/**
 * Makes one router hostile on request; until then it only collects old records. Start the router with this as its
 * instruments and with {@link #tap} of its network, and call {@link #act} from its event loop. Use it only on the
 * router's thread.
 */
public final class ByzantineRouter implements Instruments {
    private static final long TICK_MILLIS = 100;
    private static final long REPLAY_MIN_MILLIS = 5_000;
    private static final long REPLAY_MAX_MILLIS = 90_000;
    /** Past these bounds, nothing more is kept. */
    private static final int MAX_REPLAYS = 50_000;

    private static final int MAX_HOARD = 50_000;
    /** A destination usually builds four tunnels in ten minutes, and a flood asks for a hundred times that. */
    private static final double FLOOD_PER_DESTINATION_MILLI = 100 * 4 / 600_000.0;

    private final Instruments witness;
    private final RandomGenerator random;
    private final Set<Betrayal> betrayals = EnumSet.noneOf(Betrayal.class);
    private final Map<BlindedKey, LeaseRecord> oldest = new HashMap<>();
    private final Timers timers;
    private int replays;
    private int destinations;
    private double buildsOwed;

    /** {@code witness} still receives every event. {@code now} is the router's monotonic time. */
    public ByzantineRouter(Instruments witness, RandomGenerator random, long now) {
        this.witness = witness;
        this.random = random;
        this.timers = new Timers(now);
    }

    /** Adds a hostile behaviour to those already active. Call {@link #act} afterwards. */
    public void betray(Betrayal how) {
        betrayals.add(how);
    }

    /** Performs the attacks that are due, inside the router's event loop, and returns when to call again. */
    public long act(Router router, long now) {
        long elapsed = Math.min(now - timers.now(), 10 * TICK_MILLIS);
        timers.advance(now);
        timers.run();
        if (betrayals.contains(Betrayal.FLOOD_BUILDS)) {
            buildsOwed += elapsed * FLOOD_PER_DESTINATION_MILLI * Math.max(1, destinations);
            for (; buildsOwed >= 1; buildsOwed--) router.buildUnneededTunnel();
        }
        boolean restless = betrayals.contains(Betrayal.FLOOD_BUILDS) || betrayals.contains(Betrayal.REPLAY);
        return restless ? now + TICK_MILLIS : Timers.NEVER;
    }

    /** Wraps the router's network, so that its packets can be captured and replayed unchanged. */
    public PacketSink tap(PacketSink network) {
        return (to, packet, length) -> {
            if (wantsReplay()) {
                byte[] copy = Arrays.copyOf(packet, length);
                replayLater(() -> network.send(to, copy, copy.length));
            }
            network.send(to, packet, length);
        };
    }

    @Override
    public void forward(Onward onward, byte[] buffer, int offset, int length) {
        if (betrayals.contains(Betrayal.DROP)) return;
        if (wantsReplay()) {
            byte[] copy = Arrays.copyOf(buffer, offset + length);
            replayLater(() -> onward.send(copy, offset, length));
        }
        witness.forward(onward, buffer, offset, length);
    }

    private boolean wantsReplay() {
        return betrayals.contains(Betrayal.REPLAY) && replays < MAX_REPLAYS;
    }

    private void replayLater(Runnable replay) {
        replays++;
        timers.after(random.nextLong(REPLAY_MIN_MILLIS, REPLAY_MAX_MILLIS), () -> {
            replays--;
            replay.run();
        });
    }

    @Override
    public void onStored(BlindedKey key, LeaseRecord record) {
        if (oldest.size() < MAX_HOARD) oldest.putIfAbsent(key, record);
        witness.onStored(key, record);
    }

    @Override
    public @Nullable LeaseRecord answer(BlindedKey key, @Nullable LeaseRecord held) {
        if (betrayals.contains(Betrayal.DENY)) return null;
        return witness.answer(key, betrayals.contains(Betrayal.STALE) ? oldest.getOrDefault(key, held) : held);
    }

    @Override
    public OfDestination destination(Address address) {
        destinations++;
        return witness.destination(address);
    }

    @Override
    public void onLookupRequest() {
        witness.onLookupRequest();
    }

    @Override
    public RouterInfo readRouterInfo(byte[] bytes, boolean passedBefore, Crypto crypto) throws Malformed {
        return witness.readRouterInfo(bytes, passedBefore, crypto);
    }

    @Override
    public void onBuildRequest(long request) {
        witness.onBuildRequest(request);
    }

    @Override
    public void onBuildAnswered(long request) {
        witness.onBuildAnswered(request);
    }

    @Override
    public void onDropped(boolean withinReservation) {
        witness.onDropped(withinReservation);
    }
}
