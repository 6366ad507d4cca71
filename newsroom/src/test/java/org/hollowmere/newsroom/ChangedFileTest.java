package org.hollowmere.newsroom;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.attachment.LocalFile;
import org.hollowmere.cleaner.MetadataCleaner;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.rpc.Upload;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class ChangedFileTest {
    private static final String OLD = "payee,sum\nHarbour Ltd,100\n";

    @ParameterizedTest
    @ValueSource(strings = {"payee,sum\nHarbour Ltd,100000\nQuay Inc,7\n", "payee,sum\nHarbour Ltd,900\n", "payee\n"})
    void aFileThatIsSavedAgainAfterItWasAttachedIsNotSent(String saved, @TempDir Path root) throws Exception {
        LocalFile file = LocalFile.of(Files.writeString(root.resolve("list.csv"), OLD));
        try (var newsroom = new FakeNewsroom(root, 3);
                var cleaner = new MetadataCleaner();
                InputStream content = file.open()) {
            Attachment attached =
                    cleaner.screen(file.name(), file.length(), content).toSend(file, 1, false, false);
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "The list.", attached);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.attachment(ada, source)).asString(UTF_8).isEqualTo(OLD);

            Files.writeString(file.path(), saved);

            assertThatThrownBy(() -> newsroom.send(newsroom.newSource(), "", attached))
                    .hasMessageContaining("has changed");
            assertThatThrownBy(() -> newsroom.connect(ada)
                            .reply(source.thread().id(), "", List.of(attached), Upload.ProgressListener.NONE))
                    .hasMessageContaining("has changed");
            newsroom.sync(ada);
            assertThat(ada.inbox().threads()).hasSize(1);
            assertThat(newsroom.replies(source)).isEmpty();
        }
    }
}
