package org.hollowmere.daemon.api;

import java.util.Set;
import org.hollowmere.client.Refusal;
import org.hollowmere.core.netdb.membership.NetworkSize;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.daemon.config.Role;
import org.hollowmere.mail.AmbiguousLabel;
import org.hollowmere.mail.Mailboxes;
import org.hollowmere.mail.Placement;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StorageFailure.Kind;
import org.hollowmere.node.store.ReaderFile;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;

/** Why a request gets {@code "ok": false}: a stable code, and a hint as the message. */
final class Rejection extends Exception {
    private static final long serialVersionUID = 1;
    private static final Set<String> NEED_THE_NETWORK =
            Set.of(Reason.NOT_READY.code(), Reason.NO_CAPACITY.code(), Reason.NOT_FOUND.code(), Reason.TIMEOUT.code());

    private final String code;

    private Rejection(String code, String hint) {
        super(hint, null, false, false);
        this.code = code;
    }

    static Rejection badRequest(String hint) {
        return new Rejection("bad_request", hint);
    }

    static Rejection inUse(String hint) {
        return new Rejection("in_use", hint);
    }

    static Rejection relayOnly() {
        return new Rejection("relay_only", Role.WHY_NO_DESTINATIONS + " " + Role.HOW_TO_HAVE_DESTINATIONS);
    }

    static Rejection sleeps() {
        return new Rejection(
                "sleeps",
                "This router sleeps, so it can publish no address. To send, open with \"publish\": false."
                        + " To receive, open a mailbox with hosts, and give out its drop. Or start the router without --sleep.");
    }

    static Rejection siteTaken() {
        return inUse(
                "That name is open in another application, in another slot, or with another target. Stop that, or choose another name.");
    }

    static Rejection taken() {
        return inUse("Another application has that name open. Stop it, or choose another name.");
    }

    static Rejection wrongKeys() {
        return new Rejection(
                "wrong_keys",
                "This router does not have the keys of that address under that name. Restore them with `hollowmere keys import`.");
    }

    static Rejection notReady(Destination destination) {
        return destination.awaitsPublication() ? of(Reason.NOT_READY, ErrorHints.UNPUBLISHED) : of(Reason.NOT_READY);
    }

    /** Converts an exception from a disk job. */
    static Rejection of(Exception failure) {
        return switch (failure) {
            case Rejection rejection -> rejection;
            case Refused refused -> of(refused.reason());
            case Refusal refusal -> new Rejection(refusal.code(), refusal.hint());
            case Mailboxes.InUse _ -> taken();
            case Mailboxes.NotEmpty _ -> inUse("The mailbox is not empty. Read and acknowledge its messages first.");
            case AmbiguousLabel it
            when it.awaitsHost() -> of(Reason.MAILBOX_UNAVAILABLE, String.valueOf(it.getMessage()));
            case AmbiguousLabel it -> badRequest(String.valueOf(it.getMessage()));
            case Placement.Unsuitable unsuitable -> badRequest(String.valueOf(unsuitable.getMessage()));
            case StorageFailure it
            when it.kind() == Kind.UNAVAILABLE ->
                of(
                        Reason.MAILBOX_UNAVAILABLE,
                        it.problem().what() + " " + it.problem().hint());
            case StorageFailure it
            when it.kind() == Kind.LATE || it.kind() == Kind.CONGESTED ->
                of(Reason.NO_CAPACITY, it.problem().what() + " " + it.problem().hint());
            case StorageFailure it -> of(it.problem());
            case ReaderFile.Unsuitable it -> badRequest(it.what() + " " + it.hint());
            case Problem problem -> new Rejection("storage", problem.what() + " " + problem.hint());
            default -> new Rejection("storage", "The router's disk failed (" + failure.getMessage() + "). Is it full?");
        };
    }

    static Rejection of(Reason reason) {
        return of(reason, ErrorHints.on(reason));
    }

    static Rejection of(Reason reason, String hint) {
        return new Rejection(reason.code(), hint);
    }

    /** If the network is too small, that is given as the cause of any failure that depends on the network. */
    String hint(@Nullable NetworkSize size) {
        return ErrorHints.onSize(NEED_THE_NETWORK.contains(code) ? size : null).orElse(String.valueOf(getMessage()));
    }

    String code() {
        return code;
    }
}
