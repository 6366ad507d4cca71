package org.hollowmere.text;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;

/** Something that the user can put right: what went wrong, and what to do about it. Our commands never show it as a stack trace. */
public class Problem extends Exception {
    private static final long serialVersionUID = 1;
    private final String what;
    private final String hint;
    private final String key;

    /** Both are whole sentences. */
    public Problem(String what, String hint) {
        this(what, hint, "");
    }

    Problem(String what, String hint, String key) {
        super(what + " " + hint, null, false, true); // An application that embeds a router may not catch it.
        this.key = key;
        this.what = what;
        this.hint = hint;
    }

    /** {@code attempt} completes "Cannot ...". */
    public static Problem cannot(String attempt, IOException cause, String hint) {
        String why = describe(cause);
        return new Problem("Cannot " + attempt + ": " + why + (why.endsWith(".") ? "" : "."), hint);
    }

    public String what() {
        return what;
    }

    public String hint() {
        return hint;
    }

    /** What {@link Text#problem} made it from, and otherwise empty. */
    public String key() {
        return key;
    }

    /** What went wrong, to follow a colon. */
    public static String describe(IOException cause) {
        return switch (cause) {
            case NoSuchFileException _ -> "there is no such file or directory";
            case AccessDeniedException _ -> "permission denied";
            case FileAlreadyExistsException _ -> "another file is in the way";
            case FileSystemException other -> Objects.requireNonNullElse(other.getReason(), "disk error");
            default -> Objects.requireNonNullElse(cause.getMessage(), "system error");
        };
    }
}
