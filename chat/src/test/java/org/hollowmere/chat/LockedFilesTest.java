package org.hollowmere.chat;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What two encrypted files have in common, for someone who has seized both and has neither passphrase. */
@Tag("slow")
class LockedFilesTest extends ThreePeople {
    private static final String PASSPHRASE = "six random words would be better";
    private static final Set<String> TIMES = Set.of("time", "until", "stored_until");

    private final Person lockedAda;
    private final Person lockedBen;

    LockedFilesTest(@TempDir Path root) throws Exception {
        super(root);
        lockedAda = ada.with(PASSPHRASE);
        lockedBen = ben.with(PASSPHRASE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theyShareNoNumberIdOrHash(boolean isLockedFromTheStart) throws Exception {
        Person first = isLockedFromTheStart ? lockedAda : ada;
        Person second = isLockedFromTheStart ? lockedBen : ben;
        first.types("/group #desk ben cem", "/to ben", "One", "Two", "Three");
        drops.waitingAt(ben.card()).remove(2);
        second.awaits(3);
        cem.awaits(1);
        cem.types("/to #desk", "Goodbye", "/leave #desk");
        second.awaits(2);
        second.types("/to ada", "Four", "/delete 4");
        first.awaits(3);
        first.types("/delete 5", "/delete 4");
        lockedAda.types();
        lockedBen.types();

        assertThat(valuesIn(ada)).hasSizeGreaterThan(20).doesNotContainAnyElementsOf(valuesIn(ben));
        assertTheyGoOn();
    }

    @Test
    void thoseThatB664abbbEncryptedOpenWholeAndShareNoneAfterwards() throws Exception {
        writeOldFiles();
        Set<Object> shared = valuesIn(ada);
        shared.retainAll(valuesIn(ben));
        assertThat(shared).hasSizeGreaterThan(8);

        assertThat(lockedAda.types("/to #desk", "/history", "/to ben", "/history", "/contacts", "/save 7 " + root))
                .containsSubsequence(
                        "[1] you to #desk, whose members are now you, ben, cem, dan.\n    Stored for ben, dan until",
                        "[2] you to #desk: Welcome",
                        "[3] you to #desk, removing members.",
                        "[4] you to #desk, whose members are now you, ben, cem.",
                        "[10] cem to #desk, leaving it.",
                        "[5] you to ben: One",
                        "[6] you to ben: Two",
                        "[7] you to ben, a file: agenda.txt",
                        "[8] ben: Three",
                        "[12] you to ben: Unsent",
                        "#desk: you, ben");
        assertThat(root.resolve("agenda.txt")).hasContent("The agenda");
        assertThat(lockedBen.awaits(1, "/to #desk", "/history", "/to ada", "/history"))
                .contains("[11] ada: Unsent")
                .containsSubsequence(
                        "[2] ada to #desk, whose members are now ada, you, stranger-3, someone forgotten.",
                        "[3] ada to #desk: Welcome",
                        "[9] stranger-3 to #desk, leaving it.",
                        "[1] you to ada: Three\n    Received by ada.",
                        "[5] ada: One",
                        "[10] ada: Erased");

        assertThat(valuesIn(ada)).doesNotContainAnyElementsOf(valuesIn(ben));
        for (Person person : List.of(ada, ben)) {
            String bytes = HexFormat.of().formatHex(Files.readAllBytes(person.file()));
            assertThat(shared)
                    .as("in the file's free space")
                    .noneMatch(value ->
                            bytes.contains(value instanceof Long number ? "%08x".formatted(number) : (String) value));
        }
        assertTheyGoOn();
        assertThat(lockedAda.types("/to ben", "/history")).doesNotContain("Stored for ben");
    }

    @Test
    void theReceiptOfAMessageThatB664abbbErasedStillCoversThoseBeforeIt() throws Exception {
        writeOldFiles();
        lockedBen.types("/to ada", "I have them all");

        assertThat(lockedAda.awaits(1) + lockedAda.types("/to ben", "/history"))
                .contains("you to ben: One\n    Received by ben.");
    }

    /** Its readers noted nothing of what they fetched and discarded, so they would call that lost. */
    @Test
    void noPostNamesAMessageThatB664abbbStored() throws Exception {
        writeOldFiles();
        try (var file = ChatFile.open(ada.file(), InstantSource.system(), lockedAda.lock())) {
            assertThat(file.database.number("SELECT count(*) FROM delivery WHERE state = 'STORED'"))
                    .isPositive();
            for (Contact person : file.book.all())
                assertThat(file.outbox.lastStoredFor(person)).isEqualTo(Post.Stored.NONE);
        }
    }

    @Test
    void whoeverB664abbbForgotIsTakenOutOfItsLists() throws Exception {
        writeOldFiles();
        try (var file = ChatFile.open(ben.file(), InstantSource.system(), lockedBen.lock())) {
            String list = new String(file.history.part(file.history.get(2).orElseThrow(), 0), ISO_8859_1);
            assertThat(list)
                    .contains(cem.card())
                    .doesNotContain(FakeDrops.cardOf("dan").drop());
        }
    }

    /** Receipts need the numbers and tags, and leaving needs the invitations. */
    private void assertTheyGoOn() throws Exception {
        lockedAda.types("/to ben", "Next", "Last");
        assertThat(lockedBen.awaits(2)).doesNotContain("expired", "written before");
        lockedBen.types("/leave #desk");
        assertThat(lockedAda.awaits(1)).contains("ben to #desk, leaving it.");
        assertThat(lockedAda.types("/to ben", "/history")).contains("Next\n    Received by ben.");
    }

    private void writeOldFiles() throws Exception {
        for (Person person : List.of(ada, ben)) {
            try (var in = new GZIPInputStream(getClass().getResourceAsStream("b664abbb-" + person.name() + ".db.gz"))) {
                Files.write(person.file(), in.readAllBytes());
            }
        }
    }

    /** Every blob and long number but the times, and the long differences between those numbers. */
    private static Set<Object> valuesIn(Person person) throws Exception {
        var values = new HashSet<Object>();
        var numbers = new ArrayList<Long>();
        try (var file = DriverManager.getConnection("jdbc:sqlite:" + person.file());
                Statement outer = file.createStatement();
                Statement inner = file.createStatement();
                ResultSet tables = outer.executeQuery("SELECT name FROM sqlite_schema WHERE type = 'table'")) {
            while (tables.next()) {
                try (ResultSet row = inner.executeQuery("SELECT * FROM " + tables.getString(1))) {
                    while (row.next()) {
                        for (int column = row.getMetaData().getColumnCount(); column > 0; column--) {
                            if (TIMES.contains(row.getMetaData().getColumnName(column))) continue;
                            Object value = row.getObject(column);
                            if (value instanceof byte[] blob)
                                values.add(HexFormat.of().formatHex(blob));
                            if (value instanceof Number number && isLong(number.longValue()))
                                numbers.add(number.longValue());
                        }
                    }
                }
            }
        }
        values.addAll(numbers);
        for (long one : numbers) {
            for (long other : numbers) if (isLong(one - other)) values.add(one - other);
        }
        return values;
    }

    private static boolean isLong(long number) {
        return Math.abs(number) > 1 << 20;
    }
}
