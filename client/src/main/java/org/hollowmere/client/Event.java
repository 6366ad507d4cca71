package org.hollowmere.client;

import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** An unsolicited notification from the router. */
public sealed interface Event {
    /** {@code again} warns that a mailbox may have shown it before. Its sender waits for {@link Client#ack}. */
    record Message(String stream, String from, long seq, byte[] data, boolean again) implements Event {}

    /** The far application has the message, or its mailbox has it on disk. {@link Client#deliveredAs} says which. */
    record Delivered(String stream, long seq) implements Event {}

    /** {@code outcome} is {@code not_delivered} only when that is certain, and otherwise {@code unknown}. */
    record Failed(String stream, long seq, String outcome, String reason) implements Event {}

    record Closed(String stream, String reason) implements Event {}

    record Published(long version) implements Event {}

    /** The mailbox was lately started from a copy or lost its file, so mail may be missing or repeated. It precedes every message. */
    record Restored(String hint) implements Event {}

    /** Null for a kind that needs no action, or that a later router has added. */
    static @Nullable Event of(Fields line) {
        return switch (line.text("event")) {
            case "message" ->
                new Message(
                        line.text("stream"),
                        line.text("from"),
                        line.number("seq"),
                        Base64.getDecoder().decode(line.text("data")),
                        line.flag("again"));
            case "delivered" -> new Delivered(line.text("stream"), line.number("seq"));
            case "failed" ->
                new Failed(line.text("stream"), line.number("seq"), line.text("outcome"), line.text("reason"));
            case "closed" -> new Closed(line.text("stream"), line.text("reason"));
            case "published" -> new Published(line.number("version"));
            case "restored" -> new Restored(line.text("hint"));
            default -> null;
        };
    }
}
