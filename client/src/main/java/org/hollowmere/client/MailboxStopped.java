package org.hollowmere.client;

import java.io.IOException;

/**
 * The router ended the connection, because it cannot read the mailbox. Unlike a {@link Refusal}, this does not say that
 * a request had no effect.
 */
public final class MailboxStopped extends IOException {
    private static final long serialVersionUID = 1;
    private final String code;
    private final String hint;

    MailboxStopped(String code, String hint) {
        super(code + ": " + hint);
        this.code = code;
        this.hint = hint;
    }

    /** A stable name for programs, such as {@code storage}. */
    public String code() {
        return code;
    }

    /** What is wrong and what to do about it, for people. */
    public String hint() {
        return hint;
    }
}
