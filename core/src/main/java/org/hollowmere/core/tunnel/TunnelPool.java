package org.hollowmere.core.tunnel;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.time.Allowance;
import org.hollowmere.core.time.Expiring;
import org.hollowmere.core.time.Timers;

/** One destination's tunnels. No other destination ever uses them. */
public final class TunnelPool implements Tunnels {
    public static final int LEAST_TUNNELS = 2 * Demand.LEAST_TUNNELS;
    /**
     * A peer chooses its gateways, so it must not be able to make us rebuild at will, and draw new hops until it is
     * one.
     */
    private static final double MAKE_WAY_PER_SECOND = 1 / 30.0;
    /** Turning to a spare draws no new hops, but it may change the lease set. */
    private static final double PROMOTIONS_PER_SECOND = 1 / 5.0;
    /** Where all lines are full, moving only adds builds. */
    private static final double MOVES_PER_SECOND = 1 / 60.0;

    private static final double LIKING_IF_IN_USE = 0.01;
    private static final double LIKING_IF_AVOIDED = 0.0005;

    private final Timers timers;
    private final Circuits circuits;
    private final TunnelObserver observer;
    private final Tunnels.Listener listener;
    private final LongSupplier headroom;
    private final Lane outboundLane;
    private final Lane inboundLane;
    private final LoopTests tests;
    private final Thrift thrift;
    private final Redraw redraw;
    private final Allowance makingWayOut;
    private final Allowance makingWayIn;
    private final Allowance promotions;
    private final Allowance moves;
    private final Expiring<RouterId, Boolean> avoided;
    private List<Tunnel.Outbound> outbound = List.of();
    private List<Tunnel.Inbound> inbound = List.of();
    private RelayList relays = List::of;
    private int numbers;
    private int silentInARow;
    private boolean changeDue;
    private boolean closed;

    /** {@code headroom} says how many more tunnels the router may keep. */
    public TunnelPool(Circuits circuits, LongSupplier headroom, TunnelObserver observer, Tunnels.Listener listener) {
        this.timers = circuits.essentials().timers();
        this.circuits = circuits;
        this.headroom = headroom;
        this.observer = observer;
        this.listener = listener;
        outboundLane = new Lane(this, circuits, observer, false);
        inboundLane = new Lane(this, circuits, observer, true);
        tests = new LoopTests(circuits.essentials(), outboundLane, inboundLane, this::excusesDelay);
        redraw = new Redraw(this, circuits, inboundLane);
        thrift = new Thrift(timers);
        makingWayOut = new Allowance(timers, MAKE_WAY_PER_SECOND, 4);
        makingWayIn = new Allowance(timers, MAKE_WAY_PER_SECOND, 4);
        promotions = new Allowance(timers, PROMOTIONS_PER_SECOND, 4);
        moves = new Allowance(timers, MOVES_PER_SECOND, 3);
        avoided = new Expiring<>(timers, 30_000, 16);
    }

    @Override
    public List<Tunnel.Outbound> outbound() {
        return outbound;
    }

    @Override
    public List<Tunnel.Inbound> inbound() {
        return inbound;
    }

    @Override
    public boolean mayBeGateway(Contact router) {
        return circuits.rings().allow(router, true);
    }

    @Override
    public void makeWayFor(Contact router, List<Contact> notAsGuard) {
        makeWay(outboundLane, makingWayOut, router, notAsGuard);
        makeWay(inboundLane, makingWayIn, router, List.of());
    }

    @Override
    public boolean isCrowded() {
        return thrift.isOn() || circuits.isLineNarrowed();
    }

    @Override
    public Means means(boolean newStream) {
        return thrift.means(newStream);
    }

    @Override
    public double transferRate() {
        return thrift.transferRate();
    }

    @Override
    public boolean isRationed() {
        return thrift.isRationed();
    }

    /** Hops come from {@code own} whenever it has any, and until then from the router's sample. */
    public void drawFrom(RelayList own) {
        relays = own;
    }

    /** Tunnels to keep ready in each direction, beyond those in use. */
    public void keepSpares(int count) {
        outboundLane.keepSpares(count);
        inboundLane.keepSpares(count);
    }

    /** What this pool takes of the router's ceiling. */
    public int claimed() {
        return outboundLane.wanted() + inboundLane.wanted();
    }

    /** Tunnels in service, spares included. */
    public int count(boolean inward) {
        return (inward ? inboundLane : outboundLane).serving().size();
    }

    public void close() {
        closed = true;
        tests.close();
        redraw.close();
        outboundLane.close();
        inboundLane.close();
        relist();
    }

    List<RelayList.Entry> ownRelays() {
        return relays.candidates();
    }

    void onUnreachable() {
        relays.onUnreachable();
    }

    boolean isLineBehind() {
        return circuits.isLineBehind();
    }

    boolean excusesDelay() {
        return thrift.excusesDelay();
    }

    int nextNumber() {
        return numbers++;
    }

    int headroom() {
        return (int) headroom.getAsLong();
    }

    /**
     * A new tunnel does without the hops of {@code lane}, and perhaps those of the other, unless the network is too
     * small. Where every relay is in use, those that it is to make way for must still come last.
     */
    ToDoubleFunction<RouterId> likingFor(Lane lane, boolean inBothLanes) {
        var relays = new HashSet<RouterId>();
        for (Lane each : inBothLanes ? List.of(outboundLane, inboundLane) : List.of(lane)) {
            for (Circuit circuit : circuitsOf(each)) circuit.hops.forEach(hop -> relays.add(hop.id()));
        }
        return relay -> avoided.has(relay) ? LIKING_IF_AVOIDED : relays.contains(relay) ? LIKING_IF_IN_USE : 1;
    }

    boolean isInTheWay(OwnTunnel tunnel) {
        return tunnel.circuit.hops.stream().anyMatch(hop -> avoided.has(hop.id()));
    }

    /** How bad it would be for {@code lane} to use this guard: worst of all if its own tunnels already do. */
    double loadOn(Contact guard, Lane lane, boolean countTunnels) {
        double load = avoided.has(guard.id()) ? 100 : 0;
        if (!countTunnels) return load;
        for (Lane other : List.of(outboundLane, inboundLane)) {
            for (Circuit circuit : circuitsOf(other)) {
                if (circuit.hasHop(guard)) load += other == lane ? 3 : 1;
            }
        }
        return load;
    }

    /** Those that are here to stay, or may be soon. */
    static List<Circuit> circuitsOf(Lane lane) {
        var circuits = new ArrayList<>(lane.building());
        for (OwnTunnel tunnel : lane.serving()) {
            if (!tunnel.isDue()) circuits.add(tunnel.circuit);
        }
        return circuits;
    }

    void onChanged() {
        relist();
        if (changeDue) return;
        changeDue = true;
        timers.defer(() -> {
            changeDue = false;
            if (!closed) listener.onTunnelsChanged();
        });
    }

    void onSilentTunnel() {
        silentInARow++;
    }

    /**
     * From 0 to 3. Many silent tunnels in a row are more likely late than dead, and replacing them would make all
     * later.
     */
    int slowness() {
        return Math.min(silentInARow / 4, 3);
    }

    void onProven(OwnTunnel tunnel) {
        silentInARow /= 2;
        laneOf(tunnel).onProven(tunnel);
    }

    void onTimed() {
        relist();
    }

    void suspect(OwnTunnel tunnel) {
        tests.suspect(tunnel);
    }

    void replaceNow(OwnTunnel tunnel) {
        if (tunnel.isInService() && !tunnel.isDue()) tunnel.circuit.guard.onTunnelCutShort();
        laneOf(tunnel).abandon(tunnel);
    }

    /** It counts against the guard like any early end, or a guard could slow each path that it did not like. */
    void onCrawling(OwnTunnel tunnel) {
        if (tunnel.isInService() && !tunnel.isDue() && !isLineBehind() && moves.take()) replaceNow(tunnel);
    }

    void onOutgrown(OwnTunnel tunnel) {
        laneOf(tunnel).replace(tunnel);
    }

    void onLost(OwnTunnel tunnel) {
        if (tunnel.isInService() && !tunnel.isDue()) tunnel.circuit.guard.onTunnelCutShort();
        if (inboundLane.inUse().contains(tunnel)) redraw.onInboundLost();
        laneOf(tunnel).onLost(tunnel);
    }

    void onCell(OwnTunnel tunnel) {
        tunnel.echoes.onCell();
        laneOf(tunnel).onCell();
        if (!tunnel.circuit.inbound) thrift.onCellSent();
    }

    void onCrowded(OwnTunnel tunnel, boolean overloaded) {
        if (!tunnel.isInService()) return;
        double reserved = 0;
        for (OwnTunnel out : outboundLane.inUse()) reserved += out.circuit.rateClass.cellsPerSecond;
        thrift.onCrowded(
                tunnel.number, overloaded, Math.max(reserved, Demand.LEAST_TUNNELS * RateClass.CHAT.cellsPerSecond));
    }

    void onSent(OwnTunnel tunnel, Delivery delivery, Label label) {
        observer.onSent(tunnel.number, delivery.to(), delivery.leaseId() != Delivery.TO_FLOODFILL, label);
    }

    void onRoom() {
        timers.defer(() -> {
            if (!closed) listener.onRoom();
        });
    }

    void onParcel(byte[] parcel) {
        if (!closed && !tests.onParcel(parcel)) listener.onParcel(parcel);
    }

    void onBounce(long target, Bounce bounce) {
        if (bounce == Bounce.BUSY) tests.onBusy(target);
        listener.onBounce(target, bounce);
    }

    private void makeWay(Lane lane, Allowance budget, Contact router, List<Contact> notAsGuard) {
        List<OwnTunnel> inUse = lane.inUse();
        Predicate<OwnTunnel> barred =
                tunnel -> tunnel.hasHop(router) || notAsGuard.stream().anyMatch(tunnel.circuit::hasGuard);
        if (inUse.isEmpty() || !inUse.stream().allMatch(barred)) return;
        OwnTunnel spare =
                lane.serving().stream().filter(barred.negate()).findFirst().orElse(null);
        if (spare != null && promotions.take()) {
            lane.promote(spare);
            return;
        }
        // With rings only a far end can be in the way, and the identities that a peer names must not steer our guards.
        if (!circuits.rings().areStrict()) {
            for (Contact other : notAsGuard) avoided.put(other.id(), true);
            avoided.put(router.id(), true);
        }
        for (OwnTunnel tunnel : inUse) tunnel.circuit.hopsLike(router).forEach(hop -> avoided.put(hop.id(), true));
        if (inUse.stream().noneMatch(OwnTunnel::isDue) && budget.take()) lane.replace(inUse.getFirst());
        lane.onBarred();
    }

    private Lane laneOf(OwnTunnel tunnel) {
        return tunnel.circuit.inbound ? inboundLane : outboundLane;
    }

    private void relist() {
        outbound = quickestFirst(outboundLane, Tunnel.Outbound.class);
        inbound = quickestFirst(inboundLane, Tunnel.Inbound.class);
    }

    private static <T extends Tunnel> List<T> quickestFirst(Lane lane, Class<T> kind) {
        return lane.inUse().stream()
                .sorted(Comparator.comparingLong(Tunnel::roundTripMillis))
                .map(kind::cast)
                .toList();
    }
}
