package org.hollowmere.mail;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.Timer;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.MailStore.Arrival;
import org.hollowmere.mail.box.MailStore.Verdict;
import org.hollowmere.mail.box.MessageKey;
import org.hollowmere.mail.box.StoredMessage;
import org.hollowmere.mail.drop.Heading;
import org.hollowmere.mail.facts.Series;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.node.Budget;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.rpc.RpcTransport;
import org.jspecify.annotations.Nullable;

/**
 * Stores messages with group commit, and confirms them only once they are durable. A stream has at most one batch on its
 * way, so it can have no gap, and whatever it brings meanwhile goes in its next. Other streams need not wait for that one.
 * Congestion holds back long writes most, so short ones share neither a batch nor a place with them.
 */
final class GroupCommit {
    /** Hosts are a round trip away. A disk does one thing at a time, and has larger batches for it. */
    private static final int LONG_BATCHES_TO_HOSTS = 8;

    /** Most of them wait to share a request. */
    private static final int SHORT_BATCHES = 32;

    /** Roughly what a stream's records add to its messages. */
    private static final int STREAM_OVERHEAD = 512;

    /** It leaves room for labels and a view. */
    private static final int SHORT_BATCH_BYTES = RpcTransport.SHORT_BYTES * 3 / 4;

    /** While the way is congested, so much of one stream goes as several short batches. One long batch could miss its deadline. */
    private static final int BURST_BYTES = 4 * SHORT_BATCH_BYTES;

    /** The streams that wait for one kind of batch. */
    private static final class Lane {
        final SequencedSet<Inflow> ready = new LinkedHashSet<>();
        final int batchBytes;
        int batches;

        Lane(int batchBytes) {
            this.batchBytes = batchBytes;
        }
    }

    private static final class Inflow {
        final Stream stream;
        final Object label;
        final MailStore.Inflow shared;
        final Optional<Series> series;
        final Deque<Arrival> waiting = new ArrayDeque<>();

        /** The digest of its first message's key, if its sender gave no way to answer on another stream. */
        @Nullable
        ByteBuffer key;

        int waitingBytes;
        boolean isBeingStored;
        /** After one message is dropped, all later ones are too, so that the mailbox holds a prefix with no gap. */
        boolean broken;

        Inflow(Stream stream, Object label, MailStore.Inflow shared) {
            this.shared = shared;
            this.stream = stream;
            this.label = label;
            series = Heading.of(shared.header(), stream.peer()).series();
        }
    }

    private record Item(Inflow inflow, Arrival arrival) {}

    private final MailLoop loop;
    private final StorageJobs jobs;
    private final Budget budget;
    private final Consumer<List<Verdict>> onStored;
    private final Map<Stream, Inflow> byStream = new HashMap<>();
    private final Map<String, Stream> byLabel = new HashMap<>();
    private final Map<ByteBuffer, Stream> byKey = new HashMap<>();
    private final Lane shortLane = new Lane(SHORT_BATCH_BYTES);
    private final Lane longLane = new Lane(MailStore.MAX_BATCH_BYTES);
    private final Set<Inflow> beingStored = new HashSet<>();
    private final WithdrawnMail withdrawn = new WithdrawnMail();
    private final Timer retry;
    private long readersStreams;
    private boolean isDue;
    private boolean isRetracting;

    GroupCommit(MailLoop loop, StorageJobs jobs, Budget budget, Consumer<List<Verdict>> onStored) {
        this.loop = loop;
        this.jobs = jobs;
        this.budget = budget;
        this.onStored = onStored;
        retry = loop.timers().timer(this::retract);
    }

    /** Returns the open stream whose first message this one repeats, if its sender cannot be called. */
    @Nullable
    Stream onMessage(
            Stream stream, @Nullable Object readersLabel, long readerCameAt, long seq, Message message, long deadline) {
        Inflow inflow =
                byStream.computeIfAbsent(stream, _ -> newInflow(stream, readersLabel, readerCameAt, message.header()));
        if (seq == 0)
            inflow.series.ifPresent(
                    it -> withdrawn.onStream(stream.peer(), it, loop.timers().now()));
        Stream repeated = null;
        if (seq == 0 && readersLabel == null && message.header().length == 0 && message.key().length > 0) {
            inflow.key = ByteBuffer.wrap(MessageKey.digest(stream.peer(), message.key()));
            repeated = byKey.put(inflow.key, stream);
        }
        take(inflow, seq, message, deadline);
        return repeated;
    }

    private void take(Inflow inflow, long seq, Message message, long deadline) {
        if (!budget.hasRoomFor(message.data().length)) breakOff(inflow, Reason.PEER_FULL);
        if (inflow.broken) return;
        budget.take(message.data().length);
        var stored = new StoredMessage(inflow.label, seq, inflow.stream.peer(), message.data());
        inflow.waiting.add(new Arrival(stored, message.key(), loop.deadline(deadline), inflow.shared));
        inflow.waitingBytes += inflow.waiting.getLast().size();
        if (inflow.isBeingStored) return;
        enqueue(inflow);
        if (!isDue) loop.defer(this::proceed);
        isDue = true;
    }

    void onClosed(Stream stream) {
        Inflow inflow = byStream.remove(stream);
        if (inflow == null) return;

        byLabel.remove(inflow.label.toString());
        if (inflow.key != null) byKey.remove(inflow.key, stream);
    }

    boolean wasRepeated(Stream stream) {
        Inflow inflow = byStream.get(stream);
        return inflow != null && inflow.key != null && !stream.equals(byKey.getOrDefault(inflow.key, stream));
    }

    @Nullable
    Stream liveStreamWithKey(byte[] digest) {
        return byKey.get(ByteBuffer.wrap(digest));
    }

    @Nullable
    Stream liveStream(String label) {
        return byLabel.get(label);
    }

    List<String> queuedReadersLabels() {
        return unsettled().stream()
                .map(inflow -> inflow.label.toString())
                .filter(label -> !StreamLabels.isRouters(label))
                .toList();
    }

    boolean isWaiting() {
        return !shortLane.ready.isEmpty() || !longLane.ready.isEmpty() || !beingStored.isEmpty();
    }

    /** Tells every sender that waits. What is on its way may still be stored, which their outcome allows. */
    void refuseWaiting(Reason reason) {
        unsettled().forEach(inflow -> breakOff(inflow, reason));
    }

    /** Nothing more is stored. */
    void stop() {
        retry.cancel();
        refuseWaiting(Reason.MAILBOX_UNAVAILABLE);
        byStream.values().forEach(inflow -> breakOff(inflow, Reason.MAILBOX_UNAVAILABLE));
    }

    void proceed() {
        isDue = false;
        MailStore store = jobs.store();
        if (store == null) return;
        int most = store.storage().isRemote() ? LONG_BATCHES_TO_HOSTS : 1;
        while (shortLane.batches < SHORT_BATCHES && !shortLane.ready.isEmpty()) send(store, shortLane);
        // So many short ones are a transfer too.
        if (shortLane.ready.size() >= MailStore.MAX_BATCH_STREAMS) {
            longLane.ready.addAll(shortLane.ready);
            shortLane.ready.clear();
        }
        while (longLane.batches < most && !longLane.ready.isEmpty()) send(store, longLane);
    }

    private void enqueue(Inflow inflow) {
        MailStore store = jobs.store();
        boolean isShort = store != null
                && store.storage().isRemote()
                && (fitsShortBatch(inflow.waitingBytes)
                        || (isBurst(inflow) && store.storage().isCongested()));
        (isShort ? longLane : shortLane).ready.remove(inflow);
        (isShort ? shortLane : longLane).ready.add(inflow);
    }

    private static boolean isBurst(Inflow inflow) {
        return inflow.waitingBytes <= BURST_BYTES
                && fitsShortBatch(inflow.waiting.element().size());
    }

    private static boolean fitsShortBatch(int bytes) {
        return bytes + STREAM_OVERHEAD <= SHORT_BATCH_BYTES;
    }

    private void send(MailStore store, Lane lane) {
        List<Item> batch = nextBatch(lane);
        if (batch.isEmpty()) return;

        List<Arrival> arrivals = batch.stream().map(Item::arrival).toList();
        long offset = loop.clock().latest() - loop.timers().now();
        lane.batches++;
        Consumer<List<Verdict>> settle = verdicts -> {
            lane.batches--;
            settle(store, batch, verdicts);
        };
        LongSupplier clock = () -> offset + Math.floorDiv(Platform.current().nanoTime(), 1_000_000);
        jobs.run(
                _ -> store.store(arrivals, clock, jobs::report),
                settle,
                failure -> settle.accept(Collections.nCopies(batch.size(), Verdict.of(failure))));
    }

    private List<Inflow> unsettled() {
        var inflows = new ArrayList<>(shortLane.ready);
        inflows.addAll(longLane.ready);
        inflows.addAll(beingStored);
        return inflows;
    }

    private Inflow newInflow(Stream stream, @Nullable Object readersLabel, long readerCameAt, byte[] header) {
        if (readersLabel != null)
            return new Inflow(stream, readersLabel, new MailStore.Inflow(readerCameAt, readersStreams++, header));
        var inflow = new Inflow(stream, StreamLabels.next(), new MailStore.Inflow(0, 0, header));
        byLabel.put(inflow.label.toString(), stream);
        return inflow;
    }

    private List<Item> nextBatch(Lane lane) {
        SequencedSet<Inflow> ready = lane.ready;
        var batch = new ArrayList<Item>();
        int room = lane.batchBytes;
        for (int streams = 0; streams < MailStore.MAX_BATCH_STREAMS && !ready.isEmpty(); streams++) {
            Inflow inflow = ready.getFirst();
            if (isWithdrawn(inflow)) {
                breakOff(inflow, Reason.TIMEOUT);
                continue;
            }
            room -= STREAM_OVERHEAD;
            if (!batch.isEmpty()
                    && (lane == shortLane
                                    ? inflow.waitingBytes
                                    : inflow.waiting.element().size())
                            > room) break;
            ready.removeFirst();
            beingStored.add(inflow);
            inflow.isBeingStored = true;
            do {
                room -= inflow.waiting.element().size();
                inflow.waitingBytes -= inflow.waiting.element().size();
                batch.add(new Item(inflow, inflow.waiting.remove()));
            } while (!inflow.waiting.isEmpty() && inflow.waiting.element().size() <= room);
        }
        return batch;
    }

    private boolean isWithdrawn(Inflow inflow) {
        long next = inflow.waiting.element().stored().seq();
        return inflow.series
                .filter(it -> withdrawn.has(inflow.stream.peer(), it, next))
                .isPresent();
    }

    private void settle(MailStore store, List<Item> batch, List<Verdict> verdicts) {
        for (int i = 0; i < batch.size(); i++) {
            Inflow inflow = batch.get(i).inflow;
            StoredMessage stored = batch.get(i).arrival.stored();
            budget.giveBack(stored.data().length);
            switch (verdicts.get(i)) {
                case SAFE -> inflow.stream.ack(stored.seq(), store.storage().receipt());
                case OVER_QUOTA, REVOKED, TOO_MANY_KEYS, DISK_FULL, CONGESTED -> breakOff(inflow, Reason.PEER_FULL);
                case UNAVAILABLE -> breakOff(inflow, Reason.MAILBOX_UNAVAILABLE);
                case LATE, SKIPPED -> breakOff(inflow, Reason.TIMEOUT);
            }
            inflow.isBeingStored = false;
            if (beingStored.remove(inflow) && !inflow.waiting.isEmpty()) enqueue(inflow);
        }
        if (store.storage().hasUnconfirmed() && !retry.isSet()) retract();
        proceed();
        onStored.accept(verdicts);
    }

    /** So that a file does not keep the text of mail that it has refused. */
    private void retract() {
        if (isRetracting) return;
        isRetracting = true;
        jobs.run(
                store -> {
                    store.storage().retractUnconfirmed();
                    return store;
                },
                store -> {
                    isRetracting = false;
                    if (store.storage().hasUnconfirmed()) retract();
                },
                _ -> {
                    isRetracting = false;
                    if (!jobs.isStopped()) retry.after(StorageJobs.RETRY_MILLIS);
                });
    }

    private void breakOff(Inflow inflow, Reason reason) {
        if (!inflow.broken) inflow.stream.abort(reason);
        inflow.broken = true;
        inflow.waiting.forEach(arrival -> budget.giveBack(arrival.stored().data().length));
        inflow.waiting.clear();
        inflow.waitingBytes = 0;
        shortLane.ready.remove(inflow);
        longLane.ready.remove(inflow);
    }
}
