package org.hollowmere.lab.drops;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.lab.drops.MailModel.Mail;
import org.hollowmere.lab.machine.SimDisk;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.mail.Placement;
import org.hollowmere.mail.box.FactFormat;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.hosts.HostedMail;
import org.hollowmere.mail.hosts.HostedRecords;
import org.hollowmere.mail.hosts.Revocation;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.store.wire.Suite;
import org.hollowmere.upgrade.mail.MailConverter;

/**
 * One mailbox at up to three routers. It may begin with one copy, and move. It has mail by address and by drop, resends, little
 * credit, acks at any router, labels that collide, deleting, a full or revoked token, full disks, expiry, and faults at routers and hosts.
 * It uses only what applications and senders do, so one release can {@linkplain #begin begin} it, and a later one end it.
 */
final class DrawnMailStory {
    private static final int STEPS = 150;

    /** Each drop's stream is used for so many steps. */
    private static final int STEPS_PER_STREAM = 20;

    private static final List<Integer> SIZES = List.of(10_000, 50_000, 50_000, 400_000);

    private final World world;
    private final RandomGenerator random;
    private final MailModel model;
    private final Seed keys;
    private final DropAddress drop;
    private final Sender sender;
    private final boolean hasHostFaults;
    private final boolean hasFullDisks;
    private final boolean takesWeeks;
    private boolean isPlain;
    private final List<MailRouter> routers = new ArrayList<>();
    private final List<MailRouter.Inflow> inflows = new ArrayList<>();
    private final List<Mail> keyed = new ArrayList<>();
    private final List<Runnable> cures = new ArrayList<>();
    private final Map<World.Host, SimDisk.Image> oldDisks = new HashMap<>();
    private final List<SeriesSender> series = new ArrayList<>();
    private Mischief mischief;
    private Token token;
    private int step;
    private boolean isRevoked;
    private int names;

    DrawnMailStory(World world) throws Exception {
        this.world = world;
        random = world.random;
        model = new MailModel(world::now);
        mischief = Mischief.none(world, model);
        token = world.token(oneIn(4) ? 1 << 18 : 1 << 30);
        var founder = new Owner(world, token);
        drop = founder.goAway();
        keys = founder.keys;
        sender = new Sender(world);
        hasHostFaults = oneIn(2);
        hasFullDisks = oneIn(4);
        takesWeeks = oneIn(4);
        for (int count = random.nextInt(1, 4); count > 0; count--) routers.add(new MailRouter(world, model, keys));
        routers.getFirst().open(oneIn(3) ? Placement.ONE_COPY : new Placement.Hosts(token));
        world.await("the mailbox", routers.getFirst()::isIdle);
    }

    /** Goes on from where {@link #begin} has left off, with every router started anew. */
    DrawnMailStory(World world, Handover handover) throws Exception {
        this.world = world;
        random = world.random;
        model = MailHistory.replay(handover.text("history"), world::now);
        model.excuse(MailModel.Excuse.UPGRADE);
        mischief = Mischief.none(world, model);
        token = Token.parse(handover.text("token"));
        drop = DropAddress.parse(handover.text("drop"));
        keys = new Seed(HexFormat.of().parseHex(handover.text("owner")));
        sender = new Sender(world, new Seed(HexFormat.of().parseHex(handover.text("sender"))));
        hasHostFaults = oneIn(2);
        hasFullDisks = oneIn(4);
        takesWeeks = Boolean.parseBoolean(handover.text("weeks"));
        isRevoked = Boolean.parseBoolean(handover.text("revoked"));
        names = (int) handover.number("names");
        step = Math.ceilDiv((int) handover.number("step"), STEPS_PER_STREAM) * STEPS_PER_STREAM;
        model.copies().stream()
                .map(it -> it.mail)
                .filter(it -> !it.key.isEmpty())
                .distinct()
                .forEach(keyed::add);
        for (int i = 0; i < handover.number("routers"); i++) {
            SimMachine machine = world.newMachine();
            handover.restoreDisk("router-" + i, machine.disk());
            routers.add(new MailRouter(world, model, keys, machine));
        }
    }

    /** With tiny caches, pages and periods at its routers. It ends with a time without faults, after which all room must be free. */
    static DrawnMailStory withSmallBounds(World world) throws Exception {
        world.hasSmallBounds = true;
        return new DrawnMailStory(world).forgettingLabels();
    }

    static DrawnMailStory withSmallBounds(World world, Handover handover) throws Exception {
        world.hasSmallBounds = true;
        return new DrawnMailStory(world, handover).forgettingLabels();
    }

    private DrawnMailStory forgettingLabels() {
        model.excuse(MailModel.Excuse.FORGETS_LABELS);
        return this;
    }

    /** Their disks have room for only a few long letters, or else their quotas have. */
    DrawnMailStory withSmallHosts() throws IOException {
        RandomGenerator limits = world.stream("limits");
        int kind = limits.nextInt(2);
        model.excuse(MailModel.Excuse.FULL_DISK);
        long room = limits.nextLong(1 << 20, 3 << 20);
        model.log((kind == 0 ? "the hosts' disks" : "the hosts' quotas") + " leave " + room);
        if (kind == 0) world.leaveRoomOnDisks(room);
        else world.restartHostsWithRoom(room);
        return this;
    }

    /** With a lying host in a third of the stories, and wrong clocks in half. */
    DrawnMailStory hostile() {
        mischief = Mischief.any(world, model);
        return this;
    }

    /** With two more senders, by address and by drop, that withdraw what has failed. All erasures are watched. */
    DrawnMailStory withSeries() {
        world.observer =
                new ErasureWatch(model, keys, token, world.hosts.getFirst().key.view());
        RandomGenerator draws = world.stream("series");
        for (boolean usesDrop : List.of(false, true))
            series.add(new SeriesSender(world, model, draws, sender, usesDrop ? drop : null, this::drawMail));
        return this;
    }

    long countDiscarded() {
        return model.countDiscarded();
    }

    /** With a lying host, while the two others always answer. */
    DrawnMailStory besideALiarAlone() {
        mischief = Mischief.ofALiarAlone(world, model);
        return this;
    }

    /** Each router opens the mailbox, and is killed a little later each time, so at every round trip of the upgrade. */
    DrawnMailStory killedInTheUpgrade() throws IOException {
        List<MailRouter> owners = routers.getFirst().hasFile() ? routers.subList(0, 1) : routers;
        for (double seconds = 0.4; seconds < 12; seconds += 0.8) {
            owners.forEach(it -> it.open(Placement.AS_BEFORE));
            world.sleep(seconds);
            owners.forEach(MailRouter::restart);
        }
        return this;
    }

    /** Takes no more steps. */
    DrawnMailStory atItsEnd() {
        step = STEPS;
        return this;
    }

    /** Takes some of the steps, and kills every machine, whatever it is doing. */
    Handover begin() throws Exception {
        mischief = Mischief.ofClocks(world, model);
        stepUpTo(random.nextInt(STEPS / 5, STEPS * 4 / 5));
        routers.forEach(MailRouter::kill);
        sender.machine.kill();
        Handover handover = world.leave();
        for (int i = 0; i < routers.size(); i++)
            handover.putDisk("router-" + i, routers.get(i).machine.disk());
        handover.put("routers", routers.size());
        handover.put("history", model.history());
        handover.put("token", token.revealText());
        handover.put("drop", drop.revealText());
        handover.put("owner", HexFormat.of().formatHex(keys.reveal()));
        handover.put("sender", HexFormat.of().formatHex(sender.keys.reveal()));
        handover.put("weeks", takesWeeks);
        handover.put("revoked", isRevoked);
        handover.put("names", names);
        handover.put("step", step);
        return handover;
    }

    /** With one size of long message, and only deletions that follow all acks and have no {@code open} behind them. */
    DrawnMailStory plain() {
        isPlain = true;
        return this;
    }

    /** Returns how many messages were shown. */
    int tell() throws Exception {
        stepUpTo(STEPS);
        if (world.hasSmallBounds) stayConnected();
        heal();
        if (mischief.hasLiar()) readBesideTheLiar();
        mischief.end();
        heal();
        world.awaitAllServing();
        sender.awaitOutcomes();
        if (world.hasSmallBounds) checkReadersThatStay();
        for (MailRouter router : routers) {
            world.await("a router's work", router::isIdle);
            router.leave();
        }
        world.sleep(70);
        model.onHonestHostsHeard();
        if (routers.getFirst().hasFile() || isRevoked) token = world.token("another", 1 << 30);
        MailRouter last = routers.getFirst().hasFile() ? routers.getFirst() : pick(routers);
        MailRouter reader = last.hasFile() || oneIn(2) ? last : new MailRouter(world, model, keys);
        empty(reader);
        if (world.hasSmallBounds) checkAllRoomIsFreed(reader);
        return model.connections.stream().mapToInt(it -> it.shown.size()).sum();
    }

    private void stepUpTo(int end) throws Exception {
        for (; step < end; step++) {
            mischief.step(Stream.concat(routers.stream().map(it -> it.machine), Stream.of(sender.machine))
                    .toList());
            step();
            world.sleep(oneIn(40) ? random.nextInt(70) : 3 * random.nextDouble());
        }
    }

    /** Once all three hosts are heard, a liar hides nothing. */
    private void readBesideTheLiar() throws Exception {
        mischief.denyAll();
        sender.awaitOutcomes();
        world.sleep(70);
        if (routers.getFirst().hasFile() || !world.hosts.stream().allMatch(World.Host::serves)) return;
        for (MailRouter each : routers) each.kill();
        model.onHonestHostsHeard();
        var router = new MailRouter(world, model, keys);
        if (router.tryToOpen(token)) router.readOn().checkHasSeenAll();
        router.kill();
        routers.forEach(MailRouter::restart);
    }

    private void step() throws Exception {
        // Until its file has moved, any other router would have another mailbox.
        int index = routers.getFirst().hasFile() ? 0 : random.nextInt(routers.size());
        MailRouter router = routers.get(index);
        if (oneIn(6) && mischief.allowsFaults()) fault(router);
        if (oneIn(30)) router.restart();
        for (SeriesSender it : series) {
            if (it.usesDrop() && takesWeeks && router.hasFile()) continue;
            it.step(router, hasHostFaults && mischief.allowsFaults()).ifPresent(cures::add);
        }
        switch (random.nextInt(router.hasReader() ? 0 : -4, 16)) {
            case 0, 1, 2 -> sendByAddress(router);
            case 3, 4 -> {
                if (takesWeeks && router.hasFile()) return; // A file keeps no key for the sake of a drop.
                // Beside a steady liar, a resend is mostly on a stream of its own, with more behind it.
                String label = mischief.isSteady() ? "short" + step : "drop" + step / STEPS_PER_STREAM;
                for (int count = random.nextInt(1, 4); count > 0; count--) sendByDrop(label, drawMail());
            }
            case 5, 6, 7 -> router.grant(oneIn(2) ? 1000 : random.nextInt(1, 4));
            case 8, 9, 10, 11 -> acknowledgeSome(router);
            case 12 -> {
                if (oneIn(2)) router.leave();
                else router.noticeTwin();
            }
            case 13 -> rareStep(index);
            default -> {
                if (router.isIdle() || oneIn(3))
                    router.open(router.hasFile() && !oneIn(5) ? Placement.AS_BEFORE : new Placement.Hosts(token));
            }
        }
    }

    private void rareStep(int index) throws Exception {
        MailRouter router = routers.get(index);
        if (takesWeeks && oneIn(2)) {
            model.log("skipping");
            world.scheduler.skip(Duration.ofHours(pick(List.of(2, 3 * 24, 6 * 24, 27 * 24))));
        } else if (oneIn(4)) {
            router.grant(1000);
            world.sleep(10);
            if (router.hasReader() && (isPlain || !oneIn(4)))
                router.connection().shown.forEach(router::ack);
            if (oneIn(2)) router.delete(!isPlain && oneIn(2) ? new Placement.Hosts(token) : null);
        } else if (oneIn(4) && !router.hasFile()) {
            router.restart();
            router.kill();
            routers.set(index, new MailRouter(world, model, keys));
        } else if (oneIn(30)) {
            model.log("revoking");
            isRevoked = true;
            Revocation.publish(world.root, "tenant", world.client(), Duration.ofSeconds(30));
        }
    }

    private void acknowledgeSome(MailRouter router) {
        List<MailModel.Connection> readers =
                model.connections.stream().filter(it -> !it.shown.isEmpty()).toList();
        if (readers.isEmpty()) return;
        List<MailModel.Showing> shown = pick(latest(readers)).shown;
        if (mischief.isSteady()) {
            // Such an ack passes over keyed mail, and leaves most of that for the judge to miss.
            shown = shown.stream()
                    .filter(it -> it.copy().mail.key.isEmpty() && it.seq() > 0)
                    .toList();
            if (shown.isEmpty()) return;
        }
        for (int count = random.nextInt(1, 4); count > 0; count--) router.ack(pick(shown));
    }

    private void sendByAddress(MailRouter router) {
        inflows.removeIf(it -> !it.isOpen());
        if (inflows.isEmpty() || !oneIn(3))
            inflows.add(router.new Inflow(sender.keys.address(Suite.crypto()), oneIn(2)));
        MailRouter.Inflow inflow = pick(latest(inflows));
        for (int count = random.nextInt(1, 5); count > 0 && inflow.isOpen(); count--)
            inflow.send(model.onSent("m" + ++names, drawMail()), oneIn(8) ? (isPlain ? 50_000 : pick(SIZES)) : 20);
    }

    private Sender.Sent sendByDrop(String label, Mail mail) throws Exception {
        Sender.Sent sent = sender.send(label, drop, 0, mail.key);
        MailModel.Copy copy = model.onSent(sent.text, mail);
        model.onQueued(copy, label, sender.expiryOfNextLetter());
        sent.onOutcome = () -> {
            if (sent.outcome.equals("stored")) model.onStored(copy, sent.until);
            else if (sent.outcome.startsWith("unknown")) model.log(sent.text + " is " + sent.outcome);
            else model.onNotDelivered(copy);
        };
        return sent;
    }

    private Mail drawMail() {
        if (oneIn(3)) return new Mail("", world.now());
        keyed.removeIf(it -> world.now() - it.firstSentAt > MailModel.KEY_MILLIS);
        if (!keyed.isEmpty() && oneIn(2)) return pick(oneIn(2) ? keyed : latest(keyed));
        keyed.add(new Mail("key" + ++names, world.now()));
        return keyed.getLast();
    }

    private void fault(MailRouter router) throws IOException {
        World.Host host = pick(world.hosts);
        int fault = random.nextInt(hasHostFaults ? 0 : 5, 12);
        model.log("fault " + fault + " at " + host.machine.name() + " or " + router.machine.name());
        switch (fault) {
            case 0 -> {
                host.machine.kill();
                host.machine.disk().losePower();
                oldDisks.put(host, host.machine.disk().image());
            }
            case 1 -> host.machine.setPaused(true);
            case 2, 3 -> {
                int mask = random.nextInt();
                cures.add(world.cut(host.machine, other -> (mask >> other.name().hashCode() & 1) == 0));
            }
            case 4 -> {
                // Two disks at once would be a double fault, and so would one beside a liar.
                if (mischief.hasLiar() || !world.hosts.stream().allMatch(World.Host::serves)) return;
                host.machine.kill();
                host.machine.disk().restore(oldDisks.getOrDefault(host, SimDisk.Image.EMPTY));
            }
            case 5 -> router.machine.setPaused(true);
            case 6 -> {
                if (!hasFullDisks) return;
                model.excuse(MailModel.Excuse.FULL_DISK);
                long free = pick(List.of(0L, 9L << 20, 11L << 20));
                for (World.Host each : world.hosts)
                    if (!oneIn(4)) each.machine.disk().setFreeSpace(free);
                model.log("free: " + free);
            }
            default -> heal();
        }
    }

    private void heal() {
        cures.forEach(Runnable::run);
        cures.clear();
        routers.forEach(it -> it.machine.setPaused(false));
        for (World.Host host : world.hosts) {
            host.machine.disk().setFreeSpace(SimDisk.PLENTY);
            host.machine.setPaused(false);
            host.start();
        }
    }

    /** All that is owed is shown, and can be acknowledged. Then nothing is left, and the drop takes mail. */
    private void empty(MailRouter router) throws Exception {
        MailModel.Connection connection = router.readAll(token);
        connection.checkHasSeenAll();
        connection.shown.forEach(router::ack);
        world.sleep(1);
        world.await("the acks", router::isIdle);
        for (MailModel.Showing it : router.readAll(token).shown) model.check(false, "not emptied", it.copy().text);
        Sender.Sent last = sendByDrop("last", new Mail("", world.now()));
        sender.awaitOutcomes();
        model.check(last.outcome.equals("stored"), "the drop is shut", last.outcome);
    }

    /** Few connections last long among the steps. This one asks many questions, and then goes through an outage of some hosts. */
    private void stayConnected() throws Exception {
        heal();
        MailRouter router = routers.getFirst();
        world.await("a router's work", router::isIdle);
        if (!router.hasReader()) router.open(router.hasFile() ? Placement.AS_BEFORE : new Placement.Hosts(token));
        world.await("an open", router::isIdle);
        router.grant(1000);
        for (int count = random.nextInt(12); count > 0 && router.hasReader(); count--) {
            inflows.add(router.new Inflow(sender.keys.address(Suite.crypto()), true));
            inflows.getLast().send(model.onSent("m" + ++names, drawMail()), 20);
            world.sleep(5);
            if (router.hasReader() && !oneIn(3))
                latest(router.connection().shown).forEach(router::ack);
        }
        for (World.Host host : world.hosts) host.machine.setPaused(oneIn(2));
        sendByAddress(router);
        world.sleep(random.nextInt(90));
    }

    /** Whatever takes room can be read without a new connection, also if it has failed. */
    private void checkReadersThatStay() throws Exception {
        if (routers.getFirst().hasFile() || isRevoked) return;

        List<MailRouter> staying =
                routers.stream().filter(it -> it.hasReader() && it.isIdle()).toList();
        staying.forEach(it -> it.grant(Integer.MAX_VALUE));
        world.sleep(staying.isEmpty() ? 0 : 400);
        for (MailRouter router : staying) {
            if (!router.hasReader()) continue;

            MailModel.Connection stayed = router.readOn();
            for (MailModel.Showing it : router.readAll(token).shown)
                model.check(
                        stayed.shown.stream().anyMatch(before -> before.copy().mail == it.copy().mail),
                        "hidden from the reader that stayed",
                        it.copy().text);
        }
    }

    /** With no more mail and no more acks. */
    private void checkAllRoomIsFreed(MailRouter router) throws Exception {
        router.readOn().shown.forEach(router::ack);
        world.sleep(30);
        for (int month = 0; month < 3; month++) {
            world.scheduler.skip(Duration.ofDays(40));
            world.sleep(200);
        }
        HostedRecords records =
                new HostedMail(world.client().network(), () -> {}, keys, token, new MailConverter(), _ -> {}).records();
        for (Section section : Stream.concat(Stream.of(Section.PARCELS), FactFormat.SECTIONS.stream())
                .toList())
            model.check(records.list(section, Position.START).items().isEmpty(), "room is not freed", section.name());
    }

    private boolean oneIn(int times) {
        return random.nextInt(times) == 0;
    }

    private <T> T pick(List<T> all) {
        return all.get(random.nextInt(all.size()));
    }

    private static <T> List<T> latest(List<T> all) {
        return all.subList(Math.max(0, all.size() - 3), all.size());
    }
}
