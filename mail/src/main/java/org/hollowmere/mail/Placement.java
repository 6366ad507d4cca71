package org.hollowmere.mail;

import org.hollowmere.mail.hosts.Token;

/** Where an application asks that a mailbox's mail be kept. */
public sealed interface Placement {
    Placement AS_BEFORE = new AsBefore();
    Placement ONE_COPY = new OneCopy();

    /** Wherever it is. A new mailbox is refused. */
    record AsBefore() implements Placement {}

    record OneCopy() implements Placement {}

    /** As before, but a damaged file keeps what is intact. */
    record Salvage() implements Placement {}

    /** A mailbox that has one copy moves there. */
    record Hosts(Token token) implements Placement {}

    /** There, with its address published or not. Otherwise that stays as it is. One that is not gets mail by its drop alone. */
    record Publishing(Placement where, boolean publishes) implements Placement {}

    /** A new mailbox has not been given a place, or one that has a place cannot move to this one. */
    final class Unsuitable extends Exception {
        private static final long serialVersionUID = 1;

        Unsuitable(String hint) {
            super(hint, null, false, false);
        }
    }
}
