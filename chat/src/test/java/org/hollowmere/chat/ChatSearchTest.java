package org.hollowmere.chat;

import java.nio.file.Path;
import java.util.stream.LongStream;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code -Dhollowmere.stories=N} plays more. Each commit is synced, so give it a {@code java.io.tmpdir} in memory. */
@Tag("slow")
class ChatSearchTest {
    private static final long OLD_LIST_AFTER_A_BLOCK = 8784;

    static LongStream seeds() {
        return LongStream.concat(
                LongStream.of(OLD_LIST_AFTER_A_BLOCK),
                LongStream.range(0, Long.getLong("hollowmere.stories", 30)).map(Seeds::of));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatTheGuidePromisesHolds(long seed, @TempDir Path folder) throws Exception {
        var story = new ChatStory(folder, seed);
        try (story) {
            story.play();
        } catch (AssertionError e) {
            throw new AssertionError("Seed " + seed + ": " + e.getMessage() + "\n" + String.join("\n", story.log), e);
        }
    }
}
