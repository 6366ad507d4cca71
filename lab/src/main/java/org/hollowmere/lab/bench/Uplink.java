package org.hollowmere.lab.bench;

import com.carrotsearch.hppc.IntLongHashMap;
import java.util.random.RandomGenerator;
import org.hollowmere.lab.bench.Board.Column;
import org.hollowmere.lab.bench.Board.Setting;

/** The scenario's network as one router's socket meets it: its cap and NAT, and the distance, loss and cuts beyond. */
final class Uplink {
    static final long LOST = -1;

    private static final int IP_AND_UDP_HEADERS = 28;
    private static final long MAX_QUEUE_MILLIS = 200;
    private static final long NAT_MILLIS = 30_000;

    private final Board board;
    private final int router;
    private final RandomGenerator random;
    private final boolean nat;

    /** Until when each peer is heard. It holds no more entries than the run has routers. */
    private final IntLongHashMap natHoles = new IntLongHashMap();

    private double busyUntil = Double.NEGATIVE_INFINITY;

    Uplink(Board board, int router, RandomGenerator random) {
        this.board = board;
        this.router = router;
        this.random = random;
        this.nat = board.is(router, Column.NAT);
    }

    /** For how many milliseconds to hold a packet back, or {@link #LOST}. */
    long send(long now, int to, int length) {
        long degraded = board.get(router, Column.DEGRADED_UP_KBIT);
        double upKbit = (double) (degraded < 0 ? board.get(router, Column.UP_KBIT) : degraded);
        double queued = Math.max(0, busyUntil - (double) now) + 8.0 * (length + IP_AND_UDP_HEADERS) / upKbit;
        if (queued > MAX_QUEUE_MILLIS) return LOST;
        busyUntil = (double) now + queued;
        if (nat) natHoles.put(to, now + NAT_MILLIS);
        if (to < 0) return Math.round(queued); // A guest: a router that has joined from outside the scenario.
        if (isCutFrom(to) || random.nextInt(Weather.MILLION) < lossPpm(to)) return LOST;
        return Math.round(queued + (double) delayMicros(to) / 1000);
    }

    boolean hears(long now, int from) {
        return !nat || natHoles.getOrDefault(from, Long.MIN_VALUE) >= now;
    }

    private boolean isCutFrom(int to) {
        long own = board.get(router, Column.CUTS);
        return (own & ~board.get(to, Column.CUTS)) != 0 || (board.get(to, Column.TWO_WAY_CUTS) & ~own) != 0;
    }

    private long lossPpm(int to) {
        long degraded = Math.max(board.get(router, Column.DEGRADED_LOSS_PPM), board.get(to, Column.DEGRADED_LOSS_PPM));
        if (degraded >= 0) return degraded;
        return isOursToAdd(Setting.LOSS_BETWEEN_HOSTS, to) ? board.get(Setting.LOSS_PPM) : 0;
    }

    private long delayMicros(int to) {
        long extra = board.get(router, Column.EXTRA_DELAY_MICROS) + board.get(to, Column.EXTRA_DELAY_MICROS);
        if (!isOursToAdd(Setting.DELAY_BETWEEN_HOSTS, to)) return extra;
        return extra
                + board.delayMicros(board.get(router, Column.REGION), board.get(to, Column.REGION))
                + random.nextLong(board.get(Setting.JITTER_MICROS) + 1);
    }

    /** A packet that stays on its machine never meets the network's own delay and loss. */
    private boolean isOursToAdd(Setting betweenHosts, int to) {
        return board.get(betweenHosts) != 0 || board.get(router, Column.HOST) == board.get(to, Column.HOST);
    }
}
