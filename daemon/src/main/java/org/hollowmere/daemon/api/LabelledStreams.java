package org.hollowmere.daemon.api;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.Timer;
import org.hollowmere.mail.facts.Series;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.mail.send.DropStream;
import org.hollowmere.mail.send.Outbox;
import org.hollowmere.node.Budget;
import org.hollowmere.node.Reactor;
import org.jspecify.annotations.Nullable;

/** One connection's streams, by label. Sends on them, and reports each message's outcome to the application. */
final class LabelledStreams implements Outbox.Listener {
    /** Past this, the oldest is forgotten, and using it again opens a new stream. */
    static final int REMEMBERED_LABELS = 32_768;
    /** How long one stalled stream may keep the connection's other requests from being read. */
    private static final long LONGEST_BLOCKAGE_MILLIS = 10_000;
    /** The reasons for a stream's end that a send which was still waiting is given too. */
    private static final Set<Reason> WORTH_TELLING =
            Set.of(Reason.NO_CAPACITY, Reason.PEER_FULL, Reason.MAILBOX_UNAVAILABLE);

    private final Reactor loop;
    private final OutputQueue outputQueue;
    private final Budget waitingSends;
    private final Map<String, LabelledStream> byLabel = new HashMap<>();
    private final Map<Stream, LabelledStream> byStream = new HashMap<>();
    private final EndedLabels ended = new EndedLabels(REMEMBERED_LABELS);
    private final Timer blockage;
    /** Its send has come although there was no room, and waits. Until then other requests are read, such as the peer's ack. */
    private @Nullable LabelledStream overrunBy;
    /** What its peer had acknowledged when that was last looked at. */
    private long bytesAtOverrun;

    LabelledStreams(Reactor loop, OutputQueue outputQueue, Budget waitingSends) {
        this.loop = loop;
        this.outputQueue = outputQueue;
        this.waitingSends = waitingSends;
        blockage = loop.timer(this::giveUpOnLargestQueue);
    }

    boolean canTakeMore() {
        if (waitingSends.hasRoom()) blockage.cancel();
        else blockage.noLaterThan(loop.now() + LONGEST_BLOCKAGE_MILLIS);
        if (overrunBy != null && (waitingSends.hasRoom() || !overrunBy.isWaiting())) overrunBy = null;
        return overrunBy == null;
    }

    /** {@code answers} is the stored stream that a new one answers, if that is not the one with the same label. */
    void send(
            Object label,
            @Nullable Recipient to,
            @Nullable String answers,
            Optional<Series> series,
            Message message,
            DestinationBinding binding,
            ApiReply reply)
            throws Rejection {
        Message next = message;
        LabelledStream labelled = find(label, binding);
        if (labelled == null) {
            String name = label.toString();
            if (to != null && !hasEnded(name) && !binding.takeLabel(name)) retire(name);
            Recipient peer = peerOfNew(name, to, binding);
            if (peer == null) throw whyUnknown(name);
            try {
                Stream repeat = answers == null ? null : binding.repeatOf(answers);
                if (repeat != null && of(repeat) == null) {
                    labelled = add(label, repeat);
                } else {
                    Stream stream = peer.connect(binding);
                    labelled = add(label, stream);
                    next = message.withHeader(binding.outbox()
                            .headingOf(stream, label, binding.ticketOf(answers != null ? answers : name), series)
                            .toBytes());
                }
            } catch (Refused e) {
                // Otherwise a send pipelined behind this one might open the stream, and arrive as its first message.
                retire(label);
                throw Rejection.of(e.reason());
            }
        }
        if (to != null && !to.isPeerOf(labelled.stream())) {
            throw Rejection.badRequest("That stream is connected to another address. Use a new label.");
        }
        if (!waitingSends.hasRoom()) {
            overrunBy = labelled;
            bytesAtOverrun = labelled.stream().bytesAcknowledged();
        }
        labelled.send(next, reply);
        if (binding.wasRepeated(labelled.stream())) onRepeated(labelled.stream());
    }

    void close(Object label, DestinationBinding binding, ApiReply reply) throws Rejection {
        LabelledStream labelled = find(label, binding);
        if (labelled == null) throw whyUnknown(label.toString());
        labelled.close();
        reply.ok();
    }

    LabelledStream add(Object label, Stream stream) {
        var labelled = new LabelledStream(label, stream, loop, waitingSends);
        byLabel.put(label.toString(), labelled);
        byStream.put(stream, labelled);
        return labelled;
    }

    @Nullable
    LabelledStream of(Stream stream) {
        return byStream.get(stream);
    }

    @Nullable
    LabelledStream named(String label) {
        return byLabel.get(label);
    }

    Rejection whyUnknown(String label) {
        if (hasEnded(label)) return Rejection.of(Reason.STREAM_CLOSED);
        return Rejection.badRequest("No stream has that label. A \"send\" with \"to\" opens one.");
    }

    @Override
    public void onDelivered(Stream stream, long seq) {
        LabelledStream it = of(stream);
        if (it == null) return;
        it.onOutcome(seq);
        String as = stream.deliveredAs().code();
        if (stream instanceof DropStream drop)
            outputQueue.event("delivered", "stream", it.label(), "seq", seq, "as", as, "until", drop.storedUntil());
        else outputQueue.event("delivered", "stream", it.label(), "seq", seq, "as", as);
    }

    @Override
    public void onFailed(Stream stream, long seq, Outcome outcome, Reason reason) {
        LabelledStream it = of(stream);
        if (it == null) return;
        it.onOutcome(seq);
        outputQueue.event(
                "failed", "stream", it.label(), "seq", seq, "outcome", outcome.code(), "reason", reason.code());
    }

    @Override
    public void onRoom(Stream stream) {
        LabelledStream it = of(stream);
        if (it != null) it.proceed();
    }

    @Override
    public void onClosed(Stream stream, Reason reason) {
        LabelledStream it = byStream.remove(stream);
        if (it == null) return;
        byLabel.remove(it.label().toString());
        retire(it.label());
        it.refuseMore(WORTH_TELLING.contains(reason) ? reason : Reason.STREAM_CLOSED);
        outputQueue.event("closed", "stream", it.label(), "reason", reason.code());
    }

    /** Whoever did not open a stream cannot learn that its peer has restarted. So an answer that is stuck there fails early, and can take the repeat's. */
    void onRepeated(Stream earlier) {
        LabelledStream it = of(earlier);
        if (it == null || it.unsettled().findAny().isEmpty()) return;

        long before = earlier.bytesAcknowledged();
        List<Long> waiting = it.unsettled().boxed().toList();
        loop.after(LONGEST_BLOCKAGE_MILLIS, () -> {
            boolean isStuck =
                    earlier.bytesAcknowledged() == before && it.unsettled().anyMatch(waiting::contains);
            if (isStuck && of(earlier) != null) earlier.abort(Reason.TIMEOUT);
        });
    }

    /** Keeps a new stream from taking this label. */
    void retire(Object label) {
        ended.add(label.toString());
    }

    void refuseWaiting() {
        for (LabelledStream labelled : List.copyOf(byStream.values())) {
            if (labelled.isWaiting()) labelled.refuseMore(Reason.NOT_READY);
        }
    }

    /** Reports the outcomes itself, since the destination would do so only after the binding has gone. */
    void abortAll() {
        blockage.cancel();
        for (LabelledStream labelled : List.copyOf(byStream.values())) {
            Stream stream = labelled.stream();
            labelled.unsettled().forEach(seq -> onFailed(stream, seq, Outcome.UNKNOWN, Reason.NOT_READY));
            onClosed(stream, Reason.NOT_READY);
            stream.abort(Reason.STREAM_CLOSED);
        }
    }

    private @Nullable LabelledStream find(Object label, DestinationBinding binding) {
        LabelledStream known = named(label.toString());
        if (known != null) return known;
        Stream incoming = binding.incoming(label.toString());
        return incoming == null || of(incoming) != null ? null : add(label, incoming);
    }

    /** Null if no stream may be opened under that label. */
    private @Nullable Recipient peerOfNew(String label, @Nullable Recipient to, DestinationBinding binding)
            throws Rejection {
        if (ended.contains(label)) return null;
        if (!StreamLabels.isRouters(label)) return to;

        return binding.outlivesItsStream(label) ? binding.answerTo(label) : null;
    }

    /** For a label that no open stream has. */
    private boolean hasEnded(String label) {
        return ended.contains(label) || StreamLabels.isRouters(label);
    }

    /** One of them may open another stream. */
    private boolean isStuckAheadOfUnreadRequests() {
        if (overrunBy == null) return false;
        long before = bytesAtOverrun;
        bytesAtOverrun = overrunBy.stream().bytesAcknowledged();
        return bytesAtOverrun == before;
    }

    private void giveUpOnLargestQueue() {
        if (byStream.size() == 1 && !isStuckAheadOfUnreadRequests()) return;
        byStream.values().stream()
                .filter(LabelledStream::isWaiting)
                .max(Comparator.comparingLong(LabelledStream::waitingBytes))
                .ifPresent(stuck -> stuck.giveUp(Reason.NO_CAPACITY));
    }
}
