package org.hollowmere.lab.drops;

import java.io.IOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.router.Sleep;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.lab.machine.SimProcess;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.mail.drop.DropFormat;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.send.Callers;
import org.hollowmere.mail.send.DropStream;
import org.hollowmere.mail.send.LetterTimes;
import org.hollowmere.mail.send.Outbox;
import org.hollowmere.node.Budget;
import org.hollowmere.node.Reactor;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Signal;

/** A real {@link Outbox} on a simulated machine, and a record of what it has told its application. */
final class Sender implements Reactor, Outbox.Listener {
    static final class Sent {
        final String text;
        final Message message;
        long acceptedAt = -1;
        long endedAt;
        long until;
        Runnable onOutcome = () -> {};
        /** "stored", "refused", or an outcome and a reason. Empty while it has none. */
        String outcome = "";

        Sent(String text, Message message) {
            this.text = text;
            this.message = message;
        }
    }

    private static final class Flow {
        final List<Sent> sent = new ArrayList<>();
        int accepted;
    }

    private final class Clock implements NetworkTime {
        @Override
        public boolean isSynchronised() {
            return networkTimeLag == 0;
        }

        @Override
        public long now() {
            return world.now() + machine.networkTimeError().toMillis() - networkTimeLag;
        }

        @Override
        public long jumpedForwardMillis() {
            return jumpedMillis;
        }

        @Override
        public long suspendPresumedAt() {
            return 0;
        }
    }

    final SimMachine machine;
    final List<Sent> sent = new ArrayList<>();
    final Budget memory = new Budget(32 << 20);
    int callers;

    /** So long its monotonic clock has stood still. */
    long suspendedMillis;

    /** So far its idea of the network's time is behind, as after a suspend. */
    long networkTimeLag;

    /** So far its wall clock has run ahead of the monotonic one. */
    long jumpedMillis;

    final Seed keys;

    private final World world;
    private final Timers timers;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Signal due = new Signal();
    private final Outbox.Host host;
    private final Outbox.Sender as;
    private final Map<String, DropStream> streams = new HashMap<>();
    private final Map<Stream, Flow> flows = new HashMap<>();
    private Outbox outbox;

    Sender(World world) {
        this(world, Seed.generate(world.random));
    }

    Sender(World world, Seed keys) {
        this(world, new Outbox.Sender(keys, null, false));
    }

    Sender(World world, Owner as) {
        this(world, new Outbox.Sender(as.keys, as.drop, false));
    }

    private Sender(World world, Outbox.Sender as) {
        this.world = world;
        keys = as.keys();
        machine = world.newMachine();
        timers = new Timers(world.now());
        SimProcess process = machine.launch();
        Callers.Opener opener = _ -> {
            callers++;
            return new Callers.Caller(world.join(process), () -> callers--);
        };
        this.as = as;
        host = new Outbox.Host(this, this::execute, new Clock(), Sleep.NEVER, opener, memory, new LetterTimes());
        outbox = new Outbox(host, as, this);
        World.spawn(process, () -> {
            while (true) {
                timers.advance(world.now() - suspendedMillis);
                while (!tasks.isEmpty()) tasks.remove().run();
                Futures.await(due, Duration.ofMillis(Math.min(timers.run() - timers.now(), 3_600_000)));
            }
        });
    }

    /** New streams are those of another connection to the same router. The old ones go on. */
    void connectAgain() {
        outbox = new Outbox(host, as, this);
    }

    Sent send(String label, DropAddress to) throws Refused {
        return send(label, to, 0, "");
    }

    Sent send(String label, DropAddress to, int size, String key) throws Refused {
        return send(label, to, size, key, new byte[0]);
    }

    Sent send(String label, DropAddress to, int size, String key, byte[] header) throws Refused {
        timers.advance(world.now() - suspendedMillis);
        DropStream stream = streams.containsKey(label) ? streams.get(label) : outbox.connect(to);
        streams.put(label, stream);
        String text = label + "/" + flow(stream).sent.size();
        byte[] data = Arrays.copyOf(Bytes.ascii(text), Math.max(size, text.length()));
        var it = new Sent(text, new Message(data, Bytes.ascii(key), header));
        flow(stream).sent.add(it);
        sent.add(it);
        execute(() -> onRoom(stream));
        return it;
    }

    long expiryOfNextLetter() {
        long sentAt = world.now() + machine.networkTimeError().toMillis();
        return DropFormat.until(Position.inDrop(sentAt / 1000, 0, 0));
    }

    /** Returns its outcome. */
    String sendAndWait(String label, DropAddress to) throws Refused, IOException {
        return sendAndWait(label, to, 0, "");
    }

    String sendAndWait(String label, DropAddress to, int size, String key) throws Refused, IOException {
        Sent it = send(label, to, size, key);
        awaitOutcomes();
        return it.outcome;
    }

    void awaitOutcomes() throws IOException {
        world.await("every outcome", () -> sent.stream().noneMatch(it -> it.outcome.isEmpty()));
    }

    @Override
    public void onRoom(Stream stream) {
        Flow flow = flow(stream);
        while (flow.accepted < flow.sent.size()
                && stream.hasRoomFor(flow.sent.get(flow.accepted).message.data().length)) {
            Sent next = flow.sent.get(flow.accepted++);
            try {
                var _ = stream.send(next.message);
                next.acceptedAt = world.now();
            } catch (Refused _) {
                next.outcome = "refused";
                next.onOutcome.run();
            }
        }
    }

    @Override
    public void onDelivered(Stream stream, long seq) {
        Sent it = end(stream, seq, "stored");
        it.until = ((DropStream) stream).storedUntil();
        it.onOutcome.run();
    }

    @Override
    public void onFailed(Stream stream, long seq, Outcome outcome, Reason reason) {
        end(stream, seq, outcome.code() + " " + reason.code()).onOutcome.run();
    }

    @Override
    public void onClosed(Stream stream, Reason reason) {
        onRoom(stream);
    }

    @Override
    public long now() {
        return timers.now();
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

    private void execute(Runnable task) {
        tasks.add(task);
        due.raise();
    }

    private Flow flow(Stream stream) {
        return flows.computeIfAbsent(stream, _ -> new Flow());
    }

    private Sent end(Stream stream, long seq, String outcome) {
        Sent it = flow(stream).sent.get((int) seq);
        if (!it.outcome.isEmpty()) throw new AssertionError(it.text + " has two outcomes");
        it.outcome = outcome;
        it.endedAt = world.now();
        return it;
    }
}
