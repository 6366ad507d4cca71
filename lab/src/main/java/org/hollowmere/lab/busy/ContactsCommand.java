package org.hollowmere.lab.busy;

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
    @Parameters(index = "0", paramLabel = "RECEIVER", description = "A running router's data directory.")
    private Path receiver;

    @Parameters(index = "1..*", arity = "1..*", paramLabel = "SENDER", description = "Those of others.")
    private List<Path> senders;

    @Option(names = "--rates", split = ",", paramLabel = "N", description = "A second, in turn (default: 200,1000).")
    private List<Integer> rates = List.of(200, 1000);

    @Option(names = "--seconds", paramLabel = "S", description = "How long to offer each rate (default: 20).")
    private int seconds = 20;

    @Override
    public Integer call() throws IOException {
        try (Client sink = Client.connect(receiver)) {
            String address = Sockets.openSink(sink);
            var talkers = new ArrayList<Talker>();
            for (Path sender : senders) talkers.add(new Talker(sender));
            for (int rate : rates) {
                var waits = new Waits();
                double each = (double) rate / talkers.size();
                try (var threads = Executors.newCachedThreadPool()) {
                    for (Talker talker : talkers) {
                        threads.execute(() -> talker.talk(address, each, (int) (each * seconds), 1, waits));
                    }
                }
                System.out.println(rate + " a second: " + waits.summary());
            }
            for (Talker talker : talkers) talker.close();
        }
        return ExitCode.OK;
    }
}
