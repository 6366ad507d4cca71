package org.hollowmere.newsroom.rpc;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.membership.Awaited;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.Router;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.node.Harness;
import org.hollowmere.node.Machine;
import org.hollowmere.node.RouterBuilder;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.node.Transport;
import org.hollowmere.node.UdpSocket;
import org.hollowmere.node.bridge.BridgeTransport;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.rpc.StreamNetwork;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/** A client-only router inside this process. It has a new identity at each start, and never touches a disk. */
public final class ClientRouter implements AutoCloseable {
    /** The key of the problem that a newer network file from a mirror may solve. */
    public static final String STRANDED = "stranded";

    /** With fewer relays than this, a handful of machines would often hold both ends of a tunnel. */
    private static final int RELAYS_TO_HIDE_AMONG = 50;

    /** One contact card could lead a router to its accomplices, and it takes a third to decide between two. */
    private static final int MIN_CARD_SUBNETS = 3;

    /** By then it has tried its cards and dozens of other peers. More packets would only fill a firewall's log. */
    private static final Duration FIRST_ANSWER = Duration.ofSeconds(11);

    /** The proxy may be Tor. */
    private static final Duration FIRST_ANSWER_BY_BRIDGE = Duration.ofSeconds(20);

    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

    /** For hosts to hear that our streams have ended. */
    private static final long FAREWELL_MILLIS = 50;

    @FunctionalInterface
    private interface Line {
        Transport open(boolean knowsIpv6) throws IOException;
    }

    /** Another takes its place if a mirror has given new cards. */
    private record Running(RouterLoop loop, WitnessWriter witnesses) {}

    @FunctionalInterface
    private interface Launcher {
        Running launch() throws Problem;
    }

    /** A destination that has just been opened, with the future that says when it can be used. */
    public record Opening<T>(T destination, CompletableFuture<Void> ready, Runnable close) {}

    /** Runs on the router's thread. */
    @FunctionalInterface
    public interface Opener<T> {
        Opening<T> open(RouterLoop loop) throws Refused;
    }

    private final BootstrapOptions joining;
    private final Launcher launcher;
    private final Duration firstAnswer;
    private volatile RouterLoop loop;
    private volatile WitnessWriter witnesses;
    private boolean closed;

    /** A router builds tunnels among fewer relays than it needs to call itself ready. */
    private volatile boolean hadTunnels;

    private ClientRouter(BootstrapOptions joining, Launcher launcher) throws Problem {
        this.joining = joining;
        this.launcher = launcher;
        firstAnswer = joining.bridges().isEmpty() ? FIRST_ANSWER : FIRST_ANSWER_BY_BRIDGE;
        Running first = launcher.launch();
        loop = first.loop;
        witnesses = first.witnesses;
    }

    /** Returns at once, and joins in the background. {@code savedPeers} may have no bytes. */
    public static ClientRouter start(BootstrapOptions joining, byte[] savedPeers) throws Problem {
        return start(joining, savedPeers, WitnessStore.offDisk(joining));
    }

    /** For a program that may start several routers, one after another. */
    public static ClientRouter start(BootstrapOptions joining, byte[] savedPeers, WitnessStore witnesses)
            throws Problem {
        return new ClientRouter(
                joining, () -> launch(joining, false, savedPeers, witnesses, lineOf(joining), Harness.NONE));
    }

    /** For a program that waits to be called. It is what {@code router --client} is. */
    public static ClientRouter startToPublish(BootstrapOptions joining, byte[] savedPeers) throws Problem {
        return new ClientRouter(
                joining,
                () -> launch(joining, true, savedPeers, WitnessStore.inMemory(), lineOf(joining), Harness.NONE));
    }

    /** For the lab, whose emulated line is at a known address. Only a testnet allows that. */
    public static ClientRouter startInHarness(BootstrapOptions joining, InetSocketAddress address, Harness harness)
            throws Problem {
        if (!joining.testnet()) throw new IllegalArgumentException("a harness needs a testnet");
        return new ClientRouter(
                joining,
                () -> launch(
                        joining, false, new byte[0], WitnessStore.inMemory(), _ -> UdpSocket.bind(address), harness));
    }

    private static Running launch(
            BootstrapOptions joining,
            boolean publishes,
            byte[] savedPeers,
            WitnessStore witnesses,
            Line line,
            Harness harness)
            throws Problem {
        byte[] earlierWitnesses = witnesses.load();
        List<RouterInfo> cards = cardsOf(joining);
        if (savedPeers.length == 0) checkCards(joining);
        try {
            RouterBuilder builder = new RouterBuilder(new SodiumCrypto())
                    .joinThrough(cards, savedPeers)
                    .harness(harness);
            Transport transport = line.open(builder.needsIpv6());
            RouterLoop loop = builder.build(transport, endpoint -> config(endpoint, joining, cards, publishes));
            var writer = new WitnessWriter(witnesses, Thread::startVirtualThread);
            // Before the first turn, or a checkpoint could replace the earlier witnesses without naming them.
            restore(earlierWitnesses, loop.router());
            loop.router().checkpointWitnessesTo(writer::offer);
            joining.network().handTo(loop.router());
            loop.start();
            return new Running(loop, writer);
        } catch (IOException _) {
            throw Text.problem("no_network");
        }
    }

    private static Line lineOf(BootstrapOptions joining) {
        return knowsIpv6 -> joining.bridges().isEmpty()
                ? Machine.linked().udpForClient(knowsIpv6)
                : BridgeTransport.open(joining.bridges(), knowsIpv6);
    }

    private static RouterConfig config(
            Endpoint endpoint, BootstrapOptions joining, List<RouterInfo> cards, boolean publishes) {
        Internet internet = internetOf(joining);
        RouterConfig personal =
                RouterConfig.client(endpoint, internet, joining.upKbit(), RouterConfig.DEFAULT_MAX_TUNNELS);
        if (joining.testnet() && areOnOneMachine(cards)) return personal;
        return publishes
                ? personal.withMaxTunnelsPerAddress(RouterConfig.TUNNELS_OF_HIDDEN_ADDRESS)
                : RouterConfig.errand(endpoint, internet, joining.upKbit());
    }

    /** Refuses cards that no router without saved peers would start with. */
    public static void checkCards(BootstrapOptions joining) throws Problem {
        List<RouterInfo> cards = cardsOf(joining);
        Internet internet = internetOf(joining);
        if (cards.isEmpty()) throw Text.problem("no_bootstrap");
        if (cards.stream().noneMatch(card -> internet.mayDial(card.contact().endpoint()))) {
            throw Text.problem("private_bootstrap");
        }
        if (subnetsOf(cards, internet) < MIN_CARD_SUBNETS) throw Text.problem("short_bootstrap");
    }

    private static Internet internetOf(BootstrapOptions joining) {
        return joining.testnet() ? Internet.TESTNET : Internet.PUBLIC;
    }

    private static List<RouterInfo> cardsOf(BootstrapOptions joining) throws Problem {
        var cards = new ArrayList<RouterInfo>();
        var crypto = new SodiumCrypto();
        try {
            for (String card : joining.allCards()) cards.add(RouterInfo.parse(card, crypto));
        } catch (Malformed _) {
            throw Text.problem("bad_card");
        }
        return cards;
    }

    /**
     * Opens an unpublished destination for one newsroom, and waits for its tunnels. It serves the whole visit, so a
     * host cannot make the router open more. By flooding it, a host can add tunnels but no guards.
     */
    public HostGroup reach(Invitation invitation) throws Problem {
        return new HostGroup(openTransport(), invitation);
    }

    /** The same, for any group of hosts. */
    public StreamNetwork openTransport() throws Problem {
        StreamNetwork network = openPatientTransport();
        if (network.lacksSafeRoute()) {
            network.close();
            throw Text.problem("no_safe_route");
        }
        return network;
    }

    /** The same, for a caller that can wait while it {@linkplain StreamNetwork#lacksSafeRoute makes no call}. */
    public StreamNetwork openPatientTransport() throws Problem {
        return join(running -> {
            var network = new StreamNetwork(running, Seed.generate(new SecureRandom()), null);
            return new Opening<>(network, network.ready(), network::close);
        });
    }

    /** Opens a destination, and waits until it is ready. If no router answers, it may ask a mirror, and open another. */
    public <T> T join(Opener<T> opener) throws Problem {
        try {
            return awaitTunnels(opener);
        } catch (Problem e) {
            boolean lacksRouters = e.key().equals("udp_blocked") || (e.key().equals("no_network") && !hasJoined());
            if (!lacksRouters || !joining.mayAskMirror()) throw e;
            stop();
            if (!joining.network().userAllowsMirror()) throw Text.problem(STRANDED);
            joining.network().refreshFromMirror();
            relaunch();
            return awaitTunnels(opener);
        }
    }

    private synchronized void relaunch() throws Problem {
        if (closed) throw Text.problem("router_stopped");
        Running next = launcher.launch();
        loop = next.loop;
        witnesses = next.witnesses;
    }

    private <T> T awaitTunnels(Opener<T> opener) throws Problem {
        Opening<T> opening = onLoop(() -> open(opener)).orElseThrow(() -> Text.problem("router_stopped"));
        try {
            if (!Futures.completesWithin(opening.ready(), firstAnswer) && !onLoop(this::hasHeardAnybody))
                throw new IOException("silence");
            Futures.await(opening.ready(), StreamNetwork.JOIN_TIMEOUT.minus(firstAnswer));
        } catch (IOException _) {
            opening.close().run();
            Problem why = onLoop(this::whyNoTunnels);
            // It has tried peers of any role. If it saw the line come up, they would all count against the next router.
            if (!onLoop(this::hasHeardAnybody)) stop();
            throw why;
        }
        hadTunnels = true;
        joining.network()
                .onNetworkTime(onLoop(() ->
                        loop.router().clock().isSynchronised() ? loop.router().networkTime() : 0));
        witnesses.flush(); // Those who have seen it start must be on record, however slow the disk is.
        return opening.destination();
    }

    public boolean isRunning() {
        return !loop.stopped().isDone();
    }

    public boolean hasJoined() throws Problem {
        return isRunning() && (hadTunnels || onLoop(() -> loop.router().status().ready()));
    }

    public boolean isTooSmallToHideIn() throws Problem {
        return joining.testnet() || onLoop(() -> loop.router().status().knownRelays()) < RELAYS_TO_HIDE_AMONG;
    }

    /** Its guards, and routers to join by. */
    public byte[] savedPeers() throws Problem {
        return onLoop(() -> loop.router().savedPeers());
    }

    @Override
    public void close() {
        synchronized (this) {
            if (closed) return;
            closed = true;
        }
        stop();
        joining.network().save();
        if (hadTunnels) joining.network().tellNotices();
    }

    private void stop() {
        loop.execute(this::offerLastWitnesses);
        loop.execute(() -> {
            loop.destinations().closeAll();
            loop.after(FAREWELL_MILLIS, loop::stop);
        });
        try {
            Futures.await(loop.stopped(), CLOSE_TIMEOUT);
        } catch (IOException _) {
            loop.stop();
        }
        witnesses.flush();
    }

    /**
     * A router that has heard nobody has tried many peers of any role, and most likely had no line or a dead list. To
     * count them would keep the next one from calling.
     */
    private void offerLastWitnesses() {
        if (hasHeardAnybody()) witnesses.offer(loop.router().savedWitnesses());
    }

    private Problem whyNoTunnels() {
        Awaited awaited = loop.router().status().awaited();
        if (awaited == Awaited.ROUTE) return Text.problem("no_route");
        if (awaited != Awaited.BRIDGE) return Text.problem(hasHeardAnybody() ? "no_network" : "udp_blocked");
        return loop.transportTrouble()
                .map(why -> Text.problem("no_bridge", Text.cause(why)))
                .orElseGet(() -> Text.problem("nothing_beyond_bridge"));
    }

    private boolean hasHeardAnybody() {
        return loop.router().heardAt() != Long.MIN_VALUE;
    }

    private static void restore(byte[] witnesses, Router router) {
        try {
            router.restoreWitnesses(witnesses);
        } catch (Malformed _) {
            // Another version wrote them. To refuse would keep this desk from calling for good.
        }
    }

    /** A testnet on one machine hides no call from that machine by any route, so there none is refused. */
    private static boolean areOnOneMachine(List<RouterInfo> cards) {
        return cards.stream()
                        .map(card -> card.contact().endpoint())
                        .map(endpoint -> List.of(endpoint.high(), endpoint.low()))
                        .distinct()
                        .count()
                == 1;
    }

    private static long subnetsOf(List<RouterInfo> cards, Internet internet) {
        return cards.stream()
                .map(card -> card.contact().endpoint())
                .filter(internet::mayDial)
                .map(internet::subnet)
                .distinct()
                .count();
    }

    private <T> Optional<Opening<T>> open(Opener<T> opener) {
        try {
            return Optional.of(opener.open(loop));
        } catch (Refused _) {
            return Optional.empty();
        }
    }

    private <T> T onLoop(Supplier<T> task) throws Problem {
        try {
            return Futures.await(loop.submit(task));
        } catch (IOException _) {
            throw Text.problem("router_stopped");
        }
    }
}
