package org.hollowmere.mail.file;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hollowmere.node.store.PrivateFiles;
import org.slf4j.LoggerFactory;

/**
 * An empty file beside a mail file, by which a mailbox with one copy notices that it has been restored. It is renamed to
 * the count of changes after each, and the {@link Stamp} holds its inode and time of creation, which a rename keeps and a
 * copy cannot. So a restore either leaves a witness that is ahead, or brings one that is not the original. A crash can only
 * leave it behind, which is no alarm. A snapshot of the whole file system takes both back, which is for {@link SnapshotWitness} to notice.
 */
final class Witness {
    private static final String INFIX = "-change-";

    private final Path mailFile;
    private final NavigableSet<Long> counts = new TreeSet<>();

    Witness(Path mailFile) throws IOException {
        this.mailFile = mailFile;
        Pattern name = Pattern.compile(Pattern.quote(mailFile.getFileName() + INFIX) + "(0|[1-9][0-9]{0,17})");
        try (var siblings = Files.newDirectoryStream(mailFile.toAbsolutePath().resolveSibling(""))) {
            for (Path sibling : siblings) {
                Matcher matcher = name.matcher(sibling.getFileName().toString());
                if (matcher.matches()) counts.add(Long.parseLong(matcher.group(1)));
            }
        }
    }

    /** -1 if there is none. */
    long count() {
        return counts.isEmpty() ? -1 : counts.last();
    }

    boolean vouchesFor(Stamp stamp) throws IOException {
        return count() >= 0 && count() <= stamp.changes() && identity().equals(stamp.witness());
    }

    /** Makes a new one in place of any others, and returns its identity. */
    String renew(long count) throws IOException {
        if (!counts.contains(count)) PrivateFiles.createAnywhere(at(count), new byte[0]);
        counts.add(count);
        while (counts.first() < count) Files.delete(at(counts.pollFirst()));
        return identity();
    }

    /** From now on it vouches for no file, and shows that there has been one. */
    void distrust() throws IOException {
        var _ = renew(Math.max(0, count()) + 1);
    }

    /** The rename may fail: the change is on the disk, and must be confirmed. */
    void onCommitted(long count) {
        if (counts.isEmpty() || count <= count()) return;
        try {
            rename(count);
        } catch (IOException e) {
            LoggerFactory.getLogger("mail").debug("Cannot rename a mailbox's witness: {}", e.getMessage());
        }
    }

    /** Whether its file has been written to, and has not been given up since. */
    boolean expectsAFile() {
        return count() > 0;
    }

    /** Before its file is deleted, so that a crash between the two deletions does not look like a loss. */
    void giveUpFile() throws IOException {
        while (expectsAFile()) rename(0);
    }

    void delete() throws IOException {
        while (!counts.isEmpty()) Files.delete(at(counts.pollFirst()));
    }

    private void rename(long count) throws IOException {
        Files.move(at(count()), at(count), StandardCopyOption.ATOMIC_MOVE);
        counts.pollLast();
        counts.add(count);
        PrivateFiles.syncName(mailFile);
    }

    private String identity() throws IOException {
        return PrivateFiles.identityOf(at(count()));
    }

    private Path at(long count) {
        return mailFile.resolveSibling(mailFile.getFileName() + INFIX + count);
    }
}
