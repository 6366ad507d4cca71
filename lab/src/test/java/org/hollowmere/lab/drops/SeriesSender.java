package org.hollowmere.lab.drops;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.lab.drops.MailModel.Copy;
import org.hollowmere.lab.drops.MailModel.Mail;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.mail.drop.Heading;
import org.hollowmere.mail.facts.Series;
import org.hollowmere.store.wire.Suite;
import org.jspecify.annotations.Nullable;

/**
 * Sends as the libraries do: on one stream after another, each of which withdraws all since the last receipt. It may give a stream up at
 * any time, as they do when their router restarts, and then hears no more of it.
 */
final class SeriesSender {
    private static final int LONG_BYTES = 50_000;

    private final World world;
    private final MailModel model;
    private final RandomGenerator random;
    private final Sender sender;
    private final @Nullable DropAddress drop;
    private final Supplier<Mail> mail;
    private final long id;

    /** By their numbers in the series. */
    private final List<Copy> sent = new ArrayList<>();

    /** The number of the present stream's first message. */
    private int first;

    private boolean hasEnded = true;
    private MailRouter.@Nullable Inflow inflow;
    private SimMachine writer;

    /** Without a drop, it writes to the address. */
    SeriesSender(
            World world,
            MailModel model,
            RandomGenerator random,
            Sender sender,
            @Nullable DropAddress drop,
            Supplier<Mail> mail) {
        this.world = world;
        this.model = model;
        this.random = random;
        this.sender = sender;
        this.drop = drop;
        this.mail = mail;
        id = random.nextLong();
        writer = sender.machine;
    }

    static byte[] headerOf(Series series) {
        return new Heading(Optional.empty(), new byte[0], new byte[0], Optional.of(series)).toBytes();
    }

    boolean usesDrop() {
        return drop != null;
    }

    /**
     * Returns what ends the fault, if it has made one.
     *
     * @param router where a new stream to the address arrives
     */
    Optional<Runnable> step(MailRouter router, boolean mayCutHosts) throws Exception {
        if (!oneIn(10)) return Optional.empty();

        if (oneIn(4) || (inflow != null && !inflow.isOpen())) giveUp();
        sendSome(router);
        if (mayCutHosts && oneIn(3)) return Optional.of(strand(router));

        if (oneIn(3)) {
            Runnable letGo = inflow == null ? () -> {} : inflow.holdUp();
            sendSome(router);
            world.sleep(2 * random.nextDouble());
            giveUp();
            sendSome(router);
            world.sleep(oneIn(2) ? 0 : 3 * random.nextDouble());
            letGo.run();
        }
        return Optional.empty();
    }

    /** Some letters reach only one host, which nobody hears afterwards. Those behind them may reach the others. */
    private Runnable strand(MailRouter router) throws Exception {
        world.sleep(3);
        SimMachine keeper = world.hosts.get(random.nextInt(world.hosts.size())).machine;
        model.log("only " + keeper.name() + " hears " + writer.name());
        Runnable reachAll = world.cut(writer, it -> it != keeper);
        Runnable copyAgain = world.cut(keeper, it -> it != writer);
        sendSome(router);
        world.sleep(2);
        Runnable hearKeeper = world.cut(keeper, _ -> true);
        reachAll.run();
        copyAgain.run();
        if (oneIn(2)) sendSome(router);
        world.sleep(2 * random.nextDouble());
        giveUp();
        sendSome(router);
        return hearKeeper;
    }

    private void giveUp() {
        hasEnded = true;
        if (inflow != null) inflow.giveUp();
    }

    private void sendSome(MailRouter router) throws Refused {
        for (int count = random.nextInt(1, 3); count > 0; count--) {
            if (hasEnded) begin(router);
            else send(new byte[0]);
        }
    }

    private void begin(MailRouter router) throws Refused {
        int kept = sent.size();
        while (kept > 0 && sent.get(kept - 1).storedUntil == 0) kept--;
        first = sent.size();
        hasEnded = false;
        byte[] header = headerOf(new Series(id, first, first - kept));
        if (drop == null) {
            inflow = router.new Inflow(sender.keys.address(Suite.crypto()), false);
            inflow.header = header;
            writer = router.machine;
        }
        send(header);
        for (Copy failed : sent.subList(kept, first)) model.onWithdrawn(failed, sent.getLast());
    }

    private void send(byte[] header) throws Refused {
        if (drop == null) {
            sent.add(model.onSent("in-series-" + sent.size(), mail.get()));
            Objects.requireNonNull(inflow).send(sent.getLast(), oneIn(8) ? LONG_BYTES : 20);
            return;
        }
        int stream = first;
        String label = "series" + stream;
        Mail next = mail.get();
        Sender.Sent letter = sender.send(label, drop, 0, next.key, header);
        Copy copy = model.onSent(letter.text, next);
        sent.add(copy);
        model.onQueued(copy, label, sender.expiryOfNextLetter());
        letter.onOutcome = () -> {
            if (stream != first || hasEnded) return;
            if (letter.outcome.equals("stored")) model.onStored(copy, letter.until);
            else hasEnded = true;
        };
    }

    private boolean oneIn(int times) {
        return random.nextInt(times) == 0;
    }
}
