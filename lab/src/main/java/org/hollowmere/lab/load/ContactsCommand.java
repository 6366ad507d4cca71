package org.hollowmere.lab.load;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.hollowmere.client.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "contacts",
        description = "Offer one destination first contacts: new streams, each with its key exchange.")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class ContactsCommand implements Callable<Integer> {
    @Parameters(
            index = "0",
            paramLabel = "RECEIVER",
            description = "The data directory of a router in a running testnet.")
    private Path receiver;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "SENDER",
            description = "The data directories of the sending routers.")
    private List<Path> senders;

    @Option(
            names = "--rates",
            split = ",",
            paramLabel = "N",
            description = "Messages a second, in turn (default: 200,1000).")
    private List<Integer> rates = List.of(200, 1000);

    @Option(names = "--seconds", paramLabel = "S", description = "How long to offer each rate (default: 20).")
    private int seconds = 20;

    @Option(names = "--per-stream", paramLabel = "N", description = "Messages on each stream (default: 1).")
    private int perStream = 1;

    @Option(
            names = "--size",
            paramLabel = "BYTES",
            description = "The size of each message (default: ${DEFAULT-VALUE}).")
    private int size = TimedSender.SMALL;

    @Override
    public Integer call() throws IOException {
        try (Client sink = Client.connect(receiver)) {
            String address = Sockets.openSink(sink);
            var talkers = new ArrayList<TimedSender>();
            for (Path sender : senders) talkers.add(new TimedSender(sender, size));
            for (int rate : rates) {
                var waits = new Waits();
                RouterUsage before = RouterUsage.of(receiver);
                double each = (double) rate / talkers.size();
                try (var threads = Executors.newCachedThreadPool()) {
                    for (TimedSender timedSender : talkers) {
                        threads.execute(
                                () -> timedSender.talk(address, each, (int) (each * seconds), perStream, waits));
                    }
                }
                double cores = RouterUsage.of(receiver).coresSince(before);
                System.out.printf("%d a second: %s; the receiver used %.2f cores%n", rate, waits.summary(), cores);
            }
            for (TimedSender timedSender : talkers) timedSender.close();
        }
        return ExitCode.OK;
    }
}
