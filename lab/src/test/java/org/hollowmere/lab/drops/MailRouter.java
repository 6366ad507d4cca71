package org.hollowmere.lab.drops;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.daemon.mail.box.MailStore;
import org.hollowmere.daemon.mail.box.StorageFailure;
import org.hollowmere.daemon.mail.box.StoredMessage;
import org.hollowmere.daemon.mail.hosts.HostedStorage;
import org.hollowmere.daemon.mail.hosts.Token;
import org.hollowmere.lab.newsroom.machine.SimMachine;
import org.hollowmere.lab.newsroom.machine.SimProcess;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Signal;
import org.jspecify.annotations.Nullable;

/** One run of a hosted mailbox. It makes the calls that {@code Mailbox} and its cursor make of the store, one at a time. */
final class MailRouter {
    private static final class Reader {
        final MailModel.Connection connection;
        final MailStore.Pass pass;
        final long shownBefore;
        final Queue<MailStore.Shown> fetched = new ArrayDeque<>();
        final Map<String, Long> acknowledged = new HashMap<>();
        final Set<String> endedLabels = new HashSet<>();

        Reader(MailModel.Connection connection, MailStore.Pass pass, long shownBefore) {
            this.connection = connection;
            this.pass = pass;
            this.shownBefore = shownBefore;
        }
    }

    final SimMachine machine;
    boolean hasEnded;

    private final World world;
    private final MailModel model;
    private final Queue<World.Work> jobs = new ArrayDeque<>();
    private final Signal due = new Signal();

    @SuppressWarnings("NullAway.Init") // Its process makes it, so that it has that one's randomness.
    private MailStore store;

    private @Nullable Reader reader;
    private long shownUpTo;

    MailRouter(World world, MailModel model, Seed keys, Token token) {
        this.world = world;
        this.model = model;
        machine = world.newMachine();
        SimProcess process = machine.launch();
        World.spawn(process, () -> {
            store = new MailStore(
                    new HostedStorage(world.join(process), () -> {}, keys, token, new AtomicLong(1 << 20), _ -> {}));
            while (true) work();
        });
        later(() -> store.warmUp());
    }

    void later(World.Work job) {
        jobs.add(job);
        due.raise();
    }

    void await(World.Work job) throws IOException {
        later(job);
        world.await("a router's work", this::isIdle);
    }

    boolean isIdle() {
        return jobs.isEmpty() || !machine.isRunning();
    }

    MailModel.Connection open() throws StorageFailure {
        leave();
        model.log(machine.name() + " opens");
        store.listAgain();
        var next = new Reader(model.new Connection(), store.newPass(), shownUpTo);
        store.setDropOpen(true);
        next.endedLabels.addAll(store.readersLabels(1000));
        reader = next;
        return next.connection;
    }

    MailModel.Connection openAndReadAll() throws StorageFailure {
        MailModel.Connection connection = open();
        read(Integer.MAX_VALUE);
        return connection;
    }

    void leave() {
        if (reader != null) reader.pass.end();
        reader = null;
        store.onReaderGone();
    }

    void read(int credit) throws StorageFailure {
        Reader it = reader;
        if (it == null) return;
        it.pass.poll();
        for (int left = credit; left > 0; left--) {
            if (it.fetched.isEmpty() && world.random.nextBoolean()) it.fetched.addAll(it.pass.readDrop());
            if (it.fetched.isEmpty()) it.fetched.addAll(it.pass.read());
            if (it.fetched.isEmpty()) it.fetched.addAll(it.pass.readDrop());
            if (it.fetched.isEmpty()) break;
            show(it, it.fetched.remove());
        }
        if (store.hasSpentParcels()) store.remove(Map.of(), shownUpTo, world.now());
        store.pinShown();
        if (store.hasOpenLogs()) store.closeOtherLogs();
    }

    /** A reader's own label means something only on the connection that was shown it. */
    void ack(MailModel.Showing upTo) throws StorageFailure {
        Reader it = reader;
        if (it == null || (upTo.connection() != it.connection && !upTo.stream().startsWith("in-"))) return;
        it.acknowledged.merge(upTo.stream(), upTo.seq(), Math::max);
        model.log(machine.name() + " acknowledges " + upTo.stream() + "/" + upTo.seq());
        model.onAckSent(upTo);
        model.onAckSent(new MailModel.Showing(it.connection, upTo.stream(), upTo.seq(), upTo.mail()));
        store.remove(Map.of(upTo.stream(), upTo.seq()), shownUpTo, world.now());
        model.onAckAnswered(upTo, it.connection);
        store.sweep(world.now());
    }

    /** The reader counts from 1, as every copy of its program does. Without one, the stream keeps that label of the router's. */
    String labelForAnswers(Set<String> texts, String otherwise) {
        Reader it = reader;
        if (it == null) return otherwise;
        int label = 1;
        while (!it.endedLabels.add(String.valueOf(label))) label++;
        it.connection.answers.put(String.valueOf(label), texts);
        return String.valueOf(label);
    }

    /** Whether all were stored. */
    boolean store(List<MailStore.Arrival> batch) throws StorageFailure {
        store.retractUnconfirmed();
        List<MailStore.Verdict> verdicts = store.store(batch, world::now, _ -> {});
        model.log(machine.name() + " stores " + textOf(batch.getFirst().stored()) + " " + verdicts);
        for (int i = 0; i < batch.size(); i++) {
            if (verdicts.get(i) == MailStore.Verdict.SAFE)
                model.onStored(textOf(batch.get(i).stored()));
        }
        store.retractUnconfirmed();
        return verdicts.stream().allMatch(MailStore.Verdict.SAFE::equals);
    }

    void noticeTwin() {
        store.lookAgain();
    }

    /** If it is empty, its run ends. */
    void delete() throws StorageFailure {
        leave();
        if (!store.isEmpty()) return;
        try {
            store.setDropOpen(false);
            if (!store.isEmpty()) return;
            model.onDeleting();
            store.eraseLeftovers(world.now());
        } finally {
            model.onDeleting();
            hasEnded = true;
        }
    }

    private void show(Reader to, MailStore.Shown next) {
        StoredMessage message = next.message();
        boolean again = next.mayBeKnown() || next.number() <= to.shownBefore;
        if (again && message.seq() <= to.acknowledged.getOrDefault(message.stream(), -1L)) return;
        to.connection.onShown(message, textOf(message), again);
        to.pass.onShown(message);
        shownUpTo = Math.max(shownUpTo, next.number());
    }

    private void work() throws Exception {
        if (jobs.isEmpty()) Futures.await(due, Duration.ofHours(1));
        if (jobs.isEmpty()) return;
        try {
            if (!hasEnded) jobs.element().run();
        } catch (StorageFailure e) {
            model.log(machine.name() + " fails: " + e.kind());
        }
        jobs.remove();
    }

    private static String textOf(StoredMessage message) {
        return new String(message.data(), StandardCharsets.US_ASCII).trim();
    }
}
