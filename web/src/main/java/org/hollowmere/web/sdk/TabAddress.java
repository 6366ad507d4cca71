package org.hollowmere.web.sdk;

import static java.util.Objects.requireNonNull;

import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.web.browser.Fields;
import org.hollowmere.web.browser.Inbox;
import org.jspecify.annotations.Nullable;
import org.teavm.jso.typedarrays.Int8Array;

/** A throwaway destination, with one stream to each peer that it writes to. All of it runs on the router's thread. */
final class TabAddress implements Destination.Listener {
    private record Letter(int id, byte[] data) {}

    /** The application bounds the first by awaiting its sends, and the stream's window bounds the second. */
    private record Outbox(Queue<Letter> unsent, Queue<Integer> unsettled) {}

    private final RouterLoop loop;
    private final Map<Address, Stream> byPeer = new HashMap<>();
    private final Map<Stream, Outbox> outboxes = new HashMap<>();
    private final Map<Stream, Integer> numbers = new HashMap<>();
    private final Map<Integer, Stream> byNumber = new HashMap<>();
    private int lastNumber;
    private @Nullable Destination destination;

    TabAddress(RouterLoop loop) {
        this.loop = loop;
    }

    void open(boolean publish) {
        try {
            destination = loop.destinations().open(Seed.generate(new SecureRandom()), publish, this);
        } catch (Refused e) {
            RouterTab.stop("No address could be opened: " + e.reason().code() + ".");
        }
    }

    void serve(Fields request) {
        if (request.text("op").equals("send")) {
            send(request.text("to"), new Letter((int) request.number("id"), request.bytes("data")));
            return;
        }
        Stream stream = byNumber.get((int) request.number("stream"));
        if (stream == null) return;
        if (request.text("op").equals("ack")) stream.ack((long) request.number("seq"));
        else stream.abort(Reason.STREAM_CLOSED);
    }

    @Override
    public void onReady() {
        Inbox.post(Fields.of(Map.of(
                "event",
                "ready",
                "address",
                requireNonNull(destination).address().revealText())));
    }

    @Override
    public void onPublished(long version) {}

    @Override
    public void onRoom(Stream stream) {
        Outbox outbox = outboxes.get(stream);
        while (outbox != null && !outbox.unsent.isEmpty() && stream.hasRoomFor(outbox.unsent.element().data.length)) {
            Letter letter = outbox.unsent.remove();
            try {
                stream.send(new Message(letter.data));
                outbox.unsettled.add(letter.id);
            } catch (Refused e) {
                fail(letter.id, Outcome.NOT_DELIVERED, e.reason().code());
                stream.close(); // No later one may take its place in the order.
                return;
            }
        }
    }

    @Override
    public void onMessage(Stream stream, long seq, Message message, long deadline) {
        int number = numbers.computeIfAbsent(stream, _ -> ++lastNumber);
        byNumber.put(number, stream);
        Fields event = Fields.of(Map.of(
                "event",
                "message",
                "stream",
                number,
                "seq",
                seq,
                "from",
                stream.peer().revealText(),
                "deadline",
                loop.deadline(deadline).bySystemClock()));
        event.set("data", Int8Array.copyFromJavaArray(message.data()));
        Inbox.post(event);
    }

    @Override
    public void onDelivered(Stream stream, long seq) {
        Inbox.post(Fields.of(Map.of("event", "delivered", "id", oldestUnsettled(stream))));
    }

    @Override
    public void onFailed(Stream stream, long seq, Outcome outcome, Reason reason) {
        fail(oldestUnsettled(stream), outcome, reason.code());
    }

    @Override
    public void onClosed(Stream stream, Reason reason) {
        Integer number = numbers.remove(stream);
        if (number != null) {
            byNumber.remove(number);
            Inbox.post(Fields.of(Map.of("event", "closed", "stream", number)));
        }
        byPeer.remove(stream.peer(), stream);
        Outbox outbox = outboxes.remove(stream);
        if (outbox != null) outbox.unsent.forEach(letter -> fail(letter.id, Outcome.NOT_DELIVERED, reason.code()));
    }

    private void send(String to, Letter letter) {
        try {
            if (letter.data.length > Message.MAX_DATA) {
                fail(letter.id, Outcome.NOT_DELIVERED, "too_large");
                return;
            }
            Address peer = Address.parse(to);
            Stream stream = byPeer.get(peer);
            if (stream == null) stream = requireNonNull(destination).connect(peer);
            byPeer.put(peer, stream);
            outboxes.computeIfAbsent(stream, _ -> new Outbox(new ArrayDeque<>(), new ArrayDeque<>()))
                    .unsent
                    .add(letter);
            onRoom(stream);
        } catch (Malformed _) {
            fail(letter.id, Outcome.NOT_DELIVERED, "bad_address");
        } catch (Refused e) {
            fail(letter.id, Outcome.NOT_DELIVERED, e.reason().code());
        }
    }

    private int oldestUnsettled(Stream stream) {
        return requireNonNull(outboxes.get(stream)).unsettled.remove();
    }

    private static void fail(int id, Outcome outcome, String reason) {
        Inbox.post(Fields.of(Map.of("event", "failed", "id", id, "outcome", outcome.code(), "reason", reason)));
    }
}
