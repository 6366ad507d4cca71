package org.hollowmere.core.router;

import static java.util.Objects.requireNonNull;

import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.LinkListener;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.Essentials;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;

/** An attacker in a {@link Town}: it has honest links, and says over them whatever it likes. */
public class Intruder implements Town.Resident, LinkListener, NetworkTime {
    public final Town town;
    public final Seed seed;
    public final Endpoint endpoint;
    public final Essentials essentials;
    public final Links links;

    public Intruder(Town town) {
        this(town, town.newSubnet());
    }

    public Intruder(Town town, Endpoint endpoint) {
        this.town = town;
        this.endpoint = endpoint;
        seed = Seed.generate(town.random);
        essentials = new Essentials(town.crypto, town.random.split(), new Timers(town.now()), this);
        links = new Links(
                town.crypto,
                essentials.random(),
                essentials.timers(),
                this,
                Internet.PUBLIC,
                seed,
                1_000_000,
                (to, packet, length) -> town.send(endpoint, to, packet, length),
                this);
        town.settle(endpoint, this);
    }

    public final Link dial(Machine victim) {
        return requireNonNull(links.dial(victim.contact()));
    }

    protected void onFrame(Link link, int type, WireReader body) throws Malformed {}

    @Override
    public final void onFrame(Link link, byte[] buffer, int offset, int length) throws Malformed {
        var in = new WireReader(buffer, offset, length);
        onFrame(link, in.u8(), in);
    }

    @Override
    public final void onClosed(Link link, boolean failed) {}

    @Override
    public void hear(Town.Packet packet) {
        essentials.timers().advance(town.now());
        links.receive(packet.from(), packet.bytes().clone(), packet.bytes().length);
    }

    @Override
    public final void turn() {
        essentials.timers().advance(town.now());
        essentials.timers().run();
    }

    @Override
    public final boolean isSure() {
        return true;
    }

    @Override
    public final long now() {
        return Town.EPOCH + town.now();
    }
}
