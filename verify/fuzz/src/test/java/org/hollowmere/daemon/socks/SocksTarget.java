package org.hollowmere.daemon.socks;

import java.io.IOException;
import java.util.Optional;
import org.hollowmere.daemon.bytes.FakeDaemon;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;

/** Clients of the SOCKS proxy. */
public final class SocksTarget implements Target {
    private final FakeDaemon desk = new FakeDaemon();

    @Override
    public int inputsPerInstance() {
        return 100;
    }

    @Override
    public void run(Input in) throws IOException {
        var clientDestinations = new ClientDestinations(desk.byteDestinations, desk);
        ShortNames noNames = (_, address) -> address.accept(Optional.empty());
        try (desk) {
            desk.converse(in, socket -> socket.handOver(new SocksHandshake(socket, clientDestinations, noNames, desk)));
        }
    }
}
