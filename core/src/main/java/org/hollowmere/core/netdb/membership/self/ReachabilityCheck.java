package org.hollowmere.core.netdb.membership.self;

import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.link.DialBack;
import org.hollowmere.core.netdb.membership.Reachability;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;

/**
 * Finds out whether others can dial this router, as in libp2p's AutoNAT v2. It asks peers to arrange a {@link
 * DialBack}, which comes from a new port, so that neither this run's NAT mappings nor an earlier run's admit it.
 *
 * <p>Some NATs admit any port of an address that we have sent to. So a dial-back should come from a <i>stranger</i>, a
 * subnet that we have not sent to. A small network has too few of those, and there any new port will do.
 */
public final class ReachabilityCheck {
    /** Longer than the lifetime of a NAT's mapping. */
    private static final long CONTACT_MILLIS = 150_000;

    private static final long VERDICT_AFTER_MILLIS = 45_000;
    private static final long RETEST_EVERY_MILLIS = 900_000;
    private static final int MAX_TRACKED = 4096;

    /** Requests count only once they are answered, so a router that is paused or cut off concludes nothing. */
    private static final int FAILURES_TO_CONCLUDE = 4;

    /** Every relay is tested again and again, and none should be lost to a few dead or hostile diallers. */
    private static final int FAILURES_TO_OVERTURN = 8;

    /** Time enough for a dial-back, and for each of two ports to be tried twice before the verdict. */
    private static final long SILENT_AFTER_MILLIS = 8_000;

    /**
     * Some whom we answer are unlisted routers, so this has only a byte to tell a subnet's endpoints apart. A dial-back that
     * is taken for one of them is merely ignored.
     */
    private record Contacted(long subnet, byte tag) {}

    private final Timers timers;
    private final Internet internet;
    private final ExpiringMap<Contacted, Boolean> contacted;
    private final ExpiringMap<Long, Boolean> tokens;
    /** Each request shows our address to two more routers. */
    private final TokenBucket requests;

    private final Timer rest;
    private Reachability verdict = Reachability.UNKNOWN;
    private Reachability lastVerdict;
    private boolean tracking = true;
    private boolean testing = true;
    private long firstAnsweredAt = Timers.NEVER;
    private long firstAnsweredForEndpointAt = Timers.NEVER;
    private int answered;
    private boolean admitsNewPorts;

    public ReachabilityCheck(Timers timers, Internet internet, Reachability lastRun) {
        this.timers = timers;
        this.internet = internet;
        contacted = new ExpiringMap<>(timers, CONTACT_MILLIS, MAX_TRACKED);
        tokens = new ExpiringMap<>(timers, 20_000, 16);
        requests = new TokenBucket(timers, 0.5, 3);
        rest = timers.timer(this::prepareNextTest);
        lastVerdict = lastRun;
    }

    public Reachability verdict() {
        return verdict;
    }

    /** The latest result, which is the previous run's until this run has one. */
    public Reachability lastVerdict() {
        return lastVerdict;
    }

    public void onSending(Endpoint to) {
        if (tracking) contacted.put(blurred(to), true);
    }

    private Contacted blurred(Endpoint endpoint) {
        return new Contacted(internet.subnet(endpoint), (byte) Bytes.scatter(endpoint.hashCode()));
    }

    boolean takeRequest() {
        return testing && requests.take();
    }

    /** Only those whom the request has reached know its token, so a former neighbour cannot forge a dial-back. */
    public void onRequested(long token) {
        tokens.put(token, true);
    }

    public void onRequestAnswered() {
        if (!testing) return;
        firstAnsweredAt = Math.min(firstAnsweredAt, timers.now());
        firstAnsweredForEndpointAt = Math.min(firstAnsweredForEndpointAt, timers.now());
        answered++;
    }

    /** Whether no dial-back has come to the endpoint that the requests name, though it has had time to. */
    boolean isEndpointSilent() {
        return !admitsNewPorts && firstAnsweredForEndpointAt <= timers.now() - SILENT_AFTER_MILLIS;
    }

    /** A dial-back to the former endpoint says nothing of the new one. */
    void onEndpointChanged() {
        tokens.keys().forEach(tokens::remove);
        admitsNewPorts = false;
        firstAnsweredForEndpointAt = Timers.NEVER;
    }

    /** Returns whether it was one that the test is waiting for. */
    public boolean onDialBack(Endpoint from, long token) {
        if (!testing || !tokens.has(token) || contacted.has(blurred(from))) return false;
        admitsNewPorts = true;
        if (!contactedSubnets().contains(internet.subnet(from))) conclude(Reachability.REACHABLE);
        return true;
    }

    /** Ends the test if it can. Called after each dial-back and each round of gossip, once there is a table. */
    public void judge(IntSupplier knownSubnets) {
        if (!testing) return;
        int failures = lastVerdict == Reachability.REACHABLE ? FAILURES_TO_OVERTURN : FAILURES_TO_CONCLUDE;
        if (admitsNewPorts && 2 * contactedSubnets().size() >= knownSubnets.getAsInt()) {
            conclude(Reachability.REACHABLE);
        } else if (answered > failures && timers.now() - firstAnsweredAt >= VERDICT_AFTER_MILLIS) {
            conclude(Reachability.BEHIND_NAT);
        }
    }

    private Set<Long> contactedSubnets() {
        return contacted.keys().stream().map(Contacted::subnet).collect(Collectors.toSet());
    }

    private void conclude(Reachability found) {
        verdict = found;
        lastVerdict = found;
        tracking = false;
        testing = false;
        admitsNewPorts = false;
        answered = 0;
        firstAnsweredAt = Timers.NEVER;
        firstAnsweredForEndpointAt = Timers.NEVER;
        contacted.keys().forEach(contacted::remove);
        rest.after(RETEST_EVERY_MILLIS);
    }

    /** A router can move, so every result is tested again, once it is known whom the NAT may be admitting. */
    private void prepareNextTest() {
        testing = tracking;
        tracking = true;
        if (!testing) rest.after(CONTACT_MILLIS);
    }
}
