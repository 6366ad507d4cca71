package org.hollowmere.newsroom;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.hollowmere.newsroom.admin.Administration;
import org.hollowmere.newsroom.format.Phrase;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.testing.Disks;
import org.hollowmere.text.Problem;
import org.hollowmere.upgrade.newsroom.NewsroomConverter;

/** Opens the folders that earlier releases left. */
final class OldNewsroom {
    private OldNewsroom() {}

    /** Copies one to {@code root}, migrates it, and returns when its hosts serve it. */
    static FakeNewsroom running(Path data, Path root) throws Exception {
        Disks.copy(data, root);
        FakeNewsroom newsroom = migrated(root, Integer.parseInt(Files.readString(root.resolve("day"))));
        newsroom.startAndImport(2);
        newsroom.publish();
        newsroom.awaitCaughtUp();
        return newsroom;
    }

    /** Its hosts have not started. */
    static FakeNewsroom migrated(Path root, int day) throws Problem {
        return FakeNewsroom.notStarted(
                root,
                Administration.migrate(root.resolve("admin"), Optional.empty(), day, new NewsroomConverter()),
                day,
                new NewsroomConverter());
    }

    static SourceKeys source(FakeNewsroom newsroom, Path phrase) throws Exception {
        return Phrase.parse(Files.readString(phrase)).stretch(newsroom.invitation.newsroom());
    }
}
