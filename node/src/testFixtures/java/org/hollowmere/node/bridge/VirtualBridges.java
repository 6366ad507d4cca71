package org.hollowmere.node.bridge;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Carrier;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.LinkListener;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.link.RouterProbe;
import org.hollowmere.core.netdb.clock.NetworkClock;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.testing.Seeds;
import org.jspecify.annotations.Nullable;

/** Clients, bridges and the links of real relays, joined in virtual time. */
final class VirtualBridges {
    static final int ONE_WAY_MILLIS = 40;

    record Datagram(Endpoint from, Endpoint to, byte[] bytes) {}

    final Timers timers = new Timers(0);
    final Crypto crypto = new SodiumCrypto();
    final SplittableRandom random = new SplittableRandom(Seeds.of(1));

    /** Every UDP packet that a bridge has sent. */
    final List<Datagram> sent = new ArrayList<>();

    /** How many more it would have sent, had it not been cut off. */
    int unsent;

    private final Map<Endpoint, BiConsumer<Endpoint, byte[]>> listeners = new HashMap<>();
    private int hosts;

    /** From a dial until the bridge has the hello. */
    int dialMillis = 5 * ONE_WAY_MILLIS;

    void run(long millis) {
        for (long end = timers.now() + millis, next = timers.run(); timers.now() < end; next = timers.run())
            timers.advance(Math.min(end, next));
    }

    Endpoint newEndpoint() {
        return Endpoint.ipv4((0x2000 + hosts++) << 16 | 1, 7470);
    }

    /** Sends a UDP packet, from anywhere. */
    void deliver(Endpoint from, Endpoint to, byte[] packet) {
        timers.after(5, () -> listeners.getOrDefault(to, (_, _) -> {}).accept(from, packet));
    }

    Contact relay() {
        Endpoint at = newEndpoint();
        var links = new Links(
                crypto,
                random,
                timers,
                new NetworkClock(timers, 0),
                Internet.PUBLIC,
                Seed.generate(random),
                Links.NO_LIMIT,
                (to, packet, length) -> deliver(at, to, Arrays.copyOf(packet, length)),
                new LinkListener() {
                    @Override
                    public void onFrame(Link link, byte[] buffer, int offset, int length) {}

                    @Override
                    public void onClosed(Link link, boolean failed) {}
                });
        listeners.put(at, (from, packet) -> links.receive(from, packet.clone(), packet.length));
        return new Contact(links.id(), at, null);
    }

    /** A link's first packet, which a relay answers. */
    Parcel initiation(Contact relay) throws Malformed {
        return new Parcel(relay.endpoint(), relay.id(), new RouterProbe(crypto, random, relay).packet());
    }

    List<Datagram> sentTo(Endpoint to) {
        return sent.stream().filter(datagram -> datagram.to.equals(to)).toList();
    }

    final class Site {
        final byte[] secret = Bytes.random(random, Crypto.KEY);
        final Endpoint address = newEndpoint();
        final List<Wire> wires = new ArrayList<>();
        final Route route;
        int limitKbit = 1_000_000;

        /** It takes connections, and sends no UDP. */
        boolean cutOff;

        /** Added to each dial. */
        int distanceMillis;

        /** It neither answers a dial nor refuses it. */
        boolean frozen;

        @Nullable
        Bridge bridge;

        Site() throws Malformed {
            var card = BridgeCard.of(crypto.agreementPublic(secret), "https://example.org", List.of(withPort(0)), "");
            route = new Route(card, InetSocketAddress.createUnresolved("example.org", 443), null);
            start();
        }

        void start() {
            start(BridgeLimits.of(limitKbit));
        }

        void start(BridgeLimits limits) {
            bridge = new Bridge(new Bridge.Parts(timers, crypto, random, Internet.PUBLIC, this::open), secret, limits);
        }

        void kill() {
            if (bridge != null) bridge.close();
            bridge = null;
            resetConnections();
        }

        void resetConnections() {
            wires.forEach(Wire::reset);
        }

        List<Wire> openWires() {
            return wires.stream().filter(wire -> wire.client.open).toList();
        }

        private Endpoint withPort(int port) {
            return new Endpoint(address.high(), address.low(), port);
        }

        private UdpPort open(int preferred, BiConsumer<Endpoint, byte[]> receiver) {
            Endpoint own = withPort(listeners.containsKey(withPort(preferred)) ? 40_000 + hosts++ : preferred);
            listeners.put(own, receiver);
            return new UdpPort() {
                @Override
                public void send(Endpoint to, byte[] packet, int length) {
                    if (cutOff) {
                        unsent++;
                        return;
                    }
                    sent.add(new Datagram(own, to, Arrays.copyOf(packet, length)));
                    deliver(own, to, sent.getLast().bytes);
                }

                @Override
                public void close() {
                    listeners.remove(own);
                }
            };
        }
    }

    /** A WebSocket. */
    final class Wire {
        final End client = new End();
        final End server = new End();
        final byte[] hello;

        /** What the client has written, as someone who inspects TLS would see it. */
        final List<byte[]> seen = new ArrayList<>();

        /** Nothing passes until then, and nothing is lost. */
        long stalledUntil;

        Wire(byte[] hello) {
            this.hello = hello;
        }

        void reset() {
            for (End end : List.of(client, server)) timers.after(ONE_WAY_MILLIS, end::onClosed);
        }

        final class End implements Connection {
            private final List<Runnable> arriving = new ArrayList<>();
            private Connection.@Nullable Listener listener;
            private boolean open = true;

            @Override
            public void send(byte[] message) {
                if (this == client) seen.add(message.clone());
                End other = this == client ? server : client;
                other.arrive(() -> other.onMessage(message));
            }

            @Override
            public boolean isWritable() {
                return open;
            }

            @Override
            public void close() {
                End other = this == client ? server : client;
                if (open) other.arrive(other::onClosed);
                open = false;
            }

            private void arrive(Runnable event) {
                arriving.add(event);
                timers.after(Math.max(0, stalledUntil - timers.now()) + ONE_WAY_MILLIS, this::takeOldest);
            }

            private void takeOldest() {
                arriving.removeFirst().run();
            }

            private void onMessage(byte[] message) {
                try {
                    if (open && listener != null) listener.onMessage(message);
                } catch (Malformed _) {
                    onClosed();
                }
            }

            private void onClosed() {
                boolean wasOpen = open;
                close();
                if (wasOpen && listener != null) listener.onClosed("it was closed");
            }
        }
    }

    final class User {
        final List<Parcel> received = new ArrayList<>();
        final BridgeClient client;
        Endpoint address;
        private final List<Site> sites;
        private @Nullable Links links;

        User(Site... sites) {
            this(newEndpoint(), Bytes.random(random, Crypto.KEY), sites);
        }

        User(Endpoint address, byte[] secret, Site... sites) {
            this.address = address;
            this.sites = List.of(sites);
            List<Route> routes = this.sites.stream().map(site -> site.route).toList();
            client = new BridgeClient(timers, crypto, random, routes, secret, this::dial, this::onParcel);
        }

        /** A router's links, for which this client is the carrier. */
        Links links(LinkListener listener) {
            var dialled = new HashMap<Endpoint, RouterId>();
            var carrier = new Carrier() {
                @Override
                public List<Endpoint> bridges() {
                    return sites.stream().map(site -> site.withPort(0)).toList();
                }

                @Override
                public int kbit() {
                    return client.kbit();
                }

                @Override
                public boolean hasRoom() {
                    return client.room() > 0;
                }

                @Override
                public boolean isInterrupted() {
                    return client.isInterrupted();
                }

                @Override
                public void onDialling(Contact relay) {
                    dialled.put(relay.endpoint(), relay.id());
                }
            };
            links = new Links(
                    new Environment(crypto, random, timers, new NetworkClock(timers, 0)),
                    Internet.PUBLIC,
                    Seed.generate(random),
                    Links.NO_LIMIT,
                    (to, packet, length) -> send(new Parcel(to, dialled.get(to), Arrays.copyOf(packet, length))),
                    carrier,
                    listener);
            return links;
        }

        private void onParcel(Parcel parcel) {
            received.add(parcel);
            if (links != null) links.receive(parcel.relay(), parcel.packet().clone(), parcel.packet().length);
        }

        void send(Parcel parcel) {
            client.send(List.of(parcel));
        }

        /** Dials the relay as a link does, and returns the milliseconds until it answers, or 20,000 if it never does. */
        long reach(Contact relay) throws Malformed {
            Parcel initiation = initiation(relay);
            long began = timers.now();
            while (timers.now() - began < 20_000 && !hasAnswerTo(initiation)) {
                if ((timers.now() - began) % 160 == 0) send(initiation);
                run(10);
            }
            return timers.now() - began;
        }

        private boolean hasAnswerTo(Parcel initiation) {
            return received.stream().anyMatch(parcel -> Links.idIn(parcel.packet()) == Links.idIn(initiation.packet()));
        }

        private Connection dial(Route route, byte[] hello, Connection.Listener listener) {
            Site site =
                    sites.stream().filter(one -> one.route == route).findFirst().orElseThrow();
            var wire = new Wire(hello);
            wire.client.listener = listener;
            site.wires.add(wire);
            if (site.frozen) return wire.client;
            timers.after(dialMillis + site.distanceMillis, () -> {
                if (!wire.client.open) return;
                if (site.bridge == null) wire.reset();
                else
                    site.bridge
                            .admit(hello, address)
                            .ifPresentOrElse(visit -> wire.server.listener = visit.apply(wire.server), wire::reset);
            });
            return wire.client;
        }
    }
}
