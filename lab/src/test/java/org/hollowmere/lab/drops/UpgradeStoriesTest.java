package org.hollowmere.lab.drops;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.hosts.HostedMail;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.upgrade.mail.MailConverter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Ends {@link DrawnMailStory drawn stories} that the mail code of 4498513b has begun, from the disks that it left. docs/lab.md says how
 * to make more. Each of these fails without some part of the upgrade, as journal/decisions/upgrading-to-facts.md lists.
 */
@Tag("slow")
class UpgradeStoriesTest {
    static final List<Long> SEEDS = List.of(50133L, 50003L, 50019L, 50105L, 50153L, 50287L, 50335L, 50561L, 50774L);

    @ParameterizedTest
    @FieldSource("SEEDS")
    void mailAcksKeysAndLabelsAreAsTheyWere(long seed) throws Exception {
        Handover left = leftBy(seed);
        World.resume(
                left,
                world -> assertThat(new DrawnMailStory(world, left).tell()).isPositive());
    }

    @ParameterizedTest
    @FieldSource("SEEDS")
    void alsoIfRoutersAreKilledAllThroughTheUpgrade(long seed) throws Exception {
        Handover left = leftBy(seed);
        World.resume(
                left,
                world -> assertThat(new DrawnMailStory(world, left)
                                .killedInTheUpgrade()
                                .atItsEnd()
                                .tell())
                        .isPositive());
    }

    /** These were begun by b664abbb. The last still has its file. */
    @ParameterizedTest
    @ValueSource(longs = {9100005, 9100017, 9100020, 9100042})
    void soAreFactsWithKillsSmallBoundsAndSmallDisks(long seed) throws Exception {
        Handover left = leftBy(seed);
        World.resume(
                left,
                world -> assertThat(DrawnMailStory.withSmallBounds(world, left)
                                .withSmallHosts()
                                .killedInTheUpgrade()
                                .tell())
                        .isPositive());
    }

    @Test
    void oldRecordsStayUntilAllThreeHostsHaveBeenHeardAndThenOnlyTheStopForOldRoutersDoes() throws Exception {
        Handover left = leftBy(SEEDS.getFirst());
        World.resume(left, world -> {
            var keys = new Seed(HexFormat.of().parseHex(left.text("owner")));
            var run = new HostedMail(
                    world.client().network(),
                    () -> {},
                    keys,
                    Token.parse(left.text("token")),
                    new MailConverter(),
                    _ -> {});
            int old = run.records().list(Section.KEYS, Position.START).items().size();
            Runnable rejoin = world.cut(world.hosts.getLast().machine, _ -> true);

            assertThat(run.list(true, _ -> {})).isFalse();
            assertThat(run.records().list(Section.KEYS, Position.START).items()).hasSize(old + 1);

            rejoin.run();
            world.sleep(120);
            assertThat(run.list(true, _ -> {})).isTrue();
            assertThat(run.records().list(Section.KEYS, Position.START).items())
                    .map(Item::body)
                    .containsExactly(new byte[] {2});
            assertThat(old).isGreaterThan(3);
        });
    }

    private static Handover leftBy(long seed) throws IOException {
        return Handover.read(requireNonNull(UpgradeStoriesTest.class.getResourceAsStream("upgrade/" + seed + ".zip")));
    }
}
