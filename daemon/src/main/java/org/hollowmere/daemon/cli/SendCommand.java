package org.hollowmere.daemon.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.client.Fields;
import org.hollowmere.client.Json;
import org.hollowmere.client.Refusal;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.daemon.api.ErrorHints;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "send",
        description = {"Send one message, and wait for its receipt.", "Exits with 0 only if it was delivered."})
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
final class SendCommand extends ClientCommand {
    private static final String STREAM = "send";

    @Parameters(
            index = "0",
            paramLabel = "ADDRESS",
            converter = Converters.Recipient.class,
            description =
                    "The .hollow address, or a drop's, which takes mail while its owner is away. Or its name in the data directory's file `names`.")
    private String to;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "TEXT",
            description =
                    "The message; put -- before one that may begin with a dash. Without it, up to 1 MiB is read from standard input.")
    private @Nullable String text;

    @Option(
            names = "--from",
            paramLabel = "NAME",
            description = "Send from this named destination, instead of a temporary one.")
    private @Nullable String from;

    @Option(
            names = "--key",
            paramLabel = "KEY",
            description = "With --from: a mailbox stores one message for each key, so sending again is safe.")
    private @Nullable String key;

    @Mixin
    private InvitationOption invitation = new InvitationOption();

    @Override
    void talkTo(Client router) throws IOException, Problem {
        if (key != null && from == null) {
            throw new Problem("A key detects duplicates only among messages from one address.", "Add --from NAME.");
        }
        // Read one byte over the limit, so that a long input is refused and not silently truncated.
        byte[] message =
                text != null ? text.getBytes(StandardCharsets.UTF_8) : System.in.readNBytes(Message.MAX_DATA + 1);
        to = invitation.inPlaceOf(data.resolve(to));
        output.progress("Building tunnels...");
        if (from == null) router.openThrowaway();
        else Client.await(router.request("open", "name", from, "publish", false));

        long start = System.nanoTime();

        long seq;
        try {
            seq = Client.await(key == null ? router.send(STREAM, to, message) : router.send(STREAM, to, message, key));
            output.progress("Sent; waiting for the receipt...");
            awaitReceipt(router);
        } catch (Refusal certain) {
            throw certain;
        } catch (IOException _) {
            throw outcomeUnknown();
        }
        long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);
        String as = String.valueOf(router.deliveredAs(STREAM));
        Instant until = router.storedUntil(STREAM);
        String where = switch (as) {
            case "stored" ->
                " It waits in their mailbox, on two hosts"
                        + (until == null
                                ? "."
                                : ", until the end of " + LocalDate.ofInstant(until, ZoneOffset.UTC) + " (UTC).");
            case "held" -> " It waits in their mailbox, on one disk.";
            default -> "";
        };
        Map<String, Object> line = Json.object(
                "ok", true, "event", "delivered", "as", as, "seq", seq, "bytes", message.length, "wait_ms", millis);
        if (until != null) line.put("until", until.toEpochMilli());
        output.show(
                line,
                "Delivered: they have all %d bytes. The receipt took %d ms.%s"
                        .formatted(message.length, millis, where));
    }

    private void awaitReceipt(Client router) throws IOException, Problem {
        while (true) {
            Event event = router.next();
            if (event instanceof Event.Delivered) return;
            if (!(event instanceof Event.Failed failed)) continue;
            boolean certain = failed.outcome().equals(Outcome.NOT_DELIVERED.code());
            String what = certain
                    ? "The message was not delivered"
                    : "No receipt came, so the message may or may not have arrived";
            String hint = hintOn(failed, router);
            throw output.failure(
                    Json.object(
                            "ok",
                            false,
                            "event",
                            "failed",
                            "seq",
                            failed.seq(),
                            "outcome",
                            failed.outcome(),
                            "reason",
                            failed.reason()),
                    new Problem(what + " (" + failed.reason() + ").", hint));
        }
    }

    private String hintOn(Event.Failed failed, Client router) {
        try {
            Fields status = router.status();
            List<String> warnings = status.texts("warnings");
            if (!status.flag("ready") || warnings.contains(ErrorHints.LOSES_LONG_PACKETS)) return warnings.getFirst();
        } catch (IOException _) {
            return CHECK_ROUTER; // The outcome is known, and must still be reported.
        }
        return ErrorHints.onSendTo(to, Reason.valueOf(failed.reason().toUpperCase(Locale.ROOT)));
    }

    /** Even without its reply to {@code send}, the router may have sent the message. */
    private Problem outcomeUnknown() {
        return output.failure(
                Json.object("ok", false, "error", "no_router", "outcome", Outcome.UNKNOWN.code(), "hint", CHECK_ROUTER),
                new Problem(
                        "The connection to the router ended, so the message may or may not have arrived.",
                        CHECK_ROUTER));
    }
}
