package org.hollowmere.daemon.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.client.Json;
import org.hollowmere.client.Refusal;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;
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
    private static final int LONGEST_TOKEN_FILE = 64 << 10;

    @Parameters(
            paramLabel = "NAME",
            description = "Your own name for the address. The same name keeps the same address.")
    private String name;

    // Keeps the address online, and its mail on disk, while nothing listens. Off because it writes messages to disks,
    // and a receipt then means stored and not read. Turn it on for a reader that is often away. See
    // journal/decisions/socket-and-mailboxes.md and journal/bugs/mailbox-one-copy.md.
    @Option(
            names = "--mailbox",
            description =
                    "Keep the address online, and store its messages, while no application listens. A new mailbox needs --hosts or --one-copy.")
    private boolean mailbox;

    @Option(
            names = "--hosts",
            paramLabel = "FILE",
            description =
                    "Be a mailbox whose messages are on a group of mail hosts. The file has a token from their operator.")
    private @Nullable Path hosts;

    // Needs no hosts, and saves each receipt a round trip. Off because the mail is lost with this disk. Turn it on
    // where
    // senders can send everything again. See journal/decisions/mailboxes-on-the-store.md.
    @Option(
            names = "--one-copy",
            description = "Be a mailbox whose messages are on this disk alone, and are lost with it.")
    private boolean oneCopy;

    @Option(
            names = "--count",
            paramLabel = "N",
            converter = Converters.Positive.class,
            description = "Stop after N messages.")
    private int count = Integer.MAX_VALUE;

    @Override
    void talkTo(Client router) throws IOException, Problem {
        output.progress("Building tunnels and publishing the address...");
        mailbox |= oneCopy || hosts != null;
        String address = open(router);
        String drop = router.drop();
        Map<String, Object> opened = Json.object("ok", true, "address", address);
        if (drop != null) opened.put("drop", drop);
        output.show(opened, address);
        boolean sleeps = drop != null && router.status().all().containsKey("sleep");
        if (drop != null && !sleeps)
            output.progress("While this router is off, others can write to your drop: " + drop);
        output.progress("Listening. Others can run: hollowmere send " + (sleeps ? drop : address) + " 'Hello'");

        for (int shown = 0; shown < count; ) {
            Event event = router.next();
            if (event instanceof Event.Restored(String hint)) {
                output.show(Json.object("event", "restored", "hint", hint), hint);
            }
            if (!(event instanceof Event.Message message)) continue;
            show(message, router);
            output.syncIfFile();
            shown++;
            try {
                Client.await(router.ack(message));
            } catch (Refusal e) {
                String outcome = mailbox ? "The mailbox may show this message again" : "The sender will get no receipt";
                output.progress("(" + outcome + ": " + e.code() + ".)");
            }
        }
    }

    private String open(Client router) throws IOException, Problem {
        if (hosts != null && oneCopy)
            throw new Problem("A mailbox has hosts or one copy, and not both.", "Leave out --one-copy.");
        if (hosts != null) return router.openMailbox(name, token(hosts));
        if (oneCopy) return router.openOneCopyMailbox(name);
        if (!mailbox) return router.open(name);
        try {
            return router.openMailbox(name);
        } catch (Refusal e) {
            if (!e.hint().contains("one_copy")) throw e;
            throw new Problem(
                    "A new mailbox must say where its mail is kept.",
                    "Add --hosts FILE, with a token from the operator of a group of mail hosts. Or add --one-copy, and its mail is lost with this disk.");
        }
    }

    static String token(Path file) throws Problem {
        String hint = "Give --hosts the file that `hollowmere mail-hosts token` wrote.";
        try (var in = Files.newInputStream(file)) {
            return Token.parse(new String(in.readNBytes(LONGEST_TOKEN_FILE), StandardCharsets.ISO_8859_1))
                    .revealText();
        } catch (IOException e) {
            throw Problem.cannot("read the token in " + file, e, hint);
        } catch (Malformed e) {
            throw new Problem(file + " is not a token: " + e.getMessage() + ".", hint);
        }
    }

    /** Indented, so that no message can pass itself off as the heading of another. */
    static String harmless(byte[] data) {
        return Text.printable(new String(data, StandardCharsets.UTF_8))
                .indent(2)
                .stripTrailing();
    }

    private void show(Event.Message message, Client router) throws Problem {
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
        String replyTo = router.replyTo(message);
        if (replyTo != null) line.put("reply_to", replyTo);
        String answers = router.answers(message);
        if (answers != null) line.put("answers", answers);
        String heading = "From " + message.from() + (message.again() ? " (possibly a duplicate):" : ":");
        if (router.followsGap(message)) {
            line.put("gap", true);
            heading = "Earlier messages from this sender have expired unread, or are lost.\n" + heading;
        }
        output.showQuoting(line, heading + "\n" + harmless(message.data()));
    }
}
