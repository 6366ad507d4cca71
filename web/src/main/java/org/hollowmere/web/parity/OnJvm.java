package org.hollowmere.web.parity;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.concurrent.CompletionException;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.store.rpc.RpcTransport;

/**
 * Prints the JVM's report of {@code network}, {@code monitors}, {@code collections}, {@code streams} or {@code text}. {@code tip TESTNET FILE} and {@code replies TESTNET FILE}
 * visit that network's newsroom, and also write the transcript.
 */
public final class OnJvm {
    private OnJvm() {}

    public static void main(String[] arguments) throws Exception {
        System.out.print(
                switch (arguments[0]) {
                    case "network" -> new NetworkParity().run();
                    case "monitors" -> MonitorParity.run();
                    case "collections" -> CollectionsParity.run();
                    case "streams" -> StreamsParity.run();
                    case "text" -> TextParity.run();
                    default -> record(arguments[0], Path.of(arguments[1]), Path.of(arguments[2]));
                });
    }

    private static String record(String visit, Path testnet, Path file) throws Exception {
        var joining = new BootstrapOptions(
                BootstrapOptions.cardsFrom(testnet.resolve("bootstrap")), true, RouterConfig.NO_LIMIT);
        try (ClientRouter router = ClientRouter.start(joining, new byte[0])) {
            RpcTransport network = router.openTransport();
            var channels = new HashMap<Address, RpcTransport.Channel>();
            String invitation = Files.readString(testnet.resolve("invitation")).strip();
            Transcript transcript =
                    Transcript.recording(invitation, network.address(), network.now(), (host, request) -> {
                        try {
                            return channels.computeIfAbsent(host, network::connect)
                                    .call(request)
                                    .join();
                        } catch (CompletionException e) {
                            throw new IOException(e);
                        }
                    });
            String report = VisitParity.run(visit, transcript);
            Files.writeString(file, transcript.text());
            return report;
        }
    }
}
