package org.hollowmere.mail;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.hollowmere.mail.box.MailStore.Verdict.LATE;
import static org.hollowmere.mail.box.MailStore.Verdict.OVER_QUOTA;
import static org.hollowmere.mail.box.MailStore.Verdict.SAFE;
import static org.hollowmere.mail.box.MailStore.Verdict.SKIPPED;
import static org.hollowmere.mail.box.MailStore.Verdict.TOO_MANY_KEYS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.mail.box.MailStorage;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.MailStore.Arrival;
import org.hollowmere.mail.box.MailStore.Shown;
import org.hollowmere.mail.box.MailStore.Verdict;
import org.hollowmere.mail.box.Records;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.box.StoredMessage;
import org.hollowmere.mail.facts.Acks;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.mail.file.Scratch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a mailbox does wherever its mail is kept. Each kind of storage runs all of it. */
@SuppressWarnings("NullAway.Init") // Each kind opens the store.
abstract class MailStories {
    static final int QUOTA = Mail.QUOTA;
    static final long MINUTE = 60_000;
    static final long HOUR = 60 * MINUTE;

    /** Times here count from this one. A restart takes a second. */
    long start = System.currentTimeMillis();

    final List<StorageFailure> troubles = new ArrayList<>();
    MailStore store;
    long quota = QUOTA;
    /** Of the messages that {@link #late} makes. */
    final AtomicLong clock = new AtomicLong();

    /** Whether the store has looked at the deadline of an arrival that is to be {@link #late}. */
    volatile boolean isLateArrivalJudged;

    /** By run, label and reader. */
    private final Map<List<Object>, MailStore.Inflow> inflows = new HashMap<>();

    private int keysSent;
    private int streams;

    abstract MailStorage open() throws Exception;

    abstract Records records();

    /** The {@link #clock} passes every deadline once the next write has been stored, and before its writer knows. */
    abstract void freezeDuringTheNextWrite();

    abstract void setErasingFails(boolean fails);

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void keepsMessagesInOrderUntilTheyAreAcknowledged() throws Exception {
        store(stored("a", 0, "one"), stored("b", 0, ""));
        store(stored("a", 1, "two"), stored("a", 2, "three"));
        readAndRemove("a", 1);
        reopen();

        assertThat(texts()).containsExactly("", "three");
    }

    /** The original follows a hole in {@code seq} and an erased parcel, so a new run must first ask what became of those. */
    @Test
    void whatFollowsAResendIsShownAfterItsOriginal() throws Exception {
        store.warmUp();
        store(Mail.withKey(stored("a", 0, "read"), "first"));
        Mail.ack(store, Map.of("a", 0L), Mail.read(store), start);
        store(Mail.withKey(stored("a", 1, "read"), "first"), Mail.withKey(stored("a", 2, "original"), "second"));
        store(Mail.withKey(stored("b", 0, "original"), "second"), stored("b", 1, "next"));
        reopen();

        assertThat(texts()).containsExactly("original", "next");
    }

    @Test
    void aLabelKeepsItsType() throws Exception {
        store(stored(7L, 0, "a number"), stored("8", 0, "a string"));
        reopen();
        assertThat(Mail.read(store)).map(shown -> shown.message().label()).containsExactly(7L, "8");
        assertThat(Mail.readersLabels(store)).containsExactlyInAnyOrder("7", "8");

        Mail.ack(store, Map.of("7", 0L, "8", 0L), start);
        assertThat(texts()).isEmpty();
        assertThat(Mail.readersLabels(store)).isEmpty();
    }

    @Test
    void theLongestMessageFitsWithTheLongestLabelAndAKey() throws Exception {
        String text = "x".repeat(Message.MAX_DATA);
        quota = 4 * QUOTA;
        reopen();

        assertThat(store(Mail.withKey(stored("\uD83D\uDE00".repeat(256), 0, text), "key")))
                .containsExactly(SAFE);
        reopen();
        assertThat(texts().equals(List.of(text))).isTrue();
    }

    @Test
    void anAckRemovesNothingThatTheReaderCannotHaveSeen() throws Exception {
        store(stored("a", 0, "shown"), stored("b", 0, "shown too"));
        Mail.read(store);
        store(stored("b", 1, "not shown"), stored("c", 0, "not fetched"));

        Mail.ack(store, Map.of("a", 5L, "b", 99L), start);
        store(stored("a", 1, "stored later"));

        assertThat(texts()).containsExactly("not shown", "not fetched", "stored later");
    }

    @Test
    void anAckNeedsNoSecondShowingAfterARestart() throws Exception {
        for (int seq = 0; seq < 3; seq++) store(stored("a", seq, seq + "x".repeat(300_000)));
        store(stored("b", 0, "read before the restart"), stored("b", 1, "unread"));
        reopen();

        Mail.ack(store, Map.of("b", 0L), start);

        reopen();
        assertThat(texts()).hasSize(4).endsWith("unread");
    }

    @Test
    void anOldAckDoesNotNameALaterStreamWithItsLabel() throws Exception {
        store(Mail.forReader(1, stored(1L, 0, "for the first reader")));
        reopen();
        assertThat(Mail.ack(store, Map.of("1", 0L), start)).containsValue(Acks.Result.DONE);
        var oldAcks = new HashMap<>(Map.of("1", 0L));

        for (long reader = 2; reader < 4; reader++) {
            MailStore.Pass own = store.newPass(reader);
            storeAt(MINUTE, Mail.forReader(reader, stored(1L, 0, "for the next")));
            assertThat(own.read(start)).map(it -> it.message().label()).containsExactly(1L);
            reopen();

            assertThat(Mail.ack(store, oldAcks, start)).containsEntry("1", Acks.Result.AMBIGUOUS);
            assertThat(texts()).containsExactly("for the next");
            Mail.ack(store, oldAcks, start);

            oldAcks.put(Mail.read(store).getFirst().message().stream(), 0L);
            Mail.ack(store, oldAcks, start);
            assertThat(texts()).isEmpty();
        }
    }

    @Test
    @ExpectedToFail("journal/bugs/reused-label-is-renamed.md")
    void thatStreamKeepsItsLabelOnTheNextConnection() throws Exception {
        store(Mail.forReader(1, stored(1L, 0, "for the first reader")));
        Mail.ack(store, Map.of("1", 0L), start);
        storeAt(MINUTE, Mail.forReader(2, stored(1L, 0, "for the next")));
        reopen();

        assertThat(Mail.read(store).getLast().message().label()).isEqualTo(1L);
    }

    @Test
    void aLabelThatWasUsedOnceHoldsThroughRestartsAndAcksOfAPart() throws Exception {
        for (int seq = 0; seq < 3; seq++) store(Mail.forReader(1, stored(1L, seq, "answer")));

        for (long seq = 0; seq < 3; seq++) {
            reopen();
            assertThat(Mail.ack(store, Map.of("1", seq), start)).containsValue(Acks.Result.DONE);
            assertThat(Mail.read(store))
                    .map(it -> it.message().label())
                    .isEqualTo(Collections.nCopies((int) (2 - seq), 1L));
        }
    }

    @Test
    void anAckThatPassesOverARepeatAfterARestartSparesItsOriginal() throws Exception {
        store(Mail.withKey(stored("a", 0, "first"), "key"));
        reopen();
        store(Mail.withKey(stored("b", 0, "again"), "key"), stored("b", 1, "behind it"));
        assertThat(texts()).containsExactly("first", "behind it");
        reopen();

        Mail.ack(store, Map.of("b", 1L), start);

        reopen();
        assertThat(texts()).containsExactly("first");
    }

    @Test
    void aReaderThatKeepsUpIsShownEachMessageOnce() throws Exception {
        store(stored("a", 0, "0"));
        reopen();
        MailStore.Pass pass = Mail.connect(store);
        var seqs = new ArrayList<Long>();

        for (int seq = 1; seq < 9; seq++) {
            storeAt(25 * MINUTE * seq, stored("a", seq, "")); // Across several epochs.
            if (seq % 3 == 0) continue;
            for (List<Shown> some = pass.read(start); !some.isEmpty(); some = pass.read(start)) {
                for (Shown shown : some) seqs.add(shown.message().seq());
            }
        }

        assertThat(seqs).isEqualTo(LongStream.range(0, 9).boxed().toList());
        assertThat(texts()).hasSize(9);
    }

    @Test
    void aKeyCountsOncePerSenderForAWeekEvenAfterItsMessageIsRead() throws Exception {
        assertThat(store(keyed(1, "first"), keyed(1, "again"), keyed(2, "another sender's")))
                .containsOnly(SAFE);
        assertThat(texts()).containsExactly("first", "another sender's");
        removeAll(0);
        reopen();

        storeAt(Duration.ofDays(7).toMillis(), keyed(1, "after seven days"));
        storeAt(Duration.ofDays(9).toMillis(), keyed(1, "after nine days"));

        assertThat(texts()).containsExactly("after nine days");
    }

    /** It was stored before the keys had been loaded. */
    @Test
    void aRepeatedMessageIsLeftOutHoweverLongItWaits() throws Exception {
        store(keyed(1, "first"));
        removeAll(0);
        reopen();
        storeAt(HOUR, stored("waits", 0, "unread"), keyed(1, "again"));
        reopen();

        store.raiseFloor(start + Duration.ofDays(30).toMillis());
        store.warmUp();
        store.raiseFloor(start + Duration.ofDays(31).toMillis());

        reopen();
        assertThat(texts()).containsExactly("unread");
    }

    @Test
    void aFullMailboxKeepsAPrefixAndTakesMoreOnceItIsRead() throws Exception {
        String big = "x".repeat(QUOTA * 2 / 3);
        assertThat(store(stored("a", 0, big))).containsExactly(SAFE);
        assertThat(store(stored("a", 1, big), stored("a", 2, "small"))).containsExactly(OVER_QUOTA, OVER_QUOTA);
        assertThat(store(stored("b", 0, "fits"))).containsExactly(SAFE);
        assertThat(store(stored("c", 0, big))).containsExactly(OVER_QUOTA);
        store.storage().retractUnconfirmed();
        assertThat(texts()).hasSize(2);

        readAndRemove("a", 0);

        assertThat(store(stored("d", 0, big))).containsExactly(SAFE);
    }

    @Test
    void theKeysOfMailThatWasReadTakeNoRoomFromMessages() throws Exception {
        String big = "x".repeat(QUOTA * 9 / 10);
        fillWithKeys();
        assertThat(store(stored("a", 0, big))).containsExactly(SAFE);
        readAndRemove("a", 0);
        reopen();

        assertThat(store(stored("b", 0, big))).containsExactly(SAFE);
        assertThat(store(stored("c", 0, big))).containsExactly(OVER_QUOTA);
    }

    @Test
    void withNoRoomForKeysItConfirmsKnownOnesAndRefusesNewOnesUntilOldOnesExpire() throws Exception {
        store(keyed(1, "first"));
        fillWithKeys();
        reopen();
        store.warmUp();
        var warning = new FullMailboxWarning("tips", false, () -> 0);

        List<Verdict> verdicts = store(keyed(1, "again"), keyed(0, "new"));
        warning.note(verdicts);

        assertThat(verdicts).containsExactly(SAFE, TOO_MANY_KEYS);
        assertThat(warning.warning().orElseThrow()).contains("no room for more keys");
        assertThat(storeAt(Duration.ofDays(9).toMillis(), keyed(0, "new"))).containsExactly(SAFE);
    }

    @Test
    void mailIsStoredEvenIfKeysCannotExpire() throws Exception {
        store(keyed(0, "old"));
        removeAll(0);
        setErasingFails(true);
        var _ = catchThrowable(() -> store.raiseFloor(start + Duration.ofDays(9).toMillis()));

        assertThat(storeAt(Duration.ofDays(9).toMillis(), stored("a", 0, "new")))
                .containsExactly(SAFE);
    }

    @Test
    void aKeyThatCouldNotExpireDoesNotSwallowANewMessage() throws Exception {
        store(keyed(0, "old"));
        assertThat(texts()).containsExactly("old");

        for (String text : List.of("new", "repeated")) {
            assertThat(storeAt(Duration.ofDays(20).toMillis(), keyed(0, text))).containsExactly(SAFE);
        }
        assertThat(texts()).containsExactly("old", "new");
        reopen();
        assertThat(texts()).containsExactly("old", "new");
    }

    @Test
    void oneSendersKeysLeaveRoomForAnothers() throws Exception {
        fillWithKeys();

        assertThat(store(keyed(1, "another sender's"))).containsExactly(SAFE);
    }

    @Test
    void alsoWhileThatSenderGoesOnAndTheKeysStayBounded() throws Exception {
        fillWithKeys();
        long taken = 0;
        for (long time = 0; time < Duration.ofDays(7).toMillis(); time += 6 * HOUR) {
            taken += flood(_ -> 0, time);
            Arrival other = new Arrival(keyed(1, "x").stored(), Bytes.of(time), Mail.deadline(() -> 0));
            assertThat(storeAt(time, other)).containsExactly(SAFE);
        }
        assertThat(taken).isLessThan(QUOTA / 64 / 4);
    }

    @Test
    void aFloodFromManyAddressesDoesNotUseUpTheRoomOfLaterDays() throws Exception {
        fillWithKeys();
        flood(key -> 2 + key, 0);

        assertThat(storeAt(5 * MINUTE, keyed(1, "later"))).containsExactly(SAFE);
        reopen();
        store.warmUp();
        assertThat(storeAt(10 * MINUTE, keyed(0, "after a restart"))).containsExactly(SAFE);
    }

    @Test
    void aFloodFromManyAddressesLeavesRoomForASenderWhoWroteBeforeIt() throws Exception {
        assertThat(store(keyed(1, "before"))).containsExactly(SAFE);
        fillWithKeys();
        flood(key -> 2 + key, 0);

        var again = new Arrival(keyed(1, "during").stored(), Bytes.of(-1L), Mail.deadline(() -> 0));
        assertThat(store(again)).containsExactly(SAFE);
    }

    @Test
    @ExpectedToFail("A new address costs next to nothing, and looks like any other sender's")
    void aFloodFromManyAddressesLeavesRoomWhileItLasts() throws Exception {
        fillWithKeys();
        flood(key -> 2 + key, 0);

        assertThat(store(keyed(1, "another sender's"))).containsExactly(SAFE);
    }

    @Test
    void doesNotStoreAMessageThatIsNearItsDeadline() throws Exception {
        clock.set(MINUTE - MailStore.SYNC_MARGIN_MILLIS + 1);

        assertThat(store(late(stored("a", 0, "late")), stored("a", 1, "behind it"), stored("b", 0, "timely")))
                .containsExactly(LATE, SKIPPED, SAFE);
        assertThat(texts()).containsExactly("timely");
    }

    @Test
    void aMailboxThatIsDeletedLeavesNoKeys() throws Exception {
        store(keyed(1, "first"));
        assertThat(store.isEmpty(start)).isFalse();
        removeAll(0);
        assertThat(store.isEmpty(start)).isTrue();

        store.eraseLeftovers();

        for (Section section : List.of(Section.PARCELS, Section.PICKS, Section.DONE)) {
            if (section == Section.DONE && !store.storage().isRemote()) continue; // A file is deleted whole.

            assertThat(records().list(section, Position.START).items()).isEmpty();
        }
    }

    void fillWithKeys() throws StorageFailure {
        store.warmUp();
        flood(_ -> 0, 0);
    }

    void reopen() throws Exception {
        store.close();
        start += 1000;
        store = new MailStore(open(), Scratch::new);
    }

    List<Verdict> store(Arrival... arrivals) {
        return storeAt(0, arrivals);
    }

    List<Verdict> storeAt(long time, Arrival... arrivals) {
        List<Arrival> onStreams = Arrays.stream(arrivals)
                .map(it -> new Arrival(
                        it.stored(),
                        it.key(),
                        it.deadline(),
                        inflows.computeIfAbsent(
                                List.of(store, it.stored().stream(), it.inflow().readerCameAt()), _ -> it.inflow())))
                .toList();
        return store.store(onStreams, start + time, troubles::add);
    }

    void readAndRemove(String stream, long seq) throws StorageFailure {
        Mail.ack(store, Map.of(stream, seq), Mail.read(store), start);
        store.raiseFloor(start);
    }

    void removeAll(long time) throws StorageFailure {
        var acks = new HashMap<String, Long>();
        List<Shown> all = Mail.read(store);
        for (Shown shown : all)
            acks.put(shown.message().stream(), shown.message().seq());
        Mail.ack(store, acks, all, start + time);
        store.raiseFloor(start + time);
    }

    List<String> texts() throws StorageFailure {
        return Mail.texts(store);
    }

    static Arrival stored(Object stream, long seq, String text) {
        return Mail.arrival(stream, seq, text);
    }

    /** On a stream of its own. All have the same key. */
    Arrival keyed(int sender, String text) {
        var message = new StoredMessage("k" + streams++, 0, Mail.sender(sender), text.getBytes(ISO_8859_1));
        return new Arrival(message, new byte[32], Mail.deadline(() -> 0));
    }

    Arrival late(Arrival arrival) {
        return new Arrival(arrival.stored(), arrival.key(), Mail.deadline(() -> {
            long now = clock.get();
            isLateArrivalJudged = true;
            return now;
        }));
    }

    /** Sends new keys until no more are taken, and returns how many were. The reader acknowledges all. */
    private long flood(IntUnaryOperator senderOfKey, long time) throws StorageFailure {
        for (long total = 0; ; ) {
            assertThat(total).as("keys are bounded").isLessThan(QUOTA);
            var batch = new ArrayList<Arrival>();
            for (String label = StreamLabels.next(); batch.size() < 1_000; keysSent++) {
                var message = new StoredMessage(
                        label, batch.size(), Mail.sender(senderOfKey.applyAsInt(keysSent)), new byte[1]);
                batch.add(new Arrival(message, Bytes.of((long) keysSent), Mail.deadline(() -> 0)));
            }
            int taken = Collections.frequency(storeAt(time, batch.toArray(Arrival[]::new)), SAFE);
            removeAll(time);
            if (taken == 0) return total;
            total += taken;
        }
    }
}
