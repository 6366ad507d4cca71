package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import org.hollowmere.newsroom.admin.Publication;
import org.hollowmere.newsroom.admin.Waiver;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Manifest;
import org.hollowmere.newsroom.format.ProofOfWork;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.host.HostStatus;
import org.hollowmere.newsroom.host.HostStore;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.rpc.HostClient;
import org.hollowmere.newsroom.text.Text;
import org.hollowmere.store.Polling;
import org.hollowmere.testing.Disks;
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
    private static final String ROWS =
            "SELECT concat_ws(' ', kind, hex(box), expires, chunks, all_chunks) FROM items ORDER BY id";

    @Test
    void aLetterThatIsFoundDamagedIsCopiedAgainAtOnce(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "tip");
            newsroom.awaitCaughtUp();
            ItemId letter = newsroom.itemsAt(1).getFirst().item();
            damageLetters(newsroom);
            try (HostClient host = newsroom.dial().connect(newsroom.key(1).address())) {
                var _ = host.ask(new Request.Get(letter));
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
            sql(newsroom, "DELETE FROM items");
            Disks.wipe(newsroom.disk(1).resolve("files"));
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
            for (int host = 1; host <= 2; host++) {
                newsroom.stop(host);
                Path files = newsroom.disk(host).resolve("files");
                Files.move(files, root.resolve("unmounted"));
                new HostStore(newsroom.disk(host), newsroom.invitation.newsroom()).close();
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
            Path file = Disks.files(newsroom.disk(1).resolve("files")).getFirst();
            Files.delete(file);
            Files.createSymbolicLink(file, file); // Each look at it fails.

            new HostStore(newsroom.disk(1), newsroom.invitation.newsroom()).close();
            assertThat(sql(newsroom, ROWS)).isEqualTo(rows);
        }
    }

    @Test
    void hostsWithDifferentDamagedChunksMendEachOther(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip", FILE);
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
                "kind = 2 - kind",
                "box = zeroblob(32)",
                "expires = expires - 64",
                "proof = (SELECT bad FROM proofs WHERE proofs.id = items.id)",
                "chunks = chunks + 64",
                "all_chunks = all_chunks + 1"
            })
    void theOnlyHostMendsADamagedRowFromTheItemItself(String damage, @TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip", FILE);
            String proofs = worthlessProofs(newsroom);
            removeSecondHost(newsroom);
            newsroom.stop(1);
            List<String> rows = sql(newsroom, ROWS);
            sql(
                    newsroom,
                    "WITH proofs(id, bad) AS (VALUES " + proofs + ") UPDATE items SET " + damage
                            + " WHERE tombstone IS NULL");
            newsroom.start(1);

            awaitFirstHost(newsroom);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
            assertThat(sql(newsroom, ROWS)).isEqualTo(rows);
        }
    }

    @Test
    void aDamagedIndexHidesNoTipFromItsSource(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "tip");
            newsroom.stop(1);
            String box = sql(newsroom, "SELECT hex(box) FROM items").getFirst();
            String page = sql(newsroom, "SELECT rootpage FROM sqlite_schema WHERE name = 'items_by_box'")
                    .getFirst();
            Path file = newsroom.disk(1).resolve("host.db");
            byte[] bytes = Files.readAllBytes(file);
            int size = Integer.parseInt(sql(newsroom, "PRAGMA page_size").getFirst());
            bytes[Integer.parseInt(page) * size - 8] ^= 1;
            Files.write(file, bytes);
            String find = "SELECT count(*) FROM items WHERE box = x'" + box + "'";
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
            newsroom.stop(1);
            newsroom.start(1);
            newsroom.awaitCaughtUp();
            sql(newsroom, "DELETE FROM items");
            sql(newsroom, "DELETE FROM bodies");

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
            newsroom.stop(1);
            String tombstones = "SELECT hex(tombstone) FROM items WHERE tombstone IS NOT NULL ORDER BY id";
            List<String> intact = sql(newsroom, tombstones);
            String last = intact.getFirst().substring(0, intact.getFirst().length() - 2 * (fromEnd - 1));
            flipLastBit(newsroom, "items", last);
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
            String id = sql(newsroom, "SELECT hex(id) FROM items WHERE position = 2")
                    .getFirst();
            flipLastBit(newsroom, "items", id + "02");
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
            removeSecondHost(newsroom);
            newsroom.stop(1);
            String id = sql(newsroom, "SELECT hex(id) FROM items").getFirst();
            flipLastBit(newsroom, "sqlite_autoindex_bodies_1", id);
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
            removeSecondHost(newsroom);
            newsroom.stop(1);
            flipLastBit(
                    newsroom,
                    "items",
                    sql(newsroom, "SELECT hex(id) FROM items").getFirst());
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
            removeSecondHost(newsroom);
            newsroom.stop(1);
            String id =
                    sql(newsroom, "SELECT hex(id) FROM bodies WHERE rowid = 2").getFirst();
            flipLastBit(newsroom, "sqlite_autoindex_bodies_1", id + "02");
            newsroom.start(1);

            awaitFirstHost(newsroom);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactlyInAnyOrder("a", "b", "c");
        }
    }

    private static void awaitFirstHost(FakeNewsroom newsroom) throws Exception {
        newsroom.vouch();
        Polling.await(
                "it has caught up",
                () -> newsroom.host(1).status().filter(HostStatus::caughtUp).isPresent());
    }

    /** Wherever these bytes are in the first page of a table or an index, behind SQLite's back. */
    private static void flipLastBit(FakeNewsroom newsroom, String tree, String hex) throws Exception {
        String find = "SELECT rootpage FROM sqlite_schema WHERE name = '" + tree + "'";
        int page = Integer.parseInt(sql(newsroom, find).getFirst());
        int size = Integer.parseInt(sql(newsroom, "PRAGMA page_size").getFirst());
        Path file = newsroom.disk(1).resolve("host.db");
        byte[] bytes = Files.readAllBytes(file);
        byte[] sought = HexFormat.of().parseHex(hex);
        for (int end = (page - 1) * size + sought.length; end <= page * size; end++) {
            if (Arrays.equals(bytes, end - sought.length, end, sought, 0, sought.length)) bytes[end - 1] ^= 1;
        }
        Files.write(file, bytes);
    }

    private static String worthlessProofs(FakeNewsroom newsroom) throws Exception {
        var rows = new StringJoiner(",");
        for (String id : sql(newsroom, "SELECT hex(id) FROM items")) {
            var item = new ItemId(HexFormat.of().parseHex(id));
            long nonce = 0;
            while (ProofOfWork.effort(item, nonce) >= ProofOfWork.EFFORT_PER_ITEM) nonce++;
            rows.add("(x'" + id + "', " + nonce + ")");
        }
        return rows.toString();
    }

    private static void removeSecondHost(FakeNewsroom newsroom) throws Exception {
        newsroom.admin.removeHost(2);
        new Publication(newsroom.admin.history(), newsroom.network.join(), Waiver.NONE, _ -> "").run();
        newsroom.stop(2);
    }

    private static void loseSecondDisk(FakeNewsroom newsroom) throws Exception {
        newsroom.stop(2);
        Disks.wipe(newsroom.disk(2));
        newsroom.start(2);
        newsroom.awaitCaughtUp();
    }

    private static void damageLetters(FakeNewsroom newsroom) throws Exception {
        sql(newsroom, "UPDATE bodies SET item = substr(item, 1, length(item) - 1)");
    }

    /** Runs it on the first host's database, and returns the first column of any result. */
    private static List<String> sql(FakeNewsroom newsroom, String command) throws Exception {
        String url = "jdbc:sqlite:" + newsroom.disk(1).resolve("host.db") + "?journal_mode=PERSIST";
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
        Path file = Disks.files(newsroom.disk(host).resolve("files")).getFirst();
        byte[] bytes = Files.readAllBytes(file);
        bytes[index * Manifest.SEALED_CHUNK + 5] ^= 1;
        Files.write(file, bytes);
    }
}
