package org.hollowmere.lab.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Id;
import org.hollowmere.lab.history.Scratch;
import org.hollowmere.lab.machine.Scheduler;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.lab.machine.SimNetwork;
import org.hollowmere.lab.machine.SimProcess;
import org.hollowmere.lab.scenario.SeededRandom;
import org.hollowmere.store.SampleRecords;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.protocol.Range;
import org.hollowmere.store.record.Entry;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A host comes back full of records that the others have since let go, and have filled their room with new ones. */
@org.junit.jupiter.api.Tag("slow")
class FullHostTest {
    enum Fate {
        DELETED,
        EXPIRED
    }

    private static final int RECORDS = 20;
    private static final byte[] TEXT = new byte[100_000];
    private static final Duration MINUTE = Duration.ofMinutes(1);

    private final SeededRandom seeds = new SeededRandom(Seeds.of(1));
    private final Scheduler scheduler = new Scheduler(seeds.stream("scheduler"));
    private final SimNetwork network = new SimNetwork(
            scheduler, new SimNetwork.Line(Duration.ofMillis(100), 1_000_000), seeds.stream("network"), (_, _) -> {});
    private final List<HostMachine> hosts = new ArrayList<>();

    @ParameterizedTest
    @EnumSource
    void itMakesRoomAndCatchesUp(Fate fate) throws Exception {
        try (var scratch = Scratch.inMemory()) {
            SimProcess director = newMachine(scratch.resolve("director")).launch();
            director.start(() -> {
                try {
                    for (SeatKey key : SeatKey.found("test", Seed.generate(director.random()), Seating.SEATS))
                        hosts.add(new HostMachine(newMachine(scratch.resolve("host" + hosts.size())), key, List.of()));
                    tell(fate, director);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                } finally {
                    hosts.forEach(host -> host.machine.kill());
                }
            });
            assertThat(scheduler.run()).isEmpty();
        }
    }

    private void tell(Fate fate, SimProcess director) throws IOException {
        HostMachine away = hosts.getFirst();
        away.quota = (RECORDS + 1L) * TEXT.length;
        hosts.forEach(host -> host.start(network, true));
        Futures.sleep(MINUTE);
        var transport = network.join(director, new Address(new byte[Id.SIZE]));
        try (var client = new GroupClient(transport, new SampleRecords(), away.key.view(), List.of())) {
            int expires = fate == Fate.EXPIRED ? Days.of(transport.now()) + 2 : Entry.NEVER;
            // The old records are in the second range that is compared, and the new ones in the first.
            write(
                    client,
                    LongStream.range(1000, 1000 + Range.SIZE)
                            .mapToObj(SampleRecords::record)
                            .toArray(Entry[]::new));
            for (int i = 0; i < RECORDS; i++) write(client, SampleRecords.of(5000 + i, 0, expires, 0, -1, TEXT));
            away.machine.kill();
            scheduler.skip(Duration.ofDays(3));
            Futures.sleep(Duration.ofHours(1));
            for (int i = 0; i < RECORDS; i++) {
                if (fate == Fate.DELETED) write(client, SampleRecords.tombstone(5000 + i));
                write(client, SampleRecords.record(i, TEXT));
            }
        }

        away.start(network, false);
        Futures.sleep(MINUTE.multipliedBy(2));

        assertThat(away.serves()).isTrue();
    }

    private static void write(GroupClient client, Entry... entries) throws IOException {
        var _ = client.write(List.of(entries), new byte[0], Patience.all(MINUTE));
    }

    private SimMachine newMachine(Path folder) {
        String name = String.valueOf(folder.getFileName());
        return new SimMachine(scheduler, name, folder, seeds.stream(name));
    }
}
