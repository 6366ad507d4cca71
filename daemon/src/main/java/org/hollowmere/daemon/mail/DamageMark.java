package org.hollowmere.daemon.mail;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.SequencedMap;
import org.hollowmere.node.store.PrivateFiles;

/**
 * An empty file which says that a mailbox was found damaged. Reading every message at each start would keep a large
 * mailbox offline too long, so only one with this mark must pass that test before it confirms mail again.
 */
final class DamageMark {
    private DamageMark() {}

    static void set(Path mailFile) throws IOException {
        Path mark = of(mailFile);
        if (Files.notExists(mark)) PrivateFiles.createAnywhere(mark, new byte[0]);
    }

    /** Fails if the mark is set, and a message still cannot be read. */
    static void clearIfSound(MailStore store) throws SQLException, IOException {
        Path mark = of(store.file());
        if (Files.notExists(mark)) return;
        SequencedMap<Long, StoredMessage> some = store.read(0);
        while (!some.isEmpty()) some = store.read(some.lastEntry().getKey());
        Files.deleteIfExists(mark);
    }

    private static Path of(Path mailFile) {
        return mailFile.resolveSibling(mailFile.getFileName() + "-damaged");
    }
}
