package org.hollowmere.web.sdk;

import static java.util.Objects.requireNonNull;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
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
    private final RouterLoop loop;
    private final Map<Address, Lane> lanes = new HashMap<>();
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
            send(request.text("to"), (int) request.number("id"), request.bytes("data"));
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
        laneOf(stream).ifPresent(Lane::proceed);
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
        laneOf(stream).ifPresent(Lane::onDelivered);
    }

    @Override
    public void onFailed(Stream stream, long seq, Outcome outcome, Reason reason) {
        laneOf(stream).ifPresent(lane -> lane.onFailed(outcome, reason));
    }

    @Override
    public void onClosed(Stream stream, Reason reason) {
        Integer number = numbers.remove(stream);
        if (number != null) {
            byNumber.remove(number);
            Inbox.post(Fields.of(Map.of("event", "closed", "stream", number)));
        }
        laneOf(stream).ifPresent(lane -> lane.onClosed(reason));
    }

    private void send(String to, int id, byte[] data) {
        if (data.length > Message.MAX_DATA) {
            Lane.refuse(id, Reason.TOO_LARGE);
            return;
        }
        try {
            lanes.computeIfAbsent(Address.parse(to), this::newLane).add(id, data);
        } catch (Malformed _) {
            Lane.refuse(id, Reason.BAD_ADDRESS);
        }
    }

    private Lane newLane(Address peer) {
        return new Lane(loop, requireNonNull(destination), peer, () -> lanes.remove(peer));
    }

    private Optional<Lane> laneOf(Stream stream) {
        return Optional.ofNullable(lanes.get(stream.peer())).filter(lane -> lane.uses(stream));
    }
}
