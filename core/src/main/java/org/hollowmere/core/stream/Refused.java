package org.hollowmere.core.stream;

/** A request that was not accepted, and so never will have any effect. */
public final class Refused extends Exception {
    private static final long serialVersionUID = 1;
    private final Reason reason;

    public Refused(Reason reason) {
        super(reason.code(), null, false, false);
        this.reason = reason;
    }

    public Reason reason() {
        return reason;
    }
}
