package org.hollowmere.core.netdb.membership.relays;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.MembershipSync;
import org.hollowmere.core.netdb.membership.Registrars;
import org.hollowmere.core.netdb.membership.trust.TableJudge;
import org.hollowmere.core.netdb.record.NetDbReply;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Internet;
import org.jspecify.annotations.Nullable;

/** The relays that have registered with a floodfill, by subnet and position. An entry expires unless it is renewed. */
public final class Registrations {
    /** A relay that misses a registration drops out, and its other registrars still list it. */
    private static final long LIFETIME_MILLIS = 50_000;

    private static final int MAX_SUBNETS = 4 * MembershipSync.MAX_RELAYS;
    private static final long SETTLING_MILLIS = 6_000;
    private static final int FEW_FLOODFILLS = 10;
    private static final long RANK_LASTS_MILLIS = 3_600_000;

    /** After this, a relay that has stopped registering is taken for dead, and not for cut off. */
    private static final long MISSED_FOR_MILLIS = 600_000;

    private final Environment env;
    private final FloodfillTable table;
    private final TableJudge judge;
    private final ExpiringMap<Long, ExpiringMap<Long, RouterInfo>> subnets;
    private final ExpiringMap<Long, Boolean> recentSubnets;
    private long firstAt = Timers.NEVER / 2;

    public Registrations(Environment env, FloodfillTable table, TableJudge judge) {
        this.env = env;
        this.table = table;
        this.judge = judge;
        subnets = new ExpiringMap<>(env.timers(), LIFETIME_MILLIS, MAX_SUBNETS);
        recentSubnets = new ExpiringMap<>(env.timers(), MISSED_FOR_MILLIS, 2 * MAX_SUBNETS);
    }

    /**
     * During the first registrations, first come, first served would favour the relay with the lowest latency. So
     * competitors for a position are ordered by address. Each registrar has its own {@code salt}, so that they share
     * the load.
     */
    public void add(RouterInfo routerInfo, long salt) {
        firstAt = Math.min(firstAt, env.now());
        RouterInfo incumbent = at(table.position(routerInfo));
        boolean allowed = incumbent == null
                || routerInfo.maySucceed(incumbent)
                || (!hasHeardFromAll() && routerInfo.winsTieWith(incumbent, salt));
        ExpiringMap<Long, RouterInfo> members = subnets.get(table.subnet(routerInfo));
        if (!allowed || (members == null && subnets.isFull())) return;
        if (members == null) members = new ExpiringMap<>(env.timers(), LIFETIME_MILLIS, Internet.SLOTS);
        members.put(table.position(routerInfo), routerInfo);
        subnets.put(table.subnet(routerInfo), members);
        recentSubnets.put(table.subnet(routerInfo), true);
    }

    /**
     * Whether most relays that should register here have stopped. Floodfills that are cut off together still hear each
     * other, so nothing else tells them that owners cannot reach them.
     */
    public boolean areMostlyMissing(RouterId registrar) {
        int present = 0;
        int missing = 0;
        for (long subnet : recentSubnets.keys()) {
            if (!table.members(subnet).isEmpty()) continue;
            if (subnets.has(subnet)) present++;
            else if (Registrars.of(table, subnet).stream()
                    .anyMatch(one -> one.id().equals(registrar))) missing++;
        }
        return missing > Math.max(1, present);
    }

    @Nullable
    public RouterInfo at(long position) {
        ExpiringMap<Long, RouterInfo> members = subnets.get(FloodfillTable.subnet(position));
        return members == null ? null : members.get(position);
    }

    public int subnetCount() {
        return subnets.size();
    }

    public List<RouterInfo> all() {
        return subnets.values().stream()
                .flatMap(members -> members.values().stream())
                .toList();
    }

    /**
     * A list for a request through a tunnel: a random member of each of up to {@code maxSubnets} random subnets, and
     * further members until it fills a reply.
     */
    public List<RouterInfo> draw(int maxSubnets) {
        return roundRobin(maxSubnets, NetDbReply.Relays.MAX_RELAYS, members -> env.sample(members, members.size()));
    }

    /**
     * A list for a router that asks directly. It will use only what two registrars name, so all take a subnet's members
     * in the same order.
     */
    public List<RouterInfo> list() {
        Comparator<RouterInfo> order = Comparator.comparingLong(member -> rank(table.position(member)));
        return roundRobin(
                MembershipSync.MAX_RELAYS,
                MembershipSync.MAX_RELAYS,
                members -> members.stream().sorted(order).toList());
    }

    /** Each position draws a new rank at a time of its own, so lists that are minutes apart still mostly agree. */
    private long rank(long position) {
        long hash = Bytes.scatter(position);
        return Bytes.scatter(hash ^ ((env.time().now() + Math.floorMod(hash, RANK_LASTS_MILLIS)) / RANK_LASTS_MILLIS));
    }

    private List<RouterInfo> roundRobin(int maxSubnets, int fillTo, UnaryOperator<List<RouterInfo>> order) {
        if (!hasHeardFromAll()) return List.of();
        List<List<RouterInfo>> drawn = env.sample(subnets.values(), maxSubnets).stream()
                .map(members -> order.apply(members.values()))
                .toList();
        int length = Math.max(drawn.size(), fillTo);
        var list = new ArrayList<RouterInfo>(length);
        for (int turn = 0; turn < fillTo; turn++) {
            for (List<RouterInfo> members : drawn) {
                if (turn < members.size() && list.size() < length) list.add(members.get(turn));
            }
        }
        return list;
    }

    /**
     * When a network starts, nearby relays register first. Lists given out then would bias guards towards low latency.
     */
    private boolean hasHeardFromAll() {
        return (judge.isCaughtUp() && table.size() < FEW_FLOODFILLS) || env.now() - firstAt >= SETTLING_MILLIS;
    }
}
