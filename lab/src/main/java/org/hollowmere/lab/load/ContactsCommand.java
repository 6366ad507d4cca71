package org.hollowmere.lab.load;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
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
    private int size = Crowd.SMALL;

    @Override
    public Integer call() throws IOException {
        try (var crowd = new Crowd(size)) {
            List<String> address =
                    Collections.nCopies(senders.size(), crowd.join(receiver).publish());
            List<Crowd.Party> callers = crowd.callersOn(senders);
            for (int rate : rates) {
                RouterUsage before = RouterUsage.of(receiver);
                Waits waits = crowd.talk(callers, address, rate, seconds, perStream);
                double cores = RouterUsage.of(receiver).coresSince(before);
                System.out.printf("%d a second: %s; the receiver used %.2f cores%n", rate, waits.summary(), cores);
            }
            return crowd.reportProblems();
        }
    }
}
