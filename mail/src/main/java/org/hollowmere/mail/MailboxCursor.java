package org.hollowmere.mail;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.hollowmere.core.time.Timer;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.MailStore.Shown;
import org.hollowmere.mail.box.StoredMessage;
import org.hollowmere.mail.facts.Fact;
import org.hollowmere.mail.facts.MessageName;
import org.hollowmere.mail.facts.Origin;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.store.platform.Platform;
import org.jspecify.annotations.Nullable;

/** One reader's pass through a mailbox: from the oldest message on, at the reader's own pace. */
public final class MailboxCursor {

    /** Told that an acknowledgement is durable or a fetch has ended, or why not. */
    @FunctionalInterface
    public interface Receipt {
        void onSettled(@Nullable Exception failure);
    }

    /** While letters wait for one that is missing, it asks for that after the first of these, and then ever more seldom. */
    private static final long ASK_AGAIN_MILLIS = 2_000;

    private static final long LONGEST_ASK_AGAIN_MILLIS = 16_000;

    private final int rememberedStreams = Platform.current().bound("streams of a cursor", 4096, 2);

    private record Fetched(List<Shown> messages, boolean needsSweep, boolean isAwaited) {}

    private final Reader reader;
    private final MailLoop loop;
    private final Timer retry;
    private final Timer askAgain;
    private final StorageJobs jobs;
    private final MailStore.Pass pass;
    private final AckQueue acks;
    private final Runnable sweep;

    /** One page of the storage. */
    private final Deque<Shown> fetched = new ArrayDeque<>();

    /** The last {@code seq} under each label, and each stream's id. */
    private final SequencedMap<String, Long> shown = new LinkedHashMap<>();

    /** The furthest of each stream. A reader may acknowledge what an earlier one was shown, which may be on its way to this one. */
    private final SequencedMap<Long, Fact.Ack.Entry> acknowledged = new LinkedHashMap<>();

    /**
     * How many acks are on their way for each label, of what it has not been shown. They may yet fail, or mean nothing. And they
     * would come to mean whatever it was shown under that label meanwhile.
     */
    private final Map<String, Integer> unsettled = new HashMap<>();

    /** Of {@link #fetchAll}. */
    private @Nullable Receipt awaitsEnd;

    private long askAgainMillis = ASK_AGAIN_MILLIS;
    private boolean mayHaveMore = true;
    private boolean isFetching;
    private boolean isFollowing;
    private boolean isHeldUp;
    private boolean begun;
    private boolean ended;

    MailboxCursor(Reader reader, MailLoop loop, StorageJobs jobs, MailStore.Pass pass, AckQueue acks, Runnable sweep) {
        this.reader = reader;
        this.loop = loop;
        this.jobs = jobs;
        this.pass = pass;
        this.acks = acks;
        this.sweep = sweep;
        retry = loop.timers().timer(this::proceed);
        askAgain = loop.timers().timer(() -> {
            pass.reading().askAgain();
            onNews();
        });
    }

    /** Shows more messages, if there are any and the reader wants them. */
    public void proceed() {
        if (!begun || ended || !reader.wantsMessages()) return;
        if (!fetched.isEmpty()) show();
        if (!fetched.isEmpty() || !reader.wantsMessages() || isFetching || !mayHaveMore) return;
        isFetching = true;
        mayHaveMore = false;
        long time = loop.clock().now();
        boolean isAwaited = awaitsEnd != null; // A read that began earlier may miss what was confirmed meanwhile.
        jobs.run(store -> new Fetched(pass.read(time), store.needsSweep(), isAwaited), this::onFetched, failure -> {
            isFetching = false;
            mayHaveMore = true;
            isHeldUp = failure.isRefusal();
            if (ended) return;
            retry.after(StorageJobs.RETRY_MILLIS);
            endFetch(failure);
        });
    }

    /** Tells when the reader has been given all that is confirmed by now, and can be shown. False if it has asked already. */
    public boolean fetchAll(Receipt receipt) {
        if (awaitsEnd != null) return false;
        awaitsEnd = receipt;
        poll();
        return true;
    }

    /** Deletes a stream's messages up to {@code seq}. False, and nothing happens, if too many acks are waiting. */
    public boolean ack(String stream, long seq, Receipt receipt) {
        boolean isTaken = acks.add(new MailStore.Ack(pass, stream, seq), it -> {
            Fact.Ack.Entry entry = it.ack().entry();
            if (entry != null && !reaches(new MessageName(entry.stream(), entry.seq()), entry.sentBy()))
                remember(acknowledged, entry.stream(), entry);
            receipt.onSettled(
                    switch (it.result()) {
                        case DONE, NOTHING -> it.failure();
                        case AMBIGUOUS -> new AmbiguousLabel(false);
                        case UNPROVEN -> new AmbiguousLabel(true);
                        case UNFOUND -> StorageFailure.unfound();
                    });
        });
        if (isTaken && shown.getOrDefault(stream, -1L) < seq) holdBack(stream);
        return isTaken;
    }

    /** Before the reader opens a stream under a label of its own. False if stored mail has come under it. */
    public boolean takeLabel(String label) {
        return pass.reading().labels().open(label);
    }

    /** Of a stream that it has shown. One of the two callbacks follows, without a call to any host. */
    public void findOrigin(String label, Consumer<Optional<Origin>> onFound, Consumer<StorageFailure> onFailure) {
        jobs.runNow(_ -> pass.originOf(label), onFound, onFailure);
    }

    /** Asks the hosts for all that has come since, from any router. */
    void poll() {
        pass.reading().poll();
        onNews();
    }

    /** Whether mail waits because there is no room to record that it is shown. */
    boolean isHeldUp() {
        return isHeldUp;
    }

    MailStore.Pass pass() {
        return pass;
    }

    Reader reader() {
        return reader;
    }

    void onNews() {
        mayHaveMore = true;
        proceed();
    }

    /** It reads only after earlier readers' acks, or it would show what they have acknowledged. */
    void begin() {
        acks.afterPending(() -> {
            begun = true;
            retry.after(0); // Not at once, since the reader may not be ready to be asked.
        });
    }

    void end() {
        if (ended) return;
        ended = true;
        askAgain.cancel();
        fetched.clear();
        pass.reading().stop();
        acks.afterPending(pass::close);
    }

    /** Until the pending acks have been carried out, which can be long after their replies. */
    private void holdBack(String label) {
        unsettled.merge(label, 1, Integer::sum);
        acks.afterPending(() -> {
            unsettled.computeIfPresent(label, (_, count) -> count == 1 ? null : count - 1);
            proceed();
        });
    }

    private void onFetched(Fetched result) {
        isFetching = false;
        isHeldUp = false;
        if (result.needsSweep) sweep.run();
        if (ended) return;
        // Only now, or the watch's streams could hold up the one that stores mail. A router that sleeps polls in each
        // call.
        if (!isFollowing && !loop.sleep().isEnabled()) pass.reading().follow(() -> loop.execute(this::onNews));
        isFollowing = true;
        fetched.addAll(result.messages);
        if (result.isAwaited && fetched.isEmpty()) endFetch(null);
        mayHaveMore |= !result.messages.isEmpty() || awaitsEnd != null;
        if (!pass.reading().isWaiting()) {
            askAgainMillis = ASK_AGAIN_MILLIS;
        } else if (!askAgain.isSet() && !loop.sleep().isEnabled()) {
            askAgain.after(askAgainMillis);
            askAgainMillis = Math.min(2 * askAgainMillis, LONGEST_ASK_AGAIN_MILLIS);
        }
        proceed();
    }

    private void endFetch(@Nullable StorageFailure failure) {
        Receipt receipt = awaitsEnd;
        awaitsEnd = null;
        if (receipt != null) receipt.onSettled(failure);
    }

    private void show() {
        for (; !fetched.isEmpty(); fetched.remove()) {
            Shown next = fetched.element();
            StoredMessage message = next.message();
            String id = StreamLabels.of(next.name().stream());
            if (unsettled.containsKey(message.stream()) || unsettled.containsKey(id)) return;
            if (next.mayBeKnown() && reaches(next.name(), next.sentAt())) continue;
            if (!reader.onStoredMessage(message, next.mayBeKnown(), () -> fetched.addFirst(next))) return;
            pass.onShown(next);
            remember(shown, message.stream(), message.seq());
            remember(shown, id, message.seq());
        }
    }

    private boolean reaches(MessageName name, long sentAt) {
        Fact.Ack.Entry ack = acknowledged.get(name.stream());
        return ack != null && name.seq() <= ack.seq() && sentAt <= ack.sentBy();
    }

    private <K, V> void remember(SequencedMap<K, V> marks, K stream, V mark) {
        marks.putLast(stream, mark);
        if (marks.size() > rememberedStreams) marks.pollFirstEntry();
    }
}
