package org.hollowmere.mail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.mail.server.GroupFolder;
import org.hollowmere.mail.server.MailPolicy;
import org.hollowmere.node.store.FileFormat;
import org.hollowmere.store.FakeGroup;
import org.hollowmere.store.FakeTransports;
import org.hollowmere.store.Polling;
import org.hollowmere.store.client.Operator;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.group.Leaving;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.group.View;
import org.hollowmere.store.host.HostedStore;
import org.hollowmere.store.protocol.Standing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupFolderTest {
    @Test
    void aNewHostOustsNobodyBeforeItStartsAndOnlyOneIsReplacedAtATime(@TempDir Path folder) throws Exception {
        GroupFolder group = GroupFolder.create(folder);
        View before = hostsInANewToken(folder);

        group.replace(0, Leaving.RETIRED);
        SeatKey newcomer = HostedStore.readKey(group.replace(0, Leaving.RETIRED), MailPolicy.PURPOSE);

        assertThat(hostsInANewToken(folder)).isEqualTo(before);
        group.learn(before, before.hosts()::contains);
        assertThatThrownBy(() -> group.replace(1, Leaving.RETIRED)).hasMessageContaining("not known to serve");
        group.learn(newcomer.view(), newcomer.view().hosts()::contains);
        assertThat(group.replace(1, Leaving.RETIRED)).hasFileName("host-6.key");
    }

    @Test
    void twoHostsThatAreGoneForGoodCanBothBeReplaced(@TempDir Path folder) throws Exception {
        GroupFolder group = GroupFolder.create(folder);
        View before = hostsInANewToken(folder);
        group.replace(1, Leaving.RETIRED);

        assertThatThrownBy(() -> group.replace(2, Leaving.RETIRED)).hasMessageContaining("add --lost");
        assertThat(key(group.replace(2, Leaving.LOST)).view().formers())
                .containsExactly(before.hosts().get(2));
        assertThat(group.seats().waiting()).map(Seating::number).containsExactly(4, 5);
    }

    @Test
    void aSeizedHostIsOustedAtOnce(@TempDir Path folder) throws Exception {
        SeatKey newcomer =
                HostedStore.readKey(GroupFolder.create(folder).replace(2, Leaving.SEIZED), MailPolicy.PURPOSE);

        assertThat(hostsInANewToken(folder).hosts()).contains(newcomer.address());
        assertThat(newcomer.view().formers()).isEmpty();
    }

    @Test
    void aBackupOfTheFolderOustsASeizedHostThatItHasNeverHeardOf(@TempDir Path root) throws Exception {
        GroupFolder group = GroupFolder.create(root.resolve("group"));
        GroupFolder backup = backUp(root);
        group.replace(1, Leaving.RETIRED);
        SeatKey seized = key(group.replace(1, Leaving.RETIRED));
        Polling.await(
                "a later time",
                () -> System.currentTimeMillis()
                        > seized.view().seatings().get(1).rank());

        SeatKey fresh = key(backup.replace(1, Leaving.SEIZED));
        assertThat(seized.view().merge(fresh.view()).hosts())
                .contains(fresh.address())
                .doesNotContain(seized.address());
    }

    @Test
    void aKeyThatHasLostToAnotherCopysIsReportedUntilTheSeatIsReplacedAgain(@TempDir Path root) throws Exception {
        GroupFolder group = GroupFolder.create(root.resolve("group"));
        GroupFolder backup = backUp(root);
        SeatKey lower = key(backup.replace(1, Leaving.SEIZED));
        group.learn(lower.view(), _ -> false);
        SeatKey higher = key(group.replace(1, Leaving.SEIZED));

        for (int times = 0; times < 2; times++)
            backup.learn(higher.view(), higher.view().hosts()::contains);
        assertThat(GroupFolder.open(root.resolve("backup")).seats().outranked()).hasSize(1);
        SeatKey again = key(backup.replace(1, Leaving.SEIZED));
        assertThat(backup.seats().outranked()).isEmpty();
        assertThat(higher.view().merge(again.view()).hosts()).contains(again.address());
    }

    @Test
    void aKeyThatWasNeverStartedOustsNobodyAndCanBeCancelled(@TempDir Path folder) throws Exception {
        GroupFolder group = GroupFolder.create(folder);
        var healthy = group.seatings().get(1).host();
        Path unused = group.replace(1, Leaving.RETIRED);

        assertThat(key(group.replace(2, Leaving.SEIZED)).view().hosts()).contains(healthy);
        assertThat(hostsInANewToken(folder).hosts()).contains(healthy);
        assertThatThrownBy(() -> group.cancelReplacement(2, showing(hostsInANewToken(folder))))
                .hasMessageContaining("No unused key");
        assertThat(group.cancelReplacement(1, showing(hostsInANewToken(folder))))
                .containsExactly(unused);
        assertThat(unused).doesNotExist();
        assertThat(group.replace(2, Leaving.RETIRED)).hasFileName("host-6.key");
    }

    @Test
    void aSeatThatIsReplacedTwiceIsStillCopiedFromItsRunningHost(@TempDir Path folder) throws Exception {
        GroupFolder group = GroupFolder.create(folder);
        var running = group.seatings().getFirst().host();
        for (int times = 0; times < 6; times++)
            assertThat(key(group.replace(0, Leaving.RETIRED)).view().formers()).contains(running);
        group.replace(0, Leaving.SEIZED);
        assertThat(key(group.replace(0, Leaving.RETIRED)).view().formers()).doesNotContain(running);
    }

    @Test
    void aStatusThatBeganEarlierDoesNotUndoASeizure(@TempDir Path folder) throws Exception {
        SeatKey started = key(GroupFolder.create(folder).replace(0, Leaving.RETIRED));
        GroupFolder monitor = GroupFolder.open(folder);
        SeatKey fresh = key(GroupFolder.open(folder).replace(2, Leaving.SEIZED));

        monitor.learn(started.view(), started.view().hosts()::contains);
        assertThat(hostsInANewToken(folder).hosts()).contains(started.address(), fresh.address());
    }

    @Test
    void revocationsThatTheHostsHaveLostAreGivenAgain(@TempDir Path root) throws Exception {
        GroupFolder group = GroupFolder.create(root.resolve("group"));
        Duration limit = Duration.ofMinutes(2);
        try (var hosts = hostsOf(root)) {
            List<Integer> machines = List.of(
                    hosts.add(key(group.hostFile(0))),
                    hosts.add(key(group.hostFile(1))),
                    hosts.add(key(group.hostFile(2))));
            for (int host : machines) hosts.start(host);
            Operator operator = group.operator(hosts.network.join());
            assertThat(operator.found(limit)).isEqualTo(Operator.Opening.OPEN);
            for (String name : List.of("ada", "ben")) group.issue(name, 1 << 20);
            group.revoke("ada", operator.group(), limit);
            for (int host : machines) hosts.wipe(host);
            for (int host : machines) hosts.start(host);
            assertThat(operator.acceptLoss(limit)).isEqualTo(Operator.Opening.OPEN);

            group.repeatRevocations(operator.group(), limit);
            Polling.await(
                    "the revocation",
                    () -> hosts.host(machines.getFirst()).status().records() == 1);
        }
    }

    @Test
    void aBackupLearnsOfARevocationFromTheHosts(@TempDir Path root) throws Exception {
        GroupFolder group = GroupFolder.create(root.resolve("group"));
        GroupFolder backup = backUp(root);
        Duration limit = Duration.ofMinutes(2);
        try (var hosts = hostsOf(root)) {
            for (int seat = 0; seat < 3; seat++) hosts.start(hosts.add(key(group.hostFile(seat))));
            Operator operator = group.operator(hosts.network.join());
            assertThat(operator.found(limit)).isEqualTo(Operator.Opening.OPEN);
            for (GroupFolder copy : List.of(group, backup)) copy.issue("ada", 1 << 20);
            group.revoke("ada", operator.group(), limit);

            backup.issue("ben", 1 << 20);
            backup.learnRevocations(backup.operator(hosts.network.join()).group(), limit);

            assertThat(backup.tenants()).map(GroupFolder.Tenant::isRevoked).containsExactly(true, false);
            assertThatThrownBy(() -> backup.issue("ada", 1 << 20)).hasMessageContaining("revoked");
        }
    }

    @Test
    void cancellingLeavesNoKeyOfARepeatedReplacement(@TempDir Path folder) throws Exception {
        GroupFolder group = GroupFolder.create(folder);
        Path first = group.replace(1, Leaving.RETIRED);
        group.replace(1, Leaving.RETIRED);
        assertThat(GroupFolder.open(folder).seats().waiting())
                .map(Seating::number)
                .containsExactly(4, 5);

        group.cancelReplacement(1, showing(hostsInANewToken(folder)));

        assertThat(first).doesNotExist();
    }

    @Test
    void cancellingARepeatKeepsTheKeyThatWasStarted(@TempDir Path folder) throws Exception {
        GroupFolder group = GroupFolder.create(folder);
        Path started = group.replace(1, Leaving.RETIRED);
        Path unused = group.replace(1, Leaving.RETIRED);

        assertThat(group.cancelReplacement(1, showing(key(started).view()))).containsExactly(unused);

        assertThatThrownBy(() -> group.replace(2, Leaving.RETIRED))
                .hasMessageContaining("(host-4.key) is not known to serve");
    }

    @Test
    void cancellingARepeatStillWaitsForTheSuccessorOfASeizedHost(@TempDir Path folder) throws Exception {
        GroupFolder group = GroupFolder.create(folder);
        group.replace(1, Leaving.SEIZED);
        group.replace(1, Leaving.RETIRED);

        group.cancelReplacement(1, showing(hostsInANewToken(folder)));

        assertThatThrownBy(() -> group.replace(2, Leaving.RETIRED))
                .hasMessageContaining("(host-4.key) is not known to serve");
    }

    @Test
    void aFolderOfBac96f4aKeepsTheKeyThatWaits(@TempDir Path folder) throws Exception {
        for (String name : List.of("group.key", "awaited"))
            Files.copy(Path.of("src/test/resources/upgrade/bac96f4a/mail-hosts", name), folder.resolve(name));
        GroupFolder.open(folder).replace(2, Leaving.SEIZED);

        GroupFolder group = GroupFolder.open(folder);
        assertThat(group.seatings()).map(Seating::number).containsExactly(1, 2, 5);
        assertThat(group.seats().waiting()).map(Seating::number).containsExactly(4);
    }

    @Test
    void aKeyThatHasBeenStartedCannotBeCancelled(@TempDir Path folder) throws Exception {
        GroupFolder group = GroupFolder.create(folder);
        Path started = group.replace(1, Leaving.RETIRED);

        assertThatThrownBy(() -> group.cancelReplacement(1, new Quorum(Map.of(), Map.of())))
                .hasMessageContaining("No host answers");
        assertThatThrownBy(() -> group.cancelReplacement(1, showing(key(started).view())))
                .hasMessageContaining("No unused key");
        assertThat(started).exists();
        assertThatThrownBy(() -> group.replace(2, Leaving.RETIRED)).hasMessageContaining("not known to serve");
    }

    private static FakeGroup hostsOf(Path root) throws Exception {
        var seed = new Seed(Arrays.copyOf(
                FileFormat.MAIL_GROUP.unwrap(Files.readAllBytes(root.resolve("group/group.key"))), Seed.SIZE));
        return new FakeGroup(
                root,
                new FakeTransports(),
                seed,
                3,
                key -> new MailPolicy(key.view().group(), 1 << 30));
    }

    private static Quorum showing(View view) {
        return new Quorum(
                Map.of(view.hosts().getFirst(), new Standing(view, Standing.State.SERVING, 0, false, true, 0)),
                Map.of());
    }

    private static GroupFolder backUp(Path root) throws Exception {
        Path backup = Files.createDirectory(root.resolve("backup"));
        Files.copy(root.resolve("group/group.key"), backup.resolve("group.key"));
        return GroupFolder.open(backup);
    }

    private static SeatKey key(Path file) throws Exception {
        return HostedStore.readKey(file, MailPolicy.PURPOSE);
    }

    private static View hostsInANewToken(Path folder) throws Exception {
        return Token.parse(Files.readString(GroupFolder.open(folder).issue("ada", 1 << 20)))
                .view();
    }
}
