package org.hollowmere.daemon.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.regex.Pattern;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.client.Json;
import org.hollowmere.client.Refusal;
import org.hollowmere.node.problem.Problem;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "listen",
        description = {
            "Print the messages that arrive at one of your addresses.",
            "A sender gets its receipt, or a mailbox erases its copy, once the message has been printed.",
            "A file is synced first; what a pipe leads to cannot be. --json keeps binary messages exact."
        })
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
final class ListenCommand extends ClientCommand {
    /** A stranger's text must not be able to drive the terminal, or to reorder what it shows. */
    private static final Pattern UNSAFE = Pattern.compile("[\\p{Cc}\\u202a-\\u202e\\u2066-\\u2069&&[^\\n\\t]]");

    @Parameters(
            paramLabel = "NAME",
            description = "Your own name for the address. The same name keeps the same address.")
    private String name;

    // Keeps the address online, and its mail on disk, while nothing listens. The gain was not measured. Off because
    // it writes messages to the disk, and a receipt then means stored and not read. Turn it on for a reader that is
    // often away. See journal/decisions/socket-and-mailboxes.md and journal/bugs/mailbox-one-copy.md.
    @Option(
            names = "--mailbox",
            description = "Keep the address online, and store its messages on disk, while no application listens.")
    private boolean mailbox;

    @Option(
            names = "--count",
            paramLabel = "N",
            converter = Converters.Positive.class,
            description = "Stop after N messages.")
    private int count = Integer.MAX_VALUE;

    @Override
    void talkTo(Client router) throws IOException, Problem {
        output.progress("Building tunnels and publishing the address...");
        String address = mailbox ? router.openMailbox(name) : router.open(name);
        output.show(Json.object("ok", true, "address", address), address);
        output.progress("Listening. Others can run: hollowmere send " + address + " 'Hello'");

        for (int shown = 0; shown < count; ) {
            Event event = router.next();
            if (event instanceof Event.Restored(String hint)) {
                output.show(Json.object("event", "restored", "hint", hint), hint);
            }
            if (!(event instanceof Event.Message message)) continue;
            show(message);
            output.syncIfFile();
            shown++;
            try {
                Client.await(router.ack(message.stream(), message.seq()));
            } catch (Refusal e) {
                String outcome = mailbox ? "The mailbox may show this message again" : "The sender will get no receipt";
                output.progress("(" + outcome + ": " + e.code() + ".)");
            }
        }
    }

    /** Indented, so that no message can pass itself off as the heading of another. */
    static String harmless(byte[] data) {
        return UNSAFE.matcher(new String(data, StandardCharsets.UTF_8))
                .replaceAll("?")
                .indent(2)
                .stripTrailing();
    }

    private void show(Event.Message message) throws Problem {
        Map<String, Object> line = Json.object(
                "event",
                "message",
                "stream",
                message.stream(),
                "from",
                message.from(),
                "seq",
                message.seq(),
                "data",
                message.data());
        if (message.again()) line.put("again", true);
        String heading = "From " + message.from() + (message.again() ? " (possibly a duplicate):" : ":");
        output.show(line, heading + "\n" + harmless(message.data()));
    }
}
