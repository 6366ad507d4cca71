package org.hollowmere.daemon.cli;

import java.net.InetSocketAddress;
import java.util.concurrent.Callable;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.daemon.config.Role;
import org.hollowmere.node.UdpSocket;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "card",
        description = {
            "Print the router's contact card, for others' bootstrap files.",
            "Creates the router's identity if it has none, which makes it a relay. The router need not be running."
        })
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
final class CardCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private DataOption data;

    @Option(names = "--listen", paramLabel = "IP:PORT", description = "Where other routers can reach this one.")
    private @Nullable InetSocketAddress listen;

    @Override
    public Integer call() throws Problem {
        if (listen == null || listen.getAddress().isAnyLocalAddress()) {
            throw new ParameterException(
                    spec.commandLine(),
                    "A contact card needs an address that other routers can reach: give it with --listen IP:PORT.");
        }
        boolean isNew = !data.directory().hasRouterIdentity();
        if (isNew && Role.hasAddresses(data.directory())) {
            throw new Problem(
                    "Only a relay has a contact card, and this router hosts addresses. " + Role.WHY_NO_DESTINATIONS,
                    "If it is no secret where they are, first start it with --relay --public-location.");
        }
        var identity = data.directory().routerIdentity();
        if (isNew)
            System.err.println("Made a new router identity in "
                    + data.directory().root() + ", so a router with that directory is a relay.");
        System.out.println(RouterInfo.introduction(identity, UdpSocket.endpointOf(listen), new SodiumCrypto())
                .revealText());
        return 0;
    }
}
