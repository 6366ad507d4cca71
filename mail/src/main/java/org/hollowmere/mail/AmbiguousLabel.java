package org.hollowmere.mail;

/** An ack has erased nothing, since several streams have had its label. */
public final class AmbiguousLabel extends Exception {
    private static final long serialVersionUID = 1;

    AmbiguousLabel() {
        super(
                "Another stream has had that label too, so nothing was erased. Acknowledge each message under the label with which this connection is shown it.",
                null,
                false,
                false);
    }
}
