package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.SealedLetter;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.journalist.EarlierDesk;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A source may have a newer program than a desk, and write what that cannot read yet. */
@Tag("slow")
class NewerSourceTest {
    @Test
    void whatAnEarlierVersionCouldNotOpenIsTriedAgain(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            EarlierDesk.passOver(ada, send(newsroom, "new", newsroom.dial().directory(1)));
            var _ = send(newsroom, "junk", new KeyDirectory(newsroom.admin.roster(), List.of()));
            assertThat(newsroom.sync(ada)).containsExactly(Text.of("warning_unopened", 1));
            assertThat(FakeNewsroom.texts(ada)).isEmpty();
            EarlierDesk.forgetReader(ada);
            ada.close();

            ada = newsroom.unlock(root.resolve("Ada"));

            assertThat(newsroom.sync(ada)).as("junk is counted once").doesNotContain(Text.of("warning_unopened", 2));
            assertThat(FakeNewsroom.texts(ada)).containsExactly("new");
        }
    }

    private static Item send(FakeNewsroom newsroom, String text, KeyDirectory readers) throws Exception {
        HostGroup hosts = newsroom.dial();
        SourceKeys source = newsroom.newSource();
        var letter = new Letter(source.thread(), null, 0, 0, hosts.dayForWriting(), text, List.of(), null);
        Item tip = SealedLetter.tip(letter, source, readers, false, new SecureRandom());
        Upload.store(hosts, tip, Upload.ProgressListener.NONE);
        return tip;
    }
}
