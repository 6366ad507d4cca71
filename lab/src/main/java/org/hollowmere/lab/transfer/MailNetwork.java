package org.hollowmere.lab.transfer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.hollowmere.daemon.testnet.TestnetMailHosts;
import org.hollowmere.lab.bench.LiveNetwork;
import org.hollowmere.lab.scenario.Plan;
import org.hollowmere.lab.scenario.PlannedRouter;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.store.group.Seating;

/** Runs applications on a scenario's real routers, of which those with hot destinations are a group of mail hosts. */
final class MailNetwork {
    @FunctionalInterface
    interface Measurement {
        void run(LiveNetwork network, String token) throws InterruptedException, Problem;
    }

    private MailNetwork() {}

    static boolean hasHosts(List<PlannedRouter> routers) {
        return hostsAmong(routers).size() == Seating.SEATS;
    }

    /** The measurement begins once the hosts serve, and the routers end with it. */
    static void run(Plan plan, List<PlannedRouter> routers, Measurement measurement)
            throws IOException, InterruptedException, Problem {
        Path scratch = Files.createTempDirectory("mail");
        scratch.toFile().deleteOnExit();
        try (var network = new LiveNetwork(plan, scratch, List.of())) {
            var group = new TestnetMailHosts(network.asTestnet(hostsAmong(routers)));
            group.plan();
            network.start(routers);
            group.open();
            measurement.run(network, Files.readString(group.token()).strip());
        }
    }

    /** Each has a thread of its own. */
    static <T> List<T> runSideBySide(List<Callable<T>> applications) throws InterruptedException, Problem {
        var results = new ArrayList<T>();
        try (var threads = Executors.newCachedThreadPool()) {
            for (Future<T> application : threads.invokeAll(applications)) results.add(application.get());
        } catch (ExecutionException e) {
            throw new Problem("An application failed: " + e.getCause() + ".", "Use fewer routers, or more cores.");
        }
        return results;
    }

    private static List<PlannedRouter> hostsAmong(List<PlannedRouter> routers) {
        return routers.stream().filter(PlannedRouter::hot).toList();
    }
}
