package org.hollowmere.lab.drops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.lab.machine.SimDisk;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.MessageKey;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.box.StoredMessage;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.mail.file.Scratch;
import org.hollowmere.mail.hosts.HostedDrop;
import org.hollowmere.mail.hosts.HostedMail;
import org.hollowmere.mail.hosts.HostedRecords;
import org.hollowmere.mail.hosts.Revocation;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.node.Deadline;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.testing.Seeds;
import org.hollowmere.upgrade.mail.MailConverter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A mailbox that 4498513b has left at its hosts opens, however little room or time there is for its upgrade. */
@Tag("slow")
@SuppressWarnings("NullAway.Init") // Each story begins by setting them.
class HardUpgradeTest {
    private static final Address SENDER = new Address(new byte[Address.SIZE]);

    private World world;
    private Seed keys;
    private Token token;
    private SimMachine machine;
    private int streams;

    @Test
    void underARevokedToken() throws Exception {
        tell(() -> {
            leaveOldKeys(30_000);
            leaveKeyedParcels(20, 1);
            Revocation.publish(world.root, "tenant", world.client(), Duration.ofSeconds(30));
            world.sleep(10);

            assertThat(readAndAcknowledge()).isEqualTo(20);
            assertThat(readAndAcknowledge()).isZero();
        });
    }

    @Test
    void onFullHostsWhoseReserveItLeavesForReading() throws Exception {
        tell(() -> {
            leaveOldKeys(100_000);
            leaveKeyedParcels(200, 1);
            world.fillDisks();
            world.sleep(10);

            assertThat(readAndAcknowledge()).isEqualTo(200);
            assertThat(readAndAcknowledge()).isZero();
        });
    }

    @Test
    void itsKeysCountWhileTheyCannotBeWrittenAndAfterwards() throws Exception {
        tell(() -> {
            leaveOldKeys(30_000);
            leaveKeyedParcels(1, 1, "old 7");
            leaveKeyedParcels(1, 1, "old 29999");
            world.hosts.forEach(it -> it.machine.disk().setFreeSpace(9 << 20));
            world.sleep(10);
            assertThat(readAndAcknowledge()).isZero();
            assertThat(hosts().records()
                            .list(Section.KEYS, Position.START)
                            .items()
                            .getFirst()
                            .body())
                    .hasSizeGreaterThan(1);

            world.hosts.forEach(it -> it.machine.disk().setFreeSpace(SimDisk.PLENTY));
            leaveKeyedParcels(1, 1, "old 8");

            assertThat(readAndAcknowledge()).isZero();
            assertThat(hosts().records().list(Section.KEYS, Position.START).items())
                    .as("the stop")
                    .hasSize(1);
        });
    }

    @Test
    void inCallsThatAreEachTooShortForItsMail() throws Exception {
        tell(() -> {
            leaveOldKeys(1);
            leaveKeyedParcels(200, 200_000);
            HostedMail run = hosts();
            var listed = new AtomicBoolean();
            for (int call = 0; call < 20 && !listed.get(); call++) {
                var ended = new AtomicBoolean();
                Platform.current().start(() -> {
                    listed.set(catchThrowable(() -> run.list(false, _ -> {})) == null);
                    ended.set(true);
                });
                world.sleep(25);
                Runnable wake = world.cut(machine, _ -> true);
                world.await("the call's end", ended::get);
                wake.run();
                if (call == 0) assertThat(listed).isFalse();
            }

            assertThat(listed).isTrue();
        });
    }

    @Test
    void aDropWhoseReaderHadAcknowledgedAllIsShownAsItIsFetched() throws Exception {
        tell(() -> {
            leaveOldKeys(1);
            HostedDrop drop = hosts().drop().orElseThrow();
            drop.open();
            var sender = new Sender(world);
            for (int i = 0; i < 40; i++) {
                sender.send("s", drop.address(), 900_000, "key " + i);
                sender.awaitOutcomes();
            }
            long began = world.now();

            try (var store = new MailStore(hosts(), Scratch::new)) {
                assertThat(store.newPass(1).read(world.now())).isNotEmpty();
            }

            assertThat(world.now() - began).as("all of it takes 36 s").isLessThan(20_000);
        });
    }

    private void leaveOldKeys(int count) throws Exception {
        HostedRecords records = hosts().records();
        for (int first = 0; first < count; first += 4096) {
            var body = new WireWriter();
            for (int i = first; i < Math.min(count, first + 4096); i++)
                body.bytes(MessageKey.digest(SENDER, Bytes.ascii("old " + i))).i64(world.now());
            records.write(List.of(new Item(
                    new Name(Section.KEYS, new Position(world.now() / 1000, 1, 1 + first)), 0, body.toBytes())));
        }
    }

    private void leaveKeyedParcels(int count, int bytes) throws Exception {
        leaveKeyedParcels(count, bytes, "");
    }

    /** Storing lists nothing, and so begins no upgrade. */
    private void leaveKeyedParcels(int count, int bytes, String key) throws Exception {
        try (var store = new MailStore(hosts(), Scratch::new)) {
            for (int i = 0; i < count; i++) {
                var message = new StoredMessage(StreamLabels.of(++streams), 0, SENDER, new byte[bytes]);
                var deadline = new Deadline(Long.MAX_VALUE / 2, world.now() + 45_000, world::now);
                var arrival =
                        new MailStore.Arrival(message, Bytes.ascii(key.isEmpty() ? "new " + streams : key), deadline);
                assertThat(store.store(List.of(arrival), world.now(), _ -> {})).containsExactly(MailStore.Verdict.SAFE);
            }
        }
    }

    /** In a new run. Returns how many messages it was shown. */
    private int readAndAcknowledge() throws Exception {
        try (var store = new MailStore(hosts(), Scratch::new)) {
            MailStore.Pass pass = store.newPass(1);
            int count = 0;
            for (List<MailStore.Shown> page = pass.read(world.now()); !page.isEmpty(); page = pass.read(world.now())) {
                page.forEach(pass::onShown);
                store.acknowledge(
                        page.stream()
                                .map(it -> new MailStore.Ack(
                                        pass,
                                        it.message().stream(),
                                        it.message().seq()))
                                .toList(),
                        world.now());
                store.sweep(true);
                count += page.size();
            }
            return count;
        }
    }

    private HostedMail hosts() {
        machine = world.newMachine();
        return new HostedMail(world.join(machine.launch()), () -> {}, keys, token, new MailConverter(), _ -> {});
    }

    private void tell(World.Work story) throws Exception {
        World.run(Seeds.of(1), made -> {
            world = made;
            keys = Seed.generate(world.random);
            token = world.token(1 << 30);
            story.run();
        });
    }
}
