package org.hollowmere.lab.hostile;

import java.util.List;
import java.util.Random;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.lab.faults.LyingHost;
import org.hollowmere.mail.hosts.MailFormat;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.rpc.RpcTransport;

/** A real mail host that tells every caller the {@link LyingHost.Lie}s that its {@link Orders} name. */
public final class HostileMailHost implements RpcTransport.Service {
    private final Orders orders = new Orders();
    private final RpcTransport.Service honest;
    private final LyingHost hostile;

    public HostileMailHost(RpcTransport.Service honest, SeatKey key) {
        this.honest = honest;
        hostile = new LyingHost(honest, key, new MailFormat(key.view().group()), this::lies, new Random(), 1);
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
