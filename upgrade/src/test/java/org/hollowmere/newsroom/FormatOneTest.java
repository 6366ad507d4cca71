package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.hollowmere.newsroom.FakeNewsroom.InMemory;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.journalist.Backup;
import org.hollowmere.newsroom.journalist.Export;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.journalist.Labels;
import org.hollowmere.newsroom.journalist.StoredLetter;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Whole newsrooms that the two releases of format 1 left in the middle of their work. MakeFormat1.java.txt tells their story. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
@ParameterizedClass
@CsvSource({"15ca741, ''", "557cbaf4, a draft"})
class FormatOneTest {
    private final Path root;
    private final String draft;
    private final FakeNewsroom newsroom;

    FormatOneTest(String commit, String draft, @TempDir Path root) throws Exception {
        this.root = root;
        this.draft = draft;
        newsroom = OldNewsroom.running(Path.of("src/test/resources/upgrade", commit), root);
    }

    @AfterEach
    void stop() throws Exception {
        newsroom.close();
    }

    @Test
    void aDeskKeepsWhatItHadAndFinishesWhatWasWaiting() throws Exception {
        SourceKeys answered = source("answered");
        SourceKeys deleted = source("deleted");
        assertThat(newsroom.visit(deleted).read().tipsStored()).isOne();
        JournalistStore ada = newsroom.unlock(root.resolve("Ada"));
        assertHasItsThread(ada, answered);

        assertThat(newsroom.sync(ada)).isEmpty();

        assertThat(FakeNewsroom.texts(ada)).containsExactly("nobody has this", "first", "a reply", "second", "kept");
        assertThat(FakeNewsroom.attachment(ada, source("unfetched")))
                .isEqualTo(InMemory.random("scan", 2000).bytes());
        assertThat(newsroom.replies(answered)).containsExactly("Ada: a reply", "Ada: kept");
        assertThat(newsroom.visit(deleted).read().tipsStored()).isZero();
    }

    @Test
    void aConversationGoesOnAndCanThenBeErasedEverywhere() throws Exception {
        SourceKeys answered = source("answered");
        assertThat(newsroom.visit(answered).read().tipsStored()).isEqualTo(2);
        newsroom.send(answered, "third");
        JournalistStore ben = newsroom.unlock(root.resolve("Ben"));
        assertThat(Journalist.parse(Files.readString(root.resolve("card"))))
                .isEqualTo(ben.profile().journalist());

        assertThat(newsroom.sync(ben)).isEmpty();
        newsroom.connect(ben).reply(answered.thread().id(), "thanks");

        assertThat(ben.inbox().letters(answered.thread().id()))
                .map(stored -> stored.letter().text())
                .containsExactly("first", "a reply", "second", "third", "thanks");
        assertThat(FakeNewsroom.texts(ben)).contains("junk", "nobody has this").doesNotContain("erased");
        assertThat(newsroom.replies(answered)).containsExactly("Ada: a reply", "Ben: thanks");

        Export.write(ben, answered.thread().id(), root.resolve("read"));
        ben.delete(answered.thread().id());
        assertThat(newsroom.sync(ben)).isEmpty();
        assertThat(newsroom.visit(answered).read().tipsStored()).isZero();
        assertThat(newsroom.replies(answered)).isEmpty();
    }

    @Test
    void aBackupHasItsLettersAndGetsNewOnes() throws Exception {
        SourceKeys answered = source("answered");
        Backup.restore(root.resolve("backup"), root.resolve("restored"));
        JournalistStore restored = newsroom.unlock(root.resolve("restored"));
        assertHasItsThread(restored, answered);

        assertThat(newsroom.sync(restored)).contains(Text.of("warning_foreign_keys"));
        newsroom.send(answered, "third");
        newsroom.sync(restored);

        assertThat(FakeNewsroom.texts(restored)).containsExactly("first", "a reply", "second", "third", "junk");
    }

    @Test
    void aDesksConversionSurvivesAKillAtEveryStep() throws Exception {
        SourceKeys answered = source("answered");

        List<Path> killed = Kills.atEveryStep(root.resolve("Ada"), () -> newsroom.unlock(root.resolve("Ada")));

        assertThat(killed).hasSizeGreaterThan(2);
        for (Path copy : killed) {
            try (JournalistStore again = newsroom.unlock(copy)) {
                assertHasItsThread(again, answered);
                assertThat(newsroom.sync(again)).isEmpty();
                assertThat(FakeNewsroom.texts(again)).contains("nobody has this");
            }
        }
    }

    private void assertHasItsThread(JournalistStore desk, SourceKeys answered) throws Exception {
        List<StoredLetter> letters = desk.inbox().letters(answered.thread().id());
        assertThat(letters).map(stored -> stored.letter().text()).startsWith("first", "a reply", "second");
        assertThat(letters).map(StoredLetter::unread).startsWith(false, false, true);
        assertThat(FakeNewsroom.attachment(desk, answered))
                .isEqualTo(InMemory.random("ledger", 1000).bytes());
        Labels labels = desk.thread(answered.thread().id().name()).labels();
        assertThat(labels.draft()).isEqualTo(draft);
        assertThat(labels.starred()).isEqualTo(!draft.isEmpty());
    }

    private SourceKeys source(String name) throws Exception {
        return OldNewsroom.source(newsroom, root.resolve("phrase-" + name));
    }
}
