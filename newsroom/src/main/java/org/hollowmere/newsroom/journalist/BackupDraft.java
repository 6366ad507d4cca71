package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Objects;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.platform.Platform;

/**
 * The file in which a backup is written until it is whole. One that a kill left would keep threads that are deleted later,
 * so an encrypted note says where it is. The note is beside the vault, since a vault that cannot be changed needs its
 * backup most. The draft's name is random, so no file of anybody else is ever taken for it.
 */
final class BackupDraft {
    private static final String SUFFIX = ".unfinished-backup";
    private static final String NOTE = JournalistStore.VAULT + ".scratch-path-of-backup";

    private BackupDraft() {}

    static Path create(Path backup) throws IOException {
        Path folder = Objects.requireNonNull(backup.toAbsolutePath().getParent());
        PrivateFiles.createDirectories(folder);
        return Files.createTempFile(folder, backup.getFileName() + ".", SUFFIX, PrivateFiles.OWNER_ONLY);
    }

    /** Before anything is written to it. A URI names the same file in every locale. */
    static void note(JournalistStore desk, Path draft) throws IOException {
        Path note = desk.folder().resolve(NOTE);
        Files.deleteIfExists(note);
        Files.createFile(note, PrivateFiles.OWNER_ONLY);
        Files.write(note, desk.vault().sealNote(Bytes.ascii(draft.toUri().toASCIIString())));
        Platform.current().disk().settle(note);
    }

    /** Once the draft has been renamed or erased. */
    static void forget(JournalistStore desk) throws IOException {
        Files.deleteIfExists(desk.folder().resolve(NOTE));
    }

    /** Erases the draft that a kill left, or warns of it if it is out of reach. */
    static void eraseLeftover(JournalistStore desk) {
        Path note = desk.folder().resolve(NOTE);
        if (!Files.isRegularFile(note, LinkOption.NOFOLLOW_LINKS)) return;
        try {
            // A note that was cut short came before the draft's first byte.
            byte[] text = desk.vault().openNote(Files.readAllBytes(note)).orElse(null);
            URI draft = text == null ? null : URI.create(new String(text, StandardCharsets.US_ASCII));
            if (draft != null && !("file".equals(draft.getScheme()) && tryErase(Path.of(draft))))
                desk.warnings().raise(StoredWarnings.Topic.UNFINISHED_BACKUP, String.valueOf(draft.getPath()));
            forget(desk);
        } catch (IOException | IllegalArgumentException _) {
            // That must not keep the desk from being read. The next unlock tries again.
        }
    }

    /** False if it is not there, as on a stick that has been pulled out, or if it has another name too. */
    static boolean tryErase(Path draft) {
        try {
            // A removed desk's owner may have written anything in the note, and have linked that name to another desk.
            if (!draft.toString().endsWith(SUFFIX) || !Files.isRegularFile(draft) || JournalistStore.isLink(draft))
                return false;
            Backup.erase(draft);
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
