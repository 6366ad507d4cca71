package org.hollowmere.lab.newsroom;

import java.util.List;
import java.util.Random;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.lab.hostile.Orders;
import org.hollowmere.newsroom.format.HostKey;
import org.hollowmere.store.rpc.RpcTransport;

/**
 * A real host that tells every caller the {@link HostileHost.Lie}s that its {@link Orders} name. {@code
 * verify/promises/hostile} builds it into a copy of the program.
 */
public final class RealHostileHost implements RpcTransport.Service {
    private final Orders orders = new Orders();
    private final RpcTransport.Service honest;
    private final HostileHost hostile;

    public RealHostileHost(RpcTransport.Service honest, HostKey key) {
        this.honest = honest;
        hostile = new HostileHost(honest, key, this::lies, new Random(), 1);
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

    private List<HostileHost.Lie> lies() {
        return orders.current().stream().map(HostileHost.Lie::valueOf).toList();
    }
}
