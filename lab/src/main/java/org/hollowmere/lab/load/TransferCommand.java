package org.hollowmere.lab.load;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.node.Deadline;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "transfer", description = "Time a chat between two routers, alone and then beside a large transfer.")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class TransferCommand implements Callable<Integer> {
    private static final int PIECE = 64 << 10;
    private static final int PIECES_IN_FLIGHT = 64;
    private static final int CHATS_PER_SECOND = 5;
    private static final int CHATS_PER_STREAM = 50;

    @Parameters(index = "0", paramLabel = "SENDER", description = "A running router's data directory.")
    private Path sender;

    @Parameters(index = "1", paramLabel = "RECEIVER", description = "Another's.")
    private Path receiver;

    @Option(names = "--seconds", paramLabel = "S", description = "How long each part lasts (default: 60).")
    private int seconds = 60;

    @Override
    public Integer call() throws IOException {
        try (var chat = new Crowd(Crowd.SMALL);
                var store = new Crowd(PIECE);
                Client uploader = Client.connect(sender)) {
            List<String> listener = List.of(chat.join(receiver).publish());
            List<Crowd.Party> caller = chat.callersOn(List.of(sender));
            Supplier<Waits> talk = () -> chat.talk(caller, listener, CHATS_PER_SECOND, seconds, CHATS_PER_STREAM);
            String storeAddress = store.join(receiver).publish();
            uploader.openThrowaway();
            System.out.println("The chat alone: " + talk.get().summary());

            var bytes = new LongAdder();
            long start = Deadline.monotonicClock();
            Sockets.inBackground(() -> upload(uploader, storeAddress, store.dataFrom(0), bytes));
            Sockets.inBackground(() -> showProgress(bytes));
            System.out.println("\nThe chat beside the transfer: " + talk.get().summary());
            System.out.printf(
                    "The transfer, its start included: %d kbit/s confirmed%n",
                    8 * bytes.sum() / (Deadline.monotonicClock() - start));
        }
        return ExitCode.OK;
    }

    private void showProgress(LongAdder bytes) throws InterruptedException {
        System.out.print("kbit/s in each 5 s:");
        for (int waited = 5; waited < seconds; waited += 5) {
            long before = bytes.sum();
            Thread.sleep(5_000);
            System.out.print(" " + 8 * (bytes.sum() - before) / 5_000);
        }
    }

    private static void upload(Client uploader, String to, byte[] piece, LongAdder bytes) throws IOException {
        Sockets.inBackground(() -> {
            for (int i = 0; i < PIECES_IN_FLIGHT; i++) Client.await(uploader.send("transfer", to, piece));
        });
        while (true) {
            Event event = uploader.next();
            if (event instanceof Event.Failed failed) System.out.println("The transfer failed: " + failed.reason());
            if (!(event instanceof Event.Delivered)) return;
            bytes.add(PIECE);
            var _ = uploader.send("transfer", to, piece);
        }
    }
}
