package org.hollowmere.store.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;

/**
 * Draws operators' mistakes: old copies of the folder, wrong clocks, commands that are cut short, and keys that are started late
 * or never. One view stands for the hosts.
 */
class OperatorSearchTest {
    @Test
    void aReplacementHasItsEffectOrIsReportedAndOustsNobodyElse() {
        for (int i = 0; i < Integer.getInteger("hollowmere.stories", 60); i++) {
            var story = new Story(Seeds.of(i));
            Platform real = Platform.current();
            var platform = (Platform) Proxy.newProxyInstance(
                    Platform.class.getClassLoader(),
                    new Class<?>[] {Platform.class},
                    (_, method, arguments) -> switch (method.getName()) {
                        case "wallClock" -> story.now + story.clockError;
                        case "random" -> story.random;
                        default -> method.invoke(real, arguments);
                    });
            ScopedValue.where(Platform.SIMULATED, platform).run(story::play);
        }
    }

    private static final class Story {
        private final String name;
        private final SplittableRandom random;
        private final Seed root;
        private final List<Seats> folders = new ArrayList<>();
        private final List<Seats.Change> keys = new ArrayList<>();

        /** Those whose keys were started, and those that succeed a seized host. */
        private final Set<Seating> meant = new HashSet<>();

        private View hosts;
        private long now = 1_000_000;
        private long clockError;
        private boolean hadWrongClock;

        Story(long seed) {
            name = "seed " + seed;
            random = new SplittableRandom(seed);
            root = Seed.generate(random);
            hosts = View.empty(GroupId.of(root));
        }

        void play() {
            hosts = SeatKey.found("test", root, Seating.SEATS).getFirst().view();
            meant.addAll(hosts.seatings());
            folders.add(Seats.of(hosts));
            for (int step = 0; step < 30; step++, now += 100) {
                int folder = random.nextInt(folders.size());
                int seat = random.nextInt(Seating.SEATS);
                switch (random.nextInt(12)) {
                    case 0, 1 -> folders.add(copyOf(folders.get(folder)));
                    case 2, 3 -> replace(folder, seat, false);
                    case 4 -> oust(folder, seat);
                    case 5 -> replace(folder, seat, true);
                    case 6 ->
                        keys.add(folders.get(folder).replace("test", root, seat, false)); // Only its key was written.
                    case 7 ->
                        folders.get(folder)
                                .unused(seat)
                                .ifPresent(it ->
                                        folders.set(folder, folders.get(folder).without(it::equals)));
                    case 8 -> status(folder);
                    case 9 -> {
                        clockError = step < 15 ? 0 : random.nextLong(-5_000, 5_000);
                        hadWrongClock |= clockError != 0;
                    }
                    default -> startAKey();
                }
                assertThat(hosts.seatings()).as(name).isSubsetOf(meant);
            }
        }

        private void replace(int folder, int seat, boolean seized) {
            Seating holder = hosts.seatings().get(seat);
            boolean isKnown = folders.get(folder).held().seatings().contains(holder);
            Seats.Change change = folders.get(folder).replace("test", root, seat, seized);
            folders.set(folder, change.seats());
            keys.add(change);
            if (seized) meant.add(change.seating());
            else if (isKnown) assertThat(change.seating().formers()).as(name).contains(holder.host());
        }

        /** As the guide says, and once more if {@code status} fails. */
        private void oust(int folder, int seat) {
            var seized = hosts.seatings().get(seat).host();
            replace(folder, seat, true);
            status(folder);
            if (folders.get(folder).conflicts().contains(keys.getLast().seating())) {
                assertThat(hadWrongClock).as(name).isTrue();
                replace(folder, seat, true);
                status(folder);
            }
            assertThat(hosts.hosts()).as(name).doesNotContain(seized);
            assertThat(hosts.formers()).as(name).doesNotContain(seized);
        }

        /** A key that it lets pass takes its seat when it is started, and drains the holder. */
        private void status(int folder) {
            hosts = hosts.merge(folders.get(folder).held());
            Seats seats =
                    folders.get(folder).learn(hosts, host -> hosts.hosts().contains(host) && random.nextBoolean());
            folders.set(folder, seats);
            for (Seating key : seats.newcomers()) {
                if (seats.conflicts().contains(key) || hosts.seatings().contains(key)) continue;
                assertThat(hosts.with(List.of(Run.awaited(key))).formers())
                        .as(name)
                        .contains(hosts.seatings().get(key.seat()).host());
            }
        }

        private void startAKey() {
            if (keys.isEmpty()) return;
            Seats.Change change = keys.get(random.nextInt(keys.size()));
            meant.add(change.seating());
            hosts = hosts.merge(change.key().view());
        }

        private Seats copyOf(Seats seats) {
            try {
                return Encoding.whole(Encoding.bytesOf(seats::write), in -> Seats.read(in, hosts.group()));
            } catch (Malformed e) {
                throw new AssertionError(name, e);
            }
        }
    }
}
