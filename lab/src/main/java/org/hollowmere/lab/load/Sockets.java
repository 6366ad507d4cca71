package org.hollowmere.lab.load;

import java.io.IOException;
import java.nio.file.Path;
import org.hollowmere.client.Client;

/** Helpers with which the measurements talk to running routers. */
final class Sockets {
    private static final long POLL_MILLIS = 20;
    private static final int POLLS = 3_000;

    @FunctionalInterface
    interface Work {
        void run() throws IOException, InterruptedException;
    }

    private Sockets() {}

    /** Connects to a router that may still be starting. */
    static Client await(Path data) throws IOException, InterruptedException {
        for (int poll = 1; ; poll++) {
            try {
                return Client.connect(data);
            } catch (IOException notYet) {
                if (poll == POLLS) throw notYet;
                Thread.sleep(POLL_MILLIS);
            }
        }
    }

    static void inBackground(Work work) {
        Thread.ofPlatform().daemon().start(() -> {
            try {
                work.run();
            } catch (IOException | InterruptedException _) {
                // Its socket has closed. The figures show it, if that was early.
            }
        });
    }
}
