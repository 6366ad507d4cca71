package org.hollowmere.daemon.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.daemon.web.WebPage;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.node.bridge.Bridges;
import org.hollowmere.node.network.NetworkFiles;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "web",
        description = {
            "Write the source's page as one HTML file, and print its SHA-256.",
            "One page serves all newsrooms. No newsroom should serve it, since its server sees who loads it."
        })
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
final class WebCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "Where to write it.")
    private Path file;

    @Option(
            names = "--network",
            paramLabel = "FILE",
            description =
                    "The network file, whose keepers the page pins (default: the one that came with the program).")
    private @Nullable Path network;

    @Option(
            names = "--bootstrap",
            paramLabel = "FILE",
            description = "Contact cards of routers to join through, in place of those that came with the program.")
    private @Nullable Path bootstrap;

    @Option(
            names = "--bridge",
            paramLabel = "FILE",
            description = "Cards of several owners' bridges. The page makes them public (default: the network file's).")
    private @Nullable Path bridge;

    // Lets the page join a network on private addresses, with no waits. Off because that gives no anonymity. Turn it on
    // only for a network that was started with the same switch. See journal/decisions/the-sources-web-page.md.
    @Option(
            names = "--testnet",
            description = "Allow private addresses, and bridges without TLS. This gives no anonymity.")
    private boolean testnet;

    @Override
    public Integer call() throws Problem {
        Optional<NetworkFile> packaged = bootstrap == null ? NetworkFiles.packaged() : Optional.empty();
        Optional<NetworkFile> pinned =
                NetworkFiles.choose(packaged, Optional.empty(), network, testnet, System.err::println);
        List<String> cards = bootstrap == null ? List.of() : BootstrapOptions.cardsFrom(bootstrap);
        var page = WebPage.of(cards, pinned, bridges(pinned), testnet);
        page.writeTo(file);
        System.out.println(page.sha256() + "  " + file);
        return 0;
    }

    private Bridges bridges(Optional<NetworkFile> pinned) throws Problem {
        if (bridge != null) return Bridges.read(bridge);
        List<String> listed = pinned.map(each -> each.listing().bridges()).orElse(List.of());
        return listed.isEmpty() ? Bridges.NONE : Bridges.parse(String.join("\n", listed), "the network file");
    }
}
