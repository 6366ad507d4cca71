package org.hollowmere.mail.send;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.time.Timer;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.mail.drop.DropKey;
import org.hollowmere.mail.drop.Envelope;
import org.hollowmere.mail.drop.Letter;
import org.hollowmere.mail.drop.Pass;
import org.hollowmere.mail.hosts.HostedDrop;
import org.hollowmere.mail.send.DropStream.Draft;
import org.hollowmere.node.Reactor;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.wire.EncryptionKey;
import org.jspecify.annotations.Nullable;

/**
 * One sender's letters to one drop. They are sealed and stamped a batch at a time, off the router's thread, and a batch does not
 * wait for the receipts of the last.
 */
final class Correspondence {
    /** Of letters without an outcome. One message may overshoot it. */
    private static final int WINDOW_BYTES = 1 << 20;

    private static final int BATCH_BYTES = 128 << 10;
    /** A message is held as it came, sealed, and in requests. */
    private static final int COPIES = 3;
    /** Between two batches, for each that is on its way. So a busy stream has about nine in a round trip of 0.8 s. */
    private static final long SPACING_MILLIS = 10;

    private static final long IDLE_MILLIS = Duration.ofMinutes(10).toMillis();
    /** So that a sender hears why the hosts have not taken a letter, and not only that its time is up. */
    private static final long REPORTING_MILLIS = 2_000;

    private final Outbox outbox;
    private final Reactor loop;
    private final DropKey to;
    private final Callers.Caller caller;
    private final Courier courier;
    private final SequencedSet<Draft> waiting = new LinkedHashSet<>();
    private final Timer next;
    private final Timer idle;
    private @Nullable Runnable staysAwake;
    private long unsettledBytes;
    private long idleSince;
    private boolean isSealing;
    private int batchesOnTheirWay;
    private long lastBatchAt;
    /** Only the thread that seals uses it. */
    private long lastTime;

    Correspondence(Outbox outbox, DropAddress to, Callers.Caller caller, View known) {
        this.outbox = outbox;
        this.to = to.key();
        this.caller = caller;
        loop = outbox.host.loop();
        courier = new Courier(caller.network(), to, known, outbox.dearSearches);
        next = loop.timer(this::sealBatch);
        idleSince = lastBatchAt = loop.now();
        idle = loop.after(IDLE_MILLIS, () -> outbox.end(this));
    }

    Callers.Caller caller() {
        return caller;
    }

    boolean isIdleFor(long millis) {
        return unsettledBytes == 0 && loop.now() - idleSince >= millis;
    }

    boolean hasRoomFor(int bytes) {
        return unsettledBytes < WINDOW_BYTES && outbox.memory.hasRoomFor(COPIES * bytes);
    }

    void onGrown(Draft draft, int bytes) {
        if (draft.size > 0) outbox.memory.giveBack(COPIES * draft.size);
        draft.size += bytes;
        outbox.memory.take(COPIES * draft.size);
        unsettledBytes += bytes;
        if (staysAwake == null) staysAwake = outbox.host.sleep().hold();
        idle.cancel();
        waiting.add(draft);
        schedule();
    }

    void onSettled(Draft draft) {
        waiting.remove(draft);
        outbox.memory.giveBack(COPIES * draft.size);
        unsettledBytes -= draft.size;
        outbox.onFreed();
        if (unsettledBytes > 0) return;
        Objects.requireNonNull(staysAwake).run();
        staysAwake = null;
        idleSince = loop.now();
        idle.after(courier.hasCard() ? IDLE_MILLIS : 0); // The next address may name other hosts.
    }

    /** Returns what it has learnt of the hosts. */
    View close() {
        next.cancel();
        idle.cancel();
        courier.close();
        return courier.view();
    }

    private void schedule() {
        if (!isSealing && !waiting.isEmpty()) next.at(lastBatchAt + SPACING_MILLIS * batchesOnTheirWay);
    }

    /** A letter names the one before it, so a batch has at most one of each stream. */
    private void sealBatch() {
        var batch = new ArrayList<Draft>();
        var streams = new HashSet<DropStream>();
        int bytes = 0;
        waiting.removeIf(draft -> !draft.stream().isSending());
        for (Draft draft : waiting) {
            bytes += draft.size;
            if (!streams.add(draft.stream()) || (bytes > BATCH_BYTES && !batch.isEmpty())) break;
            batch.add(draft);
        }
        if (batch.isEmpty()) return;
        batch.forEach(waiting::remove);
        List<Letter> letters = batch.stream().map(it -> it.stream().seal(it)).toList();
        Duration forPostage = Duration.ofMillis(batch.getFirst().millisLeft() * 2 / 3);
        isSealing = true;
        Platform.current().start(() -> {
            try {
                List<Entry> stamped = sealAndStamp(letters, forPostage);
                outbox.host.thread().execute(() -> post(batch, stamped));
            } catch (Refused e) {
                outbox.host.thread().execute(() -> onCannotSeal(batch, e.reason()));
            } catch (IOException _) {
                outbox.host.thread().execute(() -> onCannotSeal(batch, Reason.NOT_READY));
            }
        });
    }

    private List<Entry> sealAndStamp(List<Letter> letters, Duration limit) throws Refused, IOException {
        long began = Platform.current().nanoTime();
        EncryptionKey card = courier.card();
        long now = caller.network().now();
        Optional<HostedDrop> own = Optional.ofNullable(outbox.sender.ownDrop());
        Optional<Letter.ReplyTo> replyTo = own.map(it -> it.replyTo(Days.of(now)));
        Optional<Pass> pass = own.flatMap(it -> it.passFor(to)).filter(it -> it.expires() > Days.of(now));
        var stamped = new ArrayList<Entry>();
        for (Letter letter : letters) {
            lastTime = outbox.host
                    .times()
                    .next(
                            outbox.sender.keys(),
                            to,
                            Math.max(
                                    lastTime,
                                    letter.previous().map(Envelope::timeOf).orElse(0L)),
                            now);
            Envelope sealed = letter.with(replyTo).seal(outbox.sender.keys(), to, card, lastTime);
            stamped.add(courier.stamp(sealed, pass, limit.minus(Futures.since(began))));
        }
        return stamped;
    }

    private void onCannotSeal(List<Draft> batch, Reason reason) {
        isSealing = false;
        waiting.addAll(batch);
        waiting.forEach(draft -> draft.stream().onResult(draft, Optional.of(reason)));
        waiting.clear();
    }

    /** A message that has been called not delivered meanwhile stays here. */
    private void post(List<Draft> batch, List<Entry> stamped) {
        var drafts = new ArrayList<Draft>();
        var letters = new ArrayList<Entry>();
        for (int i = 0; i < batch.size(); i++) {
            Draft draft = batch.get(i);
            if (draft.millisLeft() <= REPORTING_MILLIS) draft.stream().onResult(draft, Optional.of(Reason.TIMEOUT));
            if (!draft.stream().isSending()) continue;
            draft.stream().onSent(draft, DropKey.positionOf(stamped.get(i).id()));
            drafts.add(draft);
            letters.add(stamped.get(i));
        }
        isSealing = false;
        if (!drafts.isEmpty()) {
            batchesOnTheirWay++;
            lastBatchAt = loop.now();
            Duration limit = Duration.ofMillis(drafts.getFirst().millisLeft() - REPORTING_MILLIS);
            Platform.current().start(() -> awaitReceipts(drafts, letters, limit));
        }
        schedule();
    }

    private void awaitReceipts(List<Draft> drafts, List<Entry> letters, Duration limit) {
        try {
            List<Optional<Reason>> results = courier.post(letters, limit);
            outbox.host.thread().execute(() -> {
                batchesOnTheirWay--;
                for (int i = 0; i < drafts.size(); i++) drafts.get(i).stream().onResult(drafts.get(i), results.get(i));
                schedule();
            });
        } catch (InterruptedIOException _) {
            // The process is ending.
        }
    }
}
