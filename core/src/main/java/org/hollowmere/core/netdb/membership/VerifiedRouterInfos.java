package org.hollowmere.core.netdb.membership;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/**
 * Checks each router info once: it knows those in the table, and remembers the others. A router that is short of CPU is
 * slow to join, and so asks for more answers. If each cost it new checks, it would never finish.
 */
public final class VerifiedRouterInfos implements MembershipSync.RouterInfoReader {
    private static final long REMEMBER_MILLIS = 300_000;

    /** About as many as a sample of relays holds anyway. */
    private static final int RELAYS = 6 * MembershipSync.MAX_RELAYS;

    /** Each voter may send the whole table before the vote puts it in ours. */
    private static final int FLOODFILLS = 4_096;

    private static final long SWEEP_MILLIS = 1_000;

    private final FloodfillTable table;
    private final MembershipSync.RouterInfoReader verifier;
    private final ExpiringMap<ByteBuffer, RouterInfo> relays;
    private final ExpiringMap<ByteBuffer, RouterInfo> floodfills;
    private final Timers timers;
    private long sweepAt = Long.MIN_VALUE;

    public VerifiedRouterInfos(Timers timers, FloodfillTable table, MembershipSync.RouterInfoReader verifier) {
        this.timers = timers;
        this.table = table;
        this.verifier = verifier;
        relays = new ExpiringMap<>(timers, REMEMBER_MILLIS, RELAYS);
        floodfills = new ExpiringMap<>(timers, REMEMBER_MILLIS, FLOODFILLS);
        // After a partition, most of the table may come back.
        table.onRemoved(gone -> floodfills.put(ByteBuffer.wrap(gone.toBytes()), gone));
    }

    @Override
    public RouterInfo read(byte[] bytes) throws Malformed {
        if (timers.now() >= sweepAt) forgetThoseInTheTable();
        RouterInfo known = known(bytes);
        if (known != null) return known;
        RouterInfo routerInfo = verifier.read(bytes);
        (routerInfo.isFloodfill() ? floodfills : relays).put(ByteBuffer.wrap(routerInfo.toBytes()), routerInfo);
        return routerInfo;
    }

    private @Nullable RouterInfo known(byte[] bytes) throws Malformed {
        RouterInfo held = table.at(table.position(RouterInfo.claimedEndpoint(bytes)));
        if (held != null && Arrays.equals(held.toBytes(), bytes)) return held;
        RouterInfo relay = relays.get(ByteBuffer.wrap(bytes));
        return relay != null ? relay : floodfills.get(ByteBuffer.wrap(bytes));
    }

    private void forgetThoseInTheTable() {
        for (RouterInfo each : floodfills.values()) {
            if (each.equals(table.at(table.position(each)))) floodfills.remove(ByteBuffer.wrap(each.toBytes()));
        }
        sweepAt = timers.now() + SWEEP_MILLIS;
    }
}
