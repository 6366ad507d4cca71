package org.hollowmere.mail;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.mail.box.MailStore.Verdict.SAFE;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.hollowmere.mail.box.FileMail;
import org.hollowmere.mail.box.MailStore;
import org.hollowmere.mail.box.MailStore.Arrival;
import org.hollowmere.mail.box.Storage;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.mail.file.OldStamps;
import org.hollowmere.mail.file.OneCopyStorage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a mail file has erased stays erased, and what it has lost is not taken for erased. */
class ErasedMailTest {
    private static final long MINUTE = 60_000;
    private static final String STREAM = StreamLabels.of(1);
    private static final Name FLOOR = new Name(Section.OWN, Position.START.withCount(2));

    private long sent;
    private long now = 1_800_000_000_000L;
    private MailStore.Inflow inflow = new MailStore.Inflow(0, 0, new byte[0]);
    private Path file;
    private MailStore store;

    @BeforeEach
    void openIn(@TempDir Path folder) throws Exception {
        file = folder.resolve("box.db");
        store = Mail.open(file);
        store.warmUp();
    }

    @AfterEach
    void close() {
        store.close();
    }

    @Test
    void anAckAfterTheFloorWasRaisedIsNotBelowIt() throws Exception {
        emptyAndRaiseTheFloor();
        store(message(0, "read"), message(1, "unread"));
        ack(0);

        assertThat(all(Section.ACKS)).isNotEmpty().allMatch(it -> began(it) >= floor());
        assertThat(all(Section.PARCELS)).hasSize(1).allMatch(it -> began(it) >= floor());
    }

    @Test
    void norIsMailAfterTheClockHasGoneBack() throws Exception {
        emptyAndRaiseTheFloor();
        now -= 9 * MINUTE;
        reopen();
        store(message(0, "unread"));

        assertThat(all(Section.PARCELS)).hasSize(1).allMatch(it -> began(it) >= floor());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anErasedMessageIsNotShownWhenItsAckIsLost(boolean hasKeys) throws Exception {
        store(List.of("read", "", "read too", "", "unread").stream()
                .map(this::next)
                .map(it -> hasKeys ? Mail.withKey(it, "key " + it.stored().seq()) : it)
                .toArray(Arrival[]::new));
        ack(2);
        loseTheFacts();

        assertThat(Mail.read(store)).map(it -> it.message().seq()).containsExactly(3L, 4L);
        ack(4);
        assertThat(all(Section.PARCELS)).isEmpty();
    }

    @Test
    void norIsAnErasedRepeatBehindUnreadMail() throws Exception {
        store(Mail.withKey(Mail.arrival("other", 0, "original"), "key"));
        store(message(0, "unread"), Mail.withKey(message(1, "repeat"), "key"));
        Mail.ack(store, Map.of("other", 0L), Mail.read(store), now);
        loseTheFacts();

        assertThat(Mail.texts(store)).containsExactly("unread");
        ack(0);
        assertThat(all(Section.PARCELS)).isEmpty();
    }

    @Test
    void aMessageThatIsLostAfterTheFloorWasRaisedLeavesAGap() throws Exception {
        emptyAndRaiseTheFloor();
        for (int seq = 0; seq < 3; seq++) store(message(seq, "message " + seq));

        assertThatTheSecondLeavesAGap();
    }

    @Test
    void andNoLaterFloorTakesThatGapAway() throws Exception {
        store(message(0, "message 0"));
        now += 120 * MINUTE;
        store(message(1, "message 1"));
        salvageWithout("message 0");

        store.raiseFloor(now);
        reopen();

        assertThat(Mail.read(store))
                .map(it -> requireNonNull(it.message().posting()).followsGap())
                .containsExactly(true);
    }

    @Test
    void aSalvageThatLosesOnlyAnAckLeavesNoGap() throws Exception {
        for (int seq = 0; seq < 2; seq++) store(message(seq, "message " + seq));
        ack(0);
        store.close();
        execute("UPDATE records SET bytes = zeroblob(length(bytes)) WHERE substr(id, 1, 1) = x'08'");
        OneCopyStorage.salvage(file);
        reopen();

        assertThat(gaps()).containsExactly(false);
    }

    /** That release kept no tally, and its floor could take an ack whose stream went on. */
    @Test
    void norDoesABackupOfB664abbb() throws Exception {
        for (int seq = 0; seq < 2; seq++) store(message(seq, "message " + seq));
        ack(0);
        loseTheFacts();
        store.close();
        OldStamps.removeTally(file);
        file = Files.copy(file, file.resolveSibling("backup.db"));
        reopen();

        assertThat(store.storage().continuity().restored()).isTrue();
        assertThat(gaps()).containsExactly(false);
    }

    @Test
    void butItsSalvageDoes() throws Exception {
        for (int seq = 0; seq < 3; seq++) store(message(seq, "message " + seq));
        store.close();
        OldStamps.removeTally(file);

        assertThatTheSecondLeavesAGap();
    }

    /** The release b664abbb raised it past the epoch in which it went on storing. */
    @Test
    void alsoBelowAFloorThatIsTooHigh() throws Exception {
        for (int seq = 0; seq < 3; seq++) store(message(seq, "message " + seq));
        records().write(List.of(new Item(FLOOR, now / 1000 + 600, new byte[0])));

        assertThatTheSecondLeavesAGap();
    }

    @Test
    void theFirstChangeGivesAnOlderFileAVersionThatEarlierReleasesRefuse() throws Exception {
        store(message(0, "read"), message(1, "unread"));
        store.close();
        pragma("user_version = 3");
        reopen();
        assertThat(Mail.texts(store)).containsExactly("read", "unread");
        assertThat(pragma("user_version")).as("reading needs no room").isEqualTo(3);

        ack(0);

        assertThat(pragma("user_version")).isEqualTo(4);
    }

    private void salvageWithout(String text) throws Exception {
        store.close();
        Files.writeString(
                file, Files.readString(file, ISO_8859_1).replace(text, "\0".repeat(text.length())), ISO_8859_1);
        OneCopyStorage.salvage(file);
        reopen();
    }

    private void assertThatTheSecondLeavesAGap() throws Exception {
        salvageWithout("message 1");

        assertThat(Mail.read(store))
                .map(it -> requireNonNull(it.message().posting()).followsGap())
                .containsExactly(false, true);
    }

    private List<Boolean> gaps() throws StorageFailure {
        return Mail.read(store).stream()
                .map(it -> requireNonNull(it.message().posting()).followsGap())
                .toList();
    }

    private void execute(String command) throws SQLException {
        try (var other = DriverManager.getConnection("jdbc:sqlite:" + file.toUri());
                var statement = other.createStatement()) {
            assertThat(statement.executeUpdate(command)).isPositive();
        }
    }

    private void emptyAndRaiseTheFloor() throws StorageFailure {
        store(Mail.arrival("earlier", 0, "read"));
        now += 10 * MINUTE;
        Mail.ack(store, Map.of("earlier", 0L), Mail.read(store), now);
        store.raiseFloor(now);
        assertThat(floor()).isEqualTo(now / 1000);
        inflow = new MailStore.Inflow(0, 0, new byte[0]);
    }

    private void loseTheFacts() throws StorageFailure {
        for (Section section : List.of(Section.ACKS, Section.DONE))
            records().erase(all(section).stream().map(Item::name).toList());
        reopen();
    }

    private void reopen() throws StorageFailure {
        store.close();
        store = Mail.open(file);
        store.warmUp();
    }

    private Arrival next(String text) {
        return message(sent++, text);
    }

    private static Arrival message(long seq, String text) {
        return Mail.arrival(STREAM, seq, text);
    }

    private void store(Arrival... arrivals) {
        List<Arrival> batch = Arrays.stream(arrivals)
                .map(it -> it.stored().stream().equals(STREAM)
                        ? new Arrival(it.stored(), it.key(), it.deadline(), inflow)
                        : it)
                .toList();
        assertThat(store.store(batch, now, _ -> {})).containsOnly(SAFE);
    }

    private void ack(long seq) throws StorageFailure {
        Mail.ack(store, Map.of(STREAM, seq), Mail.read(store), now);
    }

    private Storage records() {
        return ((FileMail) store.storage()).file();
    }

    private List<Item> all(Section section) throws StorageFailure {
        var items = new ArrayList<Item>();
        records().forEachPage(section, items::addAll);
        return items;
    }

    private long floor() {
        try {
            return records().get(FLOOR).orElseThrow().version();
        } catch (StorageFailure e) {
            throw new AssertionError(e);
        }
    }

    private static long began(Item item) {
        return item.name().position().began();
    }

    private long pragma(String command) throws SQLException {
        try (var other = DriverManager.getConnection("jdbc:sqlite:" + file.toUri());
                var statement = other.createStatement()) {
            return statement.execute("PRAGMA " + command)
                    ? statement.getResultSet().getLong(1)
                    : 0;
        }
    }
}
