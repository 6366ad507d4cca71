package org.hollowmere.lab.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.hollowmere.client.Client;
import org.hollowmere.client.Fields;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.lab.history.Scratch;
import org.hollowmere.node.Deadline;
import org.hollowmere.text.Problem;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "tables",
        description = "Measure a router process's memory among as many floodfills as a large network has.")
final class TablesCommand implements Callable<Integer> {
    /** Enough plain relays for guards; a router's sample of them does not grow with the network. */
    private static final int OTHERS = 100;

    /** Thousands of floodfills that have just joined fill 8 cores with handshakes for a while. */
    private static final long CALM_DOWN_MILLIS = 60_000;

    private static final int DESTINATIONS = 4;
    private static final long EVERY_MILLIS = 10_000;

    @Option(
            names = "--floodfills",
            paramLabel = "N",
            description = "How many floodfills, all run in this process (default: 2400).")
    private int floodfills = 2400;

    @Option(names = "--seconds", paramLabel = "S", description = "How long to watch the router (default: 120).")
    private int seconds = 120;

    @Override
    public Integer call() throws IOException, InterruptedException, Malformed, Problem {
        try (var scratch = new Scratch();
                var network = new InProcessNetwork(
                        floodfills, OTHERS, Runtime.getRuntime().availableProcessors())) {
            Thread.sleep(CALM_DOWN_MILLIS);
            network.writeBootstrap(scratch.resolve("bootstrap"));
            var router = new LocalRouter(0, scratch.resolve("router"), PeerPool.freeAddress(), false);
            router.start(List.of());
            try {
                watch(router);
            } finally {
                router.process().ifPresent(process -> {
                    process.destroyForcibly();
                    process.onExit().join();
                });
            }
        }
        return ExitCode.OK;
    }

    private void watch(LocalRouter router) throws IOException, InterruptedException {
        long start = Deadline.monotonicClock();
        var applications = new ArrayList<Client>();
        while (applications.size() < DESTINATIONS) {
            applications.add(Sockets.await(router.data()));
            applications.getLast().open("tenant" + applications.size());
            System.out.printf("A destination was ready after %d ms%n", Deadline.monotonicClock() - start);
        }
        Path memory = Path.of("/proc/" + router.process().orElseThrow().pid() + "/smaps_rollup");
        for (long waited = 0; waited < 1000L * seconds; waited += EVERY_MILLIS) {
            Thread.sleep(EVERY_MILLIS);
            Fields status = applications.getFirst().status();
            System.out.printf(
                    "%d floodfills known, %d links, %s%n",
                    status.number("known_floodfills"),
                    status.number("links"),
                    Files.readAllLines(memory).stream()
                            .filter(line -> line.matches("(Rss|Pss|Pss_Anon):.*"))
                            .map(line -> line.replaceAll(" +", " "))
                            .toList());
        }
        for (Client application : applications) application.close();
    }
}
