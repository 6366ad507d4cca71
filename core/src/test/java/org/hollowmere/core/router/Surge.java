package org.hollowmere.core.router;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.Timers;

/**
 * The plan {@code surge} of verify/harness, in virtual time. Seven of twenty routers on thin lines chat with each other's
 * addresses and mailboxes. The mailboxes' copies to their hosts leave the busiest lines with little to spare.
 */
final class Surge {
    private static final long FAILED = Long.MAX_VALUE;

    private final VirtualNetwork network;
    private final Timers timers;
    private final List<Machine> ends;
    private final List<Party> hosts;
    private final List<Party> readers;
    private final List<Party> mailboxes;
    private final List<Long> waits = new ArrayList<>();
    private boolean chatting = true;

    Surge(int upKbit) {
        network = new VirtualNetwork(5, 15, upKbit);
        timers = new Timers(network.now());
        ends = network.relays.subList(8, 15);
        hosts = open(network.relays.subList(0, 3));
        readers = open(ends);
        mailboxes = open(ends);
    }

    /** The 99th percentile of ordinary messages' waits. One that failed counts as endless. */
    long slowWaitMillis(int newcomersEach) {
        startChatting();
        run(15);

        var crowd = new ArrayList<Party>();
        for (int i = 0; i < newcomersEach; i++) crowd.addAll(open(ends));
        for (Party newcomer : crowd) for (int i = 0; i < 4; i++) sendLongMessages(newcomer, crowd);
        run(50);
        chatting = false;
        run(30);

        waits.sort(null);
        return waits.get(waits.size() * 99 / 100);
    }

    private void startChatting() {
        for (int i = 0; i < ends.size(); i++) {
            var writer = new Writer(new Party(ends.get(i), false), hosts.get(i % hosts.size()));
            mailboxes.get(i).onArrival = writer::write;
            var sender = new Party(ends.get(i), false);
            timers.after(10_000, () -> startConversations(sender));
        }
        run(10);
    }

    private void startConversations(Party sender) {
        if (!chatting) return;
        Stream stream = sender.connect(anyOf(anyOf(List.of(readers, mailboxes))));
        converse(sender, stream, anyOf(List.of(1, 1, 3, 10, 30)), anyOf(List.of(0, 50, 500)));
        timers.after((long) (1_600 * network.random.nextExponential()), () -> startConversations(sender));
    }

    private void converse(Party sender, Stream stream, int messages, int gapMillis) {
        long sentAt = network.now();
        int index = waits.size();
        waits.add(FAILED);
        sender.send(stream, anyOf(List.of(30, 230, 230, 230, 230, 1_530, 1_530, 1_530)), delivered -> {
            if (delivered) waits.set(index, network.now() - sentAt);
            if (messages == 1) stream.close();
        });
        if (messages > 1 && chatting) timers.after(gapMillis, () -> converse(sender, stream, messages - 1, gapMillis));
    }

    private void sendLongMessages(Party from, List<Party> crowd) {
        Runnable again = () -> timers.after(200, () -> sendLongMessages(from, crowd));
        Party to = anyOf(crowd);
        if (to.equals(from) || !from.destination.isReady() || !to.destination.isReady()) {
            again.run();
        } else if (chatting) {
            Stream stream = from.connect(to);
            from.send(stream, 32_800, _ -> {
                stream.close();
                again.run();
            });
        }
    }

    private void run(int seconds) {
        for (long end = network.now() + 1_000L * seconds; network.now() < end; network.run(5)) {
            timers.advance(network.now());
            timers.run();
        }
    }

    private List<Party> open(List<Machine> machines) {
        return machines.stream().map(machine -> new Party(machine, true)).toList();
    }

    private <T> T anyOf(List<T> some) {
        return some.get(network.random.nextInt(some.size()));
    }

    /** Writes a mailbox's mail as one does on a congested path: to two hosts, a batch at a time, and in short pieces. */
    private final class Writer {
        private static final int PIECE_BYTES = 3_659;

        private final Party caller;
        private final List<Stream> toHosts;
        private final List<Runnable> batch = new ArrayList<>();
        private int batchBytes;
        private int piecesUnderWay;

        Writer(Party caller, Party spared) {
            this.caller = caller;
            toHosts = hosts.stream()
                    .filter(host -> !host.equals(spared))
                    .map(caller::connect)
                    .toList();
        }

        void write(int bytes, Runnable confirm) {
            batch.add(confirm);
            batchBytes += bytes + 400;
            if (piecesUnderWay == 0) flush();
        }

        private void flush() {
            List<Runnable> confirmations = List.copyOf(batch);
            for (int left = batchBytes; left > 0; left -= PIECE_BYTES) {
                for (Stream host : toHosts) {
                    piecesUnderWay++;
                    caller.send(host, Math.min(left, PIECE_BYTES), delivered -> {
                        if (!delivered || --piecesUnderWay > 0) return;
                        confirmations.forEach(Runnable::run);
                        flush();
                    });
                }
            }
            batch.clear();
            batchBytes = 0;
        }
    }

    private record Letter(int bytes, Consumer<Boolean> onOutcome) {}

    /** An application whose messages wait for room, as on the socket. */
    private final class Party implements Destination.Listener {
        final Destination destination;
        BiConsumer<Integer, Runnable> onArrival = (_, acknowledge) -> acknowledge.run();

        private final Map<Stream, ArrayDeque<Letter>> unsent = new HashMap<>();
        private final Map<Stream, ArrayDeque<Letter>> unsettled = new HashMap<>();

        Party(Machine machine, boolean published) {
            try {
                destination = machine.router().open(Seed.generate(network.random), published, this);
            } catch (Refused refused) {
                throw new AssertionError(refused);
            }
        }

        Stream connect(Party peer) {
            try {
                Stream stream = destination.connect(peer.destination.address());
                unsent.put(stream, new ArrayDeque<>());
                unsettled.put(stream, new ArrayDeque<>());
                return stream;
            } catch (Refused refused) {
                throw new AssertionError(refused);
            }
        }

        void send(Stream stream, int bytes, Consumer<Boolean> onOutcome) {
            if (!unsent.containsKey(stream)) return;
            var letter = new Letter(bytes, onOutcome);
            requireNonNull(unsent.get(stream)).add(letter);
            requireNonNull(unsettled.get(stream)).add(letter);
            onRoom(stream);
        }

        @Override
        public void onRoom(Stream stream) {
            ArrayDeque<Letter> letters = requireNonNull(unsent.get(stream));
            try {
                while (!letters.isEmpty() && stream.hasRoomFor(letters.element().bytes))
                    stream.send(new Message(new byte[letters.remove().bytes]));
            } catch (Refused refused) {
                throw new AssertionError(refused);
            }
        }

        @Override
        public void onMessage(Stream stream, long seq, Message message, long deadline) {
            onArrival.accept(message.data().length, () -> stream.ack(seq));
        }

        @Override
        public void onDelivered(Stream stream, long seq) {
            requireNonNull(unsettled.get(stream)).remove().onOutcome.accept(true);
        }

        @Override
        public void onFailed(Stream stream, long seq, Outcome outcome, Reason reason) {}

        @Override
        public void onClosed(Stream stream, Reason reason) {
            if (unsent.remove(stream) == null) return;
            requireNonNull(unsettled.remove(stream)).forEach(letter -> letter.onOutcome.accept(false));
        }

        @Override
        public void onReady() {}

        @Override
        public void onPublished(long version) {}
    }
}
