package org.hollowmere.lab.report;

import static org.hollowmere.lab.check.Timeline.NEVER;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.garlic.GarlicSession;
import org.hollowmere.core.tunnel.client.TraceTag.Purpose;
import org.hollowmere.lab.check.Checker;
import org.hollowmere.lab.check.Fate;
import org.hollowmere.lab.check.Transcript;
import org.hollowmere.lab.check.Tunnels.Lifecycle;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.history.Kind;
import org.hollowmere.lab.history.Table;
import org.hollowmere.lab.report.Journey.Leg;
import org.hollowmere.lab.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/**
 * Divides a traced message's wait, from what its two ends recorded. Nothing says which try arrived, so it is taken to be the
 * last that could have. Resends are therefore charged the most that they can have cost.
 */
final class Journeys {
    private static final int PURPOSE = Kind.SENT.column("purpose");
    private static final int TUNNEL = Kind.SENT.column("tunnel");
    private static final int TO = Kind.SENT.column("to");
    private static final int PEER = Kind.SENT.column("peer");
    private static final int SEQ = Kind.SENT.column("seq");

    /** {@code least} is its route's delay without jitter, and {@code seq} the lowest message that it has a part of. */
    private record Try(long at, Purpose purpose, long seq, List<Integer> route, long least) {
        long arrival() {
            return at + least;
        }
    }

    private final Checker checker;
    private final Machines machines;
    private final Scenario.Network network;
    private final Table sent;

    Journeys(Checker checker, Machines machines, Scenario scenario) {
        this.checker = checker;
        this.machines = machines;
        network = scenario.network();
        sent = checker.network().of(Kind.SENT);
    }

    /** Null unless the message was confirmed, and its datagrams and their tunnels are in the history. */
    @Nullable
    Journey of(Transcript conversation, Fate fate) {
        if (fate.deliveredAt() == NEVER || fate.handedAt() == NEVER) return null;
        List<Try> carrying =
                tries(conversation.sender(), conversation.target(), fate.scheduledAt(), fate.handedAt()).stream()
                        .filter(each -> each.purpose != Purpose.ACK && each.seq >= 0 && each.seq <= fate.seq())
                        .toList();
        if (carrying.isEmpty()) return null;
        List<Try> receipts = tries(conversation.target(), conversation.sender(), fate.handedAt(), fate.deliveredAt());
        if (receipts.isEmpty()) return null;
        List<Try> own = carrying.stream().filter(each -> each.seq == fate.seq()).toList();
        List<Try> there = own.isEmpty() ? carrying : own;

        var journey = new Journey.Builder(fate.scheduledAt());
        long left = there.getFirst().at;
        long accepted = Math.min(fate.acceptedAt(), left);
        long lookup =
                SlowestWaits.lookupTime(checker.network().of(Kind.RESOLVED), conversation, fate.scheduledAt(), left);
        journey.charge(Leg.ADMISSION, accepted);
        journey.charge(Leg.LOOKUP, Math.max(accepted, fate.scheduledAt() + lookup));
        journey.charge(Leg.HELD, left);

        boolean isLong = fate.size() > GarlicSession.ROOM;
        boolean heldUp = !own.isEmpty() && !fate.isFirstContact() && SlowestWaits.isHeldUp(conversation, fate);
        Try message = heldUp ? there.getFirst() : decisive(there, fate.handedAt(), isLong);
        journey.charge(isLong ? Leg.FRAGMENTS : Leg.RESENT, message.at);
        journey.charge(Leg.DISTANCE, message.arrival() + jitter(message));
        journey.charge(heldUp ? Leg.BEHIND_EARLIER : Leg.TRANSIT, fate.handedAt());

        Try receipt = decisive(receipts, fate.deliveredAt(), false);
        journey.charge(Leg.RECEIPT_HELD, receipts.getFirst().at);
        journey.charge(Leg.RECEIPT_RESENT, receipt.at);
        journey.charge(Leg.DISTANCE, receipt.arrival() + jitter(receipt));
        journey.charge(Leg.TRANSIT, fate.deliveredAt());
        return journey.build(
                Stream.concat(message.route.stream(), receipt.route.stream()).toList());
    }

    /** Of those that left together, a long message needs the slowest and a short one the fastest. */
    private static Try decisive(List<Try> tries, long arrivedAt, boolean needsAll) {
        Comparator<Try> later = needsAll
                ? Comparator.comparingLong(Try::arrival)
                : Comparator.comparingLong(Try::at).thenComparingLong(each -> -each.least);
        return tries.stream()
                .filter(each -> each.arrival() <= arrivedAt)
                .max(later)
                .orElse(tries.getFirst());
    }

    private long jitter(Try each) {
        return Math.round(each.route.size() * network.jitterMillis() / 2);
    }

    private List<Try> tries(int by, int peer, long from, long until) {
        var found = new ArrayList<Try>();
        for (int row = sent.seek(by, from), end = sent.seek(by, until + 1); row < end; row++) {
            if (sent.get(row, PEER) != peer) continue;
            List<Integer> route = route(row);
            if (route.isEmpty()) continue;
            double least = 0;
            int here = checker.timeline().hostOf(by);
            for (int next : route) {
                least += network.rttMillis()[machines.regionOf(here)][machines.regionOf(next)] / 2;
                here = next;
            }
            Purpose purpose = Purpose.values()[sent.getInt(row, PURPOSE)];
            found.add(new Try(sent.time(row), purpose, sent.get(row, SEQ), route, Math.round(least)));
        }
        return found;
    }

    /** The routers that receive the datagram in turn, or none if they are not known. */
    private List<Integer> route(int row) {
        int peer = sent.getInt(row, PEER);
        Lifecycle out = checker.tunnels().find(sent.who(row), sent.getInt(row, TUNNEL), sent.time(row));
        for (Lifecycle in : checker.tunnels().of(peer).reversed()) {
            if (out == null) break;
            if (!in.inbound() || in.hops()[2] != sent.get(row, TO) || in.inServiceAt() > sent.time(row)) continue;
            int[] there = out.hops();
            int[] on = in.hops();
            List<Integer> route = List.of(
                    there[0],
                    there[1],
                    there[2],
                    on[2],
                    on[1],
                    on[0],
                    checker.timeline().hostOf(peer));
            return route.contains(HistoryWriter.NOBODY) ? List.of() : route;
        }
        return List.of();
    }
}
