package org.hollowmere.lab.drops;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.router.RouterStatus;
import org.hollowmere.core.router.Sleep;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.lab.machine.SimProcess;
import org.hollowmere.mail.MailLoop;
import org.hollowmere.mail.send.Callers;
import org.hollowmere.node.Deadline;
import org.hollowmere.node.Opener;
import org.hollowmere.node.Reactor;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.node.Worker;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Signal;
import org.jspecify.annotations.Nullable;

/** The thread of a simulated router, with one destination that is always ready. */
final class SimLoop implements MailLoop, Reactor, Opener {
    private final class Threads extends AbstractExecutorService {
        @Override
        public void execute(Runnable job) {
            CompletableFuture<Boolean> gate = nextJobsGate;
            nextJobsGate = CompletableFuture.completedFuture(true);
            var _ = gate.thenRun(() -> process.start(job));
        }

        @Override
        public void shutdown() {}

        @Override
        public List<Runnable> shutdownNow() {
            return List.of();
        }

        @Override
        public boolean isShutdown() {
            return !process.isAlive();
        }

        @Override
        public boolean isTerminated() {
            return isShutdown();
        }

        @Override
        public boolean awaitTermination(long timeout, TimeUnit unit) {
            return isShutdown();
        }
    }

    /** Null while the destination is not open. */
    Destination.@Nullable Listener listener;

    private final World world;
    private final SimMachine machine;
    private final SimProcess process;
    private final Sleep sleep;
    private final Timers timers;
    private final Signal due = new Signal();
    private CompletableFuture<Boolean> nextJobsGate = CompletableFuture.completedFuture(true);

    SimLoop(World world, SimMachine machine) {
        this.world = world;
        this.machine = machine;
        process = machine.launch();
        sleep = world.sleepOfNewRouters;
        timers = new Timers(now());
        World.spawn(process, () -> {
            while (true) {
                timers.advance(now());
                Futures.await(due, Duration.ofMillis(Math.min(timers.run() - now(), 3_600_000)));
            }
        });
    }

    /** Methods that have no answer here do nothing. */
    static <T> T stub(Class<T> type, Map<String, Function<Object[], ?>> answers) {
        InvocationHandler handler = (self, method, arguments) -> switch (method.getName()) {
            case "hashCode" -> 1;
            case "equals" -> self == arguments[0];
            default -> answers.getOrDefault(method.getName(), _ -> true).apply(arguments);
        };
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    /** The next job gets no thread until the result is run. */
    Runnable delayNextJob() {
        var gate = new CompletableFuture<Boolean>();
        nextJobsGate = gate;
        return () -> gate.complete(true);
    }

    Worker newWorker() {
        return new Worker(new Threads(), this);
    }

    @Override
    public void execute(Runnable task) {
        timers.defer(task);
        due.raise();
    }

    @Override
    public Reactor timers() {
        return this;
    }

    @Override
    public Reactor whileOnline() {
        return this;
    }

    @Override
    public void defer(Runnable action) {
        timers.defer(action);
    }

    @Override
    public long wallClock() {
        return process.wallClock();
    }

    @Override
    public Deadline deadline(long monotonic) {
        return new Deadline(Long.MAX_VALUE / 2, monotonic, this::now);
    }

    @Override
    public NetworkTime clock() {
        return new NetworkTime() {
            @Override
            public boolean isSynchronised() {
                return true;
            }

            @Override
            public long now() {
                return world.now() + machine.networkTimeError().toMillis();
            }
        };
    }

    @Override
    public Sleep sleep() {
        return sleep;
    }

    @Override
    public Opener destinations() {
        return this;
    }

    @Override
    public Callers.Caller newCaller() {
        return new Callers.Caller(world.join(process), () -> {});
    }

    @Override
    public boolean isOpen(Seed keys) {
        return listener != null;
    }

    @Override
    public Destination open(Seed keys, boolean publish, Destination.Listener owner) {
        listener = owner;
        return stub(
                Destination.class,
                Map.of(
                        "status", _ -> new RouterStatus.OfDestination(true, 2, 2, 0, false),
                        "close",
                                _ -> {
                                    listener = null;
                                    return true;
                                }));
    }

    @Override
    public long now() {
        return process.nanoTime() / 1_000_000;
    }

    @Override
    public Timer timer(Runnable action) {
        return timers.timer(action);
    }

    @Override
    public Timer after(long delayMillis, Runnable action) {
        return timers.after(delayMillis, action);
    }

    @Override
    public SelectionKey register(SelectableChannel channel, int interest, RouterLoop.Handler handler) {
        throw new UnsupportedOperationException();
    }
}
