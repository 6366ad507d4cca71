package org.hollowmere.attachment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.platform.Platform;

/** Puts files in a person's own folder. What is there may be an only copy, so no byte of it is ever lost. */
public final class SavedFiles {
    @FunctionalInterface
    private interface Superseded {
        boolean test(Path existing) throws IOException;
    }

    private SavedFiles() {}

    /** An empty file under a name that nothing else has, which the caller deletes in the end. A program that is killed leaves it, in plain text, so it is not hidden. */
    public static Path newDraft(Path folder) throws IOException {
        PrivateFiles.createDirectories(folder);
        return Files.createTempFile(folder, "unfinished-", ".draft");
    }

    /** Returns where the draft's content now is: under the wanted name, or with a number before it if that is taken. */
    public static Path save(Path draft, Path wanted) throws IOException {
        return save(draft, wanted, existing -> Files.mismatch(existing, draft) < 0);
    }

    /** Like {@link #save(Path, Path)}, but it also takes the place of a file that has the beginning of the draft. */
    public static Path saveContinuation(Path draft, Path wanted) throws IOException {
        return save(draft, wanted, existing -> {
            long agreed = Files.mismatch(existing, draft);
            return agreed < 0 || (agreed > 0 && agreed == Files.size(existing));
        });
    }

    private static Path save(Path draft, Path wanted, Superseded superseded) throws IOException {
        Path file = wanted;
        for (int n = 2; Files.exists(file, LinkOption.NOFOLLOW_LINKS); n++) {
            if (Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS) && superseded.test(file)) break;
            file = wanted.resolveSibling(n + "-" + wanted.getFileName());
        }
        Platform.current().disk().publish(draft, file);
        return file;
    }
}
