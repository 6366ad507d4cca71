package org.hollowmere.core.netdb.membership.server;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.link.DialBack;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.relays.Registrations;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * Serves other routers' {@link ReachabilityCheck}s. A router that is asked for a dial-back sends one itself, and asks
 * two <i>diallers</i> to. They learn the address of a router that may just have started, so nobody can volunteer: they
 * are drawn by subnet from the registered relays and the floodfills.
 */
public final class DialBackServer {
    private static final int DIALLERS = 2;
    private static final int MAX_QUEUED = 64;

    /** More than a dial-back and its IP and UDP headers, so that probes amplify nothing. */
    private static final int PROBE_BYTES = 64;

    /** Each dial-back costs a socket, and each dialler may cost a handshake. */
    private static final int PER_SECOND = 100;

    private static final int PER_SECOND_FOR_A_SUBNET = 4;
    private static final int BURST_FOR_A_SUBNET = 32;

    private final Environment env;
    private final Internet internet;
    private final Links links;
    private final PacketSink network;
    private final FloodfillTable table;
    private final Registrations registrations;
    private final TokenBucket work;
    private final ExpiringMap<Long, TokenBucket> workBySubnet;

    public DialBackServer(
            Environment env,
            Internet internet,
            Links links,
            PacketSink network,
            FloodfillTable table,
            Registrations registrations) {
        this.env = env;
        this.internet = internet;
        this.links = links;
        this.network = network;
        this.table = table;
        this.registrations = registrations;
        work = new TokenBucket(env.timers(), PER_SECOND, PER_SECOND);
        workBySubnet = new ExpiringMap<>(env.timers(), 10_000, 256);
    }

    /** {@code subject} is at the asker's IP address. */
    void arrange(Link asker, Endpoint subject, long token) {
        if (!mayWorkFor(asker)) return;
        dialBack(subject, token);
        for (RouterInfo dialler : diallersFor(subject)) {
            Link link = links.dialPrompted(dialler.contact().withoutZeroRttKey());
            if (link != null && link.hasRoomBelow(MAX_QUEUED)) link.send(probe(subject, token));
        }
    }

    public void onProbe(Link from, WireReader in) throws Malformed {
        if (in.remaining() < PROBE_BYTES) throw new Malformed("short probe");
        Endpoint subject = Endpoint.read(in);
        long token = in.i64();
        if (from.isProven() && internet.mayDial(subject) && mayWorkFor(from)) dialBack(subject, token);
    }

    public static byte[] probe(Endpoint subject, long token) {
        byte[] body = subject.write(new WireWriter()).i64(token).toBytes();
        return NetDbFrame.of(NetDbFrame.PROBE, Arrays.copyOf(body, PROBE_BYTES));
    }

    /** Relays first, since the subject has probably sent to the floodfills of a small table. */
    private List<RouterInfo> diallersFor(Endpoint subject) {
        Stream<RouterInfo> relays =
                registrations.draw(DIALLERS + 1).stream().limit(Math.min(DIALLERS + 1, registrations.subnetCount()));
        return Stream.concat(relays, table.any(DIALLERS + 2, env).stream())
                .filter(dialler -> table.subnet(dialler) != table.subnet(subject)
                        && !dialler.id().equals(links.id()))
                .distinct()
                .limit(DIALLERS)
                .toList();
    }

    private boolean mayWorkFor(Link asker) {
        long subnet = internet.subnet(asker.endpoint());
        TokenBucket own = workBySubnet.get(subnet);
        if (own == null) own = new TokenBucket(env.timers(), PER_SECOND_FOR_A_SUBNET, BURST_FOR_A_SUBNET);
        workBySubnet.put(subnet, own);
        return own.take() && work.take();
    }

    private void dialBack(Endpoint subject, long token) {
        byte[] packet = DialBack.packet(token);
        network.send(subject, packet, packet.length);
    }
}
