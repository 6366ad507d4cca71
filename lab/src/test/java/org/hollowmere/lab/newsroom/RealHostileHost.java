package org.hollowmere.lab.newsroom;

import java.util.List;
import java.util.Random;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.lab.faults.LyingHost;
import org.hollowmere.lab.hostile.Orders;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.rpc.RpcTransport;

/**
 * A real host that tells every caller the {@link LyingHost.Lie}s that its {@link Orders} name. {@code
 * verify/harness/hostile} builds it into a copy of the program.
 */
public final class RealHostileHost implements RpcTransport.Service {
    private final Orders orders = new Orders();
    private final RpcTransport.Service honest;
    private final LyingHost hostile;

    public RealHostileHost(RpcTransport.Service honest, SeatKey key) {
        this.honest = honest;
        hostile =
                new LyingHost(honest, key, new Records(NewsroomId.of(key.view().group())), this::lies, new Random(), 1);
    }

    @Override
    public byte[] answer(Address caller, byte[] request) {
        orders.keep(request, 0, request.length);
        return hostile.answer(caller, request);
    }

    @Override
    public boolean isMember(Address caller) {
        return honest.isMember(caller);
    }

    private List<LyingHost.Lie> lies() {
        return orders.current().stream().map(LyingHost.Lie::valueOf).toList();
    }
}
