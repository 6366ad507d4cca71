package org.hollowmere.mail.facts;

import org.hollowmere.core.wire.Malformed;
import org.hollowmere.text.Problem;

/** Why a mailbox's storage has not done what it was asked, and what its owner can do. */
public final class StorageFailure extends Exception {
    private static final long serialVersionUID = 1;

    public enum Kind {
        OVER_QUOTA,
        REVOKED,
        /** Or it cannot be written or read for some other reason, which may pass. */
        DISK_FULL,
        LATE,
        /** Too few hosts answer, or the mailbox is still being loaded. */
        UNAVAILABLE,
        /** The hosts are slow, and yet have lately been heard. */
        CONGESTED,
        /** Trying again will not help, until somebody has changed the files. */
        DAMAGED
    }

    @FunctionalInterface
    public interface Parser<T> {
        T parse() throws Malformed;
    }

    private final Kind kind;
    private final Problem problem;

    public StorageFailure(Kind kind, String what, String hint) {
        this(kind, new Problem(what, hint));
    }

    private StorageFailure(Kind kind, Problem problem) {
        super(problem.getMessage(), null, false, false);
        this.kind = kind;
        this.problem = problem;
    }

    public static StorageFailure late() {
        return new StorageFailure(Kind.LATE, "A message could not be stored in its time.", "Its sender is told.");
    }

    public static StorageFailure offline() {
        return new StorageFailure(Kind.UNAVAILABLE, "The mailbox is offline.", "Open it again.");
    }

    public static StorageFailure congested() {
        return new StorageFailure(
                Kind.CONGESTED,
                "The mail hosts are slow to answer, and the way to them may be congested.",
                "Nothing that was confirmed is lost. Try again later, or send less from this router.");
    }

    public static StorageFailure unheard() {
        return new StorageFailure(
                Kind.UNAVAILABLE,
                "This router has not heard from two mail hosts. The way to them is congested, so it cannot tell whether they are up.",
                "Nothing that was confirmed is lost. Send less from this router, and ask their operator to run `hollowmere mail-hosts status`.");
    }

    public static StorageFailure unfound() {
        return new StorageFailure(
                Kind.UNAVAILABLE,
                "Two mail hosts do not have that message, and the third does not answer.",
                "If you have been shown it, send the acknowledgement again. It needs no third host after 100 s.");
    }

    public static StorageFailure unreadable(Malformed cause) {
        return new StorageFailure(
                Kind.DAMAGED,
                "A record of the mailbox cannot be read: " + cause.getMessage() + ".",
                "It has been left as it is. If a later version of Hollowmere wrote it, run that version.");
    }

    /** For a record of the mailbox's own, which is damaged if it is malformed. */
    public static <T> T unlessMalformed(Parser<T> parser) throws StorageFailure {
        try {
            return parser.parse();
        } catch (Malformed e) {
            throw unreadable(e);
        }
    }

    public static boolean is(Exception failure, Kind kind) {
        return failure instanceof StorageFailure it && it.kind == kind;
    }

    /** Whether the storage has answered, and will not take it. */
    public boolean isRefusal() {
        return kind == Kind.OVER_QUOTA || kind == Kind.DISK_FULL || kind == Kind.REVOKED;
    }

    public Kind kind() {
        return kind;
    }

    public Problem problem() {
        return problem;
    }
}
