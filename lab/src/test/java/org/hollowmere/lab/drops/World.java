package org.hollowmere.lab.drops;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.router.Sleep;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.lab.faults.LyingHost;
import org.hollowmere.lab.history.Scratch;
import org.hollowmere.lab.machine.Scheduler;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.lab.machine.SimNetwork;
import org.hollowmere.lab.machine.SimProcess;
import org.hollowmere.lab.scenario.SeededRandom;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.mail.hosts.MailFormat;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.mail.server.MailPolicy;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.disk.Importer;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.group.Seats;
import org.hollowmere.store.group.View;
import org.hollowmere.store.host.StoreHost;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.protocol.HostStatus;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.rpc.RpcTransport;
import org.jspecify.annotations.Nullable;

/** Three real mail hosts on simulated machines, in virtual time. A message takes 300 to 600 ms each way. */
final class World {
    static {
        System.setProperty("org.slf4j.simpleLogger.log.store", "off");
        System.setProperty("org.slf4j.simpleLogger.log.mail", "off");
    }

    /** Other files have filled the disk, but a database can use its own free pages. With no space at all, every write fails. */
    static final long FULL = 1;

    private static final long KEPT_FROM_MAIL_BYTES = 12 << 20;

    @FunctionalInterface
    interface Story {
        void tell(World world) throws Exception;
    }

    @FunctionalInterface
    interface Work {
        void run() throws Exception;
    }

    final class Host {
        final SimMachine machine = newMachine();
        final SeatKey key;
        List<LyingHost.Lie> lies = List.of();
        DenyingHost.Denial denial = DenyingHost.Denial.NONE;
        /** As a host of 4498513b does not, if that is of several boxes. */
        boolean allowsListing = true;

        /** It adds these to each page of its log. */
        List<Listed> inventedLines = List.of();

        private @Nullable StoreHost running;
        private @Nullable SimProcess process;

        Host(SeatKey key) {
            this.key = key;
            machine.disk().setExclusive();
        }

        void start() {
            start(Importer.Migration.NONE);
        }

        boolean serves() {
            return running != null && machine.isRunning() && running.standing().state() == Standing.State.SERVING;
        }

        boolean servesClients() {
            return running != null
                    && machine.isRunning()
                    && running.standingForClients().state() == Standing.State.SERVING;
        }

        void compareAgain() {
            if (running != null && machine.isRunning()) running.compareAgain();
        }

        /** Its own process asks, since that measures the caller's disk. */
        HostStatus status() {
            var status = new CompletableFuture<HostStatus>();
            spawn(
                    Objects.requireNonNull(process),
                    () -> status.complete(Objects.requireNonNull(running).status()));
            try {
                return Futures.await(status);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        long records() {
            return Objects.requireNonNull(running).status().records();
        }

        long lettersIn(DropAddress drop, int kind) throws IOException {
            Selection letters = Selection.of(List.of(kind), List.of(drop.key().letters()));
            return Objects.requireNonNull(running)
                    .read(it -> it.list(letters, 0, Integer.MAX_VALUE).size());
        }

        private void start(Importer.Migration migration) {
            if (machine.isRunning()) return;
            running = null;
            SimProcess process = machine.launch();
            this.process = process;
            spawn(process, () -> {
                var policy = new MailPolicy(key.view().group(), hostQuota);
                var host = new StoreHost(machine.disk().folder(), key, policy, hostQuota, migration);
                RpcTransport transport = network.join(process, key.address());
                var liar = new LyingHost(host, key, policy, () -> lies, process.random(), 1);
                network.listen(process, key.address(), either(liar, new DenyingHost(host, key, policy, () -> denial)));
                policy.onOnline(transport);
                host.start(transport);
                running = host;
            });
        }

        private RpcTransport.Service either(LyingHost liar, DenyingHost otherwise) {
            return new RpcTransport.Service() {
                @Override
                public byte[] answer(Address caller, byte[] request) {
                    return answer(caller, request, RpcTransport.Server.PLAIN);
                }

                @Override
                public byte[] answer(Address caller, byte[] request, RpcTransport.Server server) {
                    byte[] answer = (lies.isEmpty() ? otherwise : liar).answer(caller, request, server);
                    return allowsListing && inventedLines.isEmpty() ? answer : withOtherListing(answer);
                }
            };
        }

        private byte[] withOtherListing(byte[] answer) {
            try {
                Response.Envelope given = Response.Envelope.parse(answer, key.view(), key.address());
                if (!(given.response() instanceof Response.Listing page)) return answer;

                List<Listed> lines = Stream.concat(page.lines().stream(), inventedLines.stream())
                        .toList();
                Response other = allowsListing
                        ? new Response.Listing(lines, page.next(), page.more())
                        : Response.Declined.as(Refusal.Reason.NOT_ALLOWED);
                return new Response.Envelope(given.standing(), other).toBytes(key.seed());
            } catch (Malformed e) {
                throw new AssertionError(e);
            }
        }
    }

    final RandomGenerator random;
    final Scheduler scheduler;
    final SimNetwork network;
    final Seed root;
    /** By their seats. */
    final List<Host> hosts = new ArrayList<>();

    /** Owners that start while this is set have all their facts refused until it is cleared, as if no reserve were left. */
    boolean hasNoRoomForFacts;

    /** Of the machines that are made while it is set. */
    boolean hasSmallBounds;

    Sleep sleepOfNewRouters = Sleep.NEVER;

    SimNetwork.Observer observer = (_, _) -> {};

    private long hostQuota = 1L << 30;
    private final long seed;
    private final SeededRandom seeds;
    private final Path folder;
    private final List<SimMachine> machines = new ArrayList<>();

    /** @param part of the story. Each has draws of its own, so that no writer's number comes again. */
    private World(long seed, long part, Path folder) {
        this.seed = seed;
        this.folder = folder;
        seeds = new SeededRandom(seed + (part << 48));
        random = seeds.stream("world");
        scheduler = new Scheduler(seeds.stream("scheduler"));
        network = new SimNetwork(
                scheduler,
                new SimNetwork.Line(Duration.ofMillis(300), 1_000_000),
                seeds.stream("network"),
                (from, request) -> observer.onRequest(from, request));
        root = Seed.generate(part == 0 ? random : new SeededRandom(seed).stream("world"));
    }

    static void run(long seed, Story story) throws Exception {
        run(seed, 0, World::found, story);
    }

    /** All hosts start again, on the disks that {@link #leave} has kept. */
    static void resume(Handover handover, Story story) throws Exception {
        run(handover.number("seed"), 1, world -> world.restore(handover), story);
    }

    private static void run(long seed, long part, Story start, Story story) throws Exception {
        try (var scratch = Scratch.inMemory()) {
            var world = new World(seed, part, scratch.resolve("run"));
            spawn(world.newMachine().launch(), () -> {
                try {
                    start.tell(world);
                    world.awaitAllServing();
                    story.tell(world);
                } finally {
                    world.machines.stream().skip(1).forEach(SimMachine::kill);
                }
            });
            List<Throwable> thrown = world.scheduler.run();
            if (!thrown.isEmpty())
                throw new AssertionError("seed " + seed + ": " + thrown.getFirst(), thrown.getFirst());
        }
    }

    static void spawn(SimProcess process, Work work) {
        process.start(() -> {
            try {
                work.run();
            } catch (Exception e) {
                if (process.isAlive()) throw new IllegalStateException(e);
            }
        });
    }

    /** Kills the hosts. The root key is not kept, since the seed gives it. */
    Handover leave() throws IOException {
        var handover = new Handover();
        handover.put("seed", seed);
        handover.put("nanos", scheduler.now());
        for (int seat = 0; seat < hosts.size(); seat++) {
            Host host = hosts.get(seat);
            host.machine.kill();
            handover.put("key-" + seat, host.key.revealText());
            handover.putDisk("host-" + seat, host.machine.disk());
        }
        return handover;
    }

    RandomGenerator stream(String name) {
        return seeds.stream(name);
    }

    SimMachine newMachine() {
        String name = "machine-" + machines.size();
        machines.add(new SimMachine(
                scheduler,
                name,
                folder.resolve(name),
                new SplittableRandom(seeds.stream(name).nextLong())));
        if (hasSmallBounds) machines.getLast().drawBounds(seed);
        return machines.getLast();
    }

    RpcTransport join(SimProcess process) {
        return network.join(process, new Address(Bytes.random(random, Address.SIZE)));
    }

    /** A client that a story uses itself. */
    GroupClient client() {
        return new GroupClient(
                join(newMachine().launch()), new MailFormat(seatings().group()), seatings(), List.of());
    }

    Token token(long quotaBytes) {
        return token("tenant", quotaBytes);
    }

    Token token(String tenant, long quotaBytes) {
        return Token.issue(root, seatings(), tenant, quotaBytes);
    }

    void replace(int seat) {
        hosts.get(seat).machine.kill();
        hosts.set(
                seat,
                new Host(Seats.of(seatings())
                        .replace(MailPolicy.PURPOSE, root, seat, true)
                        .key()));
        hosts.get(seat).start();
    }

    Host restartAsLiar(LyingHost.Lie lie) throws IOException {
        Host liar = hosts.getFirst();
        liar.machine.kill();
        liar.lies = List.of(lie);
        liar.start();
        awaitAllServing();
        return liar;
    }

    /** For so many more bytes of mail. All three disks get the same size. */
    void leaveRoomOnDisks(long bytes) {
        long most =
                hosts.stream().mapToLong(it -> it.machine.disk().usedBytes()).reduce(0, Math::max);
        hosts.forEach(it -> it.machine.disk().setCapacity(most + KEPT_FROM_MAIL_BYTES + bytes));
    }

    /** With a quota that is so much above what they have. */
    void restartHostsWithRoom(long bytes) throws IOException {
        hostQuota = bytes + hosts.stream().mapToLong(it -> it.status().bytes()).reduce(0, Math::max);
        for (Host host : hosts) {
            host.machine.kill();
            host.start();
            awaitAllServing();
        }
    }

    void fillDisks() {
        hosts.forEach(host -> host.machine.disk().setFreeSpace(FULL));
    }

    /** Until the result is run. */
    Runnable cut(SimMachine one, Predicate<SimMachine> others) {
        return network.partition((from, to) -> (from == one && others.test(to)) || (to == one && others.test(from)));
    }

    long now() {
        return SimMachine.trueTime(scheduler);
    }

    void skipDays(int days) throws IOException {
        scheduler.skip(Duration.ofDays(days));
        sleep(120);
    }

    void sleep(double seconds) throws IOException {
        Futures.sleep(Duration.ofMillis((long) (1000 * seconds)));
    }

    void awaitAllServing() throws IOException {
        await("all hosts to serve", () -> hosts.stream().allMatch(Host::serves));
    }

    /** Returns the milliseconds that it took. */
    long await(String what, BooleanSupplier condition) throws IOException {
        long began = now();
        for (; !condition.getAsBoolean(); sleep(now() - began < 5000 ? 0.05 : 1)) {
            if (now() - began > Duration.ofMinutes(12).toMillis())
                throw new AssertionError("waited in vain for " + what);
        }
        return now() - began;
    }

    private void found() {
        for (SeatKey key : SeatKey.found(MailPolicy.PURPOSE, root, Seating.SEATS)) hosts.add(new Host(key));
        hosts.forEach(host -> host.start(Importer::found));
    }

    private void restore(Handover handover) throws Exception {
        scheduler.skip(Duration.ofNanos(handover.number("nanos")));
        for (int seat = 0; seat < Seating.SEATS; seat++) {
            hosts.add(new Host(SeatKey.parse(handover.text("key-" + seat))));
            handover.restoreDisk("host-" + seat, hosts.getLast().machine.disk());
        }
        hosts.forEach(Host::start);
    }

    private View seatings() {
        return hosts.stream().map(host -> host.key.view()).reduce(View::merge).orElseThrow();
    }
}
