package org.hollowmere.lab.transfer;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.hollowmere.core.stream.Message;
import org.jspecify.annotations.Nullable;

/** Times transfers in virtual time, one after another. There are no interfaces here: it is the stream beneath them all. */
final class SimulatedTransfers implements SimulatedSeries {
    private static final int CHAT_BYTES = 200;

    /** Before the clock starts, both streams exchange a short message, and then the chat goes on alone for this long. */
    private static final long CHAT_ALONE_MILLIS = 10_000;

    private enum Step {
        OPENING,
        GREETING,
        CHATTING,
        SENDING,
        DRAINING
    }

    private final Cast cast;
    private final Deque<Payload> payloads;
    private final int messageBytes;
    private final Duration limit;
    private final Table table;
    private final RandomGenerator random;
    private final List<Double> seconds = new ArrayList<>();
    private final List<Double> chatAlone = new ArrayList<>();
    private final List<Double> chatBeside = new ArrayList<>();
    private @Nullable Attempt attempt;
    private long now;

    SimulatedTransfers(
            Cast cast, List<Payload> payloads, int messageBytes, Duration limit, Table table, RandomGenerator random) {
        this.cast = cast;
        this.payloads = new ArrayDeque<>(payloads);
        this.messageBytes = messageBytes;
        this.limit = limit;
        this.table = table;
        this.random = random;
    }

    @Override
    public boolean isFinished() {
        return payloads.isEmpty();
    }

    @Override
    public boolean advance(long time, Routers routers) {
        now = time;
        if (attempt == null) attempt = new Attempt(cast.pairs().get(seconds.size()), routers);
        if (attempt.advance(payloads.element())) return true;
        attempt = null;
        if (seconds.size() == cast.pairs().size()) report(payloads.remove());
        return !isFinished();
    }

    private void report(Payload payload) {
        table.add(
                "simulated",
                payload.length(),
                cast.source(),
                chatAlone.isEmpty() ? 0 : Table.percentile(chatAlone, 50),
                seconds);
        if (!chatBeside.isEmpty()) {
            table.remark("p99 of a chat between the same routers: %s alone, %s beside the transfer"
                    .formatted(
                            Table.text(Table.percentile(chatAlone, 99)), Table.text(Table.percentile(chatBeside, 99))));
        }
        List.of(seconds, chatAlone, chatBeside).forEach(List::clear);
    }

    private final class Attempt {
        private final SimulatedPair transferEnds;
        private final SimulatedPair chatEnds;
        private final SimulatedStream transfer;
        private final SimulatedStream chat;
        private Step step = Step.OPENING;
        private long stepBegan = now;
        private long sent;
        private double took;

        Attempt(Cast.Pair pair, Routers routers) {
            transferEnds = new SimulatedPair(pair, routers, () -> now, random);
            chatEnds = new SimulatedPair(pair, routers, () -> now, random);
            transfer = transferEnds.newStream();
            chat = chatEnds.newStream();
        }

        /** False once it has added its time. */
        boolean advance(Payload payload) {
            String failure = transferEnds.failure() != null ? transferEnds.failure() : chatEnds.failure();
            if (failure != null || now - stepBegan > limit.toMillis()) {
                table.remark("failed: " + Objects.requireNonNullElse(failure, "over the limit"));
                return end(Double.POSITIVE_INFINITY);
            }
            if (step == Step.CHATTING || step == Step.SENDING) chat.keepChatting(CHAT_BYTES);
            if (isStepDone(payload)) {
                switch (step) {
                    case OPENING -> List.of(transfer, chat).forEach(stream -> stream.send(new byte[0]));
                    case GREETING -> chat.takeWaits();
                    case CHATTING -> chatAlone.addAll(chat.takeWaits());
                    case SENDING -> took = (now - stepBegan) / 1000.0;
                    case DRAINING -> {
                        chatBeside.addAll(chat.takeWaits());
                        return end(took);
                    }
                }
                step = Step.values()[step.ordinal() + 1];
                stepBegan = now;
            }
            if (step == Step.SENDING && transfer.wantsMore()) {
                for (long end = Math.min(payload.length(), sent + Message.MAX_DATA); sent < end; sent += messageBytes)
                    transfer.send(payload.pieceAt(sent, messageBytes));
            }
            return true;
        }

        private boolean isStepDone(Payload payload) {
            return switch (step) {
                case OPENING -> transferEnds.isReady() && chatEnds.isReady();
                case GREETING, DRAINING -> transfer.isIdle() && chat.isIdle();
                case CHATTING -> now >= stepBegan + CHAT_ALONE_MILLIS;
                case SENDING -> sent >= payload.length() && transfer.isIdle();
            };
        }

        private boolean end(double time) {
            seconds.add(time);
            transferEnds.close();
            chatEnds.close();
            return false;
        }
    }
}
