package org.hollowmere.node;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Function;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.core.router.RouterSetup;
import org.hollowmere.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** Puts a router together. The daemon, a source's program and a desk all make theirs here. */
public final class RouterBuilder {
    private final Crypto crypto;
    private @Nullable Seed identity;
    private List<RouterInfo> cards = List.of();
    private byte[] savedPeers = new byte[0];
    private long memoryBytes = Machine.linked().heapBytes();
    private Harness harness = Harness.NONE;

    /** The router's thread takes {@code crypto} over. */
    public RouterBuilder(Crypto crypto) {
        this.crypto = crypto;
    }

    /** Only a relay needs a lasting one. By default a router has a new identity at each start. */
    public RouterBuilder identity(Seed lasting) {
        identity = lasting;
        return this;
    }

    /** The routers to join through: contact cards, and those that an earlier run saved, which may be no bytes. */
    public RouterBuilder joinThrough(List<RouterInfo> contactCards, byte[] peers) {
        cards = contactCards;
        savedPeers = peers;
        return this;
    }

    /** The heap that the router plans with. By default that is all of it. */
    public RouterBuilder memory(long bytes) {
        memoryBytes = bytes;
        return this;
    }

    /** Only for the lab. */
    public RouterBuilder harness(Harness lab) {
        harness = lab;
        return this;
    }

    /** Whether any router that it could join through has an IPv6 address, so that its transport needs one. */
    public boolean needsIpv6() {
        return RouterSetup.namesIpv6(cards, savedPeers);
    }

    /** The loop has not started. {@code config} is given the transport's own address. */
    public RouterLoop build(Transport transport, Function<Endpoint, RouterConfig> config) throws IOException {
        return new RouterLoop(
                transport,
                harness,
                network -> new RouterSetup(
                                config.apply(transport.endpoint()),
                                identity != null ? identity : Seed.generate(new SecureRandom()),
                                cards,
                                savedPeers,
                                crypto,
                                new KeystreamRandom(crypto),
                                network,
                                harness.instruments())
                        .withHeap(memoryBytes));
    }
}
