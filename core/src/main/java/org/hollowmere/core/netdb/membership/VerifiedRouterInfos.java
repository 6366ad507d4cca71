package org.hollowmere.core.netdb.membership;

import java.nio.ByteBuffer;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;

/**
 * Remembers the router infos whose signatures were lately checked. In a small network every answer lists the same
 * routers, and a router that is slow to join asks for more answers.
 */
public final class VerifiedRouterInfos implements MembershipSync.RouterInfoReader {
    private static final long REMEMBER_MILLIS = 300_000;

    /** About as many as a sample of relays holds anyway. */
    private static final int CAPACITY = 6 * MembershipSync.MAX_RELAYS;

    private final MembershipSync.RouterInfoReader verifier;
    private final ExpiringMap<ByteBuffer, RouterInfo> verified;

    public VerifiedRouterInfos(Timers timers, MembershipSync.RouterInfoReader verifier) {
        this.verifier = verifier;
        verified = new ExpiringMap<>(timers, REMEMBER_MILLIS, CAPACITY);
    }

    @Override
    public RouterInfo read(byte[] bytes) throws Malformed {
        RouterInfo routerInfo = verified.get(ByteBuffer.wrap(bytes));
        if (routerInfo == null) {
            routerInfo = verifier.read(bytes);
            verified.put(ByteBuffer.wrap(routerInfo.toBytes()), routerInfo);
        }
        return routerInfo;
    }
}
