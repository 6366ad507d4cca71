package org.hollowmere.lab.load;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.atomic.LongAdder;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.Deadline;
import org.hollowmere.node.KeystreamRandom;

/** A {@link CellPump} on real links, which counts the cells that come back. */
final class PumpingPeer implements PeerPool.Member, NetworkTime {
    /** Enough that a few fill a relay between them, and little enough that a hundred do not overflow its socket. */
    private static final int UP_KBIT = 400_000;

    private final Timers timers = new Timers(Deadline.monotonicClock());
    private final CellPump pump;
    private final Links links;
    private final LongAdder total;
    private long counted;

    PumpingPeer(Crypto crypto, Endpoint endpoint, PacketSink network, Contact relay, int gapMillis, LongAdder total)
            throws Malformed {
        this.total = total;
        var random = new KeystreamRandom(crypto);
        pump = new CellPump(new Environment(crypto, random, timers, this), gapMillis);
        links = new Links(
                crypto, random, timers, this, Internet.TESTNET, Seed.generate(random), UP_KBIT, network, pump);
        Link link = requireNonNull(links.dial(relay));
        pump.start(link, new Contact(links.id(), endpoint, null));
    }

    @Override
    public void advance(long now) {
        timers.advance(now);
    }

    @Override
    public void receive(Endpoint from, byte[] packet, int length) {
        links.receive(from, packet, length);
    }

    @Override
    public long finishTurn() {
        total.add(pump.returned() - counted);
        counted = pump.returned();
        return timers.run();
    }

    @Override
    public boolean isSynchronised() {
        return true;
    }

    @Override
    public long now() {
        return System.currentTimeMillis();
    }
}
