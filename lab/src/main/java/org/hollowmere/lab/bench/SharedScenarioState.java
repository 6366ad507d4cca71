package org.hollowmere.lab.bench;

import java.io.IOException;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.history.Names;
import org.hollowmere.lab.history.Timebase;
import org.hollowmere.node.Deadline;

/**
 * The scenario state that a machine's router processes need, in a file that they all map. The driver updates it as
 * faults begin and end, so no process needs its own copy of the plan.
 */
final class SharedScenarioState implements Names {
    enum Setting {
        SEED,
        ROUTERS,
        DESTINATIONS,
        REGIONS,
        MONOTONIC_ZERO,
        UNIX_ZERO,
        TRAFFIC_MILLIS,
        JITTER_MICROS,
        LOSS_PPM,
        DELAY_BETWEEN_HOSTS,
        LOSS_BETWEEN_HOSTS,
        TRACED_PAIR_IN
    }

    /** The columns of a router's row. Sets are bit masks, and a degraded value of -1 means not degraded. */
    enum Column {
        HOST,
        REGION,
        ENDPOINT,
        FLOODFILL,
        NAT,
        SYMMETRIC,
        UP_KBIT,
        DOWN_KBIT,
        TOLD,
        ROLE,
        MTU,
        MAX_TUNNELS,
        MAX_GUARDS,
        HOT_DESTINATION,
        SOCKS_PORT,
        SAM_PORT,
        MAY_BETRAY,
        BETRAYALS,
        SKEW_MILLIS,
        CUTS,
        TWO_WAY_CUTS,
        DEGRADED_LOSS_PPM,
        DEGRADED_UP_KBIT,
        EXTRA_DELAY_MICROS,
        /** The router itself writes this one. */
        REST_MILLIS,
        // These hold real numbers.
        ROAM_EVERY_MILLIS,
        BUFFER_MILLIS,
        DELAY_MILLIS,
        JITTER_MILLIS,
        LOSS,
        LOSS_BURST,
        STALL_MILLIS,
        STALL_EVERY_MILLIS
    }

    /** What {@link #moveOf} says of a real endpoint. */
    static final int NO_MOVE = 0xff;

    /** 240.0.0.0/4, which no real machine has. Twenty bits name the router, and eight count its address changes. */
    private static final int MADE_UP = 0xf0000000;

    private static final int SETTINGS = Setting.values().length;
    private static final int COLUMNS = Column.values().length;

    // The settings, the delays between regions, the routers' rows, and two hash tables of key and number.
    private final LongBuffer cells;
    private final int rows;
    private final int endpointIndex;
    private final int addressIndex;

    private SharedScenarioState(LongBuffer cells) {
        this.cells = cells;
        rows = (int) (SETTINGS + get(Setting.REGIONS) * get(Setting.REGIONS));
        endpointIndex = rows + COLUMNS * (int) get(Setting.ROUTERS);
        addressIndex = endpointIndex + 2 * places((int) get(Setting.ROUTERS));
    }

    /** Endpoints are listed by router, and addresses by destination. */
    static SharedScenarioState create(Path file, int regions, List<Endpoint> endpoints, List<Address> addresses)
            throws IOException {
        Files.deleteIfExists(file);
        Files.createFile(file);
        LongBuffer cells = map(
                file,
                SETTINGS
                        + (long) regions * regions
                        + (long) COLUMNS * endpoints.size()
                        + 2L * (places(endpoints.size()) + places(addresses.size())));
        cells.put(Setting.ROUTERS.ordinal(), endpoints.size())
                .put(Setting.DESTINATIONS.ordinal(), addresses.size())
                .put(Setting.REGIONS.ordinal(), regions);
        var sharedState = new SharedScenarioState(cells);
        for (int router = 0; router < endpoints.size(); router++) {
            sharedState.set(router, Column.ENDPOINT, key(endpoints.get(router)));
        }
        sharedState.writeIndex(
                sharedState.endpointIndex,
                endpoints.stream().map(SharedScenarioState::key).toList());
        sharedState.writeIndex(
                sharedState.addressIndex,
                addresses.stream().map(Address::revealPrefix).toList());
        return sharedState;
    }

    static SharedScenarioState open(Path file) throws IOException {
        return new SharedScenarioState(map(file, Files.size(file) / Long.BYTES));
    }

    long get(Setting setting) {
        return cells.get(setting.ordinal());
    }

    void set(Setting setting, long value) {
        cells.put(setting.ordinal(), value);
    }

    long get(int router, Column column) {
        return cells.get(rows + router * COLUMNS + column.ordinal());
    }

    boolean is(int router, Column column) {
        return get(router, column) != 0;
    }

    void set(int router, Column column, long value) {
        cells.put(rows + router * COLUMNS + column.ordinal(), value);
    }

    double real(int router, Column column) {
        return Double.longBitsToDouble(get(router, column));
    }

    void setReal(int router, Column column, double value) {
        set(router, column, Double.doubleToLongBits(value));
    }

    /** Whether its peers see the router somewhere else than at its real socket. */
    boolean isTranslated(int router) {
        return is(router, Column.SYMMETRIC) || Double.isFinite(real(router, Column.ROAM_EVERY_MILLIS));
    }

    /** The endpoint at which its peers see the router after it has roamed {@code move} times. */
    static Endpoint translated(int router, int move, int port) {
        return Endpoint.ipv4(MADE_UP | router << 8 | move, port);
    }

    static int moveOf(Endpoint endpoint) {
        return isMadeUp(endpoint) ? (int) endpoint.low() & 0xff : NO_MOVE;
    }

    private static boolean isMadeUp(Endpoint endpoint) {
        return endpoint.isIpv4() && ((int) endpoint.low() & MADE_UP) == MADE_UP;
    }

    long delayMicros(long fromRegion, long toRegion) {
        return cells.get((int) (SETTINGS + fromRegion * get(Setting.REGIONS) + toRegion));
    }

    void setDelayMicros(int fromRegion, int toRegion, long micros) {
        cells.put((int) (SETTINGS + fromRegion * get(Setting.REGIONS) + toRegion), micros);
    }

    Endpoint endpoint(int router) {
        long key = get(router, Column.ENDPOINT);
        return Endpoint.ipv4((int) (key >>> 16), (int) (key & 0xffff));
    }

    /** The history's time. It runs on the machine's monotonic clock, so a step of the wall clock does not move it. */
    long now() {
        return Deadline.monotonicClock() - get(Setting.MONOTONIC_ZERO);
    }

    Timebase timebase() {
        return new Timebase(this::now, get(Setting.MONOTONIC_ZERO), get(Setting.UNIX_ZERO));
    }

    @Override
    public int router(Endpoint endpoint) {
        int named = ((int) endpoint.low() & ~MADE_UP) >> 8;
        if (isMadeUp(endpoint) && named < get(Setting.ROUTERS)) return named;
        return search(endpointIndex, (int) get(Setting.ROUTERS), key(endpoint));
    }

    @Override
    public int destination(Address address) {
        return search(addressIndex, (int) get(Setting.DESTINATIONS), address.revealPrefix());
    }

    private void writeIndex(int index, List<Long> keys) {
        for (int number = 0; number < keys.size(); number++) {
            int at = find(index, keys.size(), keys.get(number));
            if (cells.get(at + 1) != 0) throw new IllegalArgumentException("two hosts have the same address");
            cells.put(at, keys.get(number)).put(at + 1, number + 1);
        }
    }

    private int search(int index, int size, long key) {
        int number = (int) cells.get(find(index, size, key) + 1) - 1;
        return number < 0 ? HistoryWriter.NOBODY : number;
    }

    /**
     * Where the key is, or would go, by linear probing. A place holds a key and its number plus one. Every packet is looked up,
     * and a binary search among 40,000 would miss the processor's caches at most of its steps.
     */
    private int find(int index, int size, long key) {
        int mask = places(size) - 1;
        for (int place = (int) Bytes.scatter(key) & mask; ; place = (place + 1) & mask) {
            int at = index + 2 * place;
            if (cells.get(at + 1) == 0 || cells.get(at) == key) return at;
        }
    }

    /** A power of two that leaves at least half of them free. */
    private static int places(int keys) {
        return 4 * Integer.highestOneBit(keys | 1);
    }

    private static long key(Endpoint endpoint) {
        return (endpoint.low() & 0xffffffffL) << 16 | endpoint.port();
    }

    private static LongBuffer map(Path file, long longs) throws IOException {
        try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, longs * Long.BYTES)
                    .order(ByteOrder.nativeOrder())
                    .asLongBuffer();
        }
    }
}
