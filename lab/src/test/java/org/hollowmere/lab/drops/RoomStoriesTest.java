package org.hollowmere.lab.drops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.hollowmere.core.crypto.Seed;
import org.hollowmere.lab.machine.SimDisk;
import org.hollowmere.mail.Placement;
import org.hollowmere.mail.drop.DropSecrets;
import org.hollowmere.mail.hosts.HostedMail;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.store.wire.Suite;
import org.hollowmere.testing.Seeds;
import org.hollowmere.upgrade.mail.MailConverter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Whatever takes a mailbox's room at its hosts gives it back, without the mail that it keeps out. */
@Tag("slow")
@SuppressWarnings("NullAway.Init") // Each story begins by setting them.
class RoomStoriesTest {
    private World world;
    private MailModel model;
    private Seed keys;
    private Token token;

    @Test
    void aFailedMessageThatOneHostHadIsShownToTheReaderThatStays() throws Exception {
        tell(() -> {
            MailRouter router = opened(new Placement.Hosts(token));
            router.readOn();
            world.hosts.subList(1, 3).forEach(it -> it.machine.setPaused(true));
            MailModel.Copy copy = send(streamTo(router), "failed");
            world.sleep(70);
            world.hosts.forEach(it -> it.machine.setPaused(false));
            world.sleep(120);

            assertThat(copy.storedUntil).isZero();
            assertThat(router.connection().shown).map(it -> it.copy().text).containsExactly("failed");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRecordsOfAcknowledgedMailGoWithoutAnyMoreMail(boolean restarts) throws Exception {
        tell(() -> {
            MailRouter router = opened(new Placement.Hosts(token));
            long idle = readFifty(router);
            if (restarts) router.kill();

            world.skipDays(40);
            if (restarts) router.restart();
            world.sleep(300);

            assertThat(world.hosts.getFirst().records()).isLessThan(idle + 20);
        });
    }

    @Test
    void andWhenTheMailboxIsDeleted() throws Exception {
        tell(() -> {
            MailRouter router = opened(new Placement.Hosts(token));
            long idle = readFifty(router);
            router.kill();
            world.skipDays(40);
            router.restart();
            world.sleep(10);

            router.delete(null);
            world.await("the deletion", router::isIdle);
            world.sleep(20);

            assertThat(world.hosts.getFirst().records()).isLessThan(idle + 20);
        });
    }

    @Test
    void aDropThatFullHostsHaveRefusedOpensOnceTheyHaveRoom() throws Exception {
        tell(() -> {
            world.hosts.forEach(it -> it.machine.disk().setFreeSpace(0));
            MailRouter router = opened(new Placement.Hosts(token));
            router.leave();
            world.sleep(100);
            world.hosts.forEach(it -> it.machine.disk().setFreeSpace(SimDisk.PLENTY));
            world.sleep(60);

            assertThat(outcomeAtTheDrop()).isEqualTo("stored");
        });
    }

    @Test
    void andIsCalledFullAndNotDeletedWhileTheyHaveTheirReserve() throws Exception {
        tell(() -> {
            world.hosts.forEach(it -> it.machine.disk().setFreeSpace(6 << 20));
            world.sleep(10);
            opened(new Placement.Hosts(token));

            assertThat(outcomeAtTheDrop()).containsIgnoringCase("peer_full");
        });
    }

    @Test
    void hostsThatAllowNoListingAreNotTakenForARevocation() throws Exception {
        tell(() -> {
            world.hosts.forEach(it -> it.allowsListing = false);
            var hosts = new HostedMail(world.client().network(), () -> {}, keys, token, new MailConverter(), _ -> {});

            assertThatThrownBy(() -> hosts.list(false, _ -> {}))
                    .hasMessageContaining("upgrade")
                    .hasMessageNotContaining("revoked");
        });
    }

    @Test
    void aReaderWhoOnlyWaitsIsToldThatTheGroupIsClosed() throws Exception {
        tell(() -> {
            MailRouter router = opened(new Placement.Hosts(token));
            router.readOn();
            world.sleep(200);
            world.hosts.subList(1, 3).forEach(it -> it.machine.kill());
            world.sleep(600);
            assertThat(router.warnings()).anyMatch(it -> it.contains("refusing mail"));

            world.hosts.forEach(World.Host::start);
            world.awaitAllServing();
            world.sleep(60);

            assertThat(router.warnings()).noneMatch(it -> it.contains("refusing mail"));
        });
    }

    /** Real hosts took 80 s each. */
    @Test
    void anIdleMailboxLearnsOfHostsThatAreReplacedOneAfterAnother() throws Exception {
        tell(() -> {
            MailRouter router = opened(new Placement.Hosts(token));
            router.leave();
            world.sleep(300);
            for (int seat = 0; seat < 3; seat++) {
                world.replace(seat);
                world.awaitAllServing();
                world.sleep(40);
            }

            MailModel.Copy copy = send(streamTo(router), "after them");
            world.sleep(60);

            assertThat(copy.storedUntil).isPositive();
        });
    }

    @Test
    void andSaysWithoutAReaderThatItsGroupIsClosed() throws Exception {
        tell(() -> {
            MailRouter router = opened(new Placement.Hosts(token));
            router.leave();
            world.sleep(300);
            world.hosts.subList(1, 3).forEach(it -> it.machine.kill());
            world.sleep(100);

            assertThat(router.warnings()).anyMatch(it -> it.contains("refusing mail"));
        });
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/idle-mailbox-never-learns-its-new-hosts.md",
            withExceptions = AssertionError.class)
    void anIdleMailboxFindsItsHostsAfterThreeReplacementsInAFewMinutes() throws Exception {
        tell(() -> {
            MailRouter router = opened(new Placement.Hosts(token));
            router.leave();
            world.sleep(300);
            for (int seat = 0; seat < 3; seat++) {
                world.replace(seat);
                world.awaitAllServing();
            }

            MailModel.Copy copy = send(streamTo(router), "after them");
            world.sleep(60);

            assertThat(copy.storedUntil).isPositive();
        });
    }

    @Test
    void theUploadOfAMoveThatIsNeverRepeatedGoes() throws Exception {
        tell(() -> {
            MailRouter router = opened(Placement.ONE_COPY);
            for (int i = 0; i < 4; i++)
                streamTo(router).send(model.onSent("m" + i, new MailModel.Mail("", world.now())), 200_000);
            world.sleep(10);
            router.open(new Placement.Hosts(token));
            world.await("the upload", () -> world.hosts.getFirst().status().bytes() > 200_000);
            router.restart();

            world.skipDays(40);

            assertThat(router.hasFile()).isTrue();
            assertThat(world.hosts.getFirst().status().bytes()).isLessThan(200_000);
        });
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/one-unread-message-holds-all-floors.md",
            withExceptions = AssertionError.class)
    void theRecordsOfAcknowledgedMailGoBehindOneUnreadMessageToo() throws Exception {
        tell(() -> {
            MailRouter router = opened(new Placement.Hosts(token));
            long idle = world.hosts.getFirst().records();
            for (int i = 0; i < 50; i++) send(streamTo(router), "m" + i);
            router.readOn().shown.stream().skip(1).forEach(router::ack);
            world.sleep(30);

            world.skipDays(40);
            world.sleep(300);

            assertThat(world.hosts.getFirst().records()).isLessThan(idle + 20);
        });
    }

    /** Returns how many records a host had before. */
    private long readFifty(MailRouter router) throws Exception {
        long idle = world.hosts.getFirst().records();
        for (int i = 0; i < 50; i++) send(streamTo(router), "m" + i);
        router.readOn().shown.forEach(router::ack);
        world.sleep(30);
        assertThat(world.hosts.getFirst().records()).isGreaterThan(idle + 50);
        return idle;
    }

    private String outcomeAtTheDrop() throws Exception {
        var sender = new Sender(world);
        Sender.Sent sent = sender.send(
                "s", new DropSecrets(keys, token.group()).address(token.view().hosts()), 0, "");
        sender.awaitOutcomes();
        return sent.outcome;
    }

    private void tell(World.Work story) throws Exception {
        World.run(Seeds.of(1), made -> {
            world = made;
            model = new MailModel(world::now);
            keys = Seed.generate(world.random);
            token = world.token(1 << 20);
            story.run();
        });
    }

    private MailRouter opened(Placement where) throws Exception {
        var router = new MailRouter(world, model, keys);
        router.open(where);
        world.await("the mailbox", router::hasReader);
        return router;
    }

    private MailRouter.Inflow streamTo(MailRouter router) {
        return router.new Inflow(keys.address(Suite.crypto()), false);
    }

    private MailModel.Copy send(MailRouter.Inflow stream, String text) {
        MailModel.Copy copy = model.onSent(text, new MailModel.Mail("", world.now()));
        stream.send(copy, 30);
        return copy;
    }
}
