package org.hollowmere.core.netdb.membership;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;

/**
 * Remembers the router infos whose signatures were lately checked, and knows those in the table. In a small network every answer lists the same
 * routers, and a router that is slow to join asks for more answers.
 */
public final class VerifiedRouterInfos implements MembershipSync.RouterInfoReader {
    private static final long REMEMBER_MILLIS = 300_000;

    /** About as many as a sample of relays holds anyway. */
    private static final int CAPACITY = 6 * MembershipSync.MAX_RELAYS;

    /** Those of floodfills are needed only until they are in the table. Each voter may send the whole of it. */
    private static final long FLOODFILLS_MILLIS = 15_000;

    private static final int FLOODFILLS_CAPACITY = 4_096;

    private final FloodfillTable table;
    private final MembershipSync.RouterInfoReader verifier;
    private final ExpiringMap<ByteBuffer, RouterInfo> relays;
    private final ExpiringMap<ByteBuffer, RouterInfo> floodfills;

    public VerifiedRouterInfos(Timers timers, FloodfillTable table, MembershipSync.RouterInfoReader verifier) {
        this.table = table;
        this.verifier = verifier;
        relays = new ExpiringMap<>(timers, REMEMBER_MILLIS, CAPACITY);
        floodfills = new ExpiringMap<>(timers, FLOODFILLS_MILLIS, FLOODFILLS_CAPACITY);
    }

    @Override
    public RouterInfo read(byte[] bytes) throws Malformed {
        RouterInfo held = table.at(table.position(RouterInfo.claimedEndpoint(bytes)));
        if (held != null && Arrays.equals(held.toBytes(), bytes)) return held;
        RouterInfo routerInfo = relays.get(ByteBuffer.wrap(bytes));
        // Asking for the size also frees those that have expired.
        if (routerInfo == null && floodfills.size() > 0) routerInfo = floodfills.get(ByteBuffer.wrap(bytes));
        if (routerInfo == null) {
            routerInfo = verifier.read(bytes);
            (routerInfo.isFloodfill() ? floodfills : relays).put(ByteBuffer.wrap(routerInfo.toBytes()), routerInfo);
        }
        return routerInfo;
    }
}
