package org.hollowmere.daemon.testnet;

import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.hollowmere.client.Client;
import org.hollowmere.text.Problem;

/** One router of a {@link Testnet}, as a process that is known only by the files in its data directory. */
public record LocalRouter(int index, Path data, InetSocketAddress address, boolean floodfill) {
    /** A high uplink rate, so that tests on loopback can move megabytes quickly. */
    private static final int UP_KBIT = 200_000;

    public static Path launcher() {
        return Path.of(System.getProperty("hollowmere.home", "."), "hollowmere");
    }

    /** As {@code --listen} takes it. */
    public String listen() {
        return text(address.getAddress(), address.getPort());
    }

    public static String text(InetAddress host, int port) {
        return (host instanceof Inet6Address ? "[%s]:%s" : "%s:%s").formatted(host.getHostAddress(), port);
    }

    public Path log() {
        return new LocalProcess(data).log();
    }

    /** If this file is there, the router is a newsroom's host. It lies outside, so it outlasts a wiped directory. */
    public Path hostKey() {
        return data.resolveSibling(index + ".host-key");
    }

    /** The same for a mail host. */
    public Path mailHostKey() {
        return data.resolveSibling(index + ".mail-host-key");
    }

    public void start(List<String> moreOptions) throws Problem {
        start(UP_KBIT, moreOptions);
    }

    public ProcessHandle start(int upKbit, List<String> moreOptions) throws Problem {
        if (process().isPresent()) {
            throw new Problem("Router " + index + " is running already.", "Nothing was changed.");
        }
        var command = new ArrayList<String>();
        command.addAll(List.of("--listen", listen()));
        if (!moreOptions.contains("--up-kbit")) command.addAll(List.of("--up-kbit", Integer.toString(upKbit)));
        command.addAll(List.of("--bootstrap", data.resolveSibling("bootstrap").toString()));
        Path network = data.resolveSibling(TestnetKeeper.FILE);
        if (Files.exists(network)) command.addAll(List.of("--network", network.toString()));
        if (floodfill) command.add("--floodfill");
        if (Files.exists(hostKey())) { // A small testnet cannot spare two relays.
            command.addAll(List.of("--newsroom-host", hostKey().toString(), "--newsroom-relay"));
        }
        if (Files.exists(mailHostKey()))
            command.addAll(List.of("--mail-host", mailHostKey().toString()));
        command.addAll(moreOptions);
        try {
            return new LocalProcess(data).start("router", command);
        } catch (IOException e) {
            throw Problem.cannot(
                    "start router " + index,
                    e,
                    "Check that " + data + " belongs to you and that its disk has free space.");
        }
    }

    public Optional<ProcessHandle> process() {
        return new LocalProcess(data).find();
    }

    public boolean isReady() {
        try (Client client = Client.connect(data)) {
            return Client.await(client.request("status").orTimeout(2, TimeUnit.SECONDS))
                    .flag("ready");
        } catch (IOException _) {
            return false;
        }
    }
}
