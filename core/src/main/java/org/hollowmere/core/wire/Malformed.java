package org.hollowmere.core.wire;

/** Bytes or text from outside that do not parse. The message never quotes the input. */
public final class Malformed extends Exception {
    private static final long serialVersionUID = 1;

    public Malformed(String problem) {
        super(problem, null, false, false); // No stack trace is recorded, because any peer can cause these at will.
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}
