package org.hollowmere.daemon.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.hollowmere.client.Client;
import org.hollowmere.client.Json;
import org.hollowmere.client.MailboxStopped;
import org.hollowmere.client.Refusal;
import org.hollowmere.text.Problem;
import picocli.CommandLine.Mixin;

/** A command that talks to a running router through its application socket. */
abstract class ClientCommand implements Callable<Integer> {
    static final String CHECK_ROUTER = "Check that the router is still running.";

    private static final Duration SEEMS_STUCK = Duration.ofSeconds(2);

    @Mixin
    DataOption data = new DataOption();

    @Mixin
    Output output = new Output();

    abstract void talkTo(Client router) throws IOException, Problem;

    /** Finds bad usage that no converter can, before the router is looked for. */
    void checkUsage() {}

    /** Once {@link #talkTo} has returned. */
    int exitStatus() {
        return 0;
    }

    @Override
    public Integer call() throws Problem {
        checkUsage();
        try (Client router = connect()) {
            Thread.startVirtualThread(this::explainAnySleep);
            talkTo(router);
            return exitStatus();
        } catch (Refusal e) {
            throw failure(e.code(), new Problem("That failed: " + e.code() + ".", e.hint()));
        } catch (MailboxStopped e) {
            throw failure(e.code(), new Problem("The mailbox has stopped: " + e.code() + ".", e.hint()));
        } catch (IOException e) {
            throw failure("no_router", Problem.cannot("continue", e, CHECK_ROUTER));
        }
    }

    /** On a connection of its own, since the command's may be held up by an {@code open}. */
    private void explainAnySleep() {
        try {
            Thread.sleep(SEEMS_STUCK);
            try (Client router = Client.connect(data.directory().root())) {
                if ("asleep".equals(router.status().all().get("sleep")))
                    output.progress(
                            "The router is asleep, so this waits for its next call. To call now, run `hollowmere wake`.");
            }
        } catch (IOException | InterruptedException _) {
            // The command itself says if the router has gone.
        }
    }

    private Client connect() throws Problem {
        Path directory = data.directory().root();
        try {
            return Client.connect(directory);
        } catch (IOException e) {
            String hint = "Start one with `hollowmere router`, or name a running one's directory with --data.";
            throw failure("no_router", Problem.cannot("reach a router at " + directory, e, hint));
        }
    }

    private Problem failure(String code, Problem problem) {
        return output.failure(Json.object("ok", false, "error", code, "hint", problem.hint()), problem);
    }
}
