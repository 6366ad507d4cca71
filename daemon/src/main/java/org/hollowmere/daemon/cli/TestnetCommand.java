package org.hollowmere.daemon.cli;

import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.hollowmere.client.Json;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.daemon.testnet.Testnet;
import org.hollowmere.daemon.testnet.TestnetBridge;
import org.hollowmere.daemon.testnet.TestnetMailHosts;
import org.hollowmere.daemon.testnet.TestnetNewsroom;
import org.hollowmere.text.Problem;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

@Command(
        name = "testnet",
        description = {
            "Run a private network on this machine, in the background.",
            "Router K keeps its data, log and pid in DIR/K, and DIR/network or DIR/bootstrap lets other programs join."
        })
final class TestnetCommand {
    @Option(
            names = "--dir",
            paramLabel = "DIR",
            scope = ScopeType.INHERIT,
            description = "Where the network keeps its files (default: ${DEFAULT-VALUE}).")
    private Path directory = DataOption.defaultDirectory().resolve("testnet");

    @Command(name = "up", description = "Start the network, and return when it is usable.")
    void up(
            @Option(
                            names = "--routers",
                            paramLabel = "N",
                            defaultValue = "20",
                            description = "How many routers (default: 20).")
                    int size,
            // Exercises routers over IPv6. Off because not every machine has it. Turn it on to test a change to
            // addresses or sockets.
            @Option(names = "--ipv6", description = "Listen on [::1].") boolean ipv6,
            // Saves setting up a newsroom by hand. Off because most tests need none, and its passphrase is public. Turn
            // it on to try `tip` and `desk`.
            @Option(
                            names = "--newsroom",
                            description =
                                    "Also set up a newsroom: hosts on the last three routers, DIR/invitation, and DIR/desk with the passphrase 'testnet'.")
                    boolean withNewsroom,
            // Saves setting up a bridge by hand. Off because it is one more process. Turn it on to try `--bridge`. See
            // journal/decisions/bridges.md.
            @Option(names = "--bridge", description = "Also run a bridge, and write its card to DIR/bridge.")
                    boolean withBridge,
            // Saves writing the page by hand. Off because its build takes a minute, and needs npm. Turn it on to try
            // the
            // source's page. See journal/decisions/the-sources-web-page.md.
            @Option(
                            names = "--web",
                            description = "Also run a bridge, and write the source's page to DIR/hollowmere.html.")
                    boolean withWeb,
            // Saves founding a group by hand. Off because most tests need none. Turn it on to try mailboxes with hosts.
            // See journal/decisions/mailboxes-on-the-store.md.
            @Option(
                            names = "--mail-hosts",
                            description =
                                    "Also found a group of mail hosts on the last three routers, with a token in DIR/mail-token.")
                    boolean withMailHosts,
            @Mixin Options options)
            throws Problem {
        Testnet network =
                ipv6 ? Testnet.plan(directory, size, InetAddress.ofLiteral("::1")) : Testnet.plan(directory, size);
        System.err.println("Starting " + size + " routers...");
        var newsroom = new TestnetNewsroom(network);
        if (withNewsroom) newsroom.plan();
        var mailHosts = new TestnetMailHosts(network);
        if (withMailHosts) mailHosts.plan();
        network.up(options.forRouters(), _ -> {});
        if (withNewsroom) newsroom.open();
        var bridge = new TestnetBridge(network);
        if (withBridge || withWeb) bridge.up();
        if (withWeb) bridge.writePage();
        if (withMailHosts) mailHosts.open();
        System.out.printf(
                "%d routers are up. Try: hollowmere status --data %s%n",
                size, network.routers().getLast().data());
    }

    @Command(name = "start", description = "Start router K again, and return when it has rejoined.")
    void start(
            @Parameters(paramLabel = "K", description = "The router's number, from 0.") int index,
            @Mixin Options options)
            throws Problem {
        Testnet network = Testnet.open(directory);
        if (index < 0 || index >= network.routers().size()) {
            throw new Problem(
                    "There is no router " + index + ".",
                    "They are numbered 0 to " + (network.routers().size() - 1) + ".");
        }
        LocalRouter router = network.routers().get(index);
        router.start(options.forRouters());
        network.awaitReady(router);
        System.out.println("Router " + index + " is up.");
    }

    @Command(name = "status", description = "Show which routers are running and ready.")
    void status(@Mixin Output output) throws Problem {
        var rows = new ArrayList<Map<String, Object>>();
        var text = new StringBuilder("router  address              role       pid      state");
        for (LocalRouter router : Testnet.open(directory).routers()) {
            long pid = router.process().map(ProcessHandle::pid).orElse(0L);
            String state = pid == 0 ? "stopped" : router.isReady() ? "ready" : "not ready";
            Map<String, Object> row = Json.object(
                    "router",
                    router.index(),
                    "listen",
                    router.listen(),
                    "floodfill",
                    router.floodfill(),
                    "state",
                    state);
            if (pid != 0) row.put("pid", pid);
            rows.add(row);
            text.append("%n%6d  %-19s  %-9s  %-7s  %s"
                    .formatted(
                            router.index(),
                            router.listen(),
                            router.floodfill() ? "floodfill" : "relay",
                            pid == 0 ? "-" : pid,
                            state));
        }
        output.show(Json.object("routers", rows), text.toString());
    }

    @Command(name = "down", description = "Stop every router. Their files stay.")
    void down() throws Problem {
        Testnet.open(directory).down();
        System.out.println("The testnet is down.");
    }

    static final class Options {
        @Option(names = "--log-level", paramLabel = "LEVEL", description = "The routers' log level (default: info).")
        private RouterCommand.LogLevel logLevel = RouterCommand.LogLevel.INFO;

        // About doubles what one router can do. Off because an idle router then takes twice the memory. Turn it on to
        // load an address as it would be loaded on a server. See journal/decisions/one-address-under-load.md.
        @Option(
                names = "--fast",
                description =
                        "Run as on a server with a gigabit line, with Java's optimising compiler. It takes more memory.")
        private boolean fast;

        List<String> forRouters() {
            var options = new ArrayList<>(List.of("--log-level", logLevel.name()));
            if (fast) options.addAll(List.of("--relay", "--up-kbit", "1000000"));
            return options;
        }
    }
}
