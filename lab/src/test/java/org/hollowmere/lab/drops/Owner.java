package org.hollowmere.lab.drops;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.lab.newsroom.machine.SimMachine;
import org.hollowmere.lab.newsroom.machine.SimProcess;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.Storage;
import org.hollowmere.mail.box.StoredMessage;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.hosts.HostedDrop;
import org.hollowmere.mail.hosts.HostedStorage;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Signal;

/** One run of a mailbox, with nothing but its keys and token, and a reader of its drop. */
final class Owner {
    /** Its text is the sender's label, a slash and its {@code seq}. */
    record Read(long at, StoredMessage message) {
        String text() {
            return new String(message.data(), StandardCharsets.US_ASCII).trim();
        }

        StoredMessage.Posting posting() {
            return Objects.requireNonNull(message.posting());
        }
    }

    final SimMachine machine;
    final Seed keys;
    final List<Read> read = new ArrayList<>();
    /** Those whose ack has been answered. */
    final List<Read> acknowledged = new ArrayList<>();

    final MailStore store;
    final MailStore.Pass pass;
    final HostedDrop drop;

    private final World world;
    private final Token token;
    final Deque<Read> toAcknowledge = new ArrayDeque<>();
    private final Signal news = Signal.raised();
    private boolean isOpen;

    /** While this is set, it erases nothing. */
    boolean isSlowToErase;

    Owner(World world, Token token) {
        this(world, Seed.generate(world.random), token, true);
    }

    Owner(World world, Seed keys, Token token, boolean follows) {
        this.world = world;
        this.keys = keys;
        this.token = token;
        machine = world.newMachine();
        SimProcess process = machine.launch();
        var storage = new HostedStorage(world.join(process), () -> {}, keys, token, new AtomicLong(1 << 20), _ -> {});
        drop = storage.drop().orElseThrow();
        store = new MailStore(world.hasNoRoomForKeys ? refusingKeys(storage) : storage);
        pass = store.newPass();
        World.spawn(process, () -> {
            if (follows) pass.follow(news::raise);
            while (true) work();
        });
    }

    DropAddress address() throws IOException {
        world.await("the drop to open", () -> isOpen);
        return drop.address();
    }

    /** Returns its address. */
    DropAddress goAway() throws IOException {
        DropAddress address = address();
        machine.kill();
        return address;
    }

    Owner onAnotherMachine() {
        machine.kill();
        return new Owner(world, keys, world.token(token.quotaBytes()), true);
    }

    List<String> texts() {
        return read.stream().map(Read::text).toList();
    }

    /** All that it has been shown after a good while. */
    List<String> readAll() throws IOException {
        world.sleep(150);
        return texts();
    }

    void poll() {
        pass.poll();
        news.raise();
    }

    void nudge() {
        news.raise();
    }

    void beginAck(Read upTo) {
        toAcknowledge.add(upTo);
        news.raise();
    }

    void ack(Read upTo) throws IOException {
        beginAck(upTo);
        world.await("an ack", toAcknowledge::isEmpty);
    }

    private Storage refusingKeys(HostedStorage storage) {
        InvocationHandler handler = (_, method, arguments) -> {
            boolean writesKeys = method.getName().equals("write")
                    && arguments[0] instanceof List<?> items
                    && items.stream().anyMatch(it -> ((Storage.Item) it).name().section() == Storage.Section.KEYS);
            if (world.hasNoRoomForKeys && (writesKeys || method.getName().equals("writeUnder")))
                throw new StorageFailure(StorageFailure.Kind.OVER_QUOTA, "There is no room for keys.", "Wait.");
            try {
                return method.invoke(storage, arguments);
            } catch (InvocationTargetException e) {
                throw e.getTargetException();
            }
        };
        return (Storage)
                Proxy.newProxyInstance(Storage.class.getClassLoader(), HostedStorage.class.getInterfaces(), handler);
    }

    private void onShown(StoredMessage message) {
        pass.onShown(message);
        read.add(new Read(world.now(), message));
    }

    private void work() throws IOException {
        Futures.await(news, Duration.ofHours(1));
        try {
            store.setDropOpen(true);
            var _ = store.readersLabels(1);
            isOpen = true;
            for (var shown = pass.readDrop(); !shown.isEmpty(); shown = pass.readDrop())
                shown.forEach(it -> onShown(it.message()));
            if (isSlowToErase) return;
            List<Read> batch = List.copyOf(toAcknowledge);
            var acks = new LinkedHashMap<String, Long>();
            batch.forEach(it -> acks.merge(it.message.stream(), it.message.seq(), Math::max));
            store.remove(acks, Long.MAX_VALUE, world.now());
            batch.forEach(_ -> acknowledged.add(toAcknowledge.remove()));
        } catch (StorageFailure _) {
            world.sleep(1);
            news.raise();
        }
    }
}
