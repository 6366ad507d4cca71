package org.hollowmere.newsroom.attachment;

import java.io.IOException;
import org.hollowmere.attachment.FileChanged;
import org.hollowmere.newsroom.format.FilesDigest;
import org.hollowmere.newsroom.format.FilesKey;
import org.hollowmere.newsroom.format.FilesLink;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/** A letter's files under one key, ready to be uploaded. Only their hashes are kept; each chunk is encrypted again to be sent. */
public record EncryptedFiles(FilesLink link, Item item, JoinedFiles plaintext) {
    private static final String TOO_SLOW = "upload_too_slow";

    /** Uploads files, and then seals their letter. */
    @FunctionalInterface
    public interface Attempt<T> {
        T run() throws Problem;
    }

    /** A laptop may sleep for days during an upload. The second attempt must then use a new key, which has a new date. */
    public static <T> T retryIfOutdated(Attempt<T> first, Attempt<T> second) throws Problem {
        try {
            return first.run();
        } catch (Problem e) {
            if (!e.key().equals(TOO_SLOW)) throw e;
            return second.run();
        }
    }

    public static EncryptedFiles encrypt(
            JoinedFiles files, FilesKey key, NewsroomId newsroom, Upload.ProgressListener listener) throws Problem {
        try {
            Item item = key.describe(newsroom, (offset, length) -> {
                listener.on(Upload.Stage.PREPARING, offset, key.length());
                return files.read(offset, length);
            });
            return new EncryptedFiles(FilesLink.of(key, item), item, files);
        } catch (IOException e) {
            throw FileChanged.problemOf(e);
        }
    }

    /** Under a new key, which says what they contain. So they are read twice, and must not change in between. */
    public static EncryptedFiles encryptForTip(
            JoinedFiles files, SourceKeys source, int day, int expires, Upload.ProgressListener listener)
            throws Problem {
        long total = files.length();
        try {
            FilesDigest first = FilesDigest.ofAll(
                    (offset, length) -> {
                        listener.on(Upload.Stage.PREPARING, offset / 2, total);
                        return files.read(offset, length);
                    },
                    total);
            var key = new FilesKey(
                    FilesKey.secretFor(first, source, Platform.current().random()), day, expires, total);
            var second = new FilesDigest(files);
            Item item = key.describe(source.newsroom(), (offset, length) -> {
                listener.on(Upload.Stage.PREPARING, (total + offset) / 2, total);
                return second.read(offset, length);
            });
            if (!second.isSameAs(first)) throw Text.problem("changed");
            return new EncryptedFiles(FilesLink.of(key, item), item, files);
        } catch (IOException e) {
            throw FileChanged.problemOf(e);
        }
    }

    /** Call this with the day of the letter that is about to be sealed, since any earlier step may have taken days. */
    public void checkSuitsLetterOf(int day) throws Problem {
        if (!link.key().suitsLetterOf(day)) throw Text.problem(TOO_SLOW);
    }

    /** At least one host has them when it returns. */
    public Assurance upload(HostGroup hosts, Upload.ProgressListener listener) throws Problem {
        return Upload.store(hosts, item, this::chunk, listener);
    }

    public byte[] chunk(int index) throws Problem {
        try {
            return link.key().chunk(item.manifest(), index, plaintext).orElseThrow(() -> Text.problem("changed"));
        } catch (IOException e) {
            throw FileChanged.problemOf(e);
        }
    }
}
