package org.hollowmere.lab.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.lab.faults.Log;
import org.hollowmere.lab.faults.LyingHost;
import org.hollowmere.lab.history.Scratch;
import org.hollowmere.lab.machine.Scheduler;
import org.hollowmere.lab.machine.SimDisk;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.lab.machine.SimNetwork;
import org.hollowmere.lab.machine.SimProcess;
import org.hollowmere.lab.scenario.SeededRandom;
import org.hollowmere.store.SampleRecords;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.Operator;
import org.hollowmere.store.disk.Shelf;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.group.Seats;
import org.hollowmere.store.group.View;
import org.hollowmere.store.group.Warrant;
import org.hollowmere.store.host.StoreHost;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.protocol.HostStatus;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;

/** Founds a group, takes a story's steps, ends every fault, and checks that all is well again. */
final class StoryRun {
    private static final int MAX_MACHINES = 5;
    private static final Duration AUDIT_PERIOD = Duration.ofSeconds(1);

    /** A twin that has gone keeps its seat for two minutes, and a stream takes one to fail. */
    private static final Duration RECOVERY = Duration.ofMinutes(6);

    static {
        // Thousands of simulated hosts would log their faults, which the stories already tell.
        System.setProperty("org.slf4j.simpleLogger.log.store", "off");
    }

    private final SeededRandom seeds;
    private final RandomGenerator random;
    private final Path folder;
    private final Scheduler scheduler;
    private final SimNetwork network;
    private final Log log;
    private final Judge judge;
    private final List<HostMachine> hosts = new ArrayList<>();
    private final List<Client> clients = new ArrayList<>();
    private final Seed root;
    private boolean hasBootMemory;
    private boolean allowsArbiters;
    private int records;
    private long floor = -1;

    private StoryRun(long seed, Path folder, boolean excusesSplits) {
        this.folder = folder;
        seeds = new SeededRandom(seed);
        random = seeds.stream("world");
        scheduler = new Scheduler(seeds.stream("scheduler"));
        network = new SimNetwork(
                scheduler,
                new SimNetwork.Line(Duration.ofMillis(random.nextInt(20, 400)), 1_000_000),
                seeds.stream("network"),
                (_, _) -> {});
        log = new Log(scheduler);
        judge = new Judge(log, scheduler, hosts, excusesSplits);
        root = Seed.generate(random);
    }

    static Log run(long seed, List<Step> steps) throws IOException, InterruptedException {
        return run(seed, steps, true);
    }

    static Log run(long seed, List<Step> steps, boolean excusesSplits) throws IOException, InterruptedException {
        try (var scratch = Scratch.inMemory()) {
            var run = new StoryRun(seed, scratch.resolve("run"), excusesSplits);
            run.newMachine("director").launch().start(() -> run.direct(steps));
            for (Throwable thrown : run.scheduler.run()) {
                run.log.check(
                        Judge.Rule.RUNS,
                        false,
                        "a task",
                        "threw " + thrown + " at "
                                + Arrays.stream(thrown.getStackTrace()).limit(4).toList());
            }
            return run.log;
        }
    }

    private void direct(List<Step> steps) {
        try {
            hasBootMemory = steps.contains(new Step.HaveBootMemory());
            allowsArbiters = !steps.contains(new Step.ForbidArbiters());
            setUp();
            for (Step step : steps) {
                if (!(step instanceof Step.Wait)) log.note("step", step);
                judge.audit();
                take(step);
                judge.audit();
            }
            recover();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            hosts.forEach(host -> host.machine.kill());
            clients.forEach(client -> client.machine.kill());
        }
    }

    private void setUp() throws IOException {
        List<LyingHost.Lie> lies = random.nextInt(5) > 0
                ? List.of()
                : random.ints(random.nextInt(1, 4), 0, LyingHost.Lie.values().length)
                        .mapToObj(i -> LyingHost.Lie.values()[i])
                        .toList();
        for (SeatKey key : SeatKey.found("test", root, random.nextInt(10) == 0 && lies.isEmpty() ? 2 : 3))
            add(key, hosts.isEmpty() ? lies : List.of());
        hosts.forEach(host -> host.start(network, true));
        for (int i = 0; i < 3; i++)
            clients.add(new Client(
                    newMachine("client " + i), network, hosts.getFirst().key.view(), i == 0, judge, log, scheduler));
        var _ = network.partition((from, to) -> cuts(from, to) || cuts(to, from));
        for (int left = 100; left > 0 && !hosts.stream().allMatch(HostMachine::serves); left--)
            Futures.sleep(AUDIT_PERIOD);
        for (HostMachine host : hosts) host.snapshot = host.machine.disk().image();
        log.note("", hosts.size() + " hosts, of which the first tells " + lies);
    }

    private void take(Step step) throws IOException {
        switch (step) {
            case Step.Write(int client, int count) ->
                client(client)
                        .write(Stream.generate(() -> SampleRecords.record(records++))
                                .limit(count)
                                .toList());
            case Step.Delete(int client, int record) ->
                client(client).write(List.of(SampleRecords.tombstone(record % (records + 1))));
            case Step.RaiseFloor(int client) -> client(client).write(List.of(SampleRecords.floor(++floor)));
            case Step.WriteChunks(int client, int machine) ->
                client(client).writeChunks(records++, 3, host(machine).key.address());
            case Step.Read(int client, boolean scan) -> {
                var _ = client(client).read(scan);
            }
            case Step.Stop(int machine, Step.Disk disk) -> stop(host(machine), disk);
            case Step.Start(int machine) -> host(machine).start(network, false);
            case Step.Crash(int machine, int writes) ->
                host(machine).machine.disk().crashAfter(writes);
            case Step.Snapshot(int machine) ->
                host(machine).snapshot = host(machine).machine.disk().image();
            case Step.Pause(int machine, boolean paused) ->
                host(machine).machine.setPaused(paused);
            case Step.FillDisk(int machine, boolean full) ->
                host(machine).machine.disk().setFreeSpace(full ? 0 : SimDisk.PLENTY);
            case Step.CutHost(int machine, int mask) -> host(machine).cut = mask;
            case Step.CutClient(int client, int mask) -> client(client).cut = mask;
            case Step.Replace(int seat, boolean drain, boolean spare) -> {
                // A vacant seat is filled first, as the commands insist.
                boolean isVacant = hosts.size() == 2;
                if (isVacant || mayAddMachine()) replace(isVacant ? 2 : seat % Seating.SEATS, drain, spare);
            }
            case Step.Twin(int machine, boolean fromSnapshot) -> {
                if (mayAddMachine()) twin(host(machine), fromSnapshot);
            }
            case Step.WrongClock(int machine, boolean ofNetwork, int hours) -> {
                judge.onWrongClock();
                if (ofNetwork) host(machine).machine.setNetworkTimeError(Duration.ofHours(hours));
                else host(machine).machine.setWallClockError(Duration.ofHours(hours));
            }
            case Step.Wait(int millis) -> await(Duration.ofMillis(millis), () -> false);
            case Step.HaveBootMemory(), Step.ForbidArbiters() -> {}
            case Step.Cramp(int machine) -> host(machine).isCramped = true;
            case Step.Heal() -> heal();
            case Step.RetireTwins() -> retireTwins();
        }
    }

    private boolean mayAddMachine() {
        return hosts.size() < MAX_MACHINES
                && hosts.size() > 2
                && (hosts.getFirst().key.view().runs().size() > 2
                        || hosts.size() > 3
                        || hosts.get(2).serves());
    }

    private void stop(HostMachine host, Step.Disk disk) throws IOException {
        host.machine.kill();
        SimDisk of = host.machine.disk();
        switch (disk) {
            case INTACT -> {}
            case POWER_CUT -> host.losePower();
            case OLD -> of.restore(host.snapshot);
            case EMPTY -> of.restore(SimDisk.Image.EMPTY);
            case FLIPPED_BIT -> flipABit(Shelf.fileIn(of.folder()));
        }
        if (disk == Step.Disk.INTACT || disk == Step.Disk.POWER_CUT) return;
        judge.onDiskLost();
        host.blank = disk != Step.Disk.OLD || host.snapshot.files().isEmpty() || host.blank;
        host.old = disk != Step.Disk.EMPTY
                && !(disk == Step.Disk.OLD && host.snapshot.files().isEmpty());
    }

    /** Not in the header, where it can pass for another version's file, which is left for a person. */
    private void flipABit(Path file) throws IOException {
        if (Files.notExists(file)) return;
        byte[] bytes = Files.readAllBytes(file);
        int[] used =
                IntStream.range(100, bytes.length).filter(at -> bytes[at] != 0).toArray();
        bytes[used[random.nextInt(used.length)]] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        Files.write(file, bytes);
    }

    private void replace(int seat, boolean drain, boolean spare) {
        View known = spare ? hosts.getFirst().key.view() : seatings();
        boolean isSeized = hosts.stream().anyMatch(host -> host.seat == seat && !host.isHonest());
        HostMachine added = add(
                Seats.of(known).replace("test", root, seat, !drain || isSeized).key(), List.of());
        added.blank = true;
        added.start(network, false);
    }

    private void twin(HostMachine of, boolean fromSnapshot) throws IOException {
        HostMachine twin = add(of.key, of.lies);
        var files = new TreeMap<Path, byte[]>();
        if (fromSnapshot)
            of.snapshot
                    .files()
                    .forEach((file, bytes) -> files.put(
                            twin.machine
                                    .disk()
                                    .folder()
                                    .resolve(of.machine.disk().folder().relativize(file)),
                            bytes));
        twin.machine.disk().restore(new SimDisk.Image(files));
        twin.blank = true;
        twin.start(network, false);
    }

    private void heal() {
        clients.forEach(client -> client.cut = 0);
        for (HostMachine host : hosts) {
            host.cut = 0;
            host.machine.setPaused(false);
            host.machine.disk().crashAfter(-1);
            host.machine.disk().setFreeSpace(SimDisk.PLENTY);
        }
        holders().forEach(host -> host.start(network, false));
    }

    private void retireTwins() throws IOException {
        heal();
        for (long since = scheduler.now(); !Futures.hasPassed(RECOVERY, since); await(AUDIT_PERIOD, () -> false)) {
            for (HostMachine host : hosts) {
                host.setDuplicated(hasRunningTwin(host));
                if (!host.isHonest() || !host.mayBeRetiredAsTwin()) continue;

                log.note(host.machine.name(), "is switched off");
                judge.onRetired(host);
                host.machine.kill();
            }
        }
        hosts.forEach(host -> host.setDuplicated(false));
    }

    private boolean hasRunningTwin(HostMachine host) {
        return hosts.stream()
                .anyMatch(other -> other != host
                        && other.machine.isRunning()
                        && other.key.address().equals(host.key.address()));
    }

    private void recover() throws IOException {
        log.note("", "the faults have ended");
        heal();
        List<HostMachine> holders = holders();
        for (HostMachine host : hosts) {
            host.isCramped = false;
            host.machine.setNetworkTimeError(Duration.ZERO);
            host.machine.setWallClockError(Duration.ZERO);
            if (!holders.contains(host)) host.machine.kill();
        }
        List<HostMachine> honest =
                holders.stream().filter(HostMachine::isHonest).toList();
        BooleanSupplier allServe = () -> honest.stream().allMatch(HostMachine::serves);
        boolean mustReopen = holders.stream().filter(host -> host.blank).count() <= 1
                && !judge.hadDoubleFault()
                && honest.equals(holders);
        // A host may serve in its own view, and have yet to hear of a twin's run.
        await(Duration.ofMinutes(1), () -> false);
        await(RECOVERY, allServe);
        if (mustReopen)
            log.check(
                    Judge.Rule.REOPENS,
                    allServe.getAsBoolean(),
                    "the group",
                    "stays closed: "
                            + holders.stream()
                                    .map(host -> host.standing().map(Standing::state))
                                    .toList());
        if (!honest.equals(holders) && !allServe.getAsBoolean()) {
            log.count("counted apart: a liar kept the others from catching up");
            return;
        }
        if (!allServe.getAsBoolean()) acceptLoss();
        await(Duration.ofSeconds(90), () -> false);
        for (Client client : clients) {
            client.invite(seatings());
            Futures.await(CompletableFuture.allOf(client.read(false), client.read(true)), RECOVERY);
        }
        checkDisks(honest, honest.equals(holders));
    }

    private void acceptLoss() throws IOException {
        log.count("losses that the operator had to accept");
        judge.onLossAccepted();
        var client = new GroupClient(
                network.join((SimProcess) Platform.current(), new Address(Bytes.random(random, Id.SIZE))),
                new SampleRecords(),
                seatings(),
                List.of());
        Operator.Opening opening = new Operator(client, Warrant.sign(root, Entry.NEVER)).acceptLoss(RECOVERY);
        log.check(
                Judge.Rule.REOPENS,
                opening == Operator.Opening.OPEN,
                "the group",
                "is " + opening + " after its loss was accepted");
    }

    private void checkDisks(List<HostMachine> honest, boolean noLiar) throws IOException {
        var contents = new HashSet<List<String>>();
        for (HostMachine host : honest) {
            List<Holding> held = host.ask(running -> {
                try {
                    return running.read(disk -> {
                        var all = new ArrayList<Holding>();
                        for (int number = -1; number <= records; number++)
                            all.add(disk.holding(SampleRecords.id(number)));
                        return all;
                    });
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
            contents.add(
                    held.stream().map(it -> it.version() + "/" + it.chunks()).toList());
            var warnings = new ArrayList<>(host.ask(StoreHost::status).warnings());
            warnings.removeAll(List.of(HostStatus.Warning.DAMAGE, HostStatus.Warning.VACANT_SEAT));
            if (noLiar)
                log.check(Judge.Rule.CONVERGES, warnings.isEmpty(), host.machine.name(), "still warns: " + warnings);
            if (noLiar) judge.checkHandedOver(host);
            checkErased(host, held);
        }
        if (noLiar) log.check(Judge.Rule.CONVERGES, contents.size() == 1, "the hosts", "differ: " + contents);
    }

    private void checkErased(HostMachine host, List<Holding> held) throws IOException {
        String text = host.machine.disk().image().files().values().stream()
                .map(bytes -> new String(bytes, StandardCharsets.ISO_8859_1))
                .collect(Collectors.joining());
        for (Holding each : held) {
            long number = each.id().revealPrefix();
            if (each.isDeleted() || each.isAbsent())
                log.check(
                        Judge.Rule.ERASED,
                        !text.contains("record " + number + "."),
                        host.machine.name(),
                        "still has the text of record " + number);
        }
    }

    private void await(Duration limit, BooleanSupplier isOver) throws IOException {
        for (long since = scheduler.now(); !Futures.hasPassed(limit, since) && !isOver.getAsBoolean(); judge.audit()) {
            Futures.sleep(Collections.min(List.of(AUDIT_PERIOD, limit.minus(Futures.since(since)))));
        }
    }

    /** For each seat, the last machine with the key that the root key has signed into it. */
    private List<HostMachine> holders() {
        return seatings().hosts().stream()
                .map(address -> hosts.reversed().stream()
                        .filter(host -> host.key.address().equals(address))
                        .findFirst()
                        .orElseThrow())
                .toList();
    }

    private View seatings() {
        return hosts.stream().map(host -> host.key.view()).reduce(View::merge).orElseThrow();
    }

    private boolean cuts(SimMachine from, SimMachine to) {
        int mask = 0;
        int bit = 0;
        for (int i = 0; i < hosts.size(); i++) {
            if (hosts.get(i).machine == from) mask = hosts.get(i).cut;
            if (hosts.get(i).machine == to) bit = 1 << i;
        }
        for (Client client : clients) {
            if (client.machine == from) mask = client.cut;
        }
        return (mask & bit) != 0;
    }

    private HostMachine add(SeatKey key, List<LyingHost.Lie> lies) {
        hosts.add(new HostMachine(newMachine("host " + hosts.size()), key, lies));
        hosts.getLast().hasBootMemory = hasBootMemory;
        hosts.getLast().allowsArbiters = allowsArbiters;
        return hosts.getLast();
    }

    private SimMachine newMachine(String name) {
        return new SimMachine(scheduler, name, folder.resolve(name.replace(' ', '-')), seeds.stream(name));
    }

    private HostMachine host(int number) {
        return hosts.get(number % hosts.size());
    }

    private Client client(int number) {
        return clients.get(number % clients.size());
    }
}
