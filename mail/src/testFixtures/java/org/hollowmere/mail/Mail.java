package org.hollowmere.mail;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.mail.box.MailStore.Verdict.SAFE;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.concurrent.BlockingQueue;
import java.util.function.LongSupplier;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.mail.box.FileMail;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.MailStore.Arrival;
import org.hollowmere.mail.box.MailStore.Shown;
import org.hollowmere.mail.box.Storage;
import org.hollowmere.mail.box.StoredMessage;
import org.hollowmere.mail.facts.Acks;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.mail.file.OneCopyStorage;
import org.hollowmere.mail.file.Scratch;
import org.hollowmere.node.Budget;
import org.hollowmere.node.Deadline;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.node.Worker;
import org.hollowmere.node.store.DataDirectory;

/** Makes messages, and stores and reads them without a router. */
final class Mail {
    static final int QUOTA = 1 << 20;

    /** The last reader of each store. */
    private static final Map<MailStore, MailStore.Pass> READERS = Collections.synchronizedMap(new WeakHashMap<>());

    private Mail() {}

    static MailStore open(Path file) throws StorageFailure {
        return open(OneCopyStorage.open(file, QUOTA, false));
    }

    static MailStore open(Storage file) {
        return new MailStore(new FileMail(file, new NothingOld()), Scratch::new);
    }

    static Mailbox online(RouterLoop loop, DataDirectory directory, String name, MailStore store) throws Exception {
        var plan = new MailFiles.Plan(name, directory.destinationKeys(name), null, false, true);
        return loop.submit(() -> {
                    try {
                        var opened = new Mailbox(
                                new MailLoop.OfRouter(loop),
                                Worker.sideBySide("mail", loop),
                                plan,
                                new Budget(16 * QUOTA),
                                (_, _) -> {});
                        opened.onLoaded(store);
                        return opened;
                    } catch (Refused e) {
                        throw new AssertionError(e);
                    }
                })
                .get();
    }

    /** One run of the mailbox, in which it confirms these. */
    static void put(Path file, Arrival... arrivals) throws StorageFailure {
        try (MailStore store = open(file)) {
            assertThat(store.store(List.of(arrivals), 0, _ -> {})).allMatch(SAFE::equals);
        }
    }

    /** All that a new reader is shown. */
    static List<Shown> read(MailStore store) throws StorageFailure {
        return read(connect(store));
    }

    static List<Shown> read(MailStore.Pass pass) throws StorageFailure {
        var all = new ArrayList<Shown>();
        long now = System.currentTimeMillis();
        for (List<Shown> some = pass.read(now); !some.isEmpty(); some = pass.read(now)) all.addAll(some);
        all.forEach(pass::onShown);
        return all;
    }

    /** A reader that has opened no stream takes the place of the last. */
    static MailStore.Pass connect(MailStore store) throws StorageFailure {
        MailStore.Pass pass = store.newPass(Long.MAX_VALUE);
        MailStore.Pass last = READERS.put(store, pass);
        if (last != null) last.close();
        return pass;
    }

    /** On the last reader's connection, or a new one. It returns once their room is free. */
    static Map<String, Acks.Result> ack(MailStore store, Map<String, Long> acks, long time) throws StorageFailure {
        return ack(store, acks, List.of(), time);
    }

    /** Where a label needs a host that is silent, it goes by the id with which that was shown. */
    static Map<String, Acks.Result> ack(MailStore store, Map<String, Long> acks, List<Shown> shown, long time)
            throws StorageFailure {
        MailStore.Pass pass = READERS.containsKey(store) ? Objects.requireNonNull(READERS.get(store)) : connect(store);
        List<MailStore.Ack> all = acks.entrySet().stream()
                .map(it -> new MailStore.Ack(pass, it.getKey(), it.getValue()))
                .toList();
        var results = new HashMap<String, Acks.Result>();
        for (MailStore.AckResult it : store.acknowledge(all, time)) {
            if (it.failure() != null) throw it.failure();
            results.put(all.get(results.size()).request().label(), it.result());
        }
        var byId = new HashMap<String, Long>();
        for (Shown it : shown) {
            String label = it.message().stream();
            if (results.remove(label, Acks.Result.UNPROVEN))
                byId.put(StreamLabels.of(it.name().stream()), acks.get(label));
        }
        assertThat(results).doesNotContainValue(Acks.Result.UNPROVEN);
        if (byId.isEmpty()) store.sweep(true);
        else results.putAll(ack(store, byId, time));
        return results;
    }

    static List<String> readersLabels(MailStore store) throws StorageFailure {
        return connect(store).readersLabels(9, true);
    }

    static List<String> texts(MailStore store) throws StorageFailure {
        return read(store).stream()
                .map(shown -> new String(shown.message().data(), ISO_8859_1))
                .toList();
    }

    static Arrival arrival(Object stream, long seq, String text) {
        return new Arrival(
                new StoredMessage(stream, seq, sender(0), text.getBytes(ISO_8859_1)), new byte[0], deadline(() -> 0));
    }

    static Arrival withKey(Arrival arrival, String key) {
        return new Arrival(arrival.stored(), Bytes.ascii(key), arrival.deadline());
    }

    /** On a stream of the reader that connected at that time. */
    static Arrival forReader(long cameAt, Arrival arrival) {
        return new Arrival(
                arrival.stored(), arrival.key(), arrival.deadline(), new MailStore.Inflow(cameAt, 0, new byte[0]));
    }

    /** It passes when the clock says a minute. */
    static Deadline deadline(LongSupplier clock) {
        return new Deadline(Deadline.monotonicClock() + 3_600_000, 60_000, clock);
    }

    static Address sender(int number) {
        return new Address(ByteBuffer.allocate(Address.SIZE).putInt(number).array());
    }

    static String everythingIn(Path folder) throws IOException {
        var all = new StringBuilder();
        try (var files = Files.walk(folder)) {
            for (Path each : files.filter(Files::isRegularFile).toList())
                all.append(Files.readString(each, ISO_8859_1));
        }
        return all.toString();
    }

    /** The kind of each receipt, and the reason of an abort, are added to {@code answers}. */
    static Stream streamFromAPeer(BlockingQueue<Object> answers) {
        return (Stream) Proxy.newProxyInstance(
                Stream.class.getClassLoader(), new Class<?>[] {Stream.class}, (self, method, arguments) -> {
                    if (method.getName().equals("abort") || method.getName().equals("ack"))
                        answers.add(arguments[arguments.length - 1]);
                    return switch (method.getName()) {
                        case "peer" -> sender(0);
                        case "hashCode" -> 1;
                        case "equals" -> self == arguments[0];
                        default -> null;
                    };
                });
    }
}
