package org.hollowmere.lab.transfer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.hollowmere.lab.transfer.SizesTable.Case;

/** Times single messages in virtual time. One is under way at a time, while the next few pairs get their tunnels. */
final class SimulatedSizes implements SimulatedSeries {
    private static final int PAIRS_AT_ONCE = 4;
    private static final int PINGS = 3;
    private static final int PING_BYTES = 200;
    private static final int CHAT_BYTES = 150;
    private static final long CHAT_ALONE_MILLIS = 2_000;

    /** From when both addresses are ready, and from a message's receipt until it is sent again. */
    private static final long PAUSE_MILLIS = 3_000;

    /** For any step. Every message has its outcome sooner. */
    private static final long LIMIT_MILLIS = 70_000;

    /** @param cases in order, on one stream */
    record Order(Cast.Pair pair, int bytes, List<Case> cases) {}

    private enum Step {
        OPENING,
        PAUSING,
        PINGING,
        QUEUING,
        CHATTING,
        SENDING,
        DRAINING
    }

    private final Deque<Order> orders;
    private final boolean withChat;
    private final SizesTable table;
    private final RandomGenerator random;
    private final List<Attempt> attempts = new ArrayList<>();
    private long now;

    SimulatedSizes(List<Order> orders, boolean withChat, SizesTable table, RandomGenerator random) {
        this.orders = new ArrayDeque<>(orders);
        this.withChat = withChat;
        this.table = table;
        this.random = random;
    }

    @Override
    public boolean isFinished() {
        return orders.isEmpty() && attempts.isEmpty();
    }

    @Override
    public boolean advance(long time, Routers routers) {
        now = time;
        while (attempts.size() < PAIRS_AT_ONCE && !orders.isEmpty())
            attempts.add(new Attempt(orders.remove(), routers));
        for (Attempt attempt : attempts) attempt.advance();
        attempts.removeIf(attempt -> attempt.cases.isEmpty());
        return !isFinished();
    }

    private boolean isAnyBeingTimed() {
        return attempts.stream().anyMatch(attempt -> attempt.step.compareTo(Step.QUEUING) > 0);
    }

    private final class Attempt {
        private final Order order;
        private final Deque<Case> cases;
        private final SimulatedPair ends;
        private final SimulatedStream stream;
        private final SimulatedStream chat;
        private Step step = Step.OPENING;
        private long stepBegan = now;
        private int pings;
        private double roundTrip = Double.NaN;
        private List<Double> chatAlone = List.of();

        Attempt(Order order, Routers routers) {
            this.order = order;
            cases = new ArrayDeque<>(order.cases);
            ends = new SimulatedPair(order.pair, routers, () -> now, random);
            stream = ends.newStream();
            chat = ends.newStream();
        }

        void advance() {
            if (ends.failure() != null || (step != Step.QUEUING && now - stepBegan > LIMIT_MILLIS)) {
                String reason = Objects.requireNonNullElse(ends.failure(), "over the limit");
                while (!cases.isEmpty()) table.addFailure(cases.remove(), order.bytes, reason);
            } else {
                act();
                if (isStepDone()) endStep();
            }
            if (cases.isEmpty()) ends.close();
        }

        private boolean isWarm() {
            return cases.element() != Case.FIRST;
        }

        private boolean chats() {
            return withChat && isWarm();
        }

        private void act() {
            if (step == Step.PINGING && isWarm() && stream.isIdle() && pings < PINGS) {
                pings++;
                stream.send(new byte[PING_BYTES]);
                if (chats()) chat.send(new byte[CHAT_BYTES]);
            }
            if ((step == Step.CHATTING || step == Step.SENDING) && chats()) chat.keepChatting(CHAT_BYTES);
        }

        private boolean isStepDone() {
            return switch (step) {
                case OPENING -> ends.isReady();
                case PAUSING -> now >= stepBegan + PAUSE_MILLIS;
                case PINGING, DRAINING -> stream.isIdle() && chat.isIdle();
                case QUEUING -> !isAnyBeingTimed();
                case CHATTING -> !chats() || now >= stepBegan + CHAT_ALONE_MILLIS;
                case SENDING -> stream.isIdle();
            };
        }

        private void endStep() {
            switch (step) {
                case OPENING, PAUSING, SENDING -> {}
                case PINGING -> {
                    List<Double> waits = stream.takeWaits();
                    if (!waits.isEmpty()) roundTrip = Collections.min(waits);
                }
                case QUEUING -> chat.takeWaits();
                case CHATTING -> {
                    chatAlone = chat.takeWaits();
                    stream.send(new Payload(order.bytes).read(0, order.bytes));
                }
                case DRAINING -> report(cases.remove());
            }
            step = step == Step.DRAINING ? Step.PAUSING : Step.values()[step.ordinal() + 1];
            stepBegan = now;
        }

        private void report(Case kind) {
            double onTheLine = Table.secondsOnTheLine(order.bytes, order.pair.sender());
            table.add(kind, order.bytes, stream.takeWaits().getFirst(), roundTrip + onTheLine);
            table.addChat(kind, order.bytes, chatAlone, chat.takeWaits());
        }
    }
}
