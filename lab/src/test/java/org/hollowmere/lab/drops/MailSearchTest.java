package org.hollowmere.lab.drops;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.daemon.mail.box.MailStore;
import org.hollowmere.daemon.mail.box.StoredMessage;
import org.hollowmere.daemon.mail.box.StreamLabels;
import org.hollowmere.daemon.mail.drop.DropAddress;
import org.hollowmere.daemon.mail.hosts.Revocation;
import org.hollowmere.daemon.mail.hosts.Token;
import org.hollowmere.lab.drops.MailModel.Mail;
import org.hollowmere.lab.faults.LyingHost;
import org.hollowmere.lab.newsroom.machine.SimDisk;
import org.hollowmere.node.Deadline;
import org.hollowmere.store.wire.Suite;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Drawn stories of one mailbox at up to three routers, with mail by address and by drop, resends, little credit, acks at any
 * router, deleting, a full or revoked token, and faults at routers and hosts. {@link MailModel} judges them.
 */
@Tag("slow")
class MailSearchTest {
    private static final int STEPS = 120;

    /** Takes a first seed and a count. It prints the story of a single seed that fails, and else one line for each. */
    static void main(String[] arguments) throws Exception {
        long first = Long.parseLong(arguments[0]);
        long count = Long.parseLong(arguments[1]);
        int failed = 0;
        for (long seed = first; seed < first + count; seed++) {
            try {
                World.run(seed, world -> new DrawnStory(world).tell());
            } catch (AssertionError e) {
                failed++;
                e.toString().lines().limit(count == 1 ? Long.MAX_VALUE : 1).forEach(System.out::println);
            }
        }
        System.out.println(failed + " of " + count + " seeds failed");
        System.exit(Math.min(1, failed));
    }

    @Test
    void confirmedMailStaysUntilItsAckAndNeverComesBackHoweverManyRoutersHaveIt() throws Exception {
        var showings = new ArrayList<Integer>();
        for (int i = 1; i <= 12; i++) World.run(Seeds.of(i), world -> showings.add(new DrawnStory(world).tell()));
        assertThat(showings).anyMatch(count -> count > 50);
    }

    /** In one, an ack passed over a copy that was only fetched. In the other, a pause made an old letter seem new. */
    @ParameterizedTest
    @ValueSource(longs = {112, 358})
    void storiesThatOnceFailed(long seed) throws Exception {
        World.run(seed, world -> assertThat(new DrawnStory(world).tell()).isPositive());
    }

    @Test
    @ExpectedToFail("A closing takes two hosts' word that a parcel never had its receipt")
    void aHostThatSignsForAMessageAndDeniesItCannotHaveItMadeVoid() throws Exception {
        World.run(Seeds.of(1), world -> {
            var model = new MailModel(world);
            Seed keys = Seed.generate(world.random);
            Token token = world.token(1 << 20);
            World.Host liar = world.restartAsLiar(LyingHost.Lie.FALSE_RECEIPT);
            var first = new MailRouter(world, model, keys, token);
            Runnable rejoin = world.cut(world.hosts.get(1).machine, it -> it != first.machine);
            var _ = world.cut(world.hosts.get(2).machine, it -> it == first.machine);
            model.onSent("precious", new Mail(""));
            var arrival = new MailStore.Arrival(
                    new StoredMessage(StreamLabels.of(1), 0, keys.address(Suite.crypto()), Bytes.ascii("precious")),
                    new byte[0],
                    new Deadline(Long.MAX_VALUE / 2, world.now() + 45_000, world::now));
            first.await(() -> assertThat(first.store(List.of(arrival))).isTrue());
            first.machine.kill();
            liar.lies = List.of();
            world.sleep(70);
            var second = new MailRouter(world, model, keys, token);
            second.await(() -> second.openAndReadAll());
            rejoin.run();
            world.sleep(300);

            second.await(() -> second.openAndReadAll().checkHasSeenAll());
        });
    }

    private static final class DrawnStory {
        private final World world;
        private final RandomGenerator random;
        private final MailModel model;
        private final Token token;
        private final Seed keys;
        private final DropAddress drop;
        private final Sender sender;
        private final boolean hasHostFaults;
        private final List<MailRouter> routers = new ArrayList<>();
        private final List<MailModel.Connection> connections = new ArrayList<>();
        private final List<Mail> keyed = new ArrayList<>();
        private final List<Runnable> cures = new ArrayList<>();
        private final Map<World.Host, SimDisk.Image> oldDisks = new HashMap<>();
        private boolean isRevoked;
        private int streams;

        DrawnStory(World world) throws IOException {
            this.world = world;
            random = world.random;
            model = new MailModel(world);
            token = world.token(random.nextInt(4) == 0 ? 1 << 18 : 1 << 30);
            var founder = new Owner(world, token);
            drop = founder.goAway();
            keys = founder.keys;
            sender = new Sender(world);
            hasHostFaults = random.nextBoolean();
            for (int count = random.nextInt(1, 4); count > 0; count--) routers.add(newRouter());
        }

        /** Returns how many messages were shown. */
        int tell() throws Exception {
            for (int step = 0; step < STEPS; step++) {
                step(step);
                world.sleep(random.nextInt(15) == 0 ? random.nextInt(70) : 3 * random.nextDouble());
            }
            heal();
            world.awaitAllServing();
            sender.awaitOutcomes();
            for (MailRouter router : routers) world.await("a router's work", router::isIdle);
            world.sleep(200);
            for (Sender.Sent sent : sender.sent) if (sent.outcome.equals("stored")) model.onStored(sent.text);
            MailRouter last = pick(routers);
            empty(last.hasEnded || random.nextBoolean() ? newRouter() : last);
            return connections.stream().mapToInt(it -> it.shown.size()).sum();
        }

        private void step(int step) throws Exception {
            int index = random.nextInt(routers.size());
            if (routers.get(index).hasEnded || random.nextInt(25) == 0) {
                routers.get(index).machine.kill();
                routers.set(index, newRouter());
            }
            MailRouter router = routers.get(index);
            if (random.nextInt(6) == 0) fault(router);
            if (!router.isIdle()) return;
            switch (random.nextInt(16)) {
                case 0, 1, 2 -> router.later(() -> sendByAddress(router));
                case 3, 4 -> {
                    for (int count = random.nextInt(1, 4); count > 0; count--)
                        sendByDrop("drop" + step / 20, drawMail());
                }
                case 5, 6 -> router.later(() -> connections.add(router.open()));
                case 7, 8, 9 -> router.later(() -> router.read(random.nextBoolean() ? 1000 : random.nextInt(1, 4)));
                case 10, 11, 12 -> router.later(() -> acknowledgeSome(router));
                case 13 -> router.later(random.nextBoolean() ? router::leave : router::noticeTwin);
                case 14 -> {
                    if (random.nextInt(4) == 0)
                        router.later(() -> {
                            for (MailModel.Showing each : readAll(router).shown) router.ack(each);
                            if (random.nextBoolean()) router.delete();
                        });
                }
                default -> {
                    if (random.nextInt(60) > 0) return;
                    isRevoked = true;
                    Revocation.publish(world.root, "tenant", world.client(), Duration.ofSeconds(30));
                }
            }
        }

        private void acknowledgeSome(MailRouter router) throws Exception {
            if (connections.isEmpty()) return;
            List<MailModel.Showing> shown = pick(latest(connections)).shown;
            for (int count = random.nextInt(1, 4); count > 0 && !shown.isEmpty(); count--) router.ack(pick(shown));
        }

        private void sendByAddress(MailRouter router) throws Exception {
            int stream = ++streams;
            var mail = new LinkedHashMap<String, Mail>();
            for (int count = random.nextInt(1, 5); count > 0; count--)
                mail.put("s" + stream + "/" + mail.size(), drawMail());
            String label = StreamLabels.of(stream);
            if (random.nextInt(3) == 0) label = router.labelForAnswers(mail.keySet(), label);
            var batch = new ArrayList<MailStore.Arrival>();
            long seq = 0;
            for (var next : mail.entrySet()) {
                model.onSent(next.getKey(), next.getValue());
                byte[] data = Arrays.copyOf(Bytes.ascii(next.getKey()), drawSize());
                batch.add(new MailStore.Arrival(
                        new StoredMessage(label, seq++, sender.keys.address(Suite.crypto()), data),
                        Bytes.ascii(next.getValue().key),
                        new Deadline(Long.MAX_VALUE / 2, world.now() + 45_000, world::now)));
                if (seq < mail.size() && random.nextBoolean()) continue;
                if (!router.store(batch)) return;
                batch.clear();
            }
        }

        private Sender.Sent sendByDrop(String label, Mail mail) throws Exception {
            Sender.Sent sent = sender.send(label, drop, 0, mail.key);
            model.onSent(sent.text, mail);
            return sent;
        }

        private Mail drawMail() {
            if (random.nextInt(3) == 0) return new Mail("");
            if (!keyed.isEmpty() && random.nextBoolean()) return pick(random.nextBoolean() ? keyed : latest(keyed));
            keyed.add(new Mail("key" + keyed.size()));
            return keyed.getLast();
        }

        private int drawSize() {
            return random.nextInt(8) == 0 ? 50_000 : 20;
        }

        private void fault(MailRouter router) throws IOException {
            World.Host host = pick(world.hosts);
            switch (random.nextInt(hasHostFaults ? 0 : 5, 11)) {
                case 0 -> {
                    host.machine.kill();
                    host.machine.disk().losePower();
                    oldDisks.put(host, host.machine.disk().image());
                }
                case 1 -> host.machine.setPaused(true);
                case 2, 3 -> {
                    int mask = random.nextInt();
                    cures.add(world.cut(
                            host.machine, other -> (mask >> other.name().hashCode() & 1) == 0));
                }
                case 4 -> {
                    // Two disks at once would be a double fault.
                    if (!world.hosts.stream().allMatch(World.Host::serves)) return;
                    host.machine.kill();
                    host.machine.disk().restore(oldDisks.getOrDefault(host, SimDisk.Image.EMPTY));
                }
                case 5 -> router.machine.setPaused(true);
                default -> heal();
            }
        }

        private void heal() {
            cures.forEach(Runnable::run);
            routers.forEach(it -> it.machine.setPaused(false));
            for (World.Host host : world.hosts) {
                host.machine.setPaused(false);
                host.start();
            }
        }

        /** All that is owed is shown, and can be acknowledged. Then nothing is left, and the drop takes mail. */
        private void empty(MailRouter router) throws Exception {
            var left = new ArrayList<Integer>();
            router.await(() -> {
                MailModel.Connection connection = readAll(router);
                connection.checkHasSeenAll();
                for (MailModel.Showing each : connection.shown) router.ack(each);
                left.add(readAll(router).shown.size());
            });
            model.check(left.equals(List.of(0)), "not emptied", left.toString());
            Sender.Sent last = sendByDrop("last", new Mail(""));
            sender.awaitOutcomes();
            model.check(isRevoked || last.outcome.equals("stored"), "the drop is shut", last.outcome);
        }

        private MailModel.Connection readAll(MailRouter router) throws Exception {
            MailModel.Connection connection = router.openAndReadAll();
            connections.add(connection);
            return connection;
        }

        private MailRouter newRouter() {
            return new MailRouter(world, model, keys, token);
        }

        private <T> T pick(List<T> all) {
            return all.get(random.nextInt(all.size()));
        }

        private static <T> List<T> latest(List<T> all) {
            return all.subList(Math.max(0, all.size() - 3), all.size());
        }
    }
}
