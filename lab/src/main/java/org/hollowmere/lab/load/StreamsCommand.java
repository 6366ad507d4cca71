package org.hollowmere.lab.load;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import org.hollowmere.client.Client;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.text.Problem;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "streams",
        description = "Open many streams to one address, keep them open, have each answer, and then send round them.")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class StreamsCommand implements Callable<Integer> {
    @Parameters(
            index = "0",
            arity = "1",
            split = ",",
            paramLabel = "RECEIVER",
            description =
                    "The data directory of a router in a running testnet. Several, with commas, are slots of one address.")
    private List<Path> receivers;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "SENDER",
            description = "The data directories of the sending routers.")
    private List<Path> senders;

    @Option(names = "--streams", paramLabel = "N", description = "How many to open (default: ${DEFAULT-VALUE}).")
    private int streams = 3_000;

    @Option(
            names = "--addresses",
            paramLabel = "N",
            description = "Of each sending router (default: ${DEFAULT-VALUE}).")
    private int addresses = 3;

    @Option(
            names = "--opened",
            paramLabel = "N",
            description = "Streams opened in a second (default: ${DEFAULT-VALUE}).")
    private int openedPerSecond = 1_000;

    @Option(
            names = "--in-flight",
            paramLabel = "N",
            description = "The most messages under way (default: ${DEFAULT-VALUE}).")
    private int inFlight = 1_500;

    @Option(
            names = "--idle",
            paramLabel = "S",
            description = "How long the streams rest before they answer (default: ${DEFAULT-VALUE}).")
    private int idleSeconds;

    @Option(
            names = "--seconds",
            split = ",",
            paramLabel = "S",
            description = "How long each round lasts; the first warms the routers up (default: 5,10).")
    private List<Integer> rounds = List.of(5, 10);

    private final List<Crowd.Party> slots = new ArrayList<>();
    private final List<Crowd.Party> callers = new ArrayList<>();

    @Override
    public Integer call() throws Exception {
        try (var crowd = new Crowd()) {
            String address = openSlots(crowd);
            for (int i = 0; i < addresses * senders.size(); i++) {
                callers.add(crowd.join(senders.get(i % senders.size())));
                callers.getLast().client.openThrowaway();
            }
            measure(
                    "first contacts",
                    () -> crowd.sendEach(
                            streams,
                            openedPerSecond,
                            inFlight,
                            i -> callers.get(i % callers.size()).open("s" + i, address)));
            Thread.sleep(1000L * idleSeconds);
            List<Crowd.End> called = shuffledEnds(slots);
            measure(
                    "answers",
                    () -> crowd.sendEach(
                            called.size(),
                            Double.POSITIVE_INFINITY,
                            inFlight,
                            i -> called.get(i).send(null)));
            for (int seconds : rounds) {
                List<Crowd.End> calling = shuffledEnds(callers);
                measure("messages", () -> crowd.sendRound(calling, inFlight, seconds));
            }
            System.out.printf(
                    "%d streams are open; problems: %s%n",
                    shuffledEnds(callers).size(), crowd.problems().isEmpty() ? "none" : crowd.problems());
            return crowd.problems().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }

    private String openSlots(Crowd crowd) throws IOException, Problem {
        for (Path receiver : receivers) slots.add(crowd.join(receiver));
        if (slots.size() == 1)
            return Client.await(slots.getFirst().client.request("open")).text("address");
        String name = "crowd-" + System.nanoTime();
        Seed keys = Seed.generate(new SecureRandom());
        String address = "";
        for (int slot = 0; slot < slots.size(); slot++) {
            new DataDirectory(receivers.get(slot)).adoptDestinationKeys(name, keys);
            address = Client.await(slots.get(slot).client.request("open", "name", name, "slot", slot))
                    .text("address");
        }
        return address;
    }

    private static List<Crowd.End> shuffledEnds(List<Crowd.Party> parties) {
        var ends = new ArrayList<Crowd.End>();
        for (Crowd.Party party : parties) ends.addAll(party.ends());
        Collections.shuffle(ends);
        return ends;
    }

    private void measure(String what, Callable<Waits> phase) throws Exception {
        var before = new ArrayList<RouterUsage>();
        for (Path receiver : receivers) before.add(RouterUsage.of(receiver));
        long began = System.nanoTime();
        Waits waits = phase.call();
        System.out.printf(
                "%s: %.0f a second; %s%n",
                what, waits.confirmed() * 1e9 / (System.nanoTime() - began), waits.summary());
        for (int slot = 0; slot < slots.size(); slot++) {
            long messages = slots.get(slot).messages.getAndSet(0);
            System.out.printf(
                    "  slot %d: %s%n",
                    slot, RouterUsage.of(receivers.get(slot)).summarySince(before.get(slot), messages));
        }
    }
}
