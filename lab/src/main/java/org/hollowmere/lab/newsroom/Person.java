package org.hollowmere.lab.newsroom;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.lab.machine.SimProcess;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;

/** Someone who runs one command at a time, each in a new process with a new address. */
abstract class Person {
    private static final int SECONDS_BETWEEN_LOOKS = 45;

    @FunctionalInterface
    interface Command {
        void run(SimProcess process) throws Problem, IOException;
    }

    final World world;
    final SimMachine machine;
    final String name;

    /** When the present or last command began. */
    long startedAt;

    int diskLossesAtStart;

    /** What each honest host had then, unless it has lost its disk since. */
    final Map<SimHost, Set<ItemId>> heldAtStart = new HashMap<>();

    /** When they were last told that mail has been lost, or may have been. */
    long warnedOfLossAt = -1;

    /** The letter that is being sent, or was last. */
    @Nullable
    Mail sending;

    private @Nullable HostGroup hosts;
    private CompletableFuture<Void> done = CompletableFuture.completedFuture(null);

    Person(World world, String name) {
        this.world = world;
        this.name = name;
        machine = world.newMachine(name);
    }

    CompletableFuture<Void> done() {
        return done;
    }

    /** Returns at once. Someone who is busy does nothing. */
    void start(String what, Command command) {
        if (!done.isDone()) return;
        world.log.note(name, what);
        begin();
        SimProcess process = machine.launch();
        done = process.runMain(() -> {
            try {
                command.run(process);
            } catch (Problem e) {
                if (process.isAlive()) onProblem(e);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    void linger(int seconds) throws InterruptedIOException {
        Futures.sleep(Duration.ofSeconds(seconds));
    }

    /** The next look at an open page is judged as a command of its own. */
    void pauseBetweenLooks() throws InterruptedIOException {
        linger(SECONDS_BETWEEN_LOOKS);
        world.log.note(name, "looks again");
        begin();
    }

    HostGroup dial(SimProcess process) {
        return dial(process, world.administrator.invitation());
    }

    HostGroup dial(SimProcess process, Invitation invitation) {
        var address = new Address(Bytes.random(process.random(), Id.SIZE));
        hosts = new HostGroup(world.network.join(process, address), invitation);
        return hosts;
    }

    /** Those that the present command has dialled. */
    HostGroup hosts() {
        return Objects.requireNonNull(hosts);
    }

    /** Whether the newest view that their present command has seen names the host. */
    boolean knows(SimHost host) {
        return hosts != null && hosts.client().hosts().contains(host.key.address());
    }

    void told(String sentence) {
        world.log.note(name, "is told: " + sentence);
        world.judge.onSentence(this, sentence);
    }

    void onProblem(Problem problem) {
        told((problem.what() + " " + problem.hint())
                .replace(machine.disk().folder().toString(), "their folder"));
        world.judge.onFailure(this, problem.what());
    }

    /** From here on, what they do is judged as a command of its own. */
    void begin() {
        startedAt = world.scheduler.now();
        diskLossesAtStart = world.truth.diskLosses();
        world.truth.audit();
        world.hosts.forEach(host -> heldAtStart.put(host, Set.copyOf(host.held)));
    }
}
