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
import java.util.List;
import java.util.Objects;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.lab.machine.SimProcess;
import org.hollowmere.mail.box.MailStorage;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.StoredMessage;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.file.Scratch;
import org.hollowmere.mail.hosts.HostedDrop;
import org.hollowmere.mail.hosts.HostedMail;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Signal;
import org.hollowmere.upgrade.mail.MailConverter;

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
        var storage = new HostedMail(world.join(process), () -> {}, keys, token, new MailConverter(), _ -> {});
        drop = storage.drop().orElseThrow();
        store = new MailStore(world.hasNoRoomForFacts ? refusingFacts(storage) : storage, Scratch::new);
        pass = store.newPass(world.now());
        World.spawn(process, () -> {
            if (follows) pass.reading().follow(news::raise);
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
        pass.reading().poll();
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

    private MailStorage refusingFacts(MailStorage storage) {
        InvocationHandler handler = (_, method, arguments) -> {
            if (world.hasNoRoomForFacts && List.of("write", "prepare").contains(method.getName()))
                throw new StorageFailure(StorageFailure.Kind.DISK_FULL, "There is no room for facts.", "Wait.");
            try {
                return method.invoke(storage, arguments);
            } catch (InvocationTargetException e) {
                throw e.getTargetException();
            }
        };
        return (MailStorage)
                Proxy.newProxyInstance(MailStorage.class.getClassLoader(), new Class<?>[] {MailStorage.class}, handler);
    }

    private void work() throws IOException {
        boolean isWaiting = pass.reading().isWaiting();
        Futures.await(news, isWaiting ? Duration.ofSeconds(5) : Duration.ofHours(1));
        if (isWaiting) pass.reading().askAgain();
        try {
            store.setDropOpen(true);
            var _ = pass.readersLabels(1, true);
            isOpen = true;
            for (var page = pass.read(world.now()); !page.isEmpty(); page = pass.read(world.now())) {
                for (MailStore.Shown it : page) {
                    pass.onShown(it);
                    read.add(new Read(world.now(), it.message()));
                }
            }
            if (isSlowToErase) return;
            List<Read> batch = List.copyOf(toAcknowledge);
            List<MailStore.Ack> acks = batch.stream()
                    .map(it -> new MailStore.Ack(pass, it.message.stream(), it.message.seq()))
                    .toList();
            if (!acks.isEmpty()) store.acknowledge(acks, world.now());
            batch.forEach(_ -> acknowledged.add(toAcknowledge.remove()));
            if (store.needsSweep()) store.sweep(true);
        } catch (StorageFailure _) {
            world.sleep(1);
            news.raise();
        }
    }
}
