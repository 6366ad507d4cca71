package org.hollowmere.lab.drops;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.lab.faults.LyingHost.Lie;
import org.hollowmere.lab.machine.SimDisk;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.StoredMessage;
import org.hollowmere.mail.drop.DropAddress;
import org.hollowmere.mail.drop.DropFormat;
import org.hollowmere.mail.drop.DropKey;
import org.hollowmere.mail.drop.DropSecrets;
import org.hollowmere.mail.drop.Envelope;
import org.hollowmere.mail.drop.Heading;
import org.hollowmere.mail.drop.Letter;
import org.hollowmere.mail.drop.Postage;
import org.hollowmere.mail.facts.Acks;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.file.Scratch;
import org.hollowmere.mail.hosts.HostedMail;
import org.hollowmere.mail.hosts.Revocation;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.mail.send.Courier;
import org.hollowmere.node.Deadline;
import org.hollowmere.store.client.Found;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.HostChannel;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.wire.DecryptionKey;
import org.hollowmere.store.wire.EncryptionKey;
import org.hollowmere.store.wire.Suite;
import org.hollowmere.testing.Seeds;
import org.hollowmere.upgrade.mail.MailConverter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drops in virtual time, with real hosts, senders and owners. A round trip takes 0.6 to 1.2 s. */
@org.junit.jupiter.api.Tag("slow")
class DropStoriesTest {
    private static final long QUOTA = 64 << 20;
    private static final long ROUND_TRIP = 1200;
    private static final Patience ALL = Patience.all(Duration.ofSeconds(30));

    @Test
    void aFurtherMessageTakesOneRoundTripEvenBehindOthersAndIsPushedInAnother() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.address();
            world.sleep(20);
            var sender = new Sender(world);
            assertThat(sender.sendAndWait("s", drop)).isEqualTo("stored");
            world.sleep(5);
            Sender.Sent alone = sender.send("s", drop);
            assertThat(world.await("the push", () -> owner.read.size() == 2)).isLessThan(ROUND_TRIP + 100);
            for (int i = 0; i < 200; i++, world.sleep(0.02)) sender.send("s", drop);
            sender.awaitOutcomes();

            assertThat(sender.sent.subList(1, 202))
                    .allMatch(it -> it.outcome.equals("stored") && it.endedAt - it.acceptedAt < ROUND_TRIP * 1.25);
            assertThat(alone.until - alone.acceptedAt)
                    .isBetween(
                            Duration.ofDays(30).minusMinutes(2).toMillis(),
                            Duration.ofDays(31).toMillis());
            assertThat(owner.readAll()).isEqualTo(textsOf(sender));
            assertThat(world.hosts.getFirst().lettersIn(drop, DropFormat.PAID)).isLessThan(70);
        });
    }

    @Test
    void lettersThatFollowEachOtherWithinARoundTripAreEachPushedInOne() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            var sender = new Sender(world);
            sender.sendAndWait("s", owner.address());
            world.sleep(20);
            for (int i = 0; i < 30; i++, world.sleep(0.3)) sender.send("s", owner.address());

            assertThat(owner.readAll()).isEqualTo(textsOf(sender));
            for (int i = 1; i <= 30; i++)
                assertThat(owner.read.get(i).at() - sender.sent.get(i).acceptedAt)
                        .isLessThan(ROUND_TRIP + 100);
        });
    }

    /** On a fast network, one connection has its receipts and the next writes within a second. Here both stay open. */
    @Test
    void aSendersLettersOfOneSecondAreReadInOrderThoughTheyCameFromTwoConnections() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.goAway();
            var sender = new Sender(world);
            sender.sendAndWait("old", drop);
            sender.connectAgain();
            sender.sendAndWait("new", drop);
            world.sleep(2.1 - world.now() % 1000 / 1000.0);
            for (int i = 0; i < 3; i++, world.sleep(0.1)) sender.send("old", drop);
            sender.sendAndWait("new", drop);

            assertThat(owner.onAnotherMachine().readAll()).isEqualTo(textsOf(sender));
        });
    }

    @Test
    void acksAndKeysOutliveTheOwnersMachine() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.goAway();
            var sender = new Sender(world);
            for (int i = 0; i < 4; i++) sender.send("s", drop, i == 3 ? 1 << 20 : 0, "key " + i);
            sender.awaitOutcomes();

            owner = owner.onAnotherMachine();
            assertThat(owner.readAll()).containsExactly("s/0", "s/1", "s/2", "s/3");
            String label = owner.read.getFirst().message().stream();
            owner.ack(owner.read.get(1));
            owner = owner.onAnotherMachine();
            assertThat(owner.readAll()).containsExactly("s/2", "s/3");
            assertThat(owner.read.getFirst().message().stream()).isEqualTo(label);
            owner.ack(owner.read.getLast());
            owner.goAway();

            assertThat(sender.sendAndWait("again", drop, 0, "key 0")).isEqualTo("stored");
            assertThat(sender.sendAndWait("s", drop)).isEqualTo("stored");
            assertThat(new Sender(world).sendAndWait("other", drop, 0, "key 0")).isEqualTo("stored");
            owner = owner.onAnotherMachine();
            assertThat(owner.readAll()).containsExactly("s/4", "other/0");
            assertThat(owner.read).noneMatch(it -> it.posting().followsGap());
        });
    }

    @Test
    void anOwnerWhoWasAwayForMonthsGetsWhatHasNotExpiredAndIsToldOfTheGap() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.goAway();
            world.skipDays(200);
            var sender = new Sender(world);
            sender.sendAndWait("read", drop);
            owner = owner.onAnotherMachine();
            owner.readAll();
            owner.ack(owner.read.getFirst());
            owner.goAway();
            sender.sendAndWait("unread", drop);
            world.skipDays(5);
            sender.sendAndWait("read", drop);
            sender.sendAndWait("unread", drop);
            sender.sendAndWait("unread", drop);
            world.skipDays(28);

            owner = owner.onAnotherMachine();
            assertThat(owner.readAll()).containsExactly("read/1", "unread/1", "unread/2");
            assertThat(owner.read).map(it -> it.posting().followsGap()).containsExactly(false, true, false);
        });
    }

    @Test
    void aGapIsToldToEveryReaderAlsoIfOnlyARepeatFollowsIt() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.address();
            var sender = new Sender(world);
            sender.sendAndWait("s", drop);
            world.skipDays(5);
            sender.sendAndWait("first", drop, 0, "key");
            owner.readAll();
            owner.ack(owner.read.getLast());
            owner.goAway();
            sender.sendAndWait("s", drop, 0, "key");
            sender.sendAndWait("s", drop);
            world.skipDays(28);

            for (int run = 0; run < 2; run++) {
                owner = owner.onAnotherMachine();
                assertThat(owner.readAll()).containsExactly("s/2");
                assertThat(owner.read.getFirst().posting().followsGap()).isTrue();
            }
        });
    }

    @Test
    void aResendOutlivesAnOriginalThatWasShownAndHasExpired() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.address();
            var sender = new Sender(world);
            sender.sendAndWait("first", drop, 0, "key");
            world.skipDays(5);
            sender.sendAndWait("again", drop, 0, "key");
            assertThat(owner.readAll()).containsExactly("first/0");
            owner.goAway();
            world.skipDays(28);

            assertThat(owner.onAnotherMachine().readAll()).containsExactly("again/0");
        });
    }

    @Test
    void aKeyCountsForAsLongAsItsLetterCouldHaveWaited() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.address();
            var sender = new Sender(world);
            sender.sendAndWait("first", drop, 0, "key");
            owner.readAll();
            owner.ack(owner.read.getFirst());
            world.skipDays(30);
            owner.store.warmUp();
            owner.store.raiseFloor(world.now());
            sender.sendAndWait("again", drop, 0, "key");
            world.skipDays(3);
            sender.sendAndWait("new", drop, 0, "key");

            assertThat(owner.onAnotherMachine().readAll()).containsExactly("new/0");
        });
    }

    @Test
    void aRevokedTokensLettersPayForTheirKeys() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.address();
            var sender = new Sender(world);
            for (int i = 0; i < 1700; i++, world.sleep(0.05)) sender.send("s" + i / 4, drop, 0, "key " + i);
            world.await("them all", () -> owner.read.size() == 1700);
            Revocation.publish(world.root, "tenant", world.client(), Duration.ofSeconds(30));

            for (Owner.Read next : owner.read) owner.ack(next);

            assertThat(owner.onAnotherMachine().readAll()).isEmpty();
        });
    }

    @Test
    void aSuspendThatHadEndedIsNotChargedToAMessage() throws Exception {
        tell(world -> {
            DropAddress drop = new Owner(world, world.token(QUOTA)).address();
            var sender = new Sender(world);
            sender.networkTimeLag = 70_000;
            Sender.Sent sent = sender.send("s", drop);
            world.sleep(0.2);
            sender.networkTimeLag = 0;

            sender.awaitOutcomes();
            assertThat(sent.outcome).isEqualTo("stored");
        });
    }

    @Test
    void aMessageFailsOnWakingFromALongSuspendAlsoWithNoLine() throws Exception {
        tell(world -> {
            DropAddress drop = new Owner(world, world.token(QUOTA)).address();
            var sender = new Sender(world);
            var _ = world.cut(sender.machine, _ -> true);
            Sender.Sent sent = sender.send("s", drop);
            world.sleep(2);
            sender.networkTimeLag = sender.jumpedMillis = 70_000;

            world.sleep(2);
            assertThat(sent.outcome).isEqualTo("not_delivered timeout");
        });
    }

    @Test
    void aResendByAddressDoesNotTakeThePlaceOfALetterThatWasShown() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            var sender = new Sender(world);
            sender.sendAndWait("s", owner.address(), 0, "key");
            assertThat(owner.readAll()).hasSize(1);

            owner.goAway();
            MailStore next = anotherRun(world, owner);
            resendByAddress(world, sender, next);

            assertThat(textsIn(world, next)).containsExactly("s/0");
        });
    }

    /** The stream outlived the hosts' memory of its last ack, and so its next letter was shown after a gap that was none. */
    @Test
    void aStreamIsIdleWhileItsMachineIsSuspended() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.address();
            var sender = new Sender(world);
            sender.sendAndWait("old", drop);
            owner.readAll();
            owner.ack(owner.read.getFirst());
            owner.goAway();
            sender.suspendedMillis = Duration.ofDays(20).toMillis();
            world.skipDays(20);

            if (!sender.sendAndWait("old", drop).equals("stored")) sender.sendAndWait("new", drop);

            world.skipDays(25);
            owner = owner.onAnotherMachine();
            owner.readAll();
            assertThat(owner.read).map(it -> it.posting().followsGap()).containsExactly(false);
        });
    }

    /** Anybody with the address could leave junk, of which the owner is shown nothing, and watch for its erasure. */
    @Test
    void aSenderCannotAskWhetherItsLetterHasBeenRead() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.goAway();
            var secrets = new DropSecrets(owner.keys, drop.group());
            GroupClient curious = world.client();
            var letter = new Letter(1, 0, Optional.empty(), false, Optional.empty(), List.of(new Message(new byte[1])));
            var letters = new ArrayList<Entry>();
            for (DropSecrets reader : List.of(secrets, new DropSecrets(Seed.generate(world.random), drop.group()))) {
                EncryptionKey card =
                        EncryptionKey.read(DropFormat.fields(reader.card().bytes()));
                letters.add(
                        letter.seal(Seed.generate(world.random), drop.key(), card, Envelope.timeAfter(0, world.now()))
                                .freeWith(secrets.pass(Days.of(world.now()))));
            }
            List<Object> unread = askAbout(letters, curious);

            owner = owner.onAnotherMachine();
            assertThat(owner.readAll()).hasSize(1);
            owner.ack(owner.read.getFirst());
            world.sleep(30);

            assertThat(world.hosts.getFirst().lettersIn(drop, DropFormat.FREE)).isZero();
            assertThat(askAbout(letters, curious)).isEqualTo(unread);
        });
    }

    /** Every host's answer to every request that names a record. */
    private static List<Object> askAbout(List<Entry> letters, GroupClient client) throws Exception {
        var answers = new ArrayList<Object>();
        answers.add(client.write(letters, new byte[0], ALL).holdings());
        var ids = new ArrayList<>(letters.stream().map(Entry::id).toList());
        // Its version is the time at which the owner last opened the mailbox.
        ids.add(DropKey.registrationOf(letters.getFirst().box()));
        for (RecordId id : ids) {
            answers.add(client.check(List.of(id), ALL).holdings());
            answers.add(client.get(id, ALL).map(Entry::version));
            for (Address host : client.hosts()) {
                try (HostChannel channel = client.connect(host)) {
                    answers.add(channel.send(new Request.PutChunk(new byte[0], id, 0, new byte[1]))
                            .await(ALL.limit())
                            .response());
                }
            }
        }
        return answers;
    }

    /** One run erased the late original as a repeat, at one host. The next met the original first, and erased the resend. */
    @Test
    void aMessageAndItsResendAreNotEachErasedAsARepeatOfTheOther() throws Exception {
        tellOfTwoRunsThatMeetAResend(false);
    }

    /** The repeat was erased though its original's pin had been refused. */
    @Test
    void norAtHostsWhoseDisksAreFull() throws Exception {
        tellOfTwoRunsThatMeetAResend(true);
    }

    /** At full hosts, an ack that passed over the repeat erased it all the same, and so could one in the other run. */
    @Test
    void norByAnAckOfALaterMessageOnTheRepeatsStream() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.goAway();
            var sender = new Sender(world);
            sender.sendAndWait("first", drop, 0, "key");
            sender.sendAndWait("again", drop, 0, "key");
            sender.sendAndWait("again", drop);
            world.sleep(10);
            world.fillDisks();
            owner = owner.onAnotherMachine();
            assertThat(owner.readAll()).containsExactly("first/0", "again/1");

            owner.ack(owner.read.getLast());
            world.sleep(300);
            assertThat(world.hosts.getFirst().lettersIn(drop, DropFormat.PAID)).isEqualTo(2);

            owner = owner.onAnotherMachine();
            assertThat(owner.readAll()).containsExactly("first/0");
            owner.ack(owner.read.getFirst());
            world.sleep(30);
            assertThat(world.hosts.getFirst().lettersIn(drop, DropFormat.PAID)).isZero();
        });
    }

    @Test
    void aBacklogOnAFastLineTakesFewRoundTrips() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.goAway();
            var sender = new Sender(world);
            for (int i = 0; i < 60; i++) sender.sendAndWait("s", drop, 100_000, "");

            Owner next = owner.onAnotherMachine();
            long took = world.await("the backlog", () -> next.read.size() == 60);

            assertThat(took).as("virtual milliseconds").isLessThan(28_000);
        });
    }

    @Test
    void norAtAnotherRunThatHasNotMetTheOriginal() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.goAway();
            var sender = new Sender(world);
            sender.sendAndWait("first", drop, 0, "key");
            sender.sendAndWait("again", drop, 0, "key");
            sender.sendAndWait("again", drop);
            sender.sendAndWait("other", drop);
            world.fillDisks();
            owner = owner.onAnotherMachine();
            assertThat(owner.readAll()).containsExactly("first/0", "again/1", "other/0");
            owner.goAway();

            MailStore next = anotherRun(world, owner);
            for (Owner.Read it : owner.read.subList(1, owner.read.size())) acknowledge(world, next, it.message());

            assertThat(owner.onAnotherMachine().readAll()).containsExactly("first/0");
        });
    }

    @Test
    void anAckOfALetterThatHasExpiredStillNamesItsResend() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            var sender = new Sender(world);
            sender.sendAndWait("first", owner.address(), 0, "key");
            world.skipDays(5);
            sender.sendAndWait("again", owner.address(), 0, "key");
            assertThat(owner.readAll()).containsExactly("first/0");
            owner.goAway();
            world.skipDays(28);

            acknowledge(world, anotherRun(world, owner), owner.read.getFirst().message());

            assertThat(owner.onAnotherMachine().readAll()).isEmpty();
        });
    }

    @Test
    void aMessageThatWasShownAtFullHostsDoesNotComeAgainAsItsResend() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.goAway();
            var sender = new Sender(world);
            sender.sendAndWait("s", drop, 0, "key");
            sender.sendAndWait("s", drop);
            world.fillDisks();
            owner = owner.onAnotherMachine();
            assertThat(owner.readAll()).containsExactly("s/0", "s/1");
            owner.goAway();
            world.hosts.forEach(it -> it.machine.disk().setFreeSpace(SimDisk.PLENTY));
            MailStore next = anotherRun(world, owner);
            resendByAddress(world, sender, next);
            assertThat(textsIn(world, next)).containsExactly("s/0", "s/1");

            acknowledge(world, next, owner.read.getLast().message());

            assertThat(textsIn(world, next)).isEmpty();
        });
    }

    @Test
    void keyedMailWaitsWhileEvenTheReserveIsUsedUpAndThenComes() throws Exception {
        tell(world -> {
            world.hasNoRoomForFacts = true;
            var owner = new Owner(world, world.token(QUOTA));
            var sender = new Sender(world);
            for (int i = 0; i < 3; i++) sender.sendAndWait("s", owner.address(), 0, "key" + i);
            assertThat(owner.readAll()).isEmpty();

            world.hasNoRoomForFacts = false;

            assertThat(owner.readAll()).containsExactly("s/0", "s/1", "s/2");
        });
    }

    @Test
    void disksThatOtherFilesHaveFilledHoldBackNoKeyedMail() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.goAway();
            var sender = new Sender(world);
            for (int i = 0; i < 2; i++) sender.sendAndWait("s", drop, 0, "key" + i);

            world.fillDisks();

            assertThat(owner.onAnotherMachine().readAll()).containsExactly("s/0", "s/1");
        });
    }

    @Test
    void anAckFromBeyondAGapSparesTheResendOfWhatHasExpired() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            var sender = new Sender(world);
            sender.sendAndWait("first", owner.address(), 0, "key");
            world.skipDays(5);
            sender.sendAndWait("first", owner.address());
            sender.sendAndWait("again", owner.address(), 0, "key");
            assertThat(owner.readAll()).containsExactly("first/0", "first/1");
            owner.goAway();
            world.skipDays(28);
            owner = owner.onAnotherMachine();
            assertThat(owner.readAll()).containsExactlyInAnyOrder("first/1", "again/0");

            owner.ack(owner.read.get(owner.texts().indexOf("first/1")));

            assertThat(owner.onAnotherMachine().readAll()).containsExactly("again/0");
        });
    }

    /** No reader has been shown the gap, so the ack has one meaning. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateAckOfAllThatWasShownAlsoCoversTheResendOfWhatHasExpired(boolean staysConnected) throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            var sender = new Sender(world);
            sender.sendAndWait("first", owner.address(), 0, "key");
            world.skipDays(5);
            sender.sendAndWait("first", owner.address());
            sender.sendAndWait("again", owner.address(), 0, "key");
            assertThat(owner.readAll()).containsExactly("first/0", "first/1");
            var last = owner.read.getLast();
            if (!staysConnected) owner.goAway();
            world.skipDays(26);

            if (staysConnected) owner.ack(last);
            else acknowledge(world, anotherRun(world, owner), last.message());

            assertThat(owner.onAnotherMachine().readAll()).isEmpty();
        });
    }

    @Test
    void aRunThatHasErasedAnExpiredLetterShowsItsResendToTheNextReader() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            var sender = new Sender(world);
            DropAddress drop = owner.goAway();
            sender.sendAndWait("first", drop, 0, "key");
            world.skipDays(5);
            sender.sendAndWait("first", drop);
            MailStore run = anotherRun(world, owner);
            assertThat(textsIn(world, run)).hasSize(2);
            resendByAddress(world, sender, anotherRun(world, owner));
            world.skipDays(28);
            List<StoredMessage> beyondTheGap = read(world, anotherRun(world, owner)).stream()
                    .filter(it -> it.seq() == 1)
                    .toList();
            assertThat(beyondTheGap).hasSize(1);

            acknowledge(world, run, beyondTheGap.getFirst());

            assertThat(textsIn(world, run)).containsExactly("again");
        });
    }

    @Test
    void aDeletionLeavesTheAcksOfALetterThatStays() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            var sender = new Sender(world);
            DropAddress drop = owner.address();
            MailStore deleting = anotherRun(world, owner);
            assertThat(deleting.isEmpty(world.now())).isTrue();
            sender.send("s", drop);
            sender.sendAndWait("s", drop);
            assertThat(owner.readAll()).containsExactly("s/0", "s/1");
            owner.ack(owner.read.getFirst());

            deleting.eraseLeftovers();

            assertThat(owner.onAnotherMachine().readAll()).containsExactly("s/1");
        });
    }

    @Test
    void aPinnedLetterThatOnlyOneAnsweringHostHasIsNotReplacedByItsResend() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            var sender = new Sender(world);
            DropAddress drop = owner.address();
            world.sleep(10);
            Runnable rejoin = world.cut(world.hosts.getLast().machine, _ -> true);
            sender.sendAndWait("s", drop, 0, "key");
            assertThat(owner.readAll()).containsExactly("s/0");
            owner.goAway();
            world.hosts.getFirst().machine.kill();
            rejoin.run();
            var _ = world.cut(world.hosts.getLast().machine, it -> it == world.hosts.get(1).machine);
            MailStore next = anotherRun(world, owner);
            resendByAddress(world, sender, next);

            assertThat(textsIn(world, next)).containsExactly("s/0");
        });
    }

    @Test
    void aResendThatATwinMeetsAtFullHostsDoesNotTakeThePlaceOfWhatWasShown() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            var sender = new Sender(world);
            sender.sendAndWait("s", owner.address(), 0, "key");
            sender.sendAndWait("s", owner.address());
            assertThat(owner.readAll()).containsExactly("s/0", "s/1");
            MailStore twin = anotherRun(world, owner);
            resendByAddress(world, sender, twin);
            world.fillDisks();
            assertThat(textsIn(world, twin)).containsExactly("s/0", "s/1");

            acknowledge(world, anotherRun(world, owner), owner.read.getLast().message());

            assertThat(textsIn(world, anotherRun(world, owner))).isEmpty();
            owner.poll();
            assertThat(owner.readAll()).containsExactly("s/0", "s/1");
        });
    }

    @Test
    void aFailedLetterThatOnlyOneHostHasRoomForIsCoveredByAnAckThatCannotFindIt() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.goAway();
            List<SimMachine> hosts = world.hosts.stream().map(it -> it.machine).toList();
            world.sleep(10);
            hosts.subList(0, 2).forEach(it -> it.disk().setFreeSpace(World.FULL));
            new Sender(world).sendAndWait("s", drop);
            hosts.getFirst().setPaused(true);
            StoredMessage shown = read(world, anotherRun(world, owner)).getFirst();
            hosts.getFirst().setPaused(false);
            hosts.getLast().setPaused(true);

            assertThat(acknowledge(world, anotherRun(world, owner), shown)).isEqualTo(Acks.Result.UNFOUND);
            world.sleep(100);
            assertThat(acknowledge(world, anotherRun(world, owner), shown)).isEqualTo(Acks.Result.DONE);

            hosts.getLast().setPaused(false);
            hosts.forEach(it -> it.disk().setFreeSpace(SimDisk.PLENTY));
            assertThat(owner.onAnotherMachine().readAll()).isEmpty();
        });
    }

    @Test
    void aLiarBesideAFullHostCannotHideAConfirmedLetter() throws Exception {
        readTenTimesBesideALiarAndAFullHost(1);
    }

    @Test
    void notEvenFromOneReader() throws Exception {
        readTenTimesBesideALiarAndAFullHost(10);
    }

    private void readTenTimesBesideALiarAndAFullHost(int leastShowings) throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.goAway();
            World.Host liar = world.restartAsLiar(Lie.FALSE_RECEIPT);
            world.hosts.getLast().machine.disk().setFreeSpace(0);
            assertThat(new Sender(world).sendAndWait("s", drop)).isEqualTo("stored");
            liar.lies = List.of();
            liar.machine.disk().setFreeSpace(0); // From now on it denies the letter, and refuses it.
            world.sleep(300);

            var shown = new ArrayList<String>();
            for (int run = 0; run < 10; run++) { // A scan hears only the two quickest hosts.
                owner = owner.onAnotherMachine();
                shown.addAll(owner.readAll());
            }

            assertThat(shown).filteredOn("s/0"::equals).hasSizeGreaterThanOrEqualTo(leastShowings);
        });
    }

    @Test
    void aKeyThatCameBothWaysLastsAsLongAsTheDropsDo() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            var sender = new Sender(world);
            DropAddress drop = owner.goAway();
            MailStore run = anotherRun(world, owner);
            resendByAddress(world, sender, run);
            sender.sendAndWait("s", drop, 0, "key");
            List<StoredMessage> shown = read(world, run);
            assertThat(shown).hasSize(1);
            acknowledge(world, run, shown.getFirst());

            world.skipDays(10);

            assertThat(sender.sendAndWait("later", drop, 0, "key")).isEqualTo("stored");
            assertThat(owner.onAnotherMachine().readAll()).isEmpty();
        });
    }

    @Test
    void noGapFollowsALetterThatStayedOnlyForARepeat() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            var sender = new Sender(world);
            sender.sendAndWait("first", owner.address(), 0, "key");
            sender.send("s", owner.address(), 0, "key");
            sender.sendAndWait("s", owner.address());
            assertThat(owner.readAll()).containsExactly("first/0", "s/1");
            owner.ack(owner.read.getLast());
            world.skipDays(5);
            sender.sendAndWait("s", owner.goAway());
            world.skipDays(28);

            owner = owner.onAnotherMachine();

            assertThat(owner.readAll()).containsExactly("s/2");
            assertThat(owner.read.getFirst().posting().followsGap()).isFalse();
        });
    }

    private static MailStore anotherRun(World world, Owner of) {
        return new MailStore(
                new HostedMail(
                        world.client().network(), () -> {}, of.keys, world.token(QUOTA), new MailConverter(), _ -> {}),
                Scratch::new);
    }

    /** All that a new connection to that run is shown. */
    private static List<StoredMessage> read(World world, MailStore run) throws StorageFailure {
        MailStore.Pass pass = run.newPass(world.now());
        var shown = new ArrayList<StoredMessage>();
        for (var page = pass.read(world.now()); !page.isEmpty(); page = pass.read(world.now()))
            page.forEach(it -> shown.add(it.message()));
        pass.close();
        return shown;
    }

    private static List<String> textsIn(World world, MailStore run) throws StorageFailure {
        return read(world, run).stream().map(it -> new Owner.Read(0, it).text()).toList();
    }

    /** On a new connection, and with all that the run can then erase. */
    private static Acks.Result acknowledge(World world, MailStore run, StoredMessage upTo) throws StorageFailure {
        var ack = new MailStore.Ack(run.newPass(world.now()), upTo.stream(), upTo.seq());
        Acks.Result result =
                run.acknowledge(List.of(ack), world.now()).getFirst().result();
        run.sweep(true);
        return result;
    }

    private static void resendByAddress(World world, Sender sender, MailStore to) {
        var resend = new MailStore.Arrival(
                new StoredMessage("again", 0, sender.keys.address(Suite.crypto()), Bytes.ascii("again")),
                Bytes.ascii("key"),
                new Deadline(Long.MAX_VALUE / 2, world.now() + 45_000, world::now));
        assertThat(to.store(List.of(resend), world::now, _ -> {})).containsExactly(MailStore.Verdict.SAFE);
    }

    private void tellOfTwoRunsThatMeetAResend(boolean areFull) throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.address();
            var sender = new Sender(world);
            SimMachine lone = world.hosts.getFirst().machine;
            owner.isSlowToErase = true;
            Runnable rejoin = world.cut(lone, it -> it != sender.machine);
            Runnable mend = world.cut(sender.machine, it -> it != lone);
            assertThat(sender.sendAndWait("first", drop, 0, "key")).startsWith("unknown");
            mend.run();
            world.sleep(70);
            assertThat(sender.sendAndWait("again", drop, 0, "key")).isEqualTo("stored");
            assertThat(owner.readAll()).containsExactly("again/0");
            rejoin.run();
            world.sleep(300);
            if (areFull) world.fillDisks();

            world.cut(owner.machine, it -> it != lone);
            rejoin = world.cut(lone, it -> it != owner.machine);
            owner.isSlowToErase = false;
            owner.nudge();
            world.sleep(10);
            Owner second = owner.onAnotherMachine();
            assertThat(second.readAll()).hasSize(1);
            second.goAway();
            rejoin.run();
            world.sleep(300);

            assertThat(second.onAnotherMachine().readAll())
                    .as("it was never acknowledged")
                    .hasSize(1);
        });
    }

    @Test
    void strangersPayMoreUntilTheirRoomIsFullAndLeaveThatOfCorrespondentsAndOtherDrops() throws Exception {
        tell(world -> {
            Token token = world.token(1 << 20);
            var owner = new Owner(world, token);
            var friend = new Owner(world, token);
            DropAddress drop = owner.address();
            new Sender(world, owner).sendAndWait("hello", friend.address());
            assertThat(friend.readAll()).containsExactly("hello/0");
            assertThat(Heading.of(friend.read.getFirst().posting().origin().header(), drop.owner())
                            .replyTo()
                            .map(DropAddress::revealText))
                    .contains(drop.revealText());
            friend.ack(friend.read.getFirst());
            friend = friend.onAnotherMachine();

            var stranger = new Sender(world);
            while (stranger.sendAndWait("flood", drop, 14_000, "").equals("stored"))
                assertThat(stranger.sent).hasSizeLessThan(20);
            assertThat(stranger.sent.getLast().outcome).isEqualTo("unknown peer_full");
            Selection letters =
                    Selection.of(List.of(DropFormat.PAID), List.of(drop.key().letters()));
            GroupClient reader = world.client();
            byte[] credential = new DropSecrets(owner.keys, drop.group())
                    .credential(reader.network().address());
            List<Found> held = reader.scan(letters.boxes().getFirst(), Optional.empty(), credential, ALL)
                    .found();
            assertThat(Postage.paid(held.get(15).entry())).isGreaterThanOrEqualTo(128);

            assertThat(stranger.sendAndWait("elsewhere", friend.address())).isEqualTo("stored");
            assertThat(new Sender(world, friend).sendAndWait("answer", drop)).isEqualTo("stored");
            assertThat(owner.readAll()).endsWith("answer/0");
            assertThat(world.hosts.getFirst().lettersIn(drop, DropFormat.FREE)).isOne();
            owner.ack(owner.read.get(10));
            assertThat(stranger.sendAndWait("later", drop)).isEqualTo("stored");
        });
    }

    @Test
    void aCorrespondentPaysWhenOthersHaveFilledTheFreeRoom() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(1 << 20));
            var friend = new Owner(world, world.token(1 << 20));
            DropAddress drop = owner.address();
            new Sender(world, owner).sendAndWait("hello", friend.address());
            friend.readAll();
            var sender = new Sender(world, friend);
            sender.sendAndWait("s", drop, 300_000, "");

            assertThat(sender.sendAndWait("s", drop)).isEqualTo("stored");
            assertThat(owner.readAll()).containsExactly("s/0", "s/1");
            assertThat(world.hosts.getFirst().lettersIn(drop, DropFormat.PAID)).isOne();
        });
    }

    @Test
    void aDropThatIsShutOrRevokedOrUnknownRefusesAndItsMailCanStillBeRead() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.goAway();
            var sender = new Sender(world);
            sender.sendAndWait("s", drop);
            var deleting = new Owner(world, owner.keys, world.token(QUOTA), false);
            deleting.readAll();
            deleting.store.setDropOpen(false);
            world.sleep(5);
            assertThat(sender.sendAndWait("s", drop)).isEqualTo("unknown not_found");
            assertThat(new Sender(world).sendAndWait("t", drop)).isEqualTo("not_delivered not_found");

            owner.onAnotherMachine().goAway();
            assertThat(sender.sendAndWait("reopened", drop)).isEqualTo("stored");
            assertThat(Revocation.publish(world.root, "tenant", world.client(), Duration.ofSeconds(30)))
                    .isTrue();
            assertThat(sender.sendAndWait("reopened", drop)).isEqualTo("unknown not_found");
            DropAddress unknown = new DropSecrets(Seed.generate(world.random), drop.group()).address(drop.hosts());
            assertThat(sender.sendAndWait("u", unknown)).isEqualTo("not_delivered not_found");
            assertThat(owner.onAnotherMachine().readAll()).containsExactly("s/0", "reopened/0");
        });
    }

    @Test
    void anAddressOutlivesTwoOfItsHostsAndWithoutTwoHostsTheSenderIsTold() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.goAway();
            for (int seat = 0; seat < 2; seat++) {
                world.replace(seat);
                world.awaitAllServing();
            }
            var sender = new Sender(world);
            assertThat(sender.sendAndWait("s", drop)).isEqualTo("stored");
            world.replace(2);
            world.sleep(700);
            assertThat(sender.callers).isZero();
            assertThat(sender.sendAndWait("s", drop)).isEqualTo("stored");
            assertThat(new Sender(world).sendAndWait("t", drop)).isEqualTo("not_delivered mailbox_unavailable");
            assertThat(owner.onAnotherMachine().readAll()).containsExactly("s/0", "s/1");

            world.hosts.get(0).machine.kill();
            world.hosts.get(1).machine.kill();
            assertThat(sender.sendAndWait("s", drop)).isEqualTo("unknown mailbox_unavailable");
        });
    }

    @Test
    void aLetterWaitsForOneThatALiarHidesAndTheOwnerIsWarned() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.goAway();
            World.Host liar = world.restartAsLiar(Lie.FALSE_RECEIPT);
            SimMachine witness = world.hosts.get(1).machine;
            SimMachine third = world.hosts.get(2).machine;
            var sender = new Sender(world);
            Runnable rejoin = world.cut(witness, it -> it != sender.machine);
            Runnable mend = world.cut(third, it -> it == sender.machine);
            assertThat(sender.sendAndWait("s", drop)).isEqualTo("stored");
            mend.run();
            world.sleep(70);
            liar.lies = List.of();
            assertThat(sender.sendAndWait("s", drop)).isEqualTo("stored");

            Owner back = owner.onAnotherMachine();
            assertThat(back.readAll()).isEmpty();
            assertThat(back.pass.reading().lacksLetter()).isTrue();
            rejoin.run();
            world.await("both letters", () -> back.read.size() == 2);
            assertThat(back.readAll()).containsExactly("s/0", "s/1");
            assertThat(back.pass.reading().lacksLetter()).isFalse();
        });
    }

    @Test
    void aHostThatKeepsAnAcknowledgedLetterCannotHaveItShownAgain() throws Exception {
        tell(world -> {
            World.Host liar = world.restartAsLiar(Lie.FALSE_DELETION);
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.address();
            new Sender(world).sendAndWait("s", drop);
            owner.readAll();
            var _ = world.cut(liar.machine, it -> world.hosts.stream().anyMatch(host -> host.machine == it));
            owner.ack(owner.read.getFirst());
            world.sleep(5);

            assertThat(owner.onAnotherMachine().readAll()).isEmpty();
            liar.machine.setWallClockError(Duration.ofDays(-45));
            world.skipDays(45);
            assertThat(liar.lettersIn(drop, DropFormat.PAID)).isOne();
            assertThat(owner.onAnotherMachine().readAll()).isEmpty();
        });
    }

    @Test
    void junkAndLettersBehindOneThatWasNeverStoredAreErasedUnshown() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.address();
            var courier = new Courier(world.client().network(), drop, View.empty(drop.group()), new Semaphore(1));
            Seed keys = Seed.generate(world.random);
            var letters = new ArrayList<Entry>();
            Optional<Position> previous = Optional.empty();
            for (int i = 0; i < 4; i++) {
                EncryptionKey card = i < 3 ? courier.card() : new DecryptionKey(keys).publicKey();
                Envelope sealed = new Letter(1, i, previous, false, Optional.empty(), List.of(new Message(new byte[1])))
                        .seal(keys, drop.key(), card, Envelope.timeAfter(0, world.now()) + i);
                previous = Optional.of(sealed.position());
                letters.add(courier.stamp(sealed, Optional.empty(), Duration.ZERO));
            }
            assertThat(courier.post(letters.subList(1, 4), Duration.ofSeconds(30)))
                    .containsOnly(Optional.empty());

            world.sleep(400);
            assertThat(owner.read).isEmpty();
            assertThat(world.hosts.getFirst().lettersIn(drop, DropFormat.PAID)).isZero();
            assertThat(courier.post(letters.subList(0, 1), Duration.ofSeconds(30)))
                    .containsOnly(Optional.of(Reason.TIMEOUT));
        });
    }

    @Test
    void aSenderSeesNeitherOtherLettersNorTheTenantAndHostsSeeNeitherAddress() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            var friend = new Owner(world, world.token(QUOTA));
            var seen = new StringBuilder();
            world.observer = (_, request) -> seen.append(HexFormat.of().formatHex(request));
            DropAddress drop = owner.address();
            var sender = new Sender(world, friend);
            sender.sendAndWait("a secret", drop);
            sender.sendAndWait("to itself", friend.address());
            assertThat(sender.callers).isEqualTo(2);
            for (byte[] secret :
                    List.of(drop.owner().reveal(), friend.address().owner().reveal(), Bytes.ascii("a secret")))
                assertThat(seen.indexOf(HexFormat.of().formatHex(secret))).isNegative();

            GroupClient stranger = world.client();
            byte[] overheard = new DropSecrets(owner.keys, drop.group()).credential(drop.owner());
            for (byte[] credential : List.of(new byte[0], overheard))
                assertThat(stranger.scan(drop.key().letters(), Optional.empty(), credential, ALL)
                                .quorum()
                                .whyNot()
                                .reason())
                        .isEqualTo(Refusal.Reason.NOT_ALLOWED);
            assertThat(stranger.get(drop.key().card(), ALL)).isPresent();
            assertThat(stranger.get(DropKey.registrationOf(drop.key().card()), ALL))
                    .isEmpty();
        });
    }

    @Test
    void anIdlePollIsOneShortRequestToEachHost() throws Exception {
        tell(world -> {
            var owner = new Owner(world, Seed.generate(world.random), world.token(QUOTA), false);
            var sender = new Sender(world);
            sender.sendAndWait("unacknowledged", owner.address());
            world.sleep(900);
            owner.poll();
            assertThat(owner.readAll()).hasSize(1);
            var lengths = new ArrayList<Integer>();
            world.observer = (from, request) -> {
                if (from == owner.machine) lengths.add(request.length);
            };

            owner.poll();
            assertThat(owner.readAll()).hasSize(1);
            assertThat(lengths).hasSize(3).allMatch(length -> length < 300);
        });
    }

    @Test
    void aHundredWaitingLettersComeInOneRoundTripAndSoonWithoutAnyOneHost() throws Exception {
        tell(world -> {
            var owner = new Owner(world, Seed.generate(world.random), world.token(QUOTA), false);
            var sender = new Sender(world);
            for (int dead = -1; dead < 3; dead++) {
                for (int i = 0; i < 100; i++) sender.send(dead + " " + i, owner.address(), 200, "");
                sender.awaitOutcomes();
                if (dead >= 0) world.hosts.get(dead).machine.kill();
                world.sleep(900);
                owner.poll();
                assertThat(world.await("the letters", () -> owner.read.size() == sender.sent.size()))
                        .isLessThan(dead < 0 ? ROUND_TRIP + 400 : 10_000 + 5 * ROUND_TRIP);
                world.hosts.forEach(World.Host::start);
                world.awaitAllServing();
            }
        });
    }

    @Test
    void aLetterThatReachedOneHostIsShownOnlyOnceItIsOnTwo() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            var sender = new Sender(world);
            sender.sendAndWait("s", owner.address());
            world.sleep(20);
            SimMachine only = world.hosts.getFirst().machine;
            var _ = world.cut(only, it -> it != sender.machine && it != owner.machine);
            var _ = world.cut(sender.machine, it -> it != only);
            Runnable mend = world.cut(owner.machine, it -> it == world.hosts.getLast().machine);
            sender.send("s", owner.address());
            world.await("the letter", () -> owner.read.size() == 2);
            only.kill();
            mend.run();

            assertThat(owner.onAnotherMachine().readAll()).containsExactly("s/0", "s/1");
        });
    }

    @Test
    void anOwnerKeepsUpWithMoreLettersThanHostsPush() throws Exception {
        tell(world -> {
            var owner = new Owner(world, world.token(QUOTA));
            DropAddress drop = owner.address();
            List<Sender> senders = List.of(new Sender(world), new Sender(world), new Sender(world));
            world.sleep(20);
            for (int i = 0; i < 2000; i++, world.sleep(0.01)) senders.get(i % 3).send("stream " + i, drop);

            assertThat(world.await("them all", () -> owner.read.size() == 2000)).isLessThan(10 * ROUND_TRIP);
        });
    }

    private static List<String> textsOf(Sender sender) {
        return sender.sent.stream().map(it -> it.text).toList();
    }

    private static void tell(World.Story story) throws Exception {
        World.run(Seeds.of(1), story);
    }
}
