package org.hollowmere.core.netdb.membership.time;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.relays.KnownPeers;
import org.hollowmere.core.netdb.membership.relays.RelaySample;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.tunnel.path.RelayList;

/**
 * The peers that a router asks for the time, one in each subnet. It chooses them itself, since an attacker can choose
 * the neighbours that relaying makes it connect to. Every listed subnet is as likely as any other: anyone can be a
 * floodfill, and there may be only a few.
 */
public final class TimeSources {
    private final Environment env;
    private final FloodfillTable table;
    private final RelaySample relays;
    private final KnownPeers peers;
    private final BooleanSupplier caughtUp;

    public TimeSources(
            Environment env, FloodfillTable table, RelaySample relays, KnownPeers peers, BooleanSupplier caughtUp) {
        this.env = env;
        this.table = table;
        this.relays = relays;
        this.peers = peers;
        this.caughtUp = caughtUp;
    }

    /** Whether it is known who is listed. */
    boolean isComplete() {
        return caughtUp.getAsBoolean();
    }

    int subnetCount() {
        return table.isLarge() ? table.subnetCount() : Math.max(table.subnetCount(), relays.countedSubnets());
    }

    /** Up to {@code count} listed routers, filled up with introducers. */
    List<Contact> draw(int count) {
        List<Contact> introducers = peers.introducers();
        Stream<Contact> listed = isComplete() ? listed(count).stream() : Stream.empty();
        return peers.oneOfEachSubnet(Stream.concat(listed, anyOfEachSubnet(introducers, count).stream()), count);
    }

    /** Up to {@code count} routers that the network lists now. */
    List<Contact> listed(int count) {
        var floodfills = new ArrayDeque<>(
                table.any(count + 1, env).stream().map(RouterInfo::contact).toList());
        List<Contact> others = relays.all().stream()
                .map(RelayList.Entry::contact)
                .filter(relay -> table.members(table.subnet(relay.endpoint())).isEmpty())
                .toList();
        var plain = new ArrayDeque<>(anyOfEachSubnet(others, others.size()));
        var drawn = new ArrayList<Contact>();
        int floodfillsLeft = table.subnetCount();
        while (drawn.size() <= count && floodfillsLeft + plain.size() > 0) {
            boolean floodfill = env.random().nextInt(floodfillsLeft + plain.size()) < floodfillsLeft;
            if (floodfill) floodfillsLeft--;
            drawn.add(floodfill ? floodfills.remove() : plain.remove());
        }
        return peers.oneOfEachSubnet(drawn.stream(), count);
    }

    private List<Contact> anyOfEachSubnet(List<Contact> among, int count) {
        return env.sample(peers.oneOfEachSubnet(env.sample(among, among.size()).stream(), among.size()), count);
    }
}
