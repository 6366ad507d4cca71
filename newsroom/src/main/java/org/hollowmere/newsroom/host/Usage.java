package org.hollowmere.newsroom.host;

import java.io.IOException;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.store.disk.Holdings;
import org.hollowmere.store.record.Tag;
import org.hollowmere.store.work.ProofOfWork;

/** How full a host is. A tenth of its quota is for letters alone, so that text gets through when files do not. */
record Usage(Space files, Space letters) {
    private static final int LETTERS_SHARE = 10;

    /** Of a disk that is smaller than the quota, files leave this much for letters. */
    private static final long DISK_FOR_LETTERS = 256 << 20;

    record Space(long used, long limit) {
        boolean fits(long bytes) {
            return used + bytes <= limit;
        }

        int price() {
            return ProofOfWork.price(used, limit);
        }

        int percent() {
            return used >= limit ? 100 : (int) (100 * used / limit);
        }
    }

    static Usage of(long quota, Holdings holdings) throws IOException {
        long fileBytes = holdings.bytesOf(Records.FILES);
        long letterBytes = holdings.bytesOf(Records.LETTERS);
        long freeDisk = holdings.freeDisk();
        long forLetters = quota / LETTERS_SHARE;
        long filesOnDisk = fileBytes + freeDisk - diskForLetters(quota);
        return new Usage(
                new Space(fileBytes, Math.min(quota - forLetters, filesOnDisk)),
                new Space(letterBytes, Math.min(forLetters, letterBytes + freeDisk)));
    }

    static long diskForLetters(long quota) {
        return Math.min(quota / LETTERS_SHARE, DISK_FOR_LETTERS);
    }

    /** For one of the longest text, unless that is a good part of a tiny quota. */
    boolean hasRoomForLetter(long quota) {
        return letters.fits(Math.min(Letter.MAX_TEXT_BYTES, quota / LETTERS_SHARE / 4));
    }

    Space of(Tag account) {
        return account.equals(Records.FILES) ? files : letters;
    }

    int percent() {
        return Math.max(files.percent(), letters.percent());
    }
}
