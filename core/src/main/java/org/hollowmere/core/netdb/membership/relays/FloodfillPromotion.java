package org.hollowmere.core.netdb.membership.relays;

import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.MembershipSync;
import org.hollowmere.core.netdb.membership.self.LocalRouterInfo;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.tunnel.path.RelayRoles;
import org.hollowmere.core.wire.Bytes;

/**
 * Decides when a router with the policy {@link FloodfillPolicy#IF_NEEDED} serves as a floodfill. While fewer than
 * {@link #WANTED} are known, each relay promotes itself with the probability that would just fill the gap, so a large
 * network does not promote all of its relays at once.
 *
 * <p>Only {@linkplain FloodfillTable keepers} hold records, so as many of those are wanted too. Only a <i>high</i> relay, which
 * is a far end in any large network, is promoted for that.
 *
 * <p>A large network needs a keeper in a tenth of its subnets. Which those are is decided by a fixed <i>lot</i>, so the
 * rule cannot overshoot, however late a relay learns of the others, and whatever the lists claim.
 *
 * <p>In a surplus only the lowest in rank step down, so that no shortage results. They do so at random times, so that
 * records can move before they lose another replica.
 */
public final class FloodfillPromotion {
    /**
     * Leaves a record its eight replicas when a third of the keepers fail. In a smaller network every relay is
     * promoted.
     */
    public static final int WANTED = FloodfillTable.SMALL / 2;

    /**
     * A promoted relay is the only floodfill in its subnet, so it carries the load that a larger subnet spreads over
     * all its members. Enough are promoted to keep its load within this multiple of the mean.
     */
    private static final int MAX_LOAD_OVER_MEAN = 4;

    /**
     * Promotion for load stops at one in this many subnets of relays. Floodfills are not drawn as guards, so whoever
     * could have all honest relays promoted, by starting floodfills in crowded subnets, would be left the only guard.
     */
    private static final int RELAYS_PER_PROMOTED = 4;

    /** Time for the relays near a new floodfill to learn of it and register, which shows whether it is needed. */
    private static final long MIN_TERM_MILLIS = 60_000;

    /** The minimum time between random draws for promotion. Others' promotions take over 3 s to become known. */
    private static final long DRAW_INTERVAL_MILLIS = 4_000;

    /** The same for stepping down, so that answers which arrive together cause only one draw. */
    private static final long STEP_DOWN_INTERVAL_MILLIS = 2_000;

    /** When a network starts, its relays become reachable together, and must be listed before they can be counted. */
    private static final long FIRST_DRAW_AFTER_MILLIS = 6_000;

    /** Keepers are less urgent, so that draw waits until the lists are complete. It would overshoot with the first ones. */
    private static final long FIRST_DRAW_FOR_KEEPERS_AFTER_MILLIS = 20_000;

    /** With 22,000 relays, that leaves each keeper a fifteenth full at 150,000 addresses. */
    private static final double SHARE_OF_SUBNETS = 0.1;
    /** Hysteresis, since the size of the network is only estimated. */
    private static final double SHARE_TO_STAY = 0.15;
    /** One subnet in so many is high. */
    private static final int SUBNETS_PER_HIGH = 3;
    /** A relay with less is promoted only in a shortage. */
    private static final int MIN_KBIT_FOR_LOT = 2_000;

    private final Environment env;
    private final FloodfillTable table;
    private final RelaySample relays;
    private final LocalRouterInfo localInfo;
    private final Registrations registrations;
    private boolean eligible;
    private long eligibleSince;
    private long nextDecisionAt = Long.MIN_VALUE;

    public FloodfillPromotion(
            Environment env,
            FloodfillTable table,
            RelaySample relays,
            LocalRouterInfo localInfo,
            Registrations registrations) {
        this.env = env;
        this.table = table;
        this.relays = relays;
        this.localInfo = localInfo;
        this.registrations = registrations;
        eligible = localInfo.mayBePromoted();
        eligibleSince = env.now();
    }

    /** Called after the initial sync, whenever the table has changed or was compared with a peer's. */
    public void reconsider() {
        RouterInfo own = localInfo.routerInfo();
        if (eligible != localInfo.mayBePromoted()) {
            eligible = !eligible;
            eligibleSince = env.now();
            localInfo.setPromoted(false);
            nextDecisionAt = env.now() + FIRST_DRAW_AFTER_MILLIS;
        }
        if (own == null || !eligible || env.now() < nextDecisionAt) return;
        if (own.policy() == FloodfillPolicy.IF_NEEDED) {
            nextDecisionAt = env.now() + STEP_DOWN_INTERVAL_MILLIS;
            if (env.random().nextInt(WANTED) == 0 && isSurplus(own) && !hasLotWithin(SHARE_TO_STAY, own))
                localInfo.setPromoted(false);
        } else if (isDrawnByLot(own)) {
            nextDecisionAt = env.now() + MIN_TERM_MILLIS;
            localInfo.setPromoted(true);
        } else if (isCandidate(own)) {
            // Keepers come second, since a third of the first will be keepers too.
            boolean drawn = isShort(table, relays)
                    ? isDrawn(shortage(table, relays.countedSubnets()), _ -> true)
                    : isDrawn(shortageOfKeepers(), this::isHigh);
            nextDecisionAt = env.now() + (drawn ? MIN_TERM_MILLIS : DRAW_INTERVAL_MILLIS);
            if (drawn) localInfo.setPromoted(true);
        }
    }

    /** Counts the relays only if it must, since that merges their lists. */
    public static boolean isShort(FloodfillTable table, RelaySample relays) {
        return !isAmple(table) && shortage(table, relays.countedSubnets()) > 0;
    }

    /** How many more subnets should have a floodfill. */
    public static int shortage(FloodfillTable table, int relaySubnets) {
        if (isAmple(table)) return 0;
        return wanted(table, relaySubnets) - strength(table, _ -> true);
    }

    private static boolean isAmple(FloodfillTable table) {
        return table.subnetCount() >= ampleSubnets(table);
    }

    private static int ampleSubnets(FloodfillTable table) {
        return Math.max(WANTED, table.size() / MAX_LOAD_OVER_MEAN);
    }

    private static int wanted(FloodfillTable table, int relaySubnets) {
        if (strength(table, FloodfillPromotion::isByChoice) >= WANTED) return WANTED;
        long byChoice =
                table.all().stream().filter(FloodfillPromotion::isByChoice).count();
        return Math.max(WANTED, Math.min((int) byChoice / MAX_LOAD_OVER_MEAN, relaySubnets / RELAYS_PER_PROMOTED));
    }

    /**
     * The number of subnets with such a floodfill. One with several is more likely to survive failures, and counts as
     * 1.5.
     */
    private static int strength(FloodfillTable table, Predicate<RouterInfo> which) {
        Map<Long, Long> members =
                table.all().stream().filter(which).collect(Collectors.groupingBy(table::subnet, Collectors.counting()));
        return members.size()
                + (int) members.values().stream().filter(count -> count > 1).count() / 2;
    }

    private static boolean isByChoice(RouterInfo floodfill) {
        return floodfill.policy() == FloodfillPolicy.ALWAYS;
    }

    private boolean isHigh(RouterInfo relay) {
        return RelayRoles.isUsualFarEnd(RelayRoles.positionAt(table.subnet(relay)));
    }

    private boolean isKeeper(RouterInfo floodfill) {
        return table.keepsRecords(floodfill.contact().endpoint());
    }

    private int shortageOfKeepers() {
        return wanted(table, relays.countedSubnets()) - strength(table, this::isKeeper);
    }

    private boolean isCandidate(RouterInfo own) {
        if (!table.members(table.position(own)).isEmpty()) return false;
        if (isShort(table, relays)) return true;
        if (!isHigh(own) || table.keeperSubnetCount() >= ampleSubnets(table)) return false;
        // Where the lot applies, those that it has promoted must first become known.
        long wait = relays.isThin() ? FIRST_DRAW_FOR_KEEPERS_AFTER_MILLIS : MIN_TERM_MILLIS;
        return env.now() >= eligibleSince + wait && shortageOfKeepers() > 0;
    }

    private boolean isDrawn(int shortage, Predicate<RouterInfo> among) {
        return env.random().nextLong(otherCandidates(among) + 1) < shortage;
    }

    private boolean isDrawnByLot(RouterInfo own) {
        return own.asRelay().upKbit() >= MIN_KBIT_FOR_LOT
                && table.members(table.position(own)).isEmpty()
                && hasLotWithin(SHARE_OF_SUBNETS, own);
    }

    /** Whether its subnet is among those that must be added to the configured keepers to make up this share. */
    private boolean hasLotWithin(double share, RouterInfo own) {
        double lot = (Bytes.scatter(table.subnet(own)) >>> 11) * 0x1p-53 / SUBNETS_PER_HIGH;
        if (lot >= share || !isHigh(own) || relays.isThin()) return false;
        long configured = table.all().stream()
                .filter(floodfill -> isByChoice(floodfill) && isHigh(floodfill))
                .mapToLong(table::subnet)
                .distinct()
                .count();
        return lot < share - configured / relays.estimatedSubnets();
    }

    private long otherCandidates(Predicate<RouterInfo> among) {
        return relays.listed().stream()
                .filter(among)
                .filter(relay -> !relay.isFloodfill()
                        && table.members(table.position(relay)).isEmpty())
                .map(table::position)
                .distinct()
                .count();
    }

    /**
     * A floodfill with a full answer's worth of registrations is in a large network, and is needed whatever its rank.
     */
    private boolean isSurplus(RouterInfo own) {
        if (registrations.subnetCount() >= MembershipSync.MAX_RELAYS) return false;
        boolean high = isHigh(own);
        if (high && strength(table, this::isKeeper) <= WANTED) return false;
        long position = table.position(own);
        int configured = strength(table, other -> isByChoice(other) && (isHigh(other) || !high));
        int outranking = strength(
                table, other -> isHigh(other) == high && (isByChoice(other) || table.position(other) < position));
        // Hysteresis: promotion overshoots, and a small surplus costs less than moving records.
        return configured >= WANTED || outranking >= 2 * wanted(table, relays.countedSubnets()) - 1;
    }
}
