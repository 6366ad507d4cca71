package org.hollowmere.attachment;

import java.io.IOException;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;

/** A file is no longer the version that was attached. */
public final class FileChanged extends IOException {
    private static final long serialVersionUID = 1;

    public FileChanged() {
        super("the file has changed");
    }

    /** What to tell the owner of a file that could not be read, for this or any other reason. */
    public static Problem problemOf(IOException failure) {
        return Text.problem(failure instanceof FileChanged ? "changed" : "unreadable");
    }
}
