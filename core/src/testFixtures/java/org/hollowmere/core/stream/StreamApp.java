package org.hollowmere.core.stream;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.stream.DeliveryLedger.Letter;
import org.jspecify.annotations.Nullable;

/** The application at one incarnation of a {@link FakeDestination}. It checks the order of each stream's events. */
final class StreamApp implements StreamListener {
    final List<Stream> accepted = new ArrayList<>();
    Consumer<Stream> onRoom = _ -> {};
    Consumer<Stream> onMessage = _ -> {};

    /** Of the messages, which it acknowledges at once, with a short reply whose receipt it does not await. */
    double replyShare;

    private final FakeNetwork world;
    private final FakeDestination destination;
    private final Map<Stream, State> states = new LinkedHashMap<>();
    private boolean insideCall;
    private boolean killed;

    private static final class State {
        final ArrayDeque<Letter> unsettled = new ArrayDeque<>();
        final ArrayDeque<Letter> unacknowledged = new ArrayDeque<>();
        final ArrayDeque<Integer> awaitingRoom = new ArrayDeque<>();
        long received;
        boolean failed;

        @Nullable
        Stream source;

        @Nullable
        Reason closed;
    }

    StreamApp(FakeNetwork world, FakeDestination destination) {
        this.world = world;
        this.destination = destination;
    }

    Stream connect(Address peer) {
        return requireNonNull(tryConnect(peer), "refused");
    }

    @Nullable
    Stream tryConnect(Address peer) {
        try {
            Stream stream = destination.streams().connect(peer);
            states.put(stream, new State());
            return stream;
        } catch (Refused _) {
            return null;
        }
    }

    /** Sends in a turn of its own. */
    Letter send(Stream stream, int size) {
        destination.turn(() -> assertThat(trySend(stream, size)).as("accepted").isTrue());
        return world.ledger.letters.getLast();
    }

    /** Sends as soon as the stream has room, as the application socket would. This takes the place of {@link #onRoom}. */
    void sendWhenThereIsRoom(Stream stream, int size) {
        onRoom = roomy -> {
            ArrayDeque<Integer> sizes = state(roomy).awaitingRoom;
            while (!sizes.isEmpty() && trySend(roomy, sizes.element())) sizes.remove();
        };
        state(stream).awaitingRoom.add(size);
        destination.turn(() -> onRoom.accept(stream));
    }

    boolean trySend(Stream stream, int size) {
        Letter letter = world.ledger.draft(destination, stream, size);
        insideCall = true;
        try {
            letter.seq = stream.send(letter.message());
        } catch (Refused _) {
            return false;
        } finally {
            insideCall = false;
        }
        world.ledger.letters.add(letter);
        state(stream).unsettled.add(letter);
        return true;
    }

    /** Makes a call on a stream in a turn of its own, unless this incarnation is gone by then. */
    void call(Runnable call) {
        destination.turn(() -> {
            boolean outer = insideCall;
            insideCall = true;
            if (!killed) call.run();
            insideCall = outer;
        });
    }

    List<Stream> openStreams() {
        return states.keySet().stream()
                .filter(stream -> closedFor(stream) == null)
                .toList();
    }

    @Nullable
    Reason closedFor(Stream stream) {
        return state(stream).closed;
    }

    /** The stream that this one has had messages from, if it has had any. */
    @Nullable
    Stream farEndOf(Stream stream) {
        return state(stream).source;
    }

    void onKilled() {
        killed = true;
        for (State state : states.values()) state.unsettled.forEach(letter -> letter.orphaned = true);
    }

    @Override
    public void onMessage(Stream stream, long seq, Message message, long deadline) {
        if (states.putIfAbsent(stream, new State()) == null) accepted.add(stream);
        State state = live(stream);
        assertThat(seq).isEqualTo(state.received++);
        Letter letter = world.ledger.onHandedOver(stream, destination, seq, message, deadline);
        if (state.source != null) assertThat(letter.stream).isSameAs(state.source);
        state.source = letter.stream;
        state.unacknowledged.add(letter);
        if (destination.ackMillis >= 0) world.after(destination.ackMillis, () -> call(() -> acknowledge(stream, seq)));
        if (world.chance(replyShare)) {
            stream.setAwaitingReceipts(false);
            acknowledge(stream, seq);
            trySend(stream, 20);
        }
        onMessage.accept(stream);
    }

    void acknowledge(Stream stream, long seq) {
        acknowledge(stream, seq, Receipt.ACKNOWLEDGED);
    }

    void acknowledge(Stream stream, long seq, Receipt kind) {
        ArrayDeque<Letter> waiting = state(stream).unacknowledged;
        while (!waiting.isEmpty() && waiting.element().seq <= seq) waiting.remove().acknowledged = true;
        stream.ack(seq, kind);
    }

    @Override
    public void onDelivered(Stream stream, long seq) {
        assertThat(state(stream).failed).as("delivered after a failure").isFalse();
        world.ledger.onDelivered(oldest(stream, seq));
    }

    @Override
    public void onFailed(Stream stream, long seq, Outcome outcome, Reason reason) {
        state(stream).failed = true;
        world.ledger.onFailed(oldest(stream, seq), outcome, reason);
    }

    @Override
    public void onRoom(Stream stream) {
        live(stream);
        onRoom.accept(stream);
    }

    @Override
    public void onClosed(Stream stream, Reason reason) {
        assertThat(live(stream).unsettled).isEmpty();
        state(stream).closed = reason;
    }

    private Letter oldest(Stream stream, long seq) {
        Letter letter = live(stream).unsettled.remove();
        assertThat(seq).isEqualTo(letter.seq);
        return letter;
    }

    private State live(Stream stream) {
        assertThat(insideCall).as("called back from inside a call").isFalse();
        assertThat(state(stream).closed).as("an event after the last").isNull();
        return state(stream);
    }

    private State state(Stream stream) {
        return requireNonNull(states.get(stream));
    }
}
