package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import org.hollowmere.newsroom.format.BaseEffort;
import org.hollowmere.newsroom.format.Manifest;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.host.NewsroomPolicy;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.store.Polling;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.disk.Importer;
import org.hollowmere.store.disk.Shelf;
import org.hollowmere.store.group.Leaving;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.work.ProofOfWork;
import org.hollowmere.testing.Disks;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host whose disk has damaged some mail does not pass for one that has it. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class DamagedHostTest {
    private static final FakeNewsroom.InMemory FILE = FakeNewsroom.InMemory.random("a", 600_000);
    private static final String MAIL = "kind IN (2, 3)";
    private static final String ROWS =
            "SELECT concat_ws(' ', kind, hex(box), expires, (SELECT count FROM chunks WHERE chunks.id = records.id), all_chunks, hex(bytes))"
                    + " FROM records WHERE " + MAIL + " ORDER BY id";

    @Test
    void aLetterThatIsFoundDamagedIsCopiedAgainAtOnce(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "tip");
            newsroom.awaitCaughtUp();
            RecordId letter = newsroom.itemsAt(1).getFirst().id();
            damageLetters(newsroom);
            try (GroupClient client = newsroom.client()) {
                assertThat(client.get(letter, Patience.all(Duration.ofMinutes(1))))
                        .isPresent();
            }

            newsroom.awaitCaughtUp();
            loseSecondDisk(newsroom);
            assertThat(newsroom.sync(ada)).isEmpty();
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        }
    }

    @Test
    void theOnlyGoodCopyOfAFileThatNobodyHasReadIsNotRemoved(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip", FILE);
            newsroom.awaitCaughtUp();
            damageFile(newsroom);

            removeSecondHost(newsroom);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
        }
    }

    @Test
    void aHostThatStartsOnADamagedDiskHasMendedItWhenItHasCaughtUp(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "tip");
            newsroom.awaitCaughtUp();
            newsroom.stop(1);
            damageLetters(newsroom);
            newsroom.start(1);

            newsroom.awaitCaughtUp();
            loseSecondDisk(newsroom);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        }
    }

    /** A copy of a running host's folder can have a body without its row, and so without what was paid for it. */
    @Test
    void aFileThatWasLostWithItsRowIsCopiedAgain(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip", FILE);
            newsroom.awaitCaughtUp();
            newsroom.stop(1);
            sql(newsroom, "DELETE FROM records WHERE " + MAIL);
            Disks.wipe(newsroom.disk(1).resolve("chunks"));
            newsroom.start(1);

            newsroom.awaitCaughtUp();
            loseSecondDisk(newsroom);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
        }
    }

    @Test
    void aFileThatWasAwayAtOneStartOfBothHostsIsFoundAgain(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip", FILE);
            newsroom.awaitCaughtUp();
            for (int host = 1; host <= 2; host++) {
                newsroom.stop(host);
                Path files = newsroom.disk(host).resolve("chunks");
                Files.move(files, root.resolve("unmounted"));
                openAndClose(newsroom, host);
                Files.move(root.resolve("unmounted"), files, StandardCopyOption.REPLACE_EXISTING);
            }
            newsroom.start(1);
            newsroom.start(2);

            newsroom.awaitCaughtUp();
            newsroom.sync(ada);
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
        }
    }

    @Test
    void aFileThatCannotBeLookedAtIsNotTakenForLost(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "tip", FILE);
            newsroom.stop(1);
            List<String> rows = sql(newsroom, ROWS);
            Path file = Disks.files(newsroom.disk(1).resolve("chunks")).getFirst();
            Files.delete(file);
            Files.createSymbolicLink(file, file); // Each look at it fails.

            openAndClose(newsroom, 1);
            assertThat(sql(newsroom, ROWS)).isEqualTo(rows);
        }
    }

    @Test
    void hostsWithDifferentDamagedChunksMendEachOther(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip", FILE);
            newsroom.awaitCaughtUp();
            for (int host = 1; host <= 2; host++) {
                newsroom.stop(host);
                damageChunk(newsroom, host, host - 1);
            }
            newsroom.start(1);
            newsroom.start(2);

            newsroom.awaitCaughtUp();
            newsroom.sync(ada);
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
        }
    }

    @Test
    void aDeskIsWarnedIfTheOtherDiskIsLostBeforeTheDamageIsFound(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "tip");
            newsroom.awaitCaughtUp();
            damageLetters(newsroom);

            loseSecondDisk(newsroom);
            assertThat(newsroom.sync(ada)).contains(Text.of("warning_may_have_lost"));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "kind = 5 - kind",
                "box = zeroblob(32)",
                "expires = expires - 64",
                "bytes = unhex(substr(hex(bytes), 1, 4) || (SELECT bad FROM proofs WHERE proofs.id = records.id) || substr(hex(bytes), 21))",
                "size = size + 64",
                "all_chunks = all_chunks + 1"
            })
    void theOnlyHostMendsADamagedRowFromTheItemItself(String damage, @TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip", FILE);
            String proofs = worthlessProofs(newsroom);
            leaveOnlyFirstDisk(newsroom);
            List<String> rows = sql(newsroom, ROWS);
            sql(
                    newsroom,
                    "WITH proofs(id, bad) AS (VALUES " + proofs + ") UPDATE records SET " + damage + " WHERE " + MAIL);
            newsroom.start(1);

            awaitFirstHost(newsroom);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
            if (!damage.startsWith("bytes")) assertThat(sql(newsroom, ROWS)).isEqualTo(rows);
        }
    }

    @Test
    void aDamagedIndexHidesNoTipFromItsSource(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "tip");
            newsroom.awaitCaughtUp();
            newsroom.stop(1);
            String box =
                    sql(newsroom, "SELECT hex(box) FROM records WHERE " + MAIL).getFirst();
            flipLastBit(newsroom, "by_box", box);
            String find = "SELECT count(*) FROM records INDEXED BY by_box WHERE box = x'" + box + "' AND " + MAIL;
            assertThat(sql(newsroom, find)).containsExactly("0");

            newsroom.start(1);
            newsroom.awaitCaughtUp();
            assertThat(sql(newsroom, find)).containsExactly("1");
        }
    }

    @Test
    void aRowThatHasVanishedIsCopiedBeforeTheOtherHostIsRemoved(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "tip");
            newsroom.awaitCaughtUp();
            newsroom.stop(1);
            newsroom.start(1);
            newsroom.awaitCaughtUp();
            sql(newsroom, "DELETE FROM records WHERE " + MAIL);

            removeSecondHost(newsroom);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        }
    }

    /** The last 32 bytes are the token, and those before them the digest. */
    @ParameterizedTest
    @ValueSource(ints = {1, 33})
    void aDamagedTombstoneIsCopiedAgainAndHidesNoOtherTip(int fromEnd, @TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            JournalistStore ben = newsroom.hire("Ben");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "deleted");
            newsroom.sync(ada);
            var _ = newsroom.connect(ada).delete(List.of(source.thread().id()));
            newsroom.send(newsroom.newSource(), "tip");
            newsroom.awaitCaughtUp();
            newsroom.stop(1);
            String tombstones = "SELECT hex(bytes) FROM records WHERE kind = 5 ORDER BY id";
            List<String> intact = sql(newsroom, tombstones);
            String last = intact.getFirst().substring(0, intact.getFirst().length() - 2 * (fromEnd - 1));
            flipLastBit(newsroom, "records", last.substring(last.length() - 48));
            assertThat(sql(newsroom, tombstones)).isNotEqualTo(intact);
            newsroom.start(1);

            newsroom.awaitCaughtUp();
            loseSecondDisk(newsroom);
            newsroom.sync(ben);
            assertThat(FakeNewsroom.texts(ben)).containsExactly("tip");
            assertThat(sql(newsroom, tombstones)).isEqualTo(intact);
        }
    }

    @Test
    void aHostCatchesUpThoughDamageGaveTwoRowsOnePosition(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            for (String text : List.of("a", "b", "c")) newsroom.send(newsroom.newSource(), text);
            newsroom.stop(1);
            damagePosition(newsroom, "by_id");
            newsroom.start(1);

            loseSecondDisk(newsroom);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactlyInAnyOrder("a", "b", "c");
            assertThat(sql(newsroom, "PRAGMA integrity_check")).containsExactly("ok");
        }
    }

    @Test
    void aDamagedIndexOfBodiesErasesNoTip(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "tip");
            leaveOnlyFirstDisk(newsroom);
            flipLastBit(
                    newsroom,
                    "by_id",
                    sql(newsroom, "SELECT hex(id) FROM records WHERE " + MAIL).getFirst());
            newsroom.start(1);

            awaitFirstHost(newsroom);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        }
    }

    @Test
    void aDamagedIdErasesNoTip(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "tip");
            leaveOnlyFirstDisk(newsroom);
            flipLastBit(
                    newsroom,
                    "records",
                    sql(newsroom, "SELECT hex(id) FROM records WHERE " + MAIL).getFirst());
            newsroom.start(1);

            awaitFirstHost(newsroom);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        }
    }

    @Test
    void anIndexOfBodiesThatNamesAnotherRowErasesNoTip(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            for (String text : List.of("a", "b", "c")) newsroom.send(newsroom.newSource(), text);
            leaveOnlyFirstDisk(newsroom);
            damagePosition(newsroom, "by_id");
            newsroom.start(1);

            awaitFirstHost(newsroom);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactlyInAnyOrder("a", "b", "c");
        }
    }

    /** Its disk is then the only one that has the mail, and it is stopped. */
    private static void leaveOnlyFirstDisk(FakeNewsroom newsroom) throws Exception {
        newsroom.awaitCaughtUp();
        for (int host = 1; host <= 2; host++) newsroom.stop(host);
        Disks.wipe(newsroom.disk(2));
    }

    private static void awaitFirstHost(FakeNewsroom newsroom) throws Exception {
        newsroom.start(2);
        newsroom.awaitCaughtUp();
    }

    private static void openAndClose(FakeNewsroom newsroom, int host) throws Exception {
        SeatKey key = newsroom.key(host);
        new Importer(newsroom.disk(host), key, new NewsroomPolicy(key, 1L << 30, () -> {})).close();
    }

    /** The index then gives the second letter the position of a neighbour. */
    private static void damagePosition(FakeNewsroom newsroom, String index) throws Exception {
        flipLastBit(
                newsroom,
                index,
                sql(
                                newsroom,
                                "SELECT hex(id) || printf('%02x', position) FROM records WHERE " + MAIL
                                        + " ORDER BY position")
                        .get(1));
    }

    /** Wherever these bytes are in the pages of a table or an index, behind SQLite's back. */
    private static void flipLastBit(FakeNewsroom newsroom, String tree, String hex) throws Exception {
        int size = Integer.parseInt(sql(newsroom, "PRAGMA page_size").getFirst());
        Path file = Shelf.fileIn(newsroom.disk(1));
        byte[] bytes = Files.readAllBytes(file);
        byte[] sought = HexFormat.of().parseHex(hex);
        for (String number : sql(newsroom, "SELECT pageno FROM dbstat WHERE name = '" + tree + "'")) {
            int page = Integer.parseInt(number);
            for (int end = (page - 1) * size + sought.length; end <= page * size; end++) {
                if (Arrays.equals(bytes, end - sought.length, end, sought, 0, sought.length)) bytes[end - 1] ^= 1;
            }
        }
        assertThat(bytes).isNotEqualTo(Files.readAllBytes(file));
        Files.write(file, bytes);
    }

    private static String worthlessProofs(FakeNewsroom newsroom) throws Exception {
        var rows = new StringJoiner(",");
        for (Holding held : newsroom.itemsAt(1)) {
            long nonce = 0;
            while (ProofOfWork.effort(Records.itemOf(held.id()), nonce) >= BaseEffort.PER_ITEM) nonce++;
            rows.add("(x'" + Encoding.hex(held.id()) + "', '" + HexFormat.of().toHexDigits(nonce) + "')");
        }
        return rows.toString();
    }

    /** It is switched off as soon as it says that it can be. */
    private static void removeSecondHost(FakeNewsroom newsroom) throws Exception {
        newsroom.replace(2, Leaving.RETIRED);
        Polling.await("draining", () -> newsroom.host(2).warnings().toString().contains("Switch it off"));
        newsroom.stop(2);
    }

    private static void loseSecondDisk(FakeNewsroom newsroom) throws Exception {
        newsroom.stop(2);
        Disks.wipe(newsroom.disk(2));
        newsroom.start(2);
        newsroom.awaitCaughtUp();
    }

    private static void damageLetters(FakeNewsroom newsroom) throws Exception {
        sql(newsroom, "UPDATE records SET bytes = substr(bytes, 1, length(bytes) - 1) WHERE " + MAIL);
    }

    /** Runs it on the first host's database, and returns the first column of any result. */
    private static List<String> sql(FakeNewsroom newsroom, String command) throws Exception {
        String url = "jdbc:sqlite:" + Shelf.fileIn(newsroom.disk(1)) + "?journal_mode=PERSIST";
        try (var database = DriverManager.getConnection(url);
                var statement = database.createStatement()) {
            var column = new ArrayList<String>();
            if (!statement.execute(command)) return column;
            for (var row = statement.getResultSet(); row.next(); ) column.add(row.getString(1));
            return column;
        }
    }

    private static void damageFile(FakeNewsroom newsroom) throws Exception {
        damageChunk(newsroom, 1, 1);
    }

    private static void damageChunk(FakeNewsroom newsroom, int host, int index) throws Exception {
        Path file = Disks.files(newsroom.disk(host).resolve("chunks")).getFirst();
        byte[] bytes = Files.readAllBytes(file);
        bytes[index * Manifest.SEALED_CHUNK + 5] ^= 1;
        Files.write(file, bytes);
    }
}
