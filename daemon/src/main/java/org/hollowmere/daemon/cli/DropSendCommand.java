package org.hollowmere.daemon.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.hollowmere.client.Json;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.daemon.drop.Bundle;
import org.hollowmere.daemon.drop.Manifest;
import org.hollowmere.daemon.drop.Ticket;
import org.hollowmere.daemon.drop.Upload;
import org.hollowmere.daemon.problem.Problem;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "send",
        description = {
            "Send files to a drop, from an address that is used once.",
            "If it is interrupted, run it again: it goes on where it stopped. For that, 32 random bytes are kept in"
                    + " DIR/ticket until the receipt comes; they name no drop and no file.",
            "The files' names, and any metadata inside them, go as they are."
        })
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
final class DropSendCommand implements Callable<Integer> {
    @Mixin
    private DataOption data;

    @Mixin
    private Output output;

    @Parameters(index = "0", paramLabel = "ADDRESS", description = "The drop's .hollow address.")
    private Address address;

    @Parameters(index = "1..*", arity = "1..*", paramLabel = "FILE", description = "What to send.")
    private List<Path> files;

    @Option(
            names = "--no-trace",
            description = "Write nothing to this disk. It still outlasts routers' restarts, but not its own.")
    private boolean noTrace;

    @Option(
            names = "--patience",
            paramLabel = "SECONDS",
            converter = Converters.Positive.class,
            description = "Give up when a transfer has been stuck this long (default: ${DEFAULT-VALUE}).")
    private int patience = 3600;

    @Override
    public Integer call() throws Problem, InterruptedException {
        Path ticketFile = data.directory().root().resolve("ticket");
        Ticket ticket = noTrace ? Ticket.inMemory() : Ticket.at(ticketFile);
        output.progress("Reading the files...");
        Bundle bundle = Bundle.of(files);
        Manifest manifest = bundle.manifest();
        output.progress("Building tunnels and calling the drop...");
        String receipt;
        try (var bar = new ProgressBar(output, manifest.size())) {
            receipt =
                    new Upload(data.directory().root(), address, bundle, ticket, bar).run(Duration.ofSeconds(patience));
        } catch (Upload.Failure e) {
            String reason = String.valueOf(e.getMessage());
            Problem problem = explain(reason);
            throw output.failure(Json.object("ok", false, "error", reason, "hint", problem.hint()), problem);
        }
        try {
            ticket.erase();
        } catch (IOException e) {
            System.err.println("hollowmere: cannot erase " + ticketFile + " (" + e.getMessage() + "). Remove it.");
        }
        var line = Json.object("ok", true, "event", "receipt", "id", receipt, "bytes", manifest.size());
        line.put("files", DropReading.describe(manifest));
        output.show(
                line, "Receipt " + receipt + ": " + DropReading.summary(manifest) + ", complete and on their disk.");
        return 0;
    }

    private static Problem explain(String reason) {
        String what = "There is no receipt: " + ProgressBar.inWords(reason) + ".";
        return new Problem(
                what,
                switch (reason) {
                    case "no_router" ->
                        "Start one with `hollowmere router`, or name a running one's directory with --data.";
                    case "peer_full" -> "Send less, or try again when its owner has made room.";
                    case "garbled" -> "Check that nothing is changing the files, and send them again.";
                    case "not_found", "not_a_drop" -> "Check the address, or try again when the drop is open.";
                    default -> "Run the same command again later. `hollowmere status` shows how your router is doing.";
                });
    }
}
