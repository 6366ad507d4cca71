package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import org.hollowmere.newsroom.admin.Publication;
import org.hollowmere.newsroom.admin.Waiver;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Manifest;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.rpc.HostClient;
import org.hollowmere.newsroom.text.Text;
import org.hollowmere.testing.Disks;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A host whose disk has damaged some mail does not pass for one that has it. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class DamagedHostTest {
    private static final FakeNewsroom.InMemory FILE = FakeNewsroom.InMemory.random("a", 600_000);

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

            newsroom.admin.removeHost(2);
            new Publication(newsroom.admin.history(), newsroom.network.join(), Waiver.NONE, _ -> "").run();
            newsroom.stop(2);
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

    private static void loseSecondDisk(FakeNewsroom newsroom) throws Exception {
        newsroom.stop(2);
        Disks.wipe(newsroom.disk(2));
        newsroom.start(2);
        newsroom.awaitCaughtUp();
    }

    private static void damageLetters(FakeNewsroom newsroom) throws Exception {
        String url = "jdbc:sqlite:" + newsroom.disk(1).resolve("host.db") + "?journal_mode=PERSIST";
        try (var database = DriverManager.getConnection(url);
                var statement = database.createStatement()) {
            statement.execute("UPDATE bodies SET item = substr(item, 1, length(item) - 1)");
        }
    }

    private static void damageFile(FakeNewsroom newsroom) throws Exception {
        Path file = Disks.files(newsroom.disk(1).resolve("files")).getFirst();
        byte[] bytes = Files.readAllBytes(file);
        bytes[Manifest.SEALED_CHUNK + 5] ^= 1;
        Files.write(file, bytes);
    }
}
