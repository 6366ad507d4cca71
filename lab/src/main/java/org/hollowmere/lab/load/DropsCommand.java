package org.hollowmere.lab.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.daemon.testnet.Testnet;
import org.hollowmere.daemon.testnet.TestnetMailHosts;
import org.hollowmere.mail.hosts.MailFormat;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.disk.Shelf;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.text.Problem;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** It speaks to the hosts as senders' and owners' routers do, but a few hundred callers stand in for all of them. */
@Command(
        name = "drops",
        description =
                "Open many drops at three mail hosts, and offer them letters, polls and acknowledgements. Every answer is checked.")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class DropsCommand implements Callable<Integer> {
    private static final int OPENED_AT_ONCE = 100;
    private static final int OPENERS = 8;
    /** A request that no caller has been free for in this time counts as failed. */
    private static final Duration LONGEST_QUEUE = Duration.ofSeconds(5);

    @FunctionalInterface
    private interface Step {
        void take(GroupClient hosts, int number) throws IOException, Malformed;
    }

    @FunctionalInterface
    private interface Call {
        void make() throws IOException;
    }

    @Parameters(paramLabel = "DIR", description = "That of a running `testnet up --mail-hosts`.")
    private Path directory;

    @Option(names = "--drops", paramLabel = "N", description = "How many drops (default: ${DEFAULT-VALUE}).")
    private int count = 100_000;

    @Option(
            names = "--rates",
            split = ",",
            paramLabel = "N",
            description = "Letters a second, in turn. There are half as many polls (default: 500,2000).")
    private List<Integer> rates = List.of(500, 2000);

    @Option(
            names = "--seconds",
            paramLabel = "S",
            description = "How long to offer each rate (default: ${DEFAULT-VALUE}).")
    private int seconds = 20;

    @Option(
            names = "--routers",
            paramLabel = "N",
            description = "Calling routers, in this process (default: ${DEFAULT-VALUE}).")
    private int routerCount = 16;

    @Option(
            names = "--callers",
            paramLabel = "N",
            description = "Callers, each with a stream to every host (default: ${DEFAULT-VALUE}).")
    private int callerCount = 1024;

    @Option(names = "--restart", description = "At the end, kill a host, and time its return.")
    private boolean restart;

    private final List<LoadedDrop> drops = Collections.synchronizedList(new ArrayList<>());
    private final List<GroupClient> callers = new ArrayList<>();

    @Override
    public Integer call() throws IOException, Malformed, Problem, InterruptedException, ExecutionException {
        Testnet network = Testnet.open(directory);
        List<LocalRouter> hosts = network.routers().reversed().subList(0, Seating.SEATS);
        Token token = Token.parse(Files.readString(new TestnetMailHosts(network).token()));
        var joining = new BootstrapOptions(
                BootstrapOptions.cardsFrom(directory.resolve("bootstrap")), true, RouterConfig.NO_LIMIT);
        var routers = new ArrayList<ClientRouter>();
        try {
            while (routers.size() < routerCount) routers.add(ClientRouter.start(joining, new byte[0]));
            var transports = new ArrayList<RpcTransport>();
            for (ClientRouter router : routers) transports.add(router.openTransport());
            var format = new MailFormat(token.group());
            for (int i = 0; i < callerCount; i++)
                callers.add(new GroupClient(transports.get(i % routerCount), format, token.view(), List.of()));
            open(token);
            share(
                    callers.subList(0, Math.min(callerCount, routerCount)),
                    callerCount,
                    (_, number) -> awaitAllServing(callers.get(number)));
            for (int rate : rates) offer(rate, hosts);
            if (restart) restart(hosts.getFirst());
        } finally {
            routers.forEach(ClientRouter::close);
        }
        return ExitCode.OK;
    }

    private void open(Token token) throws InterruptedException, ExecutionException {
        long began = System.nanoTime();
        share(
                callers.subList(0, Math.min(callerCount, OPENERS)),
                Math.ceilDiv(count, OPENED_AT_ONCE),
                (hosts, batch) -> {
                    long now = System.currentTimeMillis();
                    var records = new ArrayList<Entry>();
                    for (int i = batch * OPENED_AT_ONCE; i < Math.min(count, (batch + 1) * OPENED_AT_ONCE); i++) {
                        var drop = new LoadedDrop(token, Days.of(now));
                        drops.add(drop);
                        records.addAll(drop.opening(token, now));
                    }
                    LoadedDrop.write(hosts, records);
                });
        System.out.printf(
                "%d drops opened in %d s%n", count, Futures.since(began).toSeconds());
    }

    /** Each wait counts from when its request was due. */
    private void offer(int rate, List<LocalRouter> hosts) throws IOException, InterruptedException, ExecutionException {
        var letters = new Waits();
        var polls = new Waits();
        var acks = new Waits();
        RouterUsage before = RouterUsage.of(hosts.getFirst().data());
        long began = System.nanoTime();
        int requests = rate * 3 / 2;
        share(callers, requests * seconds, (caller, number) -> {
            long due = began + 1_000_000_000L * number / requests;
            Futures.sleep(Futures.since(due).negated());
            if (number % 3 > 0) time(letters, due, () -> busyDrop().store(caller));
            else read(caller, number % 2 == 0 ? busyDrop() : anyDrop(), due, polls, acks);
        });
        RouterUsage after = RouterUsage.of(hosts.getFirst().data());
        System.out.printf(
                "%d letters a second: %s%n  polls: %s%n  acks: %s%n  one host: %.2f cores; %s%n",
                rate,
                letters.summary(),
                polls.summary(),
                acks.summary(),
                after.coresSince(before),
                after.summarySince(before, (long) letters.confirmed() + polls.confirmed() + acks.confirmed()));
    }

    private void read(GroupClient caller, LoadedDrop wanted, long due, Waits polls, Waits acks) {
        LoadedDrop drop = freeDrop(wanted);
        var found = new ArrayList<RecordId>();
        time(polls, due, () -> found.addAll(drop.poll(caller)));
        if (!found.isEmpty()) time(acks, System.nanoTime(), () -> drop.acknowledge(caller, found));
        drop.endReading();
    }

    private void restart(LocalRouter host) throws IOException, Problem {
        ProcessHandle process = host.process().orElseThrow();
        process.destroyForcibly();
        process.onExit().join();
        long began = System.nanoTime();
        host.start(List.of());
        awaitAllServing(callers.getFirst());
        long mib = Files.size(Shelf.fileIn(host.data().resolve("mail-host"))) >> 20;
        System.out.printf(
                "A killed host with %d MiB served again after %d s%n",
                mib, Futures.since(began).toSeconds());
    }

    /** By Zipf's law: of 100,000, the busiest gets 6%, and the first ten a fifth. */
    private LoadedDrop busyDrop() {
        return drops.get((int) Math.pow(count + 1, ThreadLocalRandom.current().nextDouble()) - 1);
    }

    private LoadedDrop anyDrop() {
        return drops.get(ThreadLocalRandom.current().nextInt(count));
    }

    private LoadedDrop freeDrop(LoadedDrop wanted) {
        LoadedDrop drop = wanted;
        while (!drop.beginReading()) drop = anyDrop();
        return drop;
    }

    private static void awaitAllServing(GroupClient hosts) throws IOException {
        if (hosts.greet(new Patience(Assurance.ALL, Assurance.ALL, Duration.ofMinutes(5)))
                        .assurance()
                != Assurance.ALL) throw new IOException("the hosts do not all serve");
    }

    private static void time(Waits waits, long due, Call call) {
        waits.onSent();
        try {
            if (Futures.hasPassed(LONGEST_QUEUE, due)) throw new IOException("no caller was free");
            call.make();
            waits.onConfirmed(Futures.since(due).toMillis());
        } catch (IOException e) {
            waits.onFailed(String.valueOf(e.getMessage()), Futures.since(due).toMillis());
        }
    }

    /** Each caller has a thread, and takes the next step whenever it is free. */
    private static void share(List<GroupClient> callers, int steps, Step step)
            throws InterruptedException, ExecutionException {
        var next = new AtomicInteger();
        try (var threads = Executors.newCachedThreadPool()) {
            var results = new ArrayList<Future<Boolean>>();
            for (GroupClient caller : callers) {
                results.add(threads.submit(() -> {
                    for (int number; (number = next.getAndIncrement()) < steps; ) step.take(caller, number);
                    return true;
                }));
            }
            for (Future<Boolean> result : results) result.get();
        }
    }
}
