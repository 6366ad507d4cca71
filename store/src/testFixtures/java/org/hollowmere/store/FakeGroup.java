package org.hollowmere.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.Operator;
import org.hollowmere.store.disk.Importer;
import org.hollowmere.store.disk.Policy;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.group.Seats;
import org.hollowmere.store.group.View;
import org.hollowmere.store.group.Warrant;
import org.hollowmere.store.host.StoreHost;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Format;

/** A group whose hosts run in this process, on real threads and folders. A host is a machine, numbered from 0 as it is added. */
public final class FakeGroup implements AutoCloseable {
    public final FakeTransports network;
    public final Seed root;
    public volatile long quota = 1L << 40;

    private final Path folder;
    private final Function<SeatKey, Policy> policies;
    private final List<SeatKey> keys = new ArrayList<>();
    private final Map<Integer, StoreHost> running = new ConcurrentHashMap<>();
    private int snapshots;

    /** Three hosts, which serve when this returns. */
    public FakeGroup(Path folder, Function<SeatKey, Policy> policies) throws Exception {
        this(folder, new FakeTransports(), Seed.generate(Platform.current().random()), Seating.SEATS, policies);
        for (int host = 0; host < keys.size(); host++) {
            try (var disk = new Importer(disk(host), key(host), policies.apply(key(host)))) {
                disk.found();
            }
            start(host);
        }
        awaitServing(0, 1, 2);
    }

    /** Its hosts have keys and empty disks, and do not run yet. */
    public FakeGroup(Path folder, FakeTransports network, Seed root, int hosts, Function<SeatKey, Policy> policies) {
        this.folder = folder;
        this.network = network;
        this.root = root;
        this.policies = policies;
        keys.addAll(SeatKey.found("test", root, hosts));
    }

    public SeatKey key(int host) {
        return keys.get(host);
    }

    public Address address(int host) {
        return key(host).address();
    }

    public Path disk(int host) {
        return folder.resolve("host-" + host);
    }

    public StoreHost host(int host) {
        return requireNonNull(running.get(host), "it is not running");
    }

    public void start(int host) throws IOException {
        var started = new StoreHost(disk(host), key(host), policies.apply(key(host)), quota);
        running.put(host, started);
        network.services.put(address(host), started);
        started.start(network.join(address(host)));
    }

    /** Nothing is said to anyone, and calls in progress fail. */
    public void kill(int host) throws IOException {
        StoreHost stopped = running.remove(host);
        if (stopped == null) return;
        network.services.remove(address(host), stopped);
        stopped.close();
    }

    public void restart(int host) throws IOException {
        kill(host);
        start(host);
    }

    /** Kills it, and empties its disk. */
    public void wipe(int host) throws IOException {
        kill(host);
        if (Files.notExists(disk(host))) return;
        try (var files = Files.walk(disk(host))) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) Files.delete(file);
        }
    }

    /** A copy of its disk, whether or not it is running. */
    public Path snapshot(int host) throws IOException {
        Path to = folder.resolve("snapshot-" + snapshots++);
        return running.containsKey(host) ? host(host).read(_ -> copy(disk(host), to)) : copy(disk(host), to);
    }

    /** Kills it, and gives it an old disk. */
    public void restore(int host, Path snapshot) throws IOException {
        wipe(host);
        copy(snapshot, disk(host));
    }

    /** Signs a new host into a seat, and returns its number. It has an empty disk, and does not run yet. */
    public int replace(int seat, boolean drain) {
        keys.add(Seats.of(seatings()).replace("test", root, seat, !drain).key());
        return keys.size() - 1;
    }

    /** A second machine with a host's key. Once it is started, calls to that address reach it. */
    public int twinOf(int host) {
        return add(key(host));
    }

    /** A machine with that key and an empty disk, which does not run yet. */
    public int add(SeatKey key) {
        keys.add(key);
        return keys.size() - 1;
    }

    public View seatings() {
        return keys.stream().map(SeatKey::view).reduce(View::merge).orElseThrow();
    }

    /** A new caller, who knows only the addresses of the first hosts. */
    public GroupClient client(Format format) {
        return new GroupClient(
                network.join(),
                format,
                View.empty(GroupId.of(root)),
                key(0).view().hosts());
    }

    public Operator operator() {
        var client = new GroupClient(network.join(), policies.apply(key(0)), seatings(), List.of());
        return new Operator(client, Warrant.sign(root, Days.of(network.now()) + 1000));
    }

    public void awaitServing(int... hosts) throws Exception {
        for (int host : hosts) awaitState(host, Standing.State.SERVING);
    }

    public void awaitState(int host, Standing.State state) throws Exception {
        Polling.await(
                "host " + host + " to be " + state, () -> host(host).standing().state() == state);
    }

    @Override
    public void close() throws IOException {
        for (int host : List.copyOf(running.keySet())) kill(host);
    }

    private static Path copy(Path from, Path to) throws IOException {
        try (var files = Files.walk(from)) {
            for (Path file : files.toList()) Files.copy(file, to.resolve(from.relativize(file)));
        }
        return to;
    }
}
