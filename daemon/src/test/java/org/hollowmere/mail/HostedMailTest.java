package org.hollowmere.mail;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.hollowmere.mail.box.MailStore.Verdict.DISK_FULL;
import static org.hollowmere.mail.box.MailStore.Verdict.LATE;
import static org.hollowmere.mail.box.MailStore.Verdict.OVER_QUOTA;
import static org.hollowmere.mail.box.MailStore.Verdict.SAFE;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Receipt;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.daemon.Daemon;
import org.hollowmere.daemon.fixture.LoneRouter;
import org.hollowmere.mail.box.Background;
import org.hollowmere.mail.box.FactFormat;
import org.hollowmere.mail.box.FileMail;
import org.hollowmere.mail.box.MailStorage;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.MailStore.Arrival;
import org.hollowmere.mail.box.Records;
import org.hollowmere.mail.box.Storage;
import org.hollowmere.mail.box.StoredMessage;
import org.hollowmere.mail.facts.Acks;
import org.hollowmere.mail.facts.Fact;
import org.hollowmere.mail.facts.Key;
import org.hollowmere.mail.facts.LetterFeed;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.mail.file.Import;
import org.hollowmere.mail.file.OneCopyStorage;
import org.hollowmere.mail.file.Scratch;
import org.hollowmere.mail.file.Stamp;
import org.hollowmere.mail.hosts.HostedMail;
import org.hollowmere.mail.hosts.MailFormat;
import org.hollowmere.mail.hosts.Move;
import org.hollowmere.mail.hosts.Revocation;
import org.hollowmere.mail.hosts.Token;
import org.hollowmere.mail.server.MailPolicy;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.store.FakeGroup;
import org.hollowmere.store.FakeTransports;
import org.hollowmere.store.Polling;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.disk.Importer;
import org.hollowmere.store.disk.Shelf;
import org.hollowmere.store.disk.Writer;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.store.rpc.Timeouts;
import org.hollowmere.upgrade.mail.MailConverter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A mailbox on three hosts. Its router keeps nothing, so each reopening is a new machine with the keys and the token. */
@Tag("slow")
@Timeout(240)
class HostedMailTest extends MailStories {
    private static final String INCOMING = StreamLabels.of(1);

    private final Seed keys = Seed.generate(new SecureRandom());
    private final FakeTransports network = new FakeTransports();
    private final List<Token> newerTokens = new CopyOnWriteArrayList<>();
    private volatile long hostQuota = 1L << 40;
    private FakeGroup group;
    private View firstHosts;
    private Path folder;
    private volatile Address caller = Mail.sender(0);

    @BeforeEach
    void found(@TempDir Path hosts) throws Exception {
        folder = hosts;
        group = new FakeGroup(folder, network, Seed.generate(new SecureRandom()), 3, key -> {
            var policy = new MailPolicy(key.view().group(), hostQuota);
            policy.onOnline(network.join());
            return policy;
        });
        for (int host = 0; host < 3; host++) {
            try (var disk =
                    new Importer(group.disk(host), group.key(host), new MailPolicy(GroupId.of(group.root), 0))) {
                disk.found();
            }
            group.start(host);
        }
        group.awaitServing(0, 1, 2);
        firstHosts = group.seatings();
        network.timeouts = new Timeouts(
                Duration.ofMillis(200),
                network.timeouts.straggler(),
                network.timeouts.response(),
                network.timeouts.outage());
        store = new MailStore(open(), Scratch::new);
    }

    @AfterEach
    void stopHosts() throws IOException {
        group.close();
    }

    @Override
    HostedMail open() {
        return open(keys, Token.issue(group.root, firstHosts, "tenant", quota));
    }

    @Override
    Records records() {
        return hosted().records();
    }

    @Override
    void freezeDuringTheNextWrite() {
        isLateArrivalJudged = false;
        network.tap = (from, _, request) -> {
            // The last write, or the run's first scan, may only now be reaching its third host.
            if (from.equals(caller) && isLateArrivalJudged && writes(request, _ -> true)) clock.set(2 * MINUTE);
        };
    }

    @Override
    void setErasingFails(boolean fails) {
        network.tap = (from, _, request) -> {
            if (fails
                    && from.equals(caller)
                    && writes(request, it -> it.isTombstone() || it.floor().isPresent())) throw new IOException("cut");
        };
    }

    @ParameterizedTest
    @CsvSource({"0, old", "1, empty", "2, replaced"})
    void aMailboxOnAnOldDiskHasItsConfirmedMailOrStaysOffline(int host, String disk) throws Exception {
        store(keyed(1, "read"), stored("a", 0, "read too"));
        Path old = group.snapshot(host);
        removeAll(0);
        cutOff((host + 1) % 3); // So the host that loses its disk has one of only two copies.
        assertThat(store(stored("a", 1, "read as well"), stored("a", 2, "confirmed")))
                .containsOnly(SAFE);
        readAndRemove("a", 1);

        if (disk.equals("old")) group.restore(host, old);
        else group.wipe(host);
        int next = disk.equals("replaced") ? group.replace(host, false) : host;
        group.start(next);
        cutOff(-1);
        group.awaitServing(next);
        group.kill((host + 2) % 3);

        reopen();
        store(keyed(1, "sent again"));
        assertThat(texts()).containsExactly("confirmed");
        assertThat(store.storage().continuity().warning("box")).isEmpty();
        assertThat(newerTokens.getLast().view().hosts()).contains(group.address(next));
    }

    @Test
    void oneHostConfirmsNothingAndShowsNothing() throws Exception {
        store(stored("a", 0, "confirmed"));
        group.kill(0);
        group.kill(1);

        assertThat(store(hurried(stored("b", 0, "refused")))).containsExactly(LATE);
        assertThatThrownBy(store.storage()::probe).hasMessageContaining("Fewer than two mail hosts");
        assertThatThrownBy(this::texts).hasMessageContaining("Fewer than two mail hosts");

        group.start(0);
        group.start(1);
        group.awaitServing(0, 1, 2);
        reopen();
        assertThat(texts()).as("the one host had it in time").containsExactly("confirmed", "refused");
    }

    @Test
    void mailThatOutgrowsTheMemoryIsAllShownInOrder() throws Exception {
        quota = 8 * QUOTA;
        reopen();
        var random = new Random(1);
        var unread = new ArrayList<String>();
        for (int seq = 0; seq < 60; seq++) {
            unread.add(seq + "x".repeat(random.nextInt(100_000)));
            store(stored("a", seq, unread.getLast()));
            if (random.nextInt(4) > 0) continue;
            assertThat(texts().equals(unread)).as("at " + seq).isTrue();
            unread.subList(0, random.nextInt(Math.min(4, unread.size()))).clear();
            if (seq >= unread.size()) Mail.ack(store, Map.of("a", (long) seq - unread.size()), start);
        }
    }

    @Test
    void aHostThatHasMissedAnAckDoesNotBringItsMessageBack() throws Exception {
        store(stored("a", 0, "read"), stored("b", 0, "unread"));
        awaitSameRecords();
        cutOff(0);
        readAndRemove("a", 0);

        network.tap = (from, to, _) -> {
            if (!from.equals(caller) || to.equals(group.address(1))) throw new IOException("cut");
        };
        reopen();

        assertThat(texts()).containsExactly("unread");
    }

    /** Its router was killed while it wrote, and only one host has it. */
    @Test
    void aMessageThatHasBeenShownIsOnTwoHosts() throws Exception {
        var _ = store.storage().newestEpoch();
        network.tap = (from, to, _) -> {
            if (!from.equals(caller) || !to.equals(group.address(0))) throw new IOException("cut");
        };
        assertThat(store(hurried(keyed(1, "on one host")))).containsExactly(LATE);
        network.tap = (from, to, _) -> {
            if (!from.equals(caller) || to.equals(group.address(2))) throw new IOException("cut");
        };
        reopen();
        store(keyed(1, "sent again"));
        assertThat(texts()).hasSize(1);
        store.sweep(true);

        group.kill(0);
        cutOff(-1);
        reopen();

        assertThat(texts()).hasSize(1);
    }

    @Test
    void aFailedMessageThatOneHostHadInTimeComesWhenThatIsBackAndIsAcknowledgedForGood() throws Exception {
        leaveOnACutOffHost(keyed(1, "failed"));
        assertThat(texts()).isEmpty();

        healAndReopen();
        assertThat(texts()).containsExactly("failed");
        removeAll(0);

        reopen();
        assertThat(texts()).isEmpty();
    }

    @Test
    void itDoesNotTakeThePlaceOfItsResend() throws Exception {
        leaveOnACutOffHost(keyed(1, "failed"));
        assertThat(storeAt(MINUTE, keyed(1, "sent again"))).containsExactly(SAFE);
        assertThat(texts()).containsExactly("sent again");

        healAndReopen();

        assertThat(texts()).containsExactly("sent again");
    }

    @Test
    void norIfItWasNotYetDueWhenItsResendWasShown() throws Exception {
        leaveOnACutOffHost(keyed(1, "failed"), HOUR);
        assertThat(storeAt(HOUR, keyed(1, "sent again"))).containsExactly(SAFE);
        assertThat(texts()).containsExactly("sent again");

        healAndReopen();

        assertThat(texts()).containsExactly("sent again");
        removeAll(HOUR);
        reopen();
        assertThat(texts()).isEmpty();
    }

    @Test
    void mailThatAnUnnoticedRouterConfirmsBeforeItIsDueIsShown() throws Exception {
        for (int seq = 0; seq < 4; seq++) store(stored("a", seq, "x".repeat(20_000)));
        try (var next = new MailStore(open(), Scratch::new)) {
            MailStore.Pass pass = next.newPass(0);
            while (!pass.read(start).isEmpty()) {}
            assertThat(storeAt(MINUTE, stored(INCOMING, 0, "confirmed"))).containsExactly(SAFE);
            network.daysAhead = 1;

            pass.reading().poll();

            assertThat(pass.read(start)).map(shown -> shown.message().stream()).containsExactly(INCOMING);
        }
        reopen();
        assertThat(texts()).hasSize(5).endsWith("confirmed");
    }

    @Test
    void aWaitingReaderIsShownWhatAnotherRunStoresInItsFirstMinute(@TempDir Path data) throws Exception {
        var reader = new FakeReader();
        try (Daemon daemon = LoneRouter.start(data);
                var next = new MailStore(open(), Scratch::new)) {
            assertThat(Mail.texts(next)).isEmpty();
            assertThat(storeAt(HOUR, stored("a", 0, "in time"))).containsExactly(SAFE);
            Mailbox mailbox = Mail.online(daemon.loop(), daemon.directory(), "box", next);

            daemon.loop().execute(() -> mailbox.attach(reader));

            assertThat(reader.shown.take().stream()).isEqualTo("a");
        }
    }

    @Test
    void noHostBeginsToStoreAMessageAfterItsDeadline() throws Exception {
        assertThat(storeAt(-2 * MINUTE, stored("a", 0, "held up on its way"))).containsExactly(LATE);

        reopen();
        assertThat(texts()).isEmpty();
    }

    @Test
    void hostsHoldNeitherTheMailNorAnyAddress() throws Exception {
        Address sender = Seed.generate(new SecureRandom()).address(new SodiumCrypto());
        var message = new StoredMessage("a secret label", 0, sender, Bytes.ascii("meet at nine"));
        store(new Arrival(message, Bytes.ascii("a secret key"), Mail.deadline(() -> 0)));
        awaitSameRecords();

        String owner = new String(keys.address(new SodiumCrypto()).reveal(), ISO_8859_1);
        assertThat(Mail.everythingIn(folder))
                .doesNotContain("secret", "meet at nine", owner, new String(sender.reveal(), ISO_8859_1));
    }

    @Test
    void mailboxesOfOneTokenShareItsQuotaAndNothingElse() throws Exception {
        String big = "x".repeat(QUOTA * 2 / 3);
        store(stored("a", 0, big));
        Seed otherKeys = Seed.generate(new SecureRandom());

        try (var other =
                new MailStore(open(otherKeys, Token.issue(group.root, firstHosts, "tenant", QUOTA)), Scratch::new)) {
            assertThat(Mail.texts(other)).isEmpty();
            assertThat(other.store(List.of(stored("a", 0, big)), start, _ -> {}))
                    .containsExactly(OVER_QUOTA);
        }
        try (var other =
                new MailStore(open(otherKeys, Token.issue(group.root, firstHosts, "another", QUOTA)), Scratch::new)) {
            assertThat(other.store(List.of(stored("a", 0, big)), start, _ -> {}))
                    .containsExactly(SAFE);
        }
    }

    @Test
    void aFullHostRefusesMailAndCanStillBeEmptied() throws Exception {
        hostQuota = QUOTA / 2;
        for (int host = 0; host < 3; host++) {
            group.restart(host);
            group.awaitServing(host);
        }
        String big = "x".repeat(QUOTA / 3);
        assertThat(store(Mail.withKey(stored("a", 0, big), "key"))).containsExactly(SAFE);
        awaitSameRecords();

        assertThat(store(stored(StreamLabels.next(), 0, big))).containsExactly(DISK_FULL);
        readAndRemove("a", 0);
        assertThat(store(stored("b", 0, big))).containsExactly(SAFE);
    }

    @Test
    void oldTombstonesGoAndAnOlderDiskStillBringsNothingBack() throws Exception {
        long longAgo = -Duration.ofDays(9).toMillis();
        network.daysAhead = -9;
        for (int seq = 0; seq < 20; seq++) storeAt(longAgo, stored(INCOMING, seq, "read"));
        storeAt(longAgo + 2 * HOUR, stored(StreamLabels.of(2), 0, "unread"));
        awaitSameRecords();
        Path old = group.snapshot(0);
        network.daysAhead = 0;

        Mail.read(store);
        Mail.ack(store, Map.of(INCOMING, 19L), start);
        awaitSameRecords();
        store.raiseFloor(start);
        awaitSameRecords();
        // Fifteen floors, a mark, the ack and the unread parcel, and none of the twenty tombstones.
        assertThat(group.host(1).status().records()).isLessThan(20);

        group.restore(0, old);
        group.start(0);
        group.awaitServing(0);
        awaitSameRecords();
        reopen();
        assertThat(texts()).containsExactly("unread");
        assertThat(group.host(0).status().records()).isLessThan(20);
    }

    @Test
    void twoRoutersWithTheSameKeysLoseNothingOfEachOthers() throws Exception {
        MailStore.Pass pass = store.newPass(0);
        store(stored("a", 0, "here"));
        assertThat(pass.read(start)).hasSize(1);
        try (var twin = new MailStore(open(), Scratch::new)) {
            assertThat(twin.store(List.of(stored(INCOMING, 0, "there")), start - MINUTE / 2, _ -> {}))
                    .containsExactly(SAFE);
        }

        pass.reading().poll();

        assertThat(pass.read(start)).map(shown -> shown.message().stream()).containsExactly(INCOMING);
        assertThat(pass.read(start)).isEmpty();
    }

    @Test
    void aParcelThatWasOnItsWayWhenAPagePassedItComesBeforeItsSuccessor() throws Exception {
        var isWriting = new CompletableFuture<Boolean>();
        var released = new CompletableFuture<Boolean>();
        network.tap = (_, _, request) -> {
            if (request.length < 100_000) return;
            isWriting.complete(true);
            released.join();
        };
        Arrival file = stored(INCOMING, 0, "x".repeat(100_000));
        var verdicts = CompletableFuture.supplyAsync(() -> storeAt(HOUR, file), Thread::startVirtualThread);
        isWriting.join();
        for (int other = 2; other < 6; other++) storeAt(HOUR, stored(StreamLabels.of(other), 0, "x".repeat(7000)));
        try (var twin = new MailStore(open(), Scratch::new)) {
            MailStore.Pass pass = twin.newPass(0);
            var shown = new ArrayList<>(pass.read(start));
            released.complete(true);
            assertThat(verdicts.join()).containsExactly(SAFE);
            storeAt(HOUR, stored(INCOMING, 1, "caption"));
            pass.reading().poll();
            while (shown.addAll(pass.read(start))) {}

            assertThat(shown)
                    .map(MailStore.Shown::message)
                    .filteredOn(it -> it.stream().equals(INCOMING))
                    .map(StoredMessage::seq)
                    .containsExactly(0L, 1L);
        } finally {
            released.complete(true);
        }
    }

    @Test
    void twoRoutersDoNotEachEraseTheOthersCopyOfAMessage() throws Exception {
        try (var twin = new MailStore(open(), Scratch::new)) {
            for (MailStore run : List.of(store, twin)) run.warmUp();
            for (MailStore run : List.of(store, twin))
                assertThat(run.store(List.of(keyed(1, "precious")), start + MINUTE, _ -> {}))
                        .containsExactly(SAFE);
            for (MailStore run : List.of(store, twin)) {
                assertThat(Mail.texts(run)).containsExactly("precious");
            }
            for (MailStore run : List.of(store, twin)) run.sweep(true);
        }
        reopen();
        assertThat(texts()).containsExactly("precious");

        removeAll(0);
        assertThat(records().list(Storage.Section.PARCELS, Position.START).items())
                .isEmpty();
    }

    @Test
    void aCopyThatAnotherRouterHidIsNotShownAfterItsOwnReadersAck() throws Exception {
        try (var twin = new MailStore(open(), Scratch::new)) {
            twin.warmUp();
            store(Mail.withKey(stored(INCOMING, 0, "read"), "key"), stored(INCOMING, 1, "read too"));
            assertThat(texts()).hasSize(2);
            twin.store(List.of(Mail.withKey(stored("b", 0, "read"), "key")), start, _ -> {});
            assertThat(Mail.texts(twin)).containsExactly("read", "read too");
        }
        reopen();
        Mail.ack(store, Map.of(INCOMING, 1L), start);

        assertThat(texts()).isEmpty();
    }

    @Test
    void aNewReaderIsNotShownWhatWasAcknowledgedAtAnUnnoticedRouter(@TempDir Path data) throws Exception {
        store(stored(INCOMING, 0, "read"), stored(StreamLabels.of(2), 0, "unread"));
        assertThat(texts()).hasSize(2);
        try (var twin = new MailStore(open(), Scratch::new)) {
            Mail.ack(twin, Map.of(INCOMING, 0L), start);
        }
        var reader = new FakeReader();
        try (Daemon daemon = LoneRouter.start(data)) {
            Mailbox mailbox = Mail.online(daemon.loop(), daemon.directory(), "box", store);

            daemon.loop().execute(() -> mailbox.attach(reader));

            assertThat(reader.shown.take().data()).asString().isEqualTo("unread");
        }
    }

    @Test
    void anAckFindsWhatAnotherRouterHasStoredSinceThisOneLooked() throws Exception {
        store.warmUp();
        try (var twin = new MailStore(open(), Scratch::new)) {
            assertThat(twin.store(List.of(stored(INCOMING, 0, "read")), start, _ -> {}))
                    .containsExactly(SAFE);
        }
        Mail.ack(store, Map.of(INCOMING, 0L), start);

        reopen();
        assertThat(texts()).isEmpty();
    }

    @Test
    void anAckThatIsSentAgainDoesNotNameAnotherRoutersStream() throws Exception {
        storeAt(MINUTE, stored(1L, 0, "own"));
        readAndRemove("1", 0);
        try (var twin = new MailStore(open(), Scratch::new)) {
            twin.store(List.of(stored(1L, 0, "for the other reader")), start + MINUTE, _ -> {});
        }

        readAndRemove("1", 0);

        reopen();
        assertThat(texts()).containsExactly("for the other reader");
    }

    @Test
    void norAfterARestart() throws Exception {
        storeAt(MINUTE, stored(1L, 0, "own"));
        MailStore.Pass asker = store.newPass(0);
        assertThat(Mail.read(asker)).hasSize(1);
        try (var twin = new MailStore(open(), Scratch::new)) {
            twin.store(List.of(stored(1L, 0, "for the other reader")), start + MINUTE, _ -> {});
        }
        store.acknowledge(List.of(new MailStore.Ack(asker, "1", 0)), start);
        for (int run = 0; run < 2; run++) {
            Mail.ack(store, Map.of("1", 0L), start);
            reopen();
        }
        assertThat(texts()).containsExactly("for the other reader");
    }

    @Test
    void norOneThatWasStoredAfterTheFirstAck() throws Exception {
        storeAt(MINUTE, stored(1L, 0, "own"));
        readAndRemove("1", 0);
        try (var twin = new MailStore(open(), Scratch::new)) {
            twin.store(List.of(stored(1L, 0, "for the other reader")), start + MINUTE, _ -> {});
        }
        reopen();

        assertThat(Mail.read(store)).map(it -> it.message().stream()).allMatch(StreamLabels::isRouters);
        assertThat(Mail.ack(store, Map.of("1", 0L), start)).containsValue(Acks.Result.AMBIGUOUS);
        assertThat(texts()).containsExactly("for the other reader");
    }

    @Test
    void norOneThatTookTheLabelWhereTheFirstAckWasDone() throws Exception {
        storeAt(MINUTE, stored(1L, 0, "own"));
        Mail.ack(store, Map.of("1", 0L), start);
        reopen();
        storeAt(MINUTE, stored(1L, 0, "for the other reader"));
        reopen();

        Mail.ack(store, Map.of("1", 0L), start);

        assertThat(texts()).containsExactly("for the other reader");
    }

    @Test
    void norIfTheFirstAnswerWasShownThoughItWasLate() throws Exception {
        freezeDuringTheNextWrite();
        assertThat(storeAt(MINUTE, Mail.forReader(1, late(stored(1L, 0, "late")))))
                .containsExactly(LATE);
        try (var twin = new MailStore(open(), Scratch::new)) {
            assertThat(Mail.read(twin)).map(it -> it.message().label()).containsExactly(1L);
        }
        assertThat(storeAt(MINUTE, Mail.forReader(2, stored(1L, 0, "for the next reader"))))
                .containsExactly(SAFE);
        reopen();

        Mail.ack(store, Map.of("1", 0L), start);

        assertThat(texts()).containsExactly("late", "for the next reader");
    }

    @Test
    void anAckUnderAReadersLabelCountsIfOnlyAnotherRouterHasShownTheMessage() throws Exception {
        storeAt(MINUTE, stored(1L, 0, "read"));
        try (var twin = new MailStore(open(), Scratch::new)) {
            assertThat(Mail.read(twin)).map(it -> it.message().label()).containsExactly(1L);
        }

        Mail.ack(store, Map.of("1", 0L), start);

        assertThat(texts()).isEmpty();
    }

    @Test
    void aBackupThatIsRefusedLeavesAMailboxWithItsHosts(@TempDir Path here) throws Exception {
        var directory = new DataDirectory(here);
        var files = new MailFiles(directory, QUOTA, new MailConverter(), _ -> {});
        Token token = Token.issue(group.root, firstHosts, "tenant", quota);
        try (var hosted = new MailStore(moveWith(files, token), Scratch::new)) {
            hosted.store(List.of(stored("a", 0, "hosted")), start, _ -> {});
        }
        revoke();
        awaitSameRecords();
        Mail.put(directory.mailFile("box"), stored("b", 0, "in the backup"));

        try (var hosted = new MailStore(moveWith(files, token), Scratch::new)) {
            assertThat(Mail.texts(hosted)).containsExactly("hosted");
        }
        assertThat(files.plan("box", Placement.AS_BEFORE).token()).isNotNull();
        assertThat(Mail.everythingIn(here)).contains("in the backup");
    }

    @Test
    void aTokenThatTheDiskHasRefusedIsSavedLater(@TempDir Path here) throws Exception {
        var directory = new DataDirectory(here);
        var unsaved = new CopyOnWriteArrayList<String>();
        var files = new MailFiles(directory, QUOTA, new MailConverter(), unsaved::add);
        try (MailStorage hosted = moveWith(files, Token.issue(group.root, firstHosts, "tenant", quota))) {
            Files.createDirectory(directory.hostsFile("box"));
            hosted.probe();
        }
        assertThat(unsaved).containsExactly("box").isEqualTo(files.unsavedNames());
        assertThat(files.saveAgain("box")).isFalse();

        Files.delete(directory.hostsFile("box"));

        assertThat(files.saveAgain("box")).isTrue();
        assertThat(files.plan("box", Placement.AS_BEFORE).token()).isNotNull();
    }

    @Test
    void anAckSparesAnotherRoutersStreamWithTheSameLabel() throws Exception {
        MailStore.Pass pass = store.newPass(0);
        assertThat(Mail.readersLabels(store)).isEmpty();
        try (var twin = new MailStore(open(), Scratch::new)) {
            twin.store(List.of(stored(1L, 0, "for the other reader")), start + MINUTE, _ -> {});
        }
        storeAt(MINUTE, stored(1L, 0, "own"), stored(1L, 1, "own too"));
        pass.reading().poll();
        String other = pass.read(start).getFirst().message().stream();
        List<MailStore.Shown> own = pass.read(start);
        assertThat(own).map(it -> it.message().label()).containsExactly(1L, 1L);
        own.forEach(pass::onShown);

        store.acknowledge(List.of(new MailStore.Ack(pass, "1", 1)), start);

        reopen();
        assertThat(texts()).containsExactly("for the other reader");
        assertThat(other).matches(StreamLabels::isRouters);
        Mail.ack(store, Map.of(other, 0L), start);
        assertThat(texts()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"full", "revoked", "revoked meanwhile", "revoked meanwhile and deleted"})
    void aMoveThatIsRefusedLeavesOneCopyThatCanMoveLater(String why, @TempDir Path here) throws Exception {
        var directory = new DataDirectory(here);
        var files = new MailFiles(directory, 4 * QUOTA, new MailConverter(), _ -> {});
        String big = "x".repeat(QUOTA * 2 / 3);
        try (var old = new MailStore(files.openOneCopy(files.plan("box", Placement.ONE_COPY)), Scratch::new)) {
            old.store(
                    List.of(
                            stored("a", 0, "read"),
                            stored("b", 0, "read too"),
                            stored("b", 1, "unread"),
                            stored("c", 0, big),
                            stored("c", 1, big),
                            stored("c", 2, "last")),
                    start,
                    _ -> {});
        }
        quota = 2 * QUOTA;
        reopen();
        Token token = Token.issue(group.root, firstHosts, "tenant", quota);
        if (why.contains("meanwhile")) {
            var longWrites = new AtomicLong();
            network.tap = (from, _, request) -> {
                if (from.equals(caller) && request.length > big.length()) longWrites.incrementAndGet();
                if (from.equals(caller) && longWrites.get() > 0) throw new IOException("cut");
            };
            assertThatThrownBy(() -> moveWith(files, token)).hasMessageContaining("mail hosts");
            cutOff(-1);
        }
        if (why.equals("full")) for (int seq = 0; seq < 2; seq++) store(stored("of another mailbox", seq, big));
        else revoke();
        awaitSameRecords();

        assertThatThrownBy(() -> moveWith(files, token)).hasMessageContaining(why.equals("full") ? "quota" : "revoked");

        MailFiles.Plan plan = files.plan("box", Placement.AS_BEFORE);
        assertThat(plan.token()).isNull();
        try (HostedMail hosted = open(plan.keys(), token)) {
            assertThat(hosted.records()
                            .list(Storage.Section.PARCELS, Position.START)
                            .items())
                    .as("what uses the quota")
                    .isEmpty();
        }
        try (var old = new MailStore(files.openOneCopy(plan), Scratch::new)) {
            assertThat(Mail.texts(old)).hasSize(6);
            Mail.ack(old, Map.of("a", 0L, "b", 0L, "c", 1L), start);
            if (why.endsWith("deleted")) Mail.ack(old, Map.of("b", 1L, "c", 2L), start);
        }
        if (why.endsWith("deleted")) files.delete("box");
        try (var moved =
                new MailStore(moveWith(files, Token.issue(group.root, firstHosts, "another", quota)), Scratch::new)) {
            assertThat(Mail.texts(moved)).isEqualTo(why.endsWith("deleted") ? List.of() : List.of("unread", "last"));
        }
    }

    @Test
    void messagesThatAreShorterThanTheirFingerprintsCanMove(@TempDir Path here) throws Exception {
        quota = 8 * QUOTA;
        reopen();
        try (MailStore old = Mail.open(OneCopyStorage.open(here.resolve("box.db"), quota, false))) {
            for (int stream = 0; stream < 20; stream++) {
                String label = StreamLabels.of(stream);
                old.store(
                        IntStream.range(0, 4000)
                                .mapToObj(seq -> stored(label, seq, "x"))
                                .toList(),
                        start,
                        _ -> {});
            }
            move(old);
        }

        assertThat(texts()).hasSize(80_000);
    }

    @Test
    void aMoveKeepsTheGapThatASalvageHasLeft(@TempDir Path here) throws Exception {
        Path file = here.resolve("box.db");
        try (MailStore old = Mail.open(file)) {
            var inflow = new MailStore.Inflow(0, 0, new byte[0]);
            for (int seq = 0; seq < 4; seq++) {
                Arrival it = stored(StreamLabels.of(1), seq, "message " + seq);
                old.store(List.of(new Arrival(it.stored(), it.key(), it.deadline(), inflow)), start, _ -> {});
            }
        }
        Files.writeString(
                file,
                Files.readString(file, StandardCharsets.ISO_8859_1).replace("message 1", "\0".repeat(9)),
                StandardCharsets.ISO_8859_1);
        OneCopyStorage.salvage(file);
        try (MailStore old = Mail.open(file)) {
            move(old);
        }

        assertThat(Mail.read(store))
                .map(it -> Objects.requireNonNull(it.message().posting()).followsGap())
                .containsExactly(false, true, false);
    }

    @Test
    void aLargeMailboxTakesMailBeforeItsWholeFileHasBeenRead() throws Exception {
        quota = 64 * QUOTA;
        reopen();
        for (int i = 0; i < 32; i++) store(stored("a", i, "x".repeat(QUOTA)));
        reopen();
        var requests = new CopyOnWriteArrayList<Request>();
        network.tap = (from, _, request) -> {
            if (from.equals(caller)) requests.add(parse(request));
        };
        var _ = store.storage().newestEpoch(); // A router does that as it loads the mailbox.
        // Two hosts have answered for each page, so all are known by now. The third may be asked at any later time.
        var pages = new HashSet<Optional<RecordId>>();
        for (Request it : requests) pages.add(((Request.Scan) it).after());
        assertThat(pages).hasSizeBetween(1, 2);

        assertThat(store(keyed(1, "new"))).containsExactly(SAFE);
        Map<Boolean, List<Request>> isForTheEpoch = requests.stream()
                .collect(Collectors.partitioningBy(
                        it -> it instanceof Request.Scan scan && !scan.bodies() && pages.contains(scan.after())));
        assertThat(isForTheEpoch.get(true))
                .hasSizeLessThanOrEqualTo(3 * pages.size())
                .allMatch(it -> ((Request.Scan) it).bytes() <= 12 << 10);
        assertThat(isForTheEpoch.get(false))
                .hasOnlyElementsOfType(Request.Put.class)
                .hasSizeLessThanOrEqualTo(3);
    }

    @Test
    void aMailboxWithOneCopyMovesWithItsKeysAndAcks(@TempDir Path here) throws Exception {
        Path file = here.resolve("box.db");
        Mail.put(file, Mail.withKey(stored("a", 0, "read"), "key"));
        try (MailStore old = Mail.open(file)) {
            old.store(
                    List.of(Mail.withKey(stored("b", 0, "read too"), "other"), stored("b", 1, "unread")),
                    start,
                    _ -> {});
            Mail.read(old);
            Mail.ack(old, Map.of("a", 0L, "b", 0L), start);

            for (int tries = 0; tries < 2; tries++) move(old);
        }

        store(Mail.withKey(stored("c", 0, "sent again"), "other"));
        assertThat(texts()).containsExactly("unread");
    }

    @Test
    void aRecordThatIsChangedOrOfAnotherGroupDoesNotVerify() throws Exception {
        var sent = new CopyOnWriteArrayList<byte[]>();
        network.tap = (from, _, request) -> {
            if (from.equals(caller) && parse(request) instanceof Request.Put put) sent.addAll(put.records());
        };
        store(stored(StreamLabels.next(), 0, "x"));
        byte[] record = sent.getFirst();
        var format = new MailFormat(firstHosts.group());
        assertThat(format.verify(record).isTombstone()).isFalse();

        assertThatThrownBy(() -> new MailFormat(GroupId.of(keys)).verify(record))
                .isInstanceOf(Malformed.class);
        for (int at = 0; at < record.length; at++) {
            byte[] changed = record.clone();
            changed[at] ^= 1;
            assertThatThrownBy(() -> format.verify(changed)).isInstanceOf(Malformed.class);
        }
    }

    @Test
    void aLateMessageAndItsResendAreShownOnce() throws Exception {
        reopenAfterALateMessageWithAHostCutOff();
        store.warmUp();
        assertThat(store(keyed(1, "sent again"))).containsExactly(SAFE);

        cutOff(-1);
        awaitSameRecords();
        reopen();

        assertThat(texts()).hasSize(1);
    }

    @Test
    void aRouterThatComesBackDoesNotTakeBackWhatItsSuccessorReliesOn() throws Exception {
        freezeDuringTheNextWrite();
        assertThat(store(late(keyed(1, "late")))).containsExactly(LATE);
        awaitSameRecords();
        try (var successor = new MailStore(open(), Scratch::new)) {
            assertThat(successor.store(List.of(keyed(1, "sent again")), start + MINUTE, _ -> {}))
                    .containsExactly(SAFE);
            assertThat(Mail.texts(successor)).hasSize(1);
            successor.sweep(true);
        }

        reopen();

        assertThat(texts()).hasSize(1);
    }

    @Test
    void aCopyFromBeforeTheMoveCanMoveAgain(@TempDir Path here) throws Exception {
        Path file = here.resolve("box.db");
        try (MailStore old = Mail.open(file)) {
            old.store(List.of(stored("a", 0, "read"), stored("b", 0, "unread")), start, _ -> {});
            move(old);
            readAndRemove("a", 0);
            reopen();

            move(old);
        }
        assertThat(texts()).containsExactly("unread");
    }

    @Test
    void newMailGoesBehindMovedMailWhateverTheClockSays(@TempDir Path here) throws Exception {
        try (MailStore old = Mail.open(here.resolve("box.db"))) {
            old.store(List.of(stored("a", 0, "first")), start + 5_000, _ -> {});
            move(old);
        }
        start = group.network.now(); // The move went by this clock, and no router's is behind its transport's.
        store(stored("b", 0, "second"));
        reopen();

        assertThat(texts()).containsExactly("first", "second");
    }

    @Test
    void oldMailMovesToHostsThatAnotherMachineHasUsed(@TempDir Path here) throws Exception {
        store(stored("a", 0, "read"));
        readAndRemove("a", 0);
        store.raiseFloor(start);
        Path file = here.resolve("box.db");
        Mail.put(file, stored("b", 0, "unread"));

        try (MailStore old = Mail.open(file)) {
            move(old);
        }
        assertThat(texts()).containsExactly("unread");
    }

    @Test
    void evenIfThatMachineRaisesTheFloorMeanwhile(@TempDir Path here) throws Exception {
        Mail.put(here.resolve("box.db"), stored(INCOMING, 0, "unread"));

        try (MailStore old = Mail.open(here.resolve("box.db"))) {
            assertThat(new Move(mailOf(old), hosted(), Scratch::new).run(() -> store.raiseFloor(start)))
                    .isEmpty();
        }

        reopen();
        assertThat(texts()).containsExactly("unread");
    }

    @Test
    void aReaderIsShownNothingOfAMoveUntilItEndsAndThenAll(@TempDir Path here) throws Exception {
        Mail.put(
                here.resolve("box.db"),
                Mail.withKey(stored(INCOMING, 0, "read"), "key"),
                stored(INCOMING, 1, "unread"));
        try (MailStore old = Mail.open(here.resolve("box.db"));
                HostedMail mover = open()) {
            Mail.ack(old, Map.of(INCOMING, 0L), start);
            assertThatThrownBy(() -> new Move(mailOf(old), mover, Scratch::new).run(HostedMailTest::crash))
                    .isInstanceOf(StorageFailure.class);
            MailStore.Pass pass = store.newPass(0);
            assertThat(pass.read(start)).isEmpty();

            assertThat(new Move(mailOf(old), mover, Scratch::new).run(() -> {})).isEmpty();

            pass.reading().poll();
            assertThat(Mail.read(pass)).map(it -> it.message().seq()).containsExactly(1L);
        }
    }

    @Test
    void aMoveThatIsHeldUpForDaysBeginsAgainAndBringsEachMessageOnce(@TempDir Path here) throws Exception {
        Mail.put(here.resolve("box.db"), stored(INCOMING, 0, "x".repeat(QUOTA * 2 / 3)));
        try (MailStore old = Mail.open(here.resolve("box.db"))) {
            assertThatThrownBy(() -> new Move(mailOf(old), hosted(), Scratch::new).run(HostedMailTest::crash))
                    .isInstanceOf(StorageFailure.class);
            awaitSameRecords();
            network.daysAhead = 3;

            move(old);
        }

        assertThat(texts()).hasSize(1);
        assertThat(records().list(Storage.Section.PARCELS, Position.START).items())
                .singleElement()
                .matches(it -> it.name().position().began() > start / 1000 + 3600, "is of the second try");
    }

    private static void crash() throws StorageFailure {
        throw StorageFailure.offline();
    }

    @Test
    void aMoveThatIsResumedPinsNoResendOfWhatHadMoved(@TempDir Path here) throws Exception {
        Path file = here.resolve("box.db");
        Mail.put(file, Mail.withKey(stored(StreamLabels.of(2), 0, "tip"), "key"));
        Mail.put(
                file,
                Mail.withKey(stored(INCOMING, 0, "resend"), "key"),
                stored(INCOMING, 1, "read"),
                stored(INCOMING, 2, "unread"));
        try (MailStore old = Mail.open(file)) {
            assertThat(Mail.read(old)).hasSize(3);
            Mail.ack(old, Map.of(INCOMING, 1L), 0);
            var firstPageOnly = (Storage) Proxy.newProxyInstance(
                    Storage.class.getClassLoader(), new Class<?>[] {Storage.class}, (self, method, arguments) -> {
                        if (method.getName().equals("forEachPage"))
                            return InvocationHandler.invokeDefault(self, method, arguments);
                        Object result = method.invoke(fileOf(old), arguments);
                        if (!(result instanceof Storage.Page page) || arguments[0] != Storage.Section.PARCELS)
                            return result;
                        if (!arguments[1].equals(Position.START)) throw StorageFailure.offline();
                        return new Storage.Page(page.items().subList(0, 1), true);
                    });
            assertThatThrownBy(() -> new Move(new FileMail(firstPageOnly, new MailConverter()), hosted(), Scratch::new)
                            .run(() -> {}))
                    .isInstanceOf(StorageFailure.class);

            move(old);
        }

        reopen();
        assertThat(texts()).containsExactly("tip", "unread");
    }

    @Test
    void aDeletionThatStallsLeavesTheAcksOfMailThatAnotherRouterStoresMeanwhile() throws Exception {
        store(keyed(1, "old"));
        removeAll(0);
        var isErasing = new CompletableFuture<Boolean>();
        var released = new CompletableFuture<Boolean>();
        try (var deleting = new MailStore(open(), Scratch::new)) {
            network.tap = (from, _, request) -> {
                if (!from.equals(caller) || !writes(request, Entry::isTombstone)) return;
                isErasing.complete(true);
                released.join();
            };
            CompletableFuture<Boolean> deleted = Background.start(() -> {
                deleting.eraseLeftovers();
                return true;
            });
            isErasing.join();
            store(Mail.withKey(stored(INCOMING, 0, "read"), "new"), stored(INCOMING, 1, "unread"));
            readAndRemove(INCOMING, 0);
            released.complete(true);
            deleted.join();
        } finally {
            released.complete(true);
        }

        reopen();
        assertThat(texts()).containsExactly("unread");
    }

    @Test
    void aParcelThatAPageLacksIsFetchedBeforeItsSuccessor() throws Exception {
        store(stored(StreamLabels.of(2), 0, "of an earlier run"));
        reopen();
        storeAt(2_000, stored(StreamLabels.of(3), 0, "begins an epoch"));
        for (int seq = 0; seq < 2; seq++) store(stored(INCOMING, seq, "m" + seq));
        MailStorage hosted = open();
        var lacking = replacing(MailStorage.class, hosted, "letters", () -> {
            LetterFeed feed = hosted.letters();
            return replacing(
                    LetterFeed.class,
                    feed,
                    "next",
                    () -> feed.next().stream()
                            .filter(it -> it.stream() != StreamLabels.numberOf(INCOMING) || it.first() != 0)
                            .toList());
        });

        try (var reader = new MailStore(lacking, Scratch::new)) {
            assertThat(Mail.texts(reader)).containsExactly("of an earlier run", "begins an epoch", "m0", "m1");
        }
    }

    @Test
    void aMoveThatIsResumedBringsAgainTheKeysThatASweepHasErased(@TempDir Path here) throws Exception {
        Path file = here.resolve("box.db");
        Mail.put(file, Mail.withKey(stored(INCOMING, 0, "tip"), "key"));
        try (MailStore old = Mail.open(file)) {
            Mail.ack(old, Map.of(INCOMING, 0L), 0);
            move(old);
        }
        Mail.put(file, Mail.withKey(stored(StreamLabels.of(2), 0, "resend"), "key"));
        removeAll(0);

        try (MailStore old = Mail.open(file)) {
            move(old);
        }

        reopen();
        assertThat(texts()).isEmpty();
    }

    @Test
    void anAckIsNotForgottenWhenItsOnlyWitnessFallsSilent() throws Exception {
        store(stored("a", 0, "read"));
        awaitSameRecords();
        cutOff(0);
        readAndRemove("a", 0);
        network.tap = (from, to, request) -> {
            boolean isSilent = to.equals(group.address(2)) && parse(request) instanceof Request.Get;
            if (!from.equals(caller) || to.equals(group.address(1)) || isSilent) throw new IOException("cut");
        };
        reopen();

        var shown = new ArrayList<String>();
        var _ = catchThrowable(() -> shown.addAll(texts()));
        assertThat(shown).isEmpty();
    }

    @Test
    void aResendIsNotErasedAsARepeatOfALateMessage() throws Exception {
        reopenAfterALateMessageWithAHostCutOff();
        assertThat(store(keyed(1, "sent again"))).containsExactly(SAFE);
        assertThat(texts()).hasSize(1);
        store.sweep(true);

        cutOff(-1);
        awaitSameRecords();
        reopen();

        assertThat(texts()).hasSize(1);
    }

    /** Nobody takes the batch back, as when its router is killed. */
    @Test
    void aHostWhoseDiskStallsPastTheDeadlineKeepsNothingOfTheBatch(@TempDir Path disk) throws Exception {
        var sent = new CopyOnWriteArrayList<byte[]>();
        network.tap = (from, _, request) -> {
            if (from.equals(caller) && parse(request) instanceof Request.Put put) sent.addAll(put.records());
        };
        store(stored(StreamLabels.next(), 0, "late"), stored(StreamLabels.next(), 0, "holds up the commit"));
        var policy = new MailPolicy(firstHosts.group(), hostQuota);
        RpcTransport clock = network.join();
        policy.onOnline(clock);
        try (var shelf = new Shelf(disk, firstHosts.group(), group.address(0), policy, hostQuota, () -> {})) {
            shelf.open(false);
            Entry late = policy.verify(sent.getFirst());
            long deadline = clock.now() + 500;
            var offer = new Writer.Offer(
                    late,
                    policy.admit(late, new WireWriter().u32(1).i64(deadline).toBytes(), clock.today()));
            var stall = new Writer.Offer(policy.verify(sent.get(1)), _ -> {
                while (clock.now() < deadline + 10) Futures.sleep(Duration.ofMillis(10));
                return Optional.empty();
            });

            assertThat(new Writer(shelf, () -> {}).store(List.of(offer, stall)))
                    .map(Holding::isAbsent)
                    .containsExactly(true, false);
            assertThat(shelf.<Holding>read(held -> held.holding(late.id())).isAbsent())
                    .isTrue();
        }
    }

    @Test
    void aCopyThatMovesAgainDaysLaterBringsBackNothingThatWasRead(@TempDir Path here) throws Exception {
        long longAgo = start - Duration.ofDays(5).toMillis();
        try (MailStore old = Mail.open(here.resolve("box.db"))) {
            old.store(List.of(stored("a", 0, "read"), stored("a", 1, "read too")), longAgo, _ -> {});
            move(old);
            readAndRemove("a", 1);
            old.store(List.of(stored("b", 0, "held since")), start, _ -> {});
            reopen();

            move(old);
        }
        reopen();
        assertThat(texts()).containsExactly("held since");
        assertThat(Mail.readersLabels(store)).containsExactly("b");
    }

    @Test
    void norDoesAnOlderCopyBringWhatWasReadBeforeTheFirstMove(@TempDir Path here) throws Exception {
        Mail.put(here.resolve("box.db"), stored("a", 0, "read"), stored("b", 0, "unread"));
        Path backup = Files.copy(here.resolve("box.db"), here.resolve("backup.db"));
        try (MailStore old = Mail.open(here.resolve("box.db"))) {
            Mail.ack(old, Map.of("a", 0L), start);
            move(old);
        }
        Mail.put(backup, stored("c", 0, "held since"));

        try (MailStore older = Mail.open(backup)) {
            move(older);
        }

        assertThat(texts()).containsExactly("unread", "held since");
    }

    @Test
    void norDoesAFileOfAnEarlierReleaseThatIsConvertedAgain(@TempDir Path here) throws Exception {
        List<Arrival> mail = List.of(
                stored("a", 0, "read"), stored("b", 0, "alike"), stored("b", 0, "alike"), stored("b", 1, "newer"));
        moveConverted(here.resolve("first.db"), mail.subList(0, 3));
        readAndRemove("a", 0);
        reopen();

        moveConverted(here.resolve("second.db"), mail);

        assertThat(texts()).containsExactlyInAnyOrder("alike", "alike", "newer");
    }

    @Test
    void aCopyWithMailThatMayHaveBeenReadBeforeTheMoveSaysSoOnAnyRouter(@TempDir Path here) throws Exception {
        moveConverted(here.resolve("first.db"), List.of());
        reopen();
        assertThat(texts()).isEmpty();
        assertThat(store.storage().continuity().warning("box")).isEmpty();

        moveConverted(here.resolve("older.db"), List.of(stored("a", 0, "read before the move")));
        reopen();

        assertThat(Mail.readersLabels(store)).containsExactly("a");
        assertThat(store.storage().continuity().warning("box").orElseThrow()).contains("started from a copy");
    }

    @Test
    void mailThatMovesAboveAFloorKeepsItsOrder(@TempDir Path here) throws Exception {
        store(stored("a", 0, "read"));
        readAndRemove("a", 0);
        Path file = here.resolve("box.db");
        List<String> runs = List.of("0", "1", "2", "3", "4", "5", "6", "7");
        for (String run : runs) Mail.put(file, stored(run, 0, run));

        try (MailStore old = Mail.open(file)) {
            move(old);
        }
        assertThat(texts()).isEqualTo(runs);
    }

    @Test
    void aFullLineIsNotBlamedOnTheHosts() {
        network.congested = true;
        network.tap = (from, to, _) -> {
            if (from.equals(caller) && !to.equals(group.address(0))) throw new IOException("no_capacity");
        };

        assertThatThrownBy(store.storage()::probe)
                .hasMessageContaining("congested")
                .hasMessageNotContaining("Fewer");
    }

    @Test
    void deadHostsAreNotCalledSlowBecauseTheLineIsFull() throws Exception {
        network.congested = true;
        for (int host = 0; host < 3; host++) group.kill(host);

        assertThat(whyProbeFails()).isEqualTo(StorageFailure.Kind.UNAVAILABLE);
    }

    @Test
    void hostsAreSlowOnlyUntilTheyHaveNotBeenHeardForAWholeProbe() {
        network.congested = true;
        network.tap = (from, _, _) -> {
            if (from.equals(caller)) throw new IOException("no_capacity");
        };
        network.heardAt = Optional.of(System.nanoTime() + Duration.ofHours(1).toNanos());
        assertThat(whyProbeFails()).isEqualTo(StorageFailure.Kind.CONGESTED);

        network.heardAt = Optional.of(System.nanoTime() - Duration.ofHours(1).toNanos());
        var greetings = new AtomicLong();
        network.tap = (from, to, _) -> {
            if (from.equals(caller) && to.equals(group.address(0))) greetings.incrementAndGet();
            if (from.equals(caller)) throw new IOException("no_capacity");
        };
        assertThat(whyProbeFails()).isEqualTo(StorageFailure.Kind.UNAVAILABLE);
        assertThat(greetings).as("it does not wait for 25 retries again").hasValueLessThan(5);
    }

    @Test
    void shortMailDoesNotWaitForLongWritesThatAreHeldUp(@TempDir Path data) throws Exception {
        var released = new CompletableFuture<Boolean>();
        network.tap = (from, _, request) -> {
            if (from.equals(caller) && request.length > 20_000) released.join();
        };
        var ofLong = new LinkedBlockingQueue<>();
        var ofShort = new LinkedBlockingQueue<>();
        try (Daemon daemon = LoneRouter.start(data)) {
            Mailbox mailbox = Mail.online(daemon.loop(), daemon.directory(), "box", store);
            for (int i = 0; i < 20; i++) {
                daemon.loop().execute(() -> {
                    long deadline = daemon.loop().now() + 10 * MINUTE;
                    mailbox.onMessage(Mail.streamFromAPeer(ofLong), 0, new Message(new byte[20_000]), deadline);
                    mailbox.onMessage(Mail.streamFromAPeer(ofShort), 0, new Message(new byte[200]), deadline);
                });
                assertThat(ofShort.take()).isEqualTo(Receipt.STORED);
            }
            assertThat(ofLong).doesNotContain(Receipt.STORED);
        } finally {
            released.complete(true);
        }
    }

    @Test
    void whileTheWayIsCongestedABurstOfShortMailIsNoLongWrite(@TempDir Path data) throws Exception {
        var congested = replacing(MailStorage.class, store.storage(), "isCongested", () -> true);
        var longest = new AtomicLong();
        network.tap = (from, _, request) -> {
            if (from.equals(caller)) longest.accumulateAndGet(request.length, Math::max);
        };
        var receipts = new LinkedBlockingQueue<>();
        try (Daemon daemon = LoneRouter.start(data);
                var slow = new MailStore(congested, Scratch::new)) {
            Mailbox mailbox = Mail.online(daemon.loop(), daemon.directory(), "box", slow);
            daemon.loop().execute(() -> {
                var stream = Mail.streamFromAPeer(receipts);
                for (int seq = 0; seq < 30; seq++)
                    mailbox.onMessage(
                            stream,
                            seq,
                            new Message(new byte[1500]),
                            daemon.loop().now() + 10 * MINUTE);
            });
            for (int seq = 0; seq < 30; seq++) assertThat(receipts.take()).isEqualTo(Receipt.STORED);
        }
        assertThat(longest).hasValueLessThanOrEqualTo(RpcTransport.SHORT_BYTES);
    }

    @Test
    void aSenderWithLittleTimeLeftFailsNobodyElse() throws Exception {
        Arrival hurried = hurried(stored("a", 0, "held up for ten seconds, and had five"));

        assertThat(storeAt(-10_000, hurried, stored("b", 0, "had a minute"))).containsExactly(LATE, SAFE);
        reopen();
        assertThat(texts()).containsExactly("had a minute");
    }

    @Test
    void aBacklogComesFromOneHostAndTheOthersOnlyNameIt() throws Exception {
        for (int seq = 0; seq < 40; seq++) store(stored("in-0123456789abcdef", seq, "x".repeat(20_000)));
        awaitSameRecords();
        reopen();
        var received = new AtomicLong();
        network.services.replaceAll((_, host) -> (from, request) -> {
            byte[] response = host.answer(from, request);
            if (from.equals(caller)) received.addAndGet(response.length);
            return response;
        });

        assertThat(texts()).hasSize(40);
        assertThat(received).hasValueLessThan(40 * 20_000 * 7 / 4);
    }

    @Test
    void aMailboxThatStartsHasOneStreamToEachHostUntilTheyAnswerAndReadsItsMailOnce(@TempDir Path data)
            throws Exception {
        store(stored("in-0123456789abcdef", 0, "x".repeat(100_000)));
        awaitSameRecords();
        Duration never = Timeouts.DEFAULT.outage(); // Mail is asked of every host once one seems slow.
        network.timeouts = new Timeouts(Timeouts.DEFAULT.retry(), never, never, never);
        reopen();
        var released = new CompletableFuture<Boolean>();
        var held = new AtomicLong();
        var bodies = new AtomicLong();
        network.services.replaceAll((_, host) -> (from, request) -> {
            if (!from.equals(caller)) return host.answer(from, request);
            held.incrementAndGet();
            released.join();
            byte[] response = host.answer(from, request);
            if (response.length > 100_000) bodies.incrementAndGet();
            return response;
        });
        try (Daemon daemon = LoneRouter.start(data)) {
            Mailbox mailbox = Mail.online(daemon.loop(), daemon.directory(), "box", store);
            var reader = new FakeReader();
            var _ = daemon.loop()
                    .submit(() -> {
                        MailboxCursor cursor = mailbox.attach(reader);
                        mailbox.findReadersLabels(1, _ -> {});
                        return cursor;
                    })
                    .get();
            Polling.await("a call to each host", () -> held.get() >= 3);
            assertThat(network.channelsOpened).filteredOn(caller::equals).hasSize(3);

            released.complete(true);
            assertThat(reader.shown.take().data()).hasSize(100_000);
            assertThat(bodies).hasValue(1);
        } finally {
            released.complete(true);
        }
    }

    @Test
    void aRevokedTokenTakesNoMailAndLosesNone() throws Exception {
        store(Mail.withKey(stored("a", 0, "read"), "key"), stored("b", 0, "unread"));
        try (var hosts = new GroupClient(network.join(), new MailFormat(firstHosts.group()), firstHosts, List.of())) {
            assertThat(Revocation.publish(keys, "tenant", hosts, Duration.ofMinutes(1)))
                    .as("by another key")
                    .isFalse();
            assertThat(Revocation.publish(group.root, "tenant", hosts, Duration.ofMinutes(1)))
                    .isTrue();
        }
        awaitSameRecords();

        assertThat(store(stored("c", 0, "refused"))).containsExactly(MailStore.Verdict.REVOKED);
        readAndRemove("a", 0);
        store.close();
        store = new MailStore(open(keys, Token.issue(group.root, firstHosts, "another", QUOTA)), Scratch::new);
        assertThat(storeAt(5_000, stored("d", 0, "new"))).containsExactly(SAFE);
        assertThat(texts()).containsExactly("unread", "new");
    }

    @Test
    void aRevokedTokensLongParcelPaysForTheKeysOfItsAcksInAdvance() throws Exception {
        store(stored(INCOMING, 0, "x".repeat(100_000)));
        revoke();
        awaitSameRecords();

        var keys = new Fact.Done(Collections.nCopies(42_000, new Key(0, 0, 0, false)));
        // As much as 2,000 short keyed messages take if each is acknowledged alone.
        for (int count = 1; count <= 3; count++) {
            var name = new Storage.Name(Storage.Section.DONE, new Position(start / 1000, 1, count));
            records().write(List.of(FactFormat.toItem(keys, name::position)));
        }
        readAndRemove(INCOMING, 0);

        assertThat(texts()).isEmpty();
    }

    @Test
    void aRevokedTokenCannotFillTheDisksWithKeys() throws Exception {
        revoke();
        awaitSameRecords();

        assertThatThrownBy(() -> {
                    for (int count = 1; count <= 3; count++) {
                        var name = new Storage.Name(Storage.Section.DONE, new Position(start / 1000, 1, count));
                        records().write(List.of(new Storage.Item(name, 0, new byte[Storage.MAX_BYTES])));
                    }
                })
                .hasMessageContaining("revoked");
    }

    private StorageFailure.Kind whyProbeFails() {
        return catchThrowableOfType(StorageFailure.class, store.storage()::probe)
                .kind();
    }

    private void leaveOnACutOffHost(Arrival arrival) throws Exception {
        leaveOnACutOffHost(arrival, 0);
    }

    /** The mailbox's router is killed, and only one host has the message. */
    private void leaveOnACutOffHost(Arrival arrival, long time) throws Exception {
        var _ = store.storage().newestEpoch(); // A run writes nothing until two hosts have told it that.
        network.tap = (from, to, _) -> {
            if (!from.equals(caller) || !to.equals(group.address(0))) throw new IOException("cut");
        };
        assertThat(storeAt(time, hurried(arrival))).containsExactly(LATE);
        store.close();
        cutOff(0);
        reopen();
    }

    private void healAndReopen() throws Exception {
        cutOff(-1);
        awaitSameRecords();
        reopen();
    }

    private void revoke() throws Exception {
        try (var hosts = new GroupClient(network.join(), new MailFormat(firstHosts.group()), firstHosts, List.of())) {
            Revocation.publish(group.root, "tenant", hosts, Duration.ofMinutes(1));
        }
    }

    private MailStorage moveWith(MailFiles files, Token token) throws Exception {
        RpcTransport transport = network.join();
        caller = transport.address();
        return files.openHosted(files.plan("box", new Placement.Hosts(token)), token, transport, () -> {});
    }

    private void move(MailStore old) throws Exception {
        assertThat(new Move(mailOf(old), hosted(), Scratch::new).run(() -> {})).isEmpty();
    }

    private HostedMail hosted() {
        return (HostedMail) store.storage();
    }

    private static Storage fileOf(MailStore old) {
        return ((FileMail) old.storage()).file();
    }

    private static <T> T replacing(Class<T> type, T real, String name, Callable<Object> other) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    try {
                        return method.getName().equals(name) ? other.call() : method.invoke(real, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getTargetException();
                    }
                }));
    }

    private void moveConverted(Path file, List<Arrival> mail) throws Exception {
        try (var draft = new Import(file)) {
            for (Arrival each : mail) draft.add(each.stored());
            draft.replaceFile(Stamp.NONE);
        }
        try (MailStore old = Mail.open(file)) {
            move(old);
        }
    }

    private Arrival hurried(Arrival arrival) {
        clock.set(MINUTE - 5_000);
        return late(arrival);
    }

    private HostedMail open(Seed mailbox, Token token) {
        RpcTransport transport = network.join();
        caller = transport.address();
        return new HostedMail(transport, () -> {}, mailbox, token, new MailConverter(), newerTokens::add);
    }

    /** With -1, nobody is. */
    private void cutOff(int host) {
        network.tap = (from, to, _) -> {
            if (host >= 0 && (from.equals(group.address(host)) || to.equals(group.address(host))))
                throw new IOException("cut");
        };
    }

    private void awaitSameRecords() throws Exception {
        Polling.await(
                "the hosts to agree",
                () -> IntStream.range(0, 3)
                                .mapToLong(host -> group.host(host).status().bytes())
                                .distinct()
                                .count()
                        == 1);
    }

    private boolean writes(byte[] request, Predicate<Entry> kind) throws IOException {
        try {
            return parse(request) instanceof Request.Put put
                    && kind.test(new MailFormat(firstHosts.group())
                            .verify(put.records().getFirst()));
        } catch (Malformed e) {
            throw new IOException(e);
        }
    }

    private static FileMail mailOf(MailStore old) {
        return new FileMail(fileOf(old), new MailConverter());
    }

    private Request parse(byte[] request) throws IOException {
        try {
            return Request.Envelope.parse(request, firstHosts).request();
        } catch (Malformed e) {
            throw new IOException(e);
        }
    }

    private void reopenAfterALateMessageWithAHostCutOff() throws Exception {
        freezeDuringTheNextWrite();
        assertThat(store(late(keyed(1, "late")))).containsExactly(LATE);
        awaitSameRecords();
        cutOff(2);
        reopen();
    }
}
