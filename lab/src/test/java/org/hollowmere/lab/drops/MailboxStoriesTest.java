package org.hollowmere.lab.drops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.router.Sleep;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.lab.faults.LyingHost;
import org.hollowmere.lab.machine.SimDisk;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.lab.machine.SimProcess;
import org.hollowmere.mail.Placement;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.box.StoredMessage;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.mail.drop.DropFormat;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.Series;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.mail.file.Scratch;
import org.hollowmere.mail.hosts.HostedMail;
import org.hollowmere.mail.hosts.Revocation;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.node.Deadline;
import org.hollowmere.store.client.Operator;
import org.hollowmere.store.group.Warrant;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.wire.Suite;
import org.hollowmere.testing.Seeds;
import org.hollowmere.upgrade.mail.MailConverter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fixed stories of a mailbox with hosts, in virtual time. The {@link MailModel} judges them too. */
@Tag("slow")
@SuppressWarnings("NullAway.Init") // Each story begins by setting them.
class MailboxStoriesTest {
    private World world;
    private MailModel model;
    private Seed keys;
    private Token token;

    @Test
    void aHostThatWithholdsAParcelCannotHaveAReaderGoPastIt() throws Exception {
        tell(() -> {
            World.Host liar = liar();
            MailRouter writer = opened();
            MailRouter.Inflow stream = streamTo(writer);
            Runnable rejoin = world.cut(world.hosts.get(1).machine, it -> it != writer.machine);
            Runnable mend = world.cut(world.hosts.get(2).machine, it -> it == writer.machine);
            store(stream, "withheld", "");
            world.sleep(70);
            mend.run();
            store(stream, "behind it", "");
            writer.machine.kill();
            liar.lies = List.of();
            MailRouter reader = opened();
            List<MailModel.Showing> shown = List.copyOf(reader.readAll(token).shown);
            rejoin.run();
            world.sleep(300);

            MailRouter later = opened();
            shown.forEach(later::ack);
            world.sleep(30);

            assertThat(texts(later.readAll(token))).containsExactly("withheld", "behind it");
        });
    }

    @Test
    void norByWithholdingThatACopyIsDetachedHaveAnOldAckNameIt() throws Exception {
        tellOfAWithheldDetaching(false);
    }

    @Test
    void evenIfAnotherRouterPinsThatCopyMeanwhile() throws Exception {
        tellOfAWithheldDetaching(true);
    }

    private void tellOfAWithheldDetaching(boolean isPinnedElsewhere) throws Exception {
        tell(() -> {
            World.Host liar = liar();
            liar.lies = List.of();
            var sender = new Sender(world);
            DropAddress drop = new Owner(world, keys, token, false).goAway();
            MailModel.Copy original = model.onSent("s/0", new MailModel.Mail("key", world.now()));
            if (!isPinnedElsewhere) storeByDrop(sender, drop, original);
            MailRouter first = opened();
            liar.lies = List.of(LyingHost.Lie.FALSE_RECEIPT);
            Runnable rejoin = world.cut(world.hosts.get(1).machine, it -> it != first.machine && it != sender.machine);
            Runnable mend = world.cut(world.hosts.get(2).machine, it -> it == first.machine);
            var _ = world.cut(world.hosts.get(2).machine, it -> it == sender.machine);
            // Another router picks the resend only if the original is withheld from it too.
            if (isPinnedElsewhere) storeByDrop(sender, drop, original);
            first.grant(1);
            world.sleep(120);
            mend.run();
            world.sleep(30);
            MailRouter.Inflow stream = first.new Inflow(sender.keys.address(Suite.crypto()), false);
            stream.send(model.onSent("again", original.mail), 20);
            store(stream, "behind it", "");
            world.sleep(30);
            var _ = world.cut(world.hosts.get(2).machine, it -> it == first.machine);
            first.grant(1);
            world.sleep(60);
            List<MailModel.Showing> shown = first.connection().shown;
            assertThat(texts(first.connection())).containsExactlyInAnyOrder("s/0", "behind it");
            first.machine.kill();
            liar.lies = List.of();
            if (isPinnedElsewhere) assertThat(texts(opened().readAll(token))).contains("again");

            MailRouter second = opened();
            shown.stream().filter(it -> it.copy() != original).forEach(second::ack);
            world.sleep(60);
            rejoin.run();
            world.sleep(300);

            assertThat(texts(opened().readAll(token))).containsAnyOf("s/0", isPinnedElsewhere ? "again" : "s/0");
        });
    }

    @Test
    void mailOfTwoRunsKeepsItsOrderWhenTheNetworksTimeGoesBack() throws Exception {
        tell(() -> {
            MailRouter router = opened();
            router.machine.kill();
            var _ = model.onSent("first", new MailModel.Mail("", world.now()));
            var first = new MailStore.Arrival(
                    new StoredMessage(StreamLabels.of(1), 0, keys.address(Suite.crypto()), Bytes.ascii("first")),
                    new byte[0],
                    new Deadline(Long.MAX_VALUE / 2, world.now() + 45_000, world::now));
            try (var run = new MailStore(
                    new HostedMail(world.client().network(), () -> {}, keys, token, new MailConverter(), _ -> {}),
                    Scratch::new)) {
                assertThat(run.store(List.of(first), world.now() + 3_600_000, _ -> {}))
                        .containsExactly(MailStore.Verdict.SAFE);
            }

            router.restart();
            world.sleep(0.01);
            store(streamTo(router), "second", "");

            assertThat(texts(opened().readAll(token))).containsExactly("first", "second");
        });
    }

    @Test
    void aFailedMessageThatOneHostHadInTimeIsShownOnceThatHostIsHeardAndNeverAfterItsAck() throws Exception {
        tell(() -> {
            MailRouter writer = opened();
            var third = world.hosts.get(2).machine;
            Runnable rejoin = world.cut(third, it -> it != writer.machine);
            var _ = world.cut(writer.machine, it -> it != third);
            send(streamTo(writer), "failed", "", 20);
            world.sleep(5);
            writer.machine.kill();
            setFreeSpaceOfTwo(0);
            world.sleep(70);
            assertThat(opened().readAll(token).shown).isEmpty();

            setFreeSpaceOfTwo(SimDisk.PLENTY);
            world.sleep(60);
            rejoin.run();
            world.sleep(300);

            assertThatOnlyTheseAreLeft("failed");
        });
    }

    @Test
    void theStartOfAnOldRouterLeavesTheDropUnderTheNewToken() throws Exception {
        tell(() -> {
            DropAddress drop = new Owner(world, keys, token, false).goAway();
            MailRouter old = opened();
            token = world.token("another", 64 << 20);
            opened().leave();
            old.restart();
            world.sleep(60);

            Revocation.publish(world.root, "tenant", world.client(), Duration.ofSeconds(30));

            assertThat(new Sender(world).sendAndWait("s", drop)).isEqualTo("stored");
        });
    }

    @Test
    void aReaderBehindARefusedDeletionIsShownAll() throws Exception {
        tell(() -> {
            MailRouter router = opened();
            MailRouter.Inflow stream = streamTo(router);
            for (String text : List.of("read", "unread")) store(stream, text, "");
            router.ack(router.readAll(token).shown.getFirst());

            router.delete(Placement.AS_BEFORE);
            world.await("the open", router::isIdle);
            store(stream, "next", "");
            router.grant(100);
            world.sleep(30);

            assertThat(texts(router.connection())).containsExactly("unread", "next");
        });
    }

    @Test
    void aDeletionFindsWhatAnUnnoticedRouterHasStored() throws Exception {
        tell(() -> {
            MailRouter laptop = opened();
            assertThat(laptop.readAll(token).shown).isEmpty();
            world.sleep(90);
            store(streamTo(opened()), "unread", "");

            laptop.delete(null);
            world.await("the refusal", laptop::isIdle);
            laptop.open(Placement.AS_BEFORE);
            world.await("the open", laptop::isIdle);

            assertThat(laptop.hasReader()).isTrue();
        });
    }

    @Test
    void andWhatALiarHidesIfTheHostThatHasItIsOnlySlow() throws Exception {
        tell(() -> {
            MailRouter laptop = opened();
            assertThat(laptop.readAll(token).shown).isEmpty();
            laptop.leave();
            world.sleep(90);
            model.excuse(MailModel.Excuse.LIAR);
            world.hosts.getFirst().denial = new DenyingHost.Denial(4, 0, true);
            SimMachine slow = world.hosts.get(1).machine;
            MailRouter writer = opened();
            world.cut(world.hosts.get(2).machine, it -> it != laptop.machine);
            store(streamTo(writer), "unread", "");

            slow.setPaused(true);
            laptop.delete(null);
            world.sleep(6);
            slow.setPaused(false);
            world.await("an answer", laptop::isIdle);

            assertThat(model.history()).contains("deleted 0 REFUSED");
        });
    }

    @Test
    void soDoesAReaderThatStaysAtARouterWhichDoesNotPublish() throws Exception {
        tell(() -> {
            MailRouter laptop = opened(new Placement.Publishing(new Placement.Hosts(token), false));
            laptop.grant(100);
            world.sleep(400);

            store(streamTo(opened()), "unread", "");
            world.sleep(320);

            assertThat(texts(laptop.connection())).containsExactly("unread");
        });
    }

    @Test
    void alsoIfThatMailIsOldAndHasMoved() throws Exception {
        tell(() -> {
            MailRouter mover = withOneCopy();
            store(streamTo(mover), "old", "");
            world.skipDays(1);
            MailRouter laptop = opened(new Placement.Publishing(new Placement.Hosts(token), false));
            laptop.grant(100);
            world.sleep(400);

            mover.open(new Placement.Hosts(token));
            world.sleep(400);

            assertThat(texts(laptop.connection())).containsExactly("old");
        });
    }

    @Test
    void andEachCallOfOneThatSleeps() throws Exception {
        tell(() -> {
            MailRouter server = opened();
            var listeners = new ArrayList<Sleep.Listener>();
            world.sleepOfNewRouters = new Sleep() {
                @Override
                public boolean isEnabled() {
                    return true;
                }

                @Override
                public Runnable listen(Listener listener) {
                    listeners.add(listener);
                    return () -> {};
                }
            };
            MailModel.Connection phone = opened().readAll(token);
            for (int call = 0; call < 3; call++, world.sleep(100)) listeners.forEach(Sleep.Listener::onOnline);
            store(streamTo(server), "unread", "");

            listeners.forEach(Sleep.Listener::onOnline);
            world.sleep(15);

            assertThat(texts(phone)).containsExactly("unread");
        });
    }

    @Test
    void aResendOfWhatTheHostsHaveLostIsStored() throws Exception {
        tell(() -> {
            MailRouter router = opened();
            assertThat(router.readAll(token).shown).isEmpty();
            world.hosts.get(2).machine.kill();
            store(streamTo(router), "lost", "key");
            loseTwoDisks();

            store(streamTo(router), "sent again", "key");

            assertThat(texts(router.readAll(token))).containsExactly("sent again");
        });
    }

    @Test
    void aDropsStreamGoesOnAfterALetterIsLostThatItsSuccessorHadNotWaitedFor() throws Exception {
        tell(() -> {
            var owner = new Owner(world, token);
            DropAddress drop = owner.goAway();
            var sender = new Sender(world);
            sender.sendAndWait("s", drop);
            Runnable rejoin = world.cut(world.hosts.get(2).machine, it -> it != sender.machine);
            world.hosts.get(2).machine.disk().setFreeSpace((12L << 20) + 500_000);
            world.sleep(10);
            sender.send("s", drop, 1_000_000, "");
            assertThat(sender.sendAndWait("s", drop)).isEqualTo("stored");
            world.hosts.get(2).machine.kill();
            world.hosts.get(2).machine.disk().setFreeSpace(SimDisk.PLENTY);
            rejoin.run();
            loseTwoDisks();
            world.sleep(100);

            assertThat(sender.sendAndWait("s", drop)).isEqualTo("stored");

            owner = owner.onAnotherMachine();
            assertThat(owner.readAll()).containsExactly("s/0", "s/2", "s/3");
            assertThat(owner.read.get(1).posting().followsGap()).isTrue();
        });
    }

    @Test
    void andKeepsItsOrderIfSeveralAreLost() throws Exception {
        tell(() -> {
            var owner = new Owner(world, token);
            DropAddress drop = owner.goAway();
            var sender = new Sender(world);
            sender.sendAndWait("s", drop);
            SimDisk small = world.hosts.get(2).machine.disk();
            Runnable rejoin = world.cut(world.hosts.get(2).machine, it -> it != sender.machine);
            small.setFreeSpace((12L << 20) + 500_000);
            world.sleep(10);
            for (int file = 0; file < 3; file++) {
                sender.send("s", drop, 1_000_000, "");
                if (file == 1) sender.awaitOutcomes();
                assertThat(sender.sendAndWait("s", drop)).isEqualTo("stored");
            }
            world.hosts.get(2).machine.kill();
            small.setFreeSpace(SimDisk.PLENTY);
            rejoin.run();
            loseTwoDisks();
            world.sleep(100);

            sender.sendAndWait("s", drop);

            assertThat(owner.onAnotherMachine().readAll()).containsExactly("s/0", "s/2", "s/4", "s/6", "s/7");
        });
    }

    @Test
    void aResendOfWhatTheHostsStillHaveNeedsNoRoom() throws Exception {
        tell(() -> {
            MailRouter router = opened();
            assertThat(router.readAll(token).shown).isEmpty();
            store(streamTo(router), "first", "key");
            setFreeSpaceOfTwo(11L << 20);

            store(streamTo(router), "again", "key");

            assertThat(texts(router.readAll(token))).containsExactly("first");
        });
    }

    @Test
    void butNothingIsStoredBehindItSinceThatCouldOvertakeTheOriginal() throws Exception {
        tell(() -> {
            MailRouter router = opened();
            assertThat(router.readAll(token).shown).isEmpty();
            store(streamTo(router), "first", "key");
            setFreeSpaceOfTwo(11L << 20);
            MailRouter.Inflow stream = streamTo(router);
            store(stream, "again", "key");
            setFreeSpaceOfTwo(SimDisk.PLENTY);

            var _ = send(stream, "next", "", 20);

            world.await("the refusal", () -> !stream.isOpen());
            assertThat(texts(router.readAll(token))).containsExactly("first");
        });
    }

    @Test
    void norAfterARestart() throws Exception {
        tell(() -> {
            MailRouter router = opened();
            MailRouter.Inflow stream = streamTo(router);
            for (String text : List.of("first", "second")) store(stream, text, text);
            router.restart();
            assertThat(router.readAll(token).shown).hasSize(2);
            setFreeSpaceOfTwo(11L << 20);

            store(streamTo(router), "again", "first");

            assertThat(texts(router.readAll(token))).containsExactly("first", "second");
        });
    }

    @Test
    void anOldAckThatFailsHidesNothing() throws Exception {
        tell(() -> {
            MailRouter first = opened();
            store(streamTo(first), "unread", "key");
            MailModel.Showing shown = first.readAll(token).shown.getFirst();
            MailRouter second = opened();
            setFreeSpaceOfTwo(0);
            world.hosts.getLast().machine.kill();
            second.ack(shown);
            world.sleep(60);
            setFreeSpaceOfTwo(SimDisk.PLENTY);

            second.grant(100);
            world.sleep(60);

            assertThat(texts(second.connection())).containsExactly("unread");
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 55})
    void anOldAckThatWaitsDoesNotComeToMeanANewStreamWithItsLabel(int secondsToTheQuestion) throws Exception {
        tell(() -> {
            MailRouter second = opened();
            MailRouter first = opened();
            store(answerAt(first), "old answer", "");
            MailModel.Showing old = first.readAll(token).shown.getFirst();
            first.ack(old);
            world.sleep(120);

            Runnable resume = second.delayNextJob();
            second.ack(old);
            world.sleep(secondsToTheQuestion + 0.1);
            store(answerAt(second), "new answer", "");
            second.grant(100);
            world.sleep(5);
            resume.run();
            world.sleep(30);

            assertThat(texts(second.connection())).endsWith("new answer");
            assertThat(texts(opened().readAll(token))).containsExactly("new answer");
        });
    }

    /** The connection remembered that ack by its label, and took the new answer for acknowledged. */
    @Test
    void norDoesOneThatIsDoneHideAnAnswerThatATwinHasPicked() throws Exception {
        tell(() -> {
            MailRouter first = opened();
            store(answerAt(first), "old answer", "");
            MailModel.Showing old = first.readAll(token).shown.getFirst();
            first.ack(old);
            world.sleep(30);
            MailRouter second = opened();
            second.ack(old);
            world.sleep(30);
            store(answerAt(second), "new answer", "key");
            assertThat(texts(first.readAll(token))).containsExactly("new answer");

            assertThat(texts(second.readOn())).containsExactly("new answer");
        });
    }

    /** The record of the label's use was dated as its letter, so a floor erased it within days of the showing. */
    @Test
    void norDoesOneOfAnAnswerThatHadWaitedForWeeks() throws Exception {
        tell(() -> {
            MailRouter first = opened();
            store(answerAt(first), "old answer", "");
            first.leave();
            world.skipDays(40);
            MailModel.Showing old = first.readAll(token).shown.getFirst();
            first.ack(old);
            world.sleep(30);
            first.machine.kill();
            new MailStore(
                            new HostedMail(
                                    world.client().network(), () -> {}, keys, token, new MailConverter(), _ -> {}),
                            Scratch::new)
                    .raiseFloor(world.now());
            store(answerAt(opened()), "new answer", "");

            opened().ack(old);
            world.sleep(30);

            assertThat(texts(opened().readAll(token))).containsExactly("new answer");
        });
    }

    @Test
    void anAckOfAMessageThatItsWriterTookBackCoversThoseBeforeIt() throws Exception {
        tell(() -> {
            MailRouter writer = opened();
            MailRouter.Inflow stream = streamTo(writer);
            store(stream, "stored", "");
            Runnable mend = world.network.partition((_, to) -> to == writer.machine);
            send(stream, "taken back", "", 20);
            world.sleep(2);
            MailModel.Connection reader = opened().readAll(token);
            assertThat(texts(reader)).containsExactly("stored", "taken back");
            mend.run();
            world.sleep(120);

            writer.ack(reader.shown.getLast());
            world.sleep(30);

            assertThat(opened().readAll(token).shown).isEmpty();
        });
    }

    @Test
    void aHostThatHasMissedAnAckCannotUndoItWhileTheDisksAreFull() throws Exception {
        tell(() -> {
            MailRouter router = opened();
            store(streamTo(router), "read", "");
            MailModel.Showing shown = router.readAll(token).shown.getFirst();
            world.hosts.getFirst().machine.disk().setFreeSpace(0);
            router.ack(shown);
            world.sleep(30);

            setFreeSpaceOfTwo(0);
            world.hosts.getLast().machine.kill();

            assertThat(opened().readAll(token).shown).isEmpty();
        });
    }

    @Test
    void aDeletionErasesAParcelWhoseMessagesWereAcknowledgedAtTwoRouters() throws Exception {
        tell(() -> {
            MailRouter first = opened();
            MailRouter second = opened();
            var tip = new MailModel.Mail("key", world.now());
            streamTo(second).send(model.onSent("tip", tip), 20);
            MailModel.Showing original = second.readAll(token).shown.getFirst();
            MailRouter.Inflow stream = streamTo(first);
            store(stream, "hello", "");
            stream.send(model.onSent("resend", tip), 20);
            store(stream, "secret", "");
            assertThat(texts(first.readAll(token))).containsExactly("tip", "hello", "secret");
            second.ack(first.connection().shown.getLast());
            world.sleep(30);
            first.ack(original);
            world.sleep(30);

            first.delete(null);
            world.await("the deletion", first::isIdle);

            var hosts = new HostedMail(world.client().network(), () -> {}, keys, token, new MailConverter(), _ -> {});
            for (Section section : List.of(Section.PARCELS, Section.PICKS, Section.DONE))
                assertThat(hosts.records().list(section, Position.START).items())
                        .isEmpty();
        });
    }

    @Test
    void aSweepKeepsTheRecordsThatAnUnnoticedRoutersMailNeeds() throws Exception {
        tell(() -> {
            MailRouter sweeper = opened();
            store(streamTo(sweeper), "hello", "");
            MailModel.Showing hello = sweeper.readAll(token).shown.getFirst();
            sweeper.leave();
            var sender = new Sender(world);
            MailModel.Copy original = model.onSent("s/0", new MailModel.Mail("key", world.now()));
            storeByDrop(sender, new Owner(world, keys, token, false).goAway(), original);
            MailRouter twin = opened();
            MailModel.Connection reader = twin.readAll(token);
            MailRouter.Inflow stream = twin.new Inflow(sender.keys.address(Suite.crypto()), false);
            stream.send(model.onSent("resend", original.mail), 20);
            store(stream, "behind it", "");
            world.sleep(30);
            twin.ack(reader.shown.getLast());
            world.sleep(30);
            twin.machine.kill();
            world.skipDays(33);

            sweeper.open(Placement.AS_BEFORE);
            world.await("the open", sweeper::hasReader);
            sweeper.ack(hello);
            world.sleep(60);

            assertThat(texts(opened().readAll(token))).containsExactly("resend");
        });
    }

    /** It dated what it had learned by its own clock, and so soon took that for old, and forgot it. */
    @Test
    void aRouterWhoseOwnClockWasWeeksBehindKeepsWhatItHasLearned() throws Exception {
        tell(() -> {
            MailRouter router = opened();
            store(streamTo(router), "tip", "key");
            store(streamTo(router), "unread", "");
            router.ack(router.readAll(token).shown.getFirst());
            for (int daysBehind : List.of(45, 0)) {
                world.sleep(30);
                router.machine.setWallClockError(Duration.ofDays(-daysBehind));
                world.skipDays(1);
                store(streamTo(router), "m" + daysBehind, "");
                router.ack(router.readAll(token).shown.getLast());
            }
            world.sleep(30);

            store(streamTo(router), "resend", "key");

            assertThat(texts(router.readAll(token))).containsExactly("unread");
        });
    }

    @Test
    void aRouterThatRunsAlreadyLoadsTheKeysThatAMoveBrings() throws Exception {
        tell(() -> {
            MailRouter mover = withOneCopy();
            store(streamTo(mover), "tip", "key");
            mover.grant(1);
            world.sleep(1);
            mover.ack(mover.connection().shown.getFirst());
            world.sleep(1);
            world.skipDays(1);
            MailRouter other = opened();
            store(streamTo(other), "other", "another key");
            other.ack(other.readAll(token).shown.getFirst());
            assertThat(other.readAll(token).shown).isEmpty();
            assertThat(mover.readAll(token).shown).isEmpty();

            other.leave();
            store(streamTo(other), "resend", "key");

            assertThat(other.readAll(token).shown).isEmpty();
        });
    }

    @Test
    void aReaderThatIsBehindIsNotShownTheResendOfWhatAnotherHasAcknowledged() throws Exception {
        tell(() -> {
            MailRouter first = opened();
            for (int i = 0; i < 3; i++, world.sleep(5)) send(streamTo(first), "long" + i, "k" + i, 400_000);
            store(streamTo(first), "tip", "key");
            MailModel.Showing tip = first.readAll(token).shown.getLast();
            MailRouter behind = opened();
            behind.grant(1);
            world.sleep(120);
            first.ack(tip);
            world.sleep(20);

            store(streamTo(behind), "resend", "key");
            behind.grant(100);
            world.sleep(60);

            assertThat(texts(behind.connection())).containsExactly("long0", "long1", "long2");
        });
    }

    @Test
    void anAnswerThatWasFetchedIsNotShownAfterAnAckThatFoundItErased() throws Exception {
        tell(() -> {
            MailRouter first = opened();
            store(streamTo(first), "before", "");
            store(answerAt(first), "answer", "");
            MailModel.Showing answer = first.readAll(token).shown.getLast();
            MailRouter second = opened();
            second.grant(1);
            world.sleep(30);

            for (MailRouter router : List.of(first, second)) {
                router.ack(answer);
                world.sleep(30);
            }
            second.grant(100);
            world.sleep(30);

            assertThat(texts(second.connection())).containsExactly("before");
        });
    }

    @Test
    void anAnswerThatAnotherRouterStoresHasOneLabelOnEveryConnection() throws Exception {
        tell(() -> {
            MailRouter second = opened();
            MailModel.Connection early = second.readAll(token);
            store(answerAt(opened()), "answer", "");
            second.noticeTwin();
            world.sleep(30);

            assertThat(second.readAll(token).shown.getFirst().stream()).isEqualTo(early.shown.getFirst().stream());
        });
    }

    @Test
    void aStreamWhoseStartIsBelowTheFloorIsShownWhileAHostIsDown() throws Exception {
        tell(() -> {
            MailRouter router = opened();
            MailRouter.Inflow stream = streamTo(router);
            store(stream, "first", "");
            router.ack(router.readAll(token).shown.getFirst());
            world.sleep(10);
            world.skipDays(1);
            store(stream, "second", "");
            world.skipDays(3);
            store(streamTo(router), "other", "");
            router.ack(router.readAll(token).shown.getLast());
            world.sleep(300);

            world.hosts.getFirst().machine.kill();

            assertThat(texts(opened().readAll(token))).containsExactly("second");
        });
    }

    @Test
    void anOpenBehindADeletionFindsItDone() throws Exception {
        tell(() -> {
            MailRouter router = opened();

            router.delete(Placement.ONE_COPY);
            world.await("the open", router::isIdle);

            assertThat(router.hasReader()).isTrue();
            assertThat(router.hasFile()).isTrue();
        });
    }

    @Test
    void orIsToldInTimeThatTheHostsAreDown() throws Exception {
        tell(() -> {
            MailRouter router = opened();
            world.hosts.subList(0, 2).forEach(it -> it.machine.kill());

            router.delete(Placement.AS_BEFORE);

            assertThat(world.await("the refusal", router::isIdle))
                    .as("virtual milliseconds")
                    .isLessThan(42_000);
        });
    }

    @Test
    void copiesFromALargerHostLeaveRoomForPins() throws Exception {
        tell(() -> {
            DropAddress drop = new Owner(world, token).goAway();
            setFreeSpaceOfTwo(11L << 20);

            new Sender(world).sendAndWait("s", drop, 700_000, "");
            world.sleep(300);

            assertThat(world.hosts.getLast().lettersIn(drop, DropFormat.PAID)).isOne();
            assertThat(world.hosts.getFirst().lettersIn(drop, DropFormat.PAID)).isZero();
        });
    }

    @Test
    void soIsOneThatTwoFullHostsHaveRefused() throws Exception {
        tell(() -> {
            MailRouter router = opened();
            var third = world.hosts.get(2).machine;
            setFreeSpaceOfTwo(11L << 20);
            Runnable mend = world.network.partition((from, _) -> from == third);
            MailModel.Copy refused = send(streamTo(router), "refused", "", 20);
            world.sleep(70);
            assertThat(refused.storedUntil).isZero();
            assertThat(router.readAll(token).shown).isEmpty();

            mend.run();
            setFreeSpaceOfTwo(SimDisk.PLENTY);
            world.sleep(300);

            store(streamTo(router), "later", "");
            assertThatOnlyTheseAreLeft("refused", "later");
        });
    }

    @Test
    void aFloodAtFullHostsLeavesFewVoidsWhileOneIsDown() throws Exception {
        tell(() -> {
            MailRouter router = opened();
            world.hosts.get(2).machine.kill();
            setFreeSpaceOfTwo(11L << 20);
            long before = world.hosts.getFirst().records();

            for (int i = 0; i < 30; i++, world.sleep(15)) send(streamTo(router), "m" + i, "", 2000 - i);

            assertThat(world.hosts.getFirst().records() - before).isLessThan(3);
        });
    }

    @Test
    void hostsWithNoRoomForMailCanBeEmptied() throws Exception {
        tell(() -> {
            MailRouter router = opened();
            MailRouter.Inflow stream = streamTo(router);
            for (int i = 0; i < 3; i++) send(stream, "m" + i, "key" + i, 20);
            store(stream, "m3", "key3");
            world.hosts.forEach(it -> it.machine.disk().setFreeSpace((8L << 20) + 500_000));
            world.sleep(10);

            List<MailModel.Showing> shown = router.readAll(token).shown;
            assertThat(shown).hasSize(4);
            for (int i = 0; i < 4; i++, world.sleep(20)) router.ack(shown.get(i));

            assertThat(opened().readAll(token).shown).isEmpty();
        });
    }

    /** The other router is paused in each of its round trips in turn. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
    void aFloorThatIsHeldUpForAWholeMoveErasesNoneOfIt(int rounds) throws Exception {
        tell(() -> {
            MailRouter mover = withOneCopy();
            store(streamTo(mover), "old", "");
            world.skipDays(3);
            Runnable resume = compactionPausedAfter(rounds);

            assertThat(texts(mover.readAll(token))).containsExactly("old");
            resume.run();
            world.sleep(120);

            assertThat(texts(opened().readAll(token))).containsExactly("old");
        });
    }

    @Test
    void aFloorThatRisesDuringAMoveErasesNoneOfItAndLeavesNoSecondCopy() throws Exception {
        tell(() -> {
            MailRouter mover = withOneCopy();
            send(streamTo(mover), "old", "", 50_000);
            world.sleep(1);
            world.skipDays(3);
            Runnable resume = compactionPausedAfter(1);
            world.observer = (_, request) -> {
                if (request.length < 50_000) return;
                world.observer = (_, _) -> {};
                resume.run();
            };
            mover.open(new Placement.Hosts(token));
            world.await("the move", mover::isIdle);

            assertThat(texts(mover.readAll(token))).containsExactly("old");
        });
    }

    @Test
    void anEmptyMailboxDoesNotMoveToARevokedToken() throws Exception {
        tell(() -> {
            MailRouter router = withOneCopy();
            Revocation.publish(world.root, "tenant", world.client(), Duration.ofSeconds(30));

            router.open(new Placement.Hosts(token));
            world.await("the refusal", router::isIdle);

            assertThat(router.hasReader()).isFalse();
            assertThat(router.hasFile()).isTrue();
        });
    }

    @Test
    void whatHostsCouldNotGiveBackIsNotShownAfterItsAckInTheFile() throws Exception {
        tell(() -> {
            MailRouter router = emptiedAfterHalfAMove();

            router.open(new Placement.Hosts(token));
            world.await("the open", router::isIdle);
            router.grant(100);
            world.sleep(60);
            world.hosts.forEach(it -> it.machine.disk().setFreeSpace(SimDisk.PLENTY));
            world.sleep(60);

            assertThat(router.readAll(token).shown).isEmpty();
        });
    }

    @Test
    void norAtAnotherRouter() throws Exception {
        tell(() -> {
            emptiedAfterHalfAMove().machine.kill();
            world.hosts.forEach(it -> it.machine.disk().setFreeSpace(SimDisk.PLENTY));
            world.sleep(60);

            assertThat(opened().readAll(token).shown).isEmpty();
        });
    }

    @Test
    void aResendNeedsRoomIfItsSenderMayWithdrawTheOriginal() throws Exception {
        tell(() -> {
            MailRouter router = opened();
            assertThat(router.readAll(token).shown).isEmpty();
            store(inSeries(router, 0, 0), "first", "key");
            setFreeSpaceOfTwo(11L << 20);
            MailRouter.Inflow stream = streamTo(router);

            MailModel.Copy again = send(stream, "again", "key", 20);

            world.await("an outcome", () -> again.storedUntil > 0 || !stream.isOpen());
            assertThat(again.storedUntil).isZero();
        });
    }

    /** The file may have confirmed its resend without storing that. */
    @Test
    void whatHasMovedFromAFileIsNotWithdrawn() throws Exception {
        tell(() -> {
            MailRouter withFile = withOneCopy();
            store(inSeries(withFile, 0, 0), "first", "key");
            MailRouter other = opened();
            store(inSeries(other, 1, 1), "later", "");
            assertThat(texts(other.readAll(token))).containsExactly("later");

            assertThat(texts(withFile.readAll(token))).containsExactlyInAnyOrder("first", "later");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFileTakesNoWithdrawnMessageThatTheNetworkHasHeldUp(boolean isFirstOfItsStream) throws Exception {
        tell(() -> {
            MailRouter router = withOneCopy();
            MailRouter.Inflow stream = inSeries(router, 0, 0);
            if (!isFirstOfItsStream) store(stream, "confirmed", "");
            Runnable letGo = stream.holdUp();
            var _ = send(stream, "failed", "", 20);
            store(inSeries(router, isFirstOfItsStream ? 1 : 2, 1), "later", "");

            letGo.run();

            assertThat(texts(router.readOn())).endsWith("later").doesNotContain("failed");
        });
    }

    @Test
    void aStreamWithdrawsThoughItOnlyRepeatsAcknowledgedMail() throws Exception {
        tell(() -> {
            MailRouter router = opened();
            MailRouter other = opened();
            store(inSeries(router, 0, 0), "first", "key");
            router.ack(router.readAll(token).shown.getFirst());
            world.sleep(10);
            router.leave();
            store(inSeries(router, 2, 2), "again", "key");
            store(streamTo(router), "later", "");
            world.sleep(10);
            assertThat(texts(router.readAll(token))).containsExactly("later");

            store(inSeries(other, 1, 0), "failed", "");

            assertThat(texts(router.readAll(token))).containsExactly("later");
        });
    }

    private MailRouter.Inflow inSeries(MailRouter router, long first, long failed) {
        MailRouter.Inflow stream = streamTo(router);
        stream.header = SeriesSender.headerOf(new Series(7, first, failed));
        return stream;
    }

    /** The hosts' disks fill as its second long message is on its way, and stay full. */
    private MailRouter emptiedAfterHalfAMove() throws Exception {
        MailRouter router = withOneCopy();
        for (int i = 0; i < 3; i++, world.sleep(1)) send(streamTo(router), "m" + i, "", 300_000);
        var longWrites = new AtomicLong();
        world.observer = (_, request) -> {
            if (request.length > 300_000 && longWrites.incrementAndGet() == 4)
                world.hosts.forEach(it -> it.machine.disk().setFreeSpace(0));
        };
        router.open(new Placement.Hosts(token));
        world.await("the refusal", router::isIdle);
        router.open(Placement.AS_BEFORE);
        world.await("the file", router::hasReader);
        router.grant(100);
        world.sleep(5);
        assertThat(router.hasFile()).isTrue();
        assertThat(router.connection().shown).hasSize(3).allSatisfy(router::ack);
        router.delete(null);
        world.await("the deletion", router::isIdle);
        return router;
    }

    private Runnable compactionPausedAfter(int rounds) throws Exception {
        SimMachine other = world.newMachine();
        SimProcess process = other.launch();
        var hosts = new HostedMail(world.join(process), () -> {}, keys, token, new MailConverter(), _ -> {});
        World.spawn(process, () -> {
            var _ = catchThrowable(() -> new MailStore(hosts, Scratch::new).raiseFloor(world.now()));
        });
        world.sleep(0.9 * rounds - 0.45);
        other.setPaused(true);
        return () -> other.setPaused(false);
    }

    private void tell(World.Work story) throws Exception {
        World.run(Seeds.of(1), it -> {
            world = it;
            model = new MailModel(world::now);
            keys = Seed.generate(world.random);
            token = world.token(64 << 20);
            story.run();
        });
    }

    private void assertThatOnlyTheseAreLeft(String... expected) throws Exception {
        MailRouter router = opened();
        MailModel.Connection reader = router.readAll(token);
        assertThat(texts(reader)).containsExactly(expected);
        reader.shown.forEach(router::ack);
        world.sleep(30);
        assertThat(opened().readAll(token).shown).isEmpty();
    }

    private MailRouter opened() throws Exception {
        return opened(new Placement.Hosts(token));
    }

    private World.Host liar() throws Exception {
        model.excuse(MailModel.Excuse.LIAR);
        return world.restartAsLiar(LyingHost.Lie.FALSE_RECEIPT);
    }

    private void storeByDrop(Sender sender, DropAddress drop, MailModel.Copy copy) throws Exception {
        model.onQueued(copy, "s", MailModel.NEVER);
        assertThat(sender.sendAndWait("s", drop, 0, copy.mail.key)).isEqualTo("stored");
        model.onStored(copy, sender.sent.getLast().until);
    }

    private MailRouter withOneCopy() throws Exception {
        return opened(Placement.ONE_COPY);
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

    private MailRouter.Inflow answerAt(MailRouter router) {
        return router.new Inflow(keys.address(Suite.crypto()), true);
    }

    private MailModel.Copy send(MailRouter.Inflow stream, String text, String key, int size) {
        MailModel.Copy copy = model.onSent(text, new MailModel.Mail(key, world.now()));
        stream.send(copy, size);
        return copy;
    }

    private void store(MailRouter.Inflow stream, String text, String key) throws Exception {
        MailModel.Copy copy = send(stream, text, key, 20);
        world.await("the receipt for " + text, () -> copy.storedUntil > 0);
    }

    private void setFreeSpaceOfTwo(long bytes) throws Exception {
        world.hosts.subList(0, 2).forEach(it -> it.machine.disk().setFreeSpace(bytes));
        world.sleep(10);
    }

    private void loseTwoDisks() throws Exception {
        for (World.Host host : world.hosts.subList(0, 2)) {
            host.machine.kill();
            host.machine.disk().restore(SimDisk.Image.EMPTY);
        }
        world.hosts.forEach(World.Host::start);
        world.sleep(15);
        assertThat(new Operator(world.client(), Warrant.sign(world.root, Days.of(world.now()) + 2))
                        .acceptLoss(Duration.ofMinutes(5)))
                .isEqualTo(Operator.Opening.OPEN);
        world.awaitAllServing();
    }

    private static List<String> texts(MailModel.Connection connection) {
        return connection.shown.stream().map(it -> it.copy().text).toList();
    }
}
