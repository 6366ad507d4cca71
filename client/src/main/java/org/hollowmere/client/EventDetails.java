package org.hollowmere.client;

import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What an event's line says besides the {@link Event}, whose records cannot grow without breaking record patterns. */
record EventDetails(
        long deadline,
        String as,
        @Nullable Instant until,
        @Nullable String replyTo,
        @Nullable String answers,
        @Nullable String streamId,
        @Nullable String reader,
        boolean gap) {
    static EventDetails of(Fields line) {
        return new EventDetails(
                line.all().get("deadline") instanceof Long deadline ? deadline : Long.MAX_VALUE,
                line.all().get("as") instanceof String as ? as : "acknowledged",
                line.all().get("until") instanceof Long until ? Instant.ofEpochMilli(until) : null,
                line.all().get("reply_to") instanceof String drop ? drop : null,
                Objects.toString(line.all().get("answers"), null),
                line.all().get("stream_id") instanceof String id
                                && !id.equals(line.all().get("stream"))
                        ? id
                        : null,
                line.all().get("reader") instanceof String reader ? reader : null,
                line.flag("gap"));
    }

    boolean isLive() {
        return deadline != Long.MAX_VALUE;
    }

    boolean addsToMessage() {
        return replyTo != null || answers != null || streamId != null || reader != null || gap;
    }
}
