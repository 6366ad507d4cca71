package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.hollowmere.newsroom.FakeNewsroom.InMemory;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.journalist.Backup;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.journalist.Labels;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.newsroom.source.SourceThread;
import org.hollowmere.store.Polling;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Desks, a backup and phrases that 179b17f6 left in the middle of their work. MakeDesks.java.txt, beside the data, tells their story. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class UpgradedDeskTest {
    private static final Path DATA = Path.of("src/test/resources/upgrade/179b17f6/desks");

    private final Path root;
    private final FakeNewsroom newsroom;

    UpgradedDeskTest(@TempDir Path root) throws Exception {
        this.root = root;
        newsroom = OldNewsroom.running(DATA, root);
        assertThat(newsroom.dial().viewDirectory(0).quorum().lastBreak())
                .as("a migration is no break")
                .isEmpty();
    }

    @AfterEach
    void stop() throws Exception {
        newsroom.close();
    }

    @Test
    void aDeskKeepsWhatItHadAndFinishesWhatWasWaiting() throws Exception {
        JournalistStore ada = newsroom.unlock(root.resolve("Ada"));

        assertThat(newsroom.sync(ada)).isEmpty();

        SourceKeys answered = source("answered");
        assertHasEverything(ada, answered, source("unfetched"));
        assertThat(ada.thread(answered.thread().id().name()).labels())
                .matches(Labels::starred)
                .matches(labels -> labels.draft().equals("a draft"));
        assertThat(newsroom.replies(answered)).containsExactly("Ada: a reply", "Ada: kept");
        assertThat(newsroom.visit(source("deleted")).read().tipsStored()).isZero();
        Polling.await(
                "the notice to end",
                () -> newsroom.host(1)
                        .status()
                        .filter(status -> status.daysToFirstUnseenExpiry().isEmpty())
                        .isPresent());
    }

    @Test
    void itsFirstCheckSurvivesAKillAtEveryStep() throws Exception {
        Path folder = root.resolve("Ada");
        JournalistStore ada = newsroom.unlock(folder);

        List<Path> killed = Kills.atEveryStep(folder, () -> newsroom.sync(ada));

        assertThat(killed).hasSizeGreaterThan(10);
        SourceKeys answered = source("answered");
        SourceKeys unfetched = source("unfetched");
        for (Path copy : killed) {
            try (JournalistStore again = newsroom.unlock(copy)) {
                assertThat(newsroom.sync(again)).as(copy.toString()).isEmpty();
                assertHasEverything(again, answered, unfetched);
            }
        }
        assertThat(newsroom.replies(answered)).containsExactly("Ada: a reply", "Ada: kept");
    }

    @Test
    void aBackupFetchesWhatHasComeSince() throws Exception {
        Backup.restore(root.resolve("backup"), root.resolve("restored"));
        JournalistStore restored = newsroom.unlock(root.resolve("restored"));

        assertThat(newsroom.sync(restored)).containsExactly(Text.of("warning_foreign_keys"));

        assertThat(FakeNewsroom.texts(restored))
                .containsExactlyInAnyOrder("first", "a reply", "second", "junk", "nobody has this");
        assertThat(FakeNewsroom.attachment(restored, source("unfetched")))
                .isEqualTo(InMemory.random("scan", 2000).bytes());
    }

    @Test
    void aDeskThatWasNeverOpenedIsNotWarnedOfALossAndARemovedOneStaysRemoved() throws Exception {
        JournalistStore cy = newsroom.unlock(root.resolve("Cy"));
        assertThat(newsroom.sync(cy)).singleElement().asString().startsWith("Messages that this desk could not open");
        assertThat(newsroom.visit(newsroom.newSource())
                        .send("new", List.of(), Upload.ProgressListener.NONE)
                        .readers())
                .containsExactly("Ada", "Cy");

        JournalistStore ben = newsroom.unlock(root.resolve("Ben"));
        assertThatThrownBy(() -> newsroom.sync(ben)).hasMessageStartingWith(Text.of("problem_not_in_roster"));
        assertThat(newsroom.connect(cy).recover(ben)).isTrue();
        assertThat(FakeNewsroom.texts(cy)).contains("first", "junk", "new").doesNotContain("second");
    }

    @Test
    void aSourceReadsAndDeletesAnOldReplyAndResumesAnOldUpload() throws Exception {
        SourceSession visit = newsroom.visit(source("answered"));
        SourceThread thread = visit.read();
        assertThat(thread.tipsStored()).isEqualTo(2);
        assertThat(thread.warnings()).containsExactly(Text.of("source_unverified"));
        var file = new ByteArrayOutputStream();
        assertThat(visit.copyFile(thread.replies().getFirst(), 0, file)).isTrue();
        assertThat(file.toByteArray())
                .isEqualTo(InMemory.random("contract", 500).bytes());
        visit.delete(thread.replies().getFirst());
        assertThat(visit.read().replies()).isEmpty();

        var chunks = new AtomicInteger();
        newsroom.network.tap = (_, _, request) -> {
            if (newsroom.parse(request) instanceof Request.PutChunk) chunks.incrementAndGet();
        };
        SourceKeys unfinished = source("unfinished");
        InMemory film = InMemory.random("film", 300_000);
        assertThat(newsroom.send(unfinished, "large", film)).isEqualTo(2);
        assertThat(chunks).as("of two").hasValue(1);
        JournalistStore ada = newsroom.unlock(root.resolve("Ada"));
        newsroom.sync(ada);
        assertThat(FakeNewsroom.attachment(ada, unfinished)).isEqualTo(film.bytes());
    }

    private SourceKeys source(String name) throws Exception {
        return OldNewsroom.source(newsroom, root.resolve("phrase-" + name));
    }

    private static void assertHasEverything(JournalistStore desk, SourceKeys answered, SourceKeys unfetched)
            throws IOException {
        assertThat(FakeNewsroom.texts(desk)).containsExactly("nobody has this", "first", "a reply", "second", "kept");
        assertThat(FakeNewsroom.attachment(desk, answered))
                .isEqualTo(InMemory.random("ledger", 1000).bytes());
        assertThat(FakeNewsroom.attachment(desk, unfetched))
                .isEqualTo(InMemory.random("scan", 2000).bytes());
    }
}
