package org.hollowmere.newsroom;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.attachment.SavedFiles;
import org.hollowmere.attachment.Treatment;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.journalist.Export;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.ReplyExport;
import org.hollowmere.newsroom.source.SourceThread;
import org.hollowmere.testing.Disks;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What is in the folder that a letter is saved to may be the only copy. */
@Tag("slow")
class SavingTest {
    private final FakeNewsroom newsroom;
    private final JournalistStore ada;
    private final SourceKeys source;
    private final ThreadId thread;
    private final Path folder;

    SavingTest(@TempDir Path root) throws Exception {
        newsroom = new FakeNewsroom(root, 2);
        ada = newsroom.hire("Ada");
        source = newsroom.newSource();
        thread = source.thread().id();
        folder = root.resolve("saved");
        send("first tip");
    }

    @AfterEach
    void stop() throws Exception {
        newsroom.close();
    }

    @Test
    void theTranscriptOfADeletedThreadStaysWhenItsSourceWritesAgain() throws Exception {
        Export.write(ada, thread, folder);
        newsroom.connect(ada).delete(List.of(thread));
        send("second tip");
        Export.write(ada, thread, folder);

        assertThat(saved()).anyMatch(text -> text.contains("first tip")).anyMatch(text -> text.contains("second tip"));
    }

    @Test
    void aTranscriptIsReplacedOnlyByOneThatContinuesIt() throws Exception {
        Export.write(ada, thread, folder);
        send("second tip");
        Export.write(ada, thread, folder);
        assertThat(saved()).singleElement().asString().contains("first tip", "second tip");

        Files.writeString(folder.resolve(Export.TRANSCRIPT), "my notes", StandardOpenOption.APPEND);
        var remarks = new ArrayList<String>();
        Export.write(ada, thread, folder);
        Export.write(ada, thread, folder, remarks::add);
        assertThat(saved()).hasSize(2).anyMatch(text -> text.contains("my notes"));
        assertThat(remarks).singleElement().asString().contains("2-messages.txt");
    }

    @Test
    void whatAKilledProgramLeavesIsNotHidden() throws Exception {
        assertThat(Files.isHidden(SavedFiles.newDraft(folder))).isFalse();
    }

    @Test
    void twoFilesOfAReplyThatGetOneNameAreBothSaved() throws Exception {
        reply(file("file-2.txt", "ledger"), file("questions.txt", "questions"));
        saveReplies();

        assertThat(saved()).containsExactlyInAnyOrder("ledger", "questions");
    }

    @Test
    void savingRepliesAgainLeavesAFileThatTheSourceHasEdited() throws Exception {
        reply(file("questions.txt", "questions"));
        saveReplies();
        Files.writeString(Disks.files(folder).getFirst(), "answers");
        saveReplies();
        saveReplies();

        assertThat(saved()).containsExactlyInAnyOrder("answers", "questions");
    }

    @Test
    void theDeskSaysWhatWasDoneToEachFile() throws Exception {
        newsroom.send(
                source,
                "files",
                file("a.txt", "a"),
                new Treated("b.txt", Treatment.CLEANED),
                new Treated("c.txt", Treatment.PARTLY_CLEANED));
        newsroom.sync(ada);
        Export.write(ada, thread, folder);

        assertThat(Files.readString(folder.resolve(Export.TRANSCRIPT)).replaceAll("\\s+", " "))
                .contains("b.txt (cleaned)", "c.txt (partly cleaned)", "a.txt")
                .doesNotContain("a.txt (");
    }

    private void send(String text) throws Exception {
        newsroom.send(source, text);
        newsroom.sync(ada);
    }

    private void reply(FakeNewsroom.InMemory... files) throws Exception {
        newsroom.connect(ada).reply(thread, "reply", List.of(files), Upload.ProgressListener.NONE);
    }

    private void saveReplies() throws Exception {
        new ReplyExport(newsroom.visit(source), folder, new Unseen()).run(false);
    }

    private List<String> saved() throws IOException {
        var texts = new ArrayList<String>();
        for (Path file : Disks.files(folder)) texts.add(Files.readString(file));
        return texts;
    }

    private static FakeNewsroom.InMemory file(String name, String text) {
        return new FakeNewsroom.InMemory(name, text.getBytes(UTF_8));
    }

    private record Treated(String name, Treatment treatment) implements Attachment {
        @Override
        public long length() {
            return 1;
        }

        @Override
        public byte[] read(long offset, int length) {
            return new byte[length];
        }
    }

    private static final class Unseen implements ReplyExport.Display {
        @Override
        public void reply(SourceThread.Reply reply) {}

        @Override
        public void warning(String text) {}

        @Override
        public void remark(String text) {}
    }
}
