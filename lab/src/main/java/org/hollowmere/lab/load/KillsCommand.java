package org.hollowmere.lab.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.lab.history.Scratch;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** It knows a version only by {@code testnet up}, the pid files and the socket, so it can compare any two. */
@Command(name = "kills", description = "Time messages in a testnet of any version, while its relays are killed.")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class KillsCommand implements Callable<Integer> {
    private static final int ROUTERS = 60;
    private static final int PAIRS = 20;
    /** Every third from router 0 on, so that two are floodfills. The last ones host the destinations. */
    private static final int VICTIMS = 12;

    private static final int PER_SECOND = 4;
    private static final int PER_STREAM = 10;

    @Parameters(paramLabel = "LAUNCHER", description = "The `hollowmere` of the checkout to measure.")
    private Path launcher;

    @Option(names = "--seconds", paramLabel = "S", description = "How long the load lasts (default: 30).")
    private int seconds = 30;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (var scratch = new Scratch()) {
            Path network = scratch.resolve("network");
            try (var crowd = new Crowd(Crowd.SMALL)) {
                testnet(network, "up", "--routers", String.valueOf(ROUTERS));
                measure(network, crowd);
            } finally {
                testnet(network, "down");
            }
        }
        return ExitCode.OK;
    }

    private void measure(Path network, Crowd crowd) throws IOException, InterruptedException {
        var addresses = new ArrayList<String>();
        var senders = new ArrayList<Path>();
        for (int pair = 0; pair < PAIRS; pair++) {
            addresses.add(crowd.join(host(network, pair)).publish());
            senders.add(host(network, pair + 1));
        }
        List<Crowd.Party> callers = crowd.callersOn(senders);
        Duration cpu = cpuOfHosts(network);
        CompletableFuture<Waits> waits = CompletableFuture.supplyAsync(
                () -> crowd.talk(callers, addresses, PAIRS * PER_SECOND, seconds, PER_STREAM));
        for (int victim = 0; victim < VICTIMS; victim++) {
            Thread.sleep(1000L * seconds / (VICTIMS + 1));
            process(network.resolve(String.valueOf(3 * victim))).destroyForcibly();
        }
        System.out.printf(
                "%s; the hosts' CPU %d ms%n",
                waits.join().summary(), cpuOfHosts(network).minus(cpu).toMillis());
    }

    private static Path host(Path network, int number) {
        return network.resolve(String.valueOf(ROUTERS - 1 - number % PAIRS));
    }

    private static Duration cpuOfHosts(Path network) throws IOException {
        Duration sum = Duration.ZERO;
        for (int number = 0; number < PAIRS; number++) {
            sum = sum.plus(
                    process(host(network, number)).info().totalCpuDuration().orElseThrow());
        }
        return sum;
    }

    private static ProcessHandle process(Path data) throws IOException {
        long pid = Long.parseLong(Files.readString(data.resolve("pid")).strip());
        return ProcessHandle.of(pid).orElseThrow(() -> new IOException("the router in " + data + " has died"));
    }

    private void testnet(Path network, String... words) throws IOException, InterruptedException {
        var command = new ArrayList<>(List.of(launcher.toAbsolutePath().toString(), "testnet"));
        command.addAll(List.of(words));
        command.addAll(List.of("--dir", network.toString()));
        if (new ProcessBuilder(command).inheritIO().start().waitFor() != 0) throw new IOException(command + " failed");
    }
}
