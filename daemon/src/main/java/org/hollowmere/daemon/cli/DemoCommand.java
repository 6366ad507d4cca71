package org.hollowmere.daemon.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.daemon.testnet.Testnet;
import org.hollowmere.daemon.testnet.TestnetNewsroom;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description = {
            "Start a private network on this machine, send a message across it, and open a source's page and a journalist's.",
            "Ctrl-C stops it all and removes its files."
        })
final class DemoCommand implements Callable<Integer> {
    private static final String TEXT = "The documents are real. Same place, Thursday.";

    // Makes the demonstration end by itself. Off because a newcomer goes on to play the source and the journalist. Turn
    // it on in a script.
    @Option(names = "--once", description = "Stop after the receipt.")
    private boolean once;

    @Option(
            names = "--routers",
            paramLabel = "N",
            description = "How many router processes (default: ${DEFAULT-VALUE}).")
    private int size = 20;

    private final long start = System.nanoTime();
    private volatile boolean keepLogs;
    private volatile boolean stopping;

    @Override
    public Integer call() throws Problem {
        try {
            Testnet network = Testnet.plan(Files.createTempDirectory("hollowmere-demo"), size);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(network)));
            say("Starting " + size + " routers, each a process of its own, in " + network.directory());
            var tour =
                    DemoTour.plan(network.routers().getLast(), network.routers().get(size - 2));
            var demoNewsroom = new TestnetNewsroom(network);
            if (!once) demoNewsroom.plan();
            DemoChat chat = once ? null : DemoChat.plan(network);
            network.up(router -> once ? List.of() : tour.optionsFor(router), ready -> {
                if (ready % 5 == 0 || ready == size) say(ready + " of " + size + " have joined");
            });
            converse(tour, demoNewsroom, chat);
        } catch (IOException e) {
            return fail(Problem.cannot("finish the demonstration", e, "The routers' logs have been kept."));
        } catch (Problem e) {
            return fail(e);
        }
        return 0;
    }

    /** Without a chat it ends after the receipt. */
    private void converse(DemoTour tour, TestnetNewsroom demoNewsroom, @Nullable DemoChat chat)
            throws IOException, Problem {
        LocalRouter newsroom = tour.newsroom();
        LocalRouter home = tour.home();
        try (Client journalist = Client.connect(newsroom.data());
                Client source = Client.connect(home.data())) {
            String address = journalist.open("journalist");
            say("A journalist, on router " + newsroom.index() + ", has built tunnels and published the address\n"
                    + " ".repeat(12) + address);
            source.openThrowaway();
            say("A source, on router " + home.index() + ", has built tunnels of its own, and sends: \"" + TEXT + "\"");

            long sentAt = System.nanoTime();
            Client.await(source.send("tip", address, TEXT.getBytes(StandardCharsets.UTF_8)));
            Thread reader = Thread.ofPlatform().daemon().start(() -> readMessages(journalist));
            if (source.next() instanceof Event.Failed failed) {
                throw new Problem("The message failed (" + failed.reason() + ").", "The routers' logs have been kept.");
            }
            say("Receipt: delivered in " + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sentAt)
                    + " ms, through three relays of the source's choosing and three of the journalist's");
            if (chat == null) return;
            try (Client publisher = Client.connect(newsroom.data())) {
                System.out.print(tour.open(publisher, address, demoNewsroom, chat));
                tour.offerWebPage(demoNewsroom);
                reader.join();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void readMessages(Client journalist) {
        try {
            while (true) {
                if (!(journalist.next() instanceof Event.Message message)) continue;
                say("The journalist reads: \""
                        + ListenCommand.harmless(message.data()).strip() + "\"");
                var _ = journalist.ack(message);
            }
        } catch (IOException _) {
            // The journalist's router has stopped, and the demonstration with it.
        }
    }

    private int fail(Problem problem) throws Problem {
        if (stopping) return 1; // Ctrl-C stopped the routers, which is not an error.
        keepLogs = true;
        throw problem;
    }

    private void cleanUp(Testnet network) {
        stopping = true;
        network.down();
        say("All routers have stopped");
        if (keepLogs) return;
        try {
            PrivateFiles.deleteTree(network.directory());
        } catch (IOException e) {
            System.err.println("hollowmere: cannot remove " + network.directory() + ": " + e.getMessage());
        }
    }

    private void say(String news) {
        System.out.printf("[%5.1f s] %s%n", (System.nanoTime() - start) / 1e9, news);
    }
}
