package org.hollowmere.core.router;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.CoreUse;
import org.hollowmere.core.link.Deferrable;
import org.hollowmere.core.netdb.membership.NetworkSize;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.networkfile.HeldFile;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/**
 * One router, with no socket, thread, clock or file of its own (sans-I/O). Its driver runs it on one thread, in
 * event-loop iterations called turns: {@link #advance} the time, make any other calls (on destinations and streams
 * too), then {@link #finishTurn}.
 */
public interface Router {
    /** How long after they were saved any of a router's witnesses can still count. */
    long WITNESSES_MATTER_MILLIS = Witnesses.REMEMBER_MILLIS + Witnesses.AHEAD_MILLIS;

    static Router start(RouterSetup setup, long now, long wallClock) {
        return setup.config().sleeps()
                ? new SleepingRouter(setup, now, wallClock)
                : new AssembledRouter(setup, new HeldFile(setup.crypto()), now, wallClock);
    }

    /** A router's {@link #savedWitnesses}, and those that still count of what another has saved, if that can be read. */
    static byte[] mergeWitnesses(byte[] own, byte[] others) {
        try {
            return Witnesses.merge(own, others);
        } catch (Malformed _) {
            return own;
        }
    }

    /** Starts a turn. {@code now} is monotonic milliseconds from any origin, {@code wallClock} Unix milliseconds. */
    void advance(long now, long wallClock);

    /**
     * Takes a UDP packet, whose bytes it may change but does not keep. A {@link Deferrable} one needs no turn of its
     * own.
     */
    void receive(Endpoint from, byte[] packet, int length);

    /** Runs due timers, sends what is queued, and returns the time by which the next turn must start. */
    long finishTurn();

    /** Refuses with NO_CAPACITY past the operator's ceiling on tunnels, or on addresses. */
    Destination open(Seed keys, boolean publish, Destination.Listener listener) throws Refused;

    /** Reports the driver's event-loop lag, about once a second. A router that is short of CPU refuses builds. */
    void reportLag(long millis);

    /** Reports, as often, how contended its cores are. */
    void reportCoreUse(CoreUse use);

    /**
     * The least time from the beginning of one turn to that of the next, whatever is due, unless the driver has left packets
     * unread. It is 0 while cores are free.
     */
    long restMillis();

    /**
     * Offers only this much of the uplink, and refuses the tunnels that do not fit. Those already accepted keep their
     * reservations, so call it every few seconds, for the sending rate to follow as they end.
     */
    void limitUplink(int kbit);

    /** Refuses new tunnels from now on, and asks the owners of relayed tunnels to replace them. */
    void drain();

    /** Builds one tunnel that is never used, ignoring all budgets, as a hostile router would. For the lab. */
    void buildUnneededTunnel();

    RouterStatus status();

    default Sleep sleep() {
        return Sleep.NEVER;
    }

    /** In Unix milliseconds. It is synchronised whenever a message is handed over. */
    long networkTime();

    /** The same time, with the bounds of its error. */
    NetworkTime clock();

    /** When it last accepted a packet from any router, or {@link Long#MIN_VALUE} if it never has. */
    long heardAt();

    /** As in {@link #status()}, but cheap enough to ask at every refusal. */
    @Nullable
    NetworkSize networkSize();

    /** Adds contact cards, for a router whose own have all gone. It trusts them as it does its saved peers. */
    void introduce(List<RouterInfo> cards);

    /** Holds nothing until the driver pins a file there. */
    HeldFile networkFile();

    /** Guards and known routers, to be saved now and then and handed back at the next start. */
    byte[] savedPeers();

    /** Whom a source's or a desk's router has lately shown its address, for the next router on this machine. */
    byte[] savedWitnesses();

    /**
     * For a router that may be killed. Once it has heard anybody, it hands {@code store} what can take the place of
     * {@link #savedWitnesses}, before each packet that the last bytes do not cover. The store must not block.
     */
    void checkpointWitnessesTo(Consumer<byte[]> store);

    /** Takes over the {@link #savedWitnesses} of an earlier router. It must come before any destination is opened. */
    void restoreWitnesses(byte[] saved) throws Malformed;

    /** Everything held as a relay or floodfill, keys aside. Values are strings, numbers and booleans. */
    List<Map<String, Object>> relayRecords();
}
