package org.hollowmere.newsroom.journalist;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.TreeMap;
import org.hollowmere.attachment.FileNames;
import org.hollowmere.attachment.Treatment;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Id;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;
import org.hollowmere.newsroom.format.FilesKey;
import org.hollowmere.newsroom.format.FilesLink;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.SeenTips;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.format.ThreadKeys;

/**
 * What a desk does with a stranger's letter once it is open. The input is repeated to fill the longest text and the most
 * names, and must cost about what plain words do. The runner bounds the memory.
 */
public final class LetterCostTarget implements Target {
    private static final int MAX_TIMES_PLAIN = 20;

    /** For code that the compiler has not reached yet. */
    private static final Duration SLACK = Duration.ofMillis(250);

    private static final int MAX_GROWTH_ON_DISK = 4;
    private static final Seed SEED = new Seed(new byte[Seed.SIZE]);
    private static final ThreadKeys THREAD = new SourceKeys(NewsroomId.of(SEED), SEED).thread();
    private static final FilesLink FILES = new FilesLink(new FilesKey(SEED, 0, 1, 0), new byte[Id.SIZE]);

    @Override
    public void run(Input in) {
        String start = new String(in.chunk(15), UTF_8);
        String pattern = new String(in.chunk(255), UTF_8);
        if (pattern.isEmpty()) return;
        long plain = nanosFor(letterOf("", "plain words "));
        long taken = nanosFor(letterOf(start, pattern));
        if (taken > MAX_TIMES_PLAIN * plain + SLACK.toNanos())
            throw new AssertionError("a letter took " + taken / plain + " times as long as plain words");
    }

    private static Letter letterOf(String start, String pattern) {
        var file = new Letter.Attachment(fill(start, pattern, Letter.MAX_FILE_NAME_BYTES), 0, Treatment.UNTOUCHED);
        String text = fill(start, pattern, Letter.MAX_TEXT_BYTES);
        return new Letter(THREAD, null, 0, 0, 0, text, Collections.nCopies(Letter.MAX_ATTACHMENTS, file), FILES);
    }

    private static String fill(String start, String pattern, int bytes) {
        return start + pattern.repeat((bytes - start.getBytes(UTF_8).length) / pattern.getBytes(UTF_8).length);
    }

    /** Of this thread's processor time, so that a busy machine makes no difference. */
    private static long nanosFor(Letter letter) {
        long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        var stored = new StoredLetter(
                new ItemId(new byte[Id.SIZE]), "", Set.of(), FILES.tombstone(), letter, SeenTips.UNKNOWN);
        var _ = ThreadIndex.Entry.of(stored);
        var _ = Export.describe(stored, new Export.Saved(stored.id(), false, false, false, "", new TreeMap<>()));
        for (int i = 0; i < letter.attachments().size(); i++)
            FileNames.forSaving(letter.attachments().get(i).name(), i);
        int longest = Letter.MAX_TEXT_BYTES + Letter.MAX_ATTACHMENTS * (Letter.MAX_FILE_NAME_BYTES + 1);
        if (Search.wordsOf(letter).getBytes(UTF_8).length > MAX_GROWTH_ON_DISK * longest)
            throw new AssertionError("a letter's words take too much of the disk");
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
    }
}
