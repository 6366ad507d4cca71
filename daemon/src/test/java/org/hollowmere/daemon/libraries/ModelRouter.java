package org.hollowmere.daemon.libraries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.daemon.libraries.ScriptedRouter.textOf;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.hollowmere.client.Client;
import org.hollowmere.client.Fields;

/** Keeps the socket's rules, and draws all that they leave open. It checks the rules that a client must keep. */
final class ModelRouter {
    static final int WINDOW = 100_000;

    /** A stream of messages to the program. {@code answered} is the label of the request that it answers, or empty. */
    record Incoming(String id, String from, String answered, boolean isInSeries, List<String> texts) {}

    /** Of an answer, which come one by one. */
    private static final int PARTS = 4;

    private static final List<String> REASONS = List.of("not_found", "timeout", "no_capacity", "peer_full");

    private static final class Outgoing {
        final Queue<Fields> waiting = new ArrayDeque<>();
        final Queue<Map.Entry<Long, Fields>> accepted = new ArrayDeque<>();
        String to = "";
        /** Its peer, if it carries the program's plain sends. */
        String sendsTo = "";

        /** Its id, its first number, and how many before that it withdraws. Empty unless it carries plain sends. */
        List<Long> series = List.of();

        boolean isClosing;
        boolean hasEnded;
    }

    final List<Incoming> incoming = new ArrayList<>();
    /** The texts that have had a receipt, in that order. */
    final List<String> delivered = new ArrayList<>();
    /** Those that the program may not be told were not delivered. */
    final Set<String> mayHaveArrived = new HashSet<>();

    /** Those that a later stream of their series has withdrawn. */
    final Set<String> withdrawn = new HashSet<>();
    /** The accepted sends behind which another stream to their peer has begun. */
    final Set<String> followed = new HashSet<>();

    /** For each connection, the texts that it has been shown, in that order. */
    final List<List<String>> arrivals = new ArrayList<>(List.of(new ArrayList<>()));

    private final ScriptedRouter socket;
    private final RandomGenerator random;
    private final boolean isMailbox;
    private final Map<String, Outgoing> outgoing = new LinkedHashMap<>();
    /** On this connection, by stream. */
    private final Map<String, Integer> shown = new HashMap<>();

    private record Numbered(String text, String peer, long series, long number) {}

    private final List<Numbered> numbered = new ArrayList<>();
    private final Set<String> shownBefore = new HashSet<>();
    private final Set<String> keys = new HashSet<>();
    private final Set<String> gone = new HashSet<>();

    ModelRouter(ScriptedRouter socket, RandomGenerator random, boolean isMailbox) {
        this.socket = socket;
        this.random = random;
        this.isMailbox = isMailbox;
    }

    void restart() throws IOException {
        socket.open("send_window", WINDOW);
        outgoing.clear();
        shown.clear();
        arrivals.add(new ArrayList<>());
        if (!isMailbox) incoming.forEach(it -> gone.add(it.id));
    }

    void onRequest(Fields request) throws IOException {
        Outgoing stream = outgoing.computeIfAbsent(request.text("stream"), _ -> new Outgoing());
        if (request.text("op").equals("close")) {
            stream.isClosing = true;
            socket.confirm(request);
        } else if (stream.hasEnded || stream.isClosing) {
            socket.refuse(request, "stream_closed");
        } else {
            stream.waiting.add(request);
            if (request.all().get("to") instanceof String to) stream.to = to;
            if (textOf(request).startsWith("send-")) {
                assertThat(stream.to).as("the peer that its first send named").isNotEmpty();
                stream.sendsTo = stream.to;
            }
            if (stream.series.isEmpty() && request.all().get("series") instanceof List<?> series) begin(stream, series);
            assertThat(outgoing.values().stream()
                            .flatMap(it -> it.waiting.stream())
                            .mapToInt(
                                    it -> Base64.getDecoder().decode(it.text("data")).length + Client.BYTES_PER_MESSAGE)
                            .sum())
                    .as("unanswered sends")
                    .isLessThanOrEqualTo(WINDOW);
            assertThat(outgoing.values())
                    .as("another stream that still carries the same peer's sends")
                    .noneMatch(it -> !it.equals(stream)
                            && !it.sendsTo.isEmpty()
                            && it.sendsTo.equals(stream.sendsTo)
                            && !it.accepted.isEmpty());
        }
    }

    /** Takes each stream a step further, or not. In a calm step none waits or fails. */
    void step(boolean isCalm) throws IOException {
        for (var entry : outgoing.entrySet()) {
            if (!entry.getValue().hasEnded && (isCalm || random.nextInt(3) == 0))
                step(entry.getKey(), entry.getValue(), isCalm);
        }
        for (Incoming stream : incoming) {
            if (!stream.answered.isEmpty() && stream.texts.size() < PARTS && (isCalm || random.nextInt(8) == 0))
                stream.texts.add("more" + stream.texts.size() + "-" + stream.texts.getFirst());
            if (!gone.contains(stream.id) && (isCalm || random.nextInt(3) == 0)) show(stream);
        }
    }

    private void begin(Outgoing stream, List<?> series) {
        stream.series = series.stream().map(Long.class::cast).toList();
        long first = stream.series.get(1);
        for (Numbered it : numbered) {
            if (it.peer.equals(stream.to)) followed.add(it.text);
            if (it.series != stream.series.getFirst()) continue;
            assertThat(it.number).as("an earlier number of the series").isLessThan(first);
            if (it.number >= first - stream.series.get(2)) withdrawn.add(it.text);
        }
    }

    private void step(String label, Outgoing stream, boolean isCalm) throws IOException {
        String reason = REASONS.get(random.nextInt(REASONS.size()));
        int draw = isCalm ? -1 : random.nextInt(12);
        if (draw == 0 && !stream.waiting.isEmpty()) {
            while (!stream.waiting.isEmpty()) socket.refuse(stream.waiting.remove(), "no_capacity");
            stream.isClosing = true;
        } else if (draw == 1) {
            end(label, stream, reason);
        } else {
            while (!stream.accepted.isEmpty() && (isCalm || random.nextBoolean())) deliver(stream);
            while (!stream.waiting.isEmpty() && (isCalm || random.nextInt(4) > 0)) {
                Fields send = stream.waiting.remove();
                long seq = socket.accept(send);
                stream.accepted.add(Map.entry(seq, send));
                if (!stream.series.isEmpty())
                    numbered.add(
                            new Numbered(textOf(send), stream.to, stream.series.get(0), stream.series.get(1) + seq));
                mayHaveArrived.add(textOf(send));
            }
            if (stream.isClosing && stream.waiting.isEmpty() && stream.accepted.isEmpty())
                end(label, stream, "stream_closed");
        }
    }

    private void deliver(Outgoing stream) throws IOException {
        Map.Entry<Long, Fields> next = stream.accepted.remove();
        String text = textOf(next.getValue());
        String label = next.getValue().text("stream");
        socket.deliver(next.getValue(), next.getKey());
        delivered.add(text);
        if (!text.startsWith("ask-")) return;
        if (next.getValue().all().get("key") instanceof String key && !keys.add(key)) return;
        incoming.add(
                new Incoming(label, next.getValue().text("to"), label, false, new ArrayList<>(List.of("re-" + text))));
    }

    private void end(String label, Outgoing stream, String reason) throws IOException {
        for (var each : stream.accepted) socket.fail(each.getValue(), each.getKey(), "unknown", reason);
        stream.accepted.clear();
        while (!stream.waiting.isEmpty()) socket.refuse(stream.waiting.remove(), "stream_closed");
        socket.end(label, reason);
        stream.hasEnded = true;
        if (!isMailbox) gone.add(label);
    }

    private void show(Incoming stream) throws IOException {
        int seq = shown.getOrDefault(stream.id, (int) socket.acked(stream.id) + 1);
        for (; seq < stream.texts.size(); seq++) {
            String text = stream.texts.get(seq);
            var more = new ArrayList<Object>(List.of("again", !shownBefore.add(text)));
            if (!stream.answered.isEmpty()) more.addAll(List.of("answers", stream.answered));
            if (!isMailbox) more.addAll(List.of(ScriptedCases.live()));
            else if (stream.isInSeries) more.addAll(List.of(ScriptedCases.inSeries()));
            arrivals.getLast().add(text);
            socket.show(stream.from, stream.id, seq, text, more.toArray());
        }
        shown.put(stream.id, seq);
    }
}
