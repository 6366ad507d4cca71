package org.hollowmere.mail.box;

import org.hollowmere.mail.facts.StorageFailure;

/** The part of a mailbox that senders write to themselves, at its hosts. Its letters are read and erased like any others. */
public interface Drop {
    /** Returns once senders can write to it, or the hosts have refused that. It is quick when it is repeated. */
    void open() throws StorageFailure;

    /** The same, but one that takes letters already stays under the token that it has, which may be another router's. */
    void openIfShut() throws StorageFailure;

    /** Whether the hosts had no room for its last opening. It does not wait. */
    boolean lacksRoom();

    /** Returns once the hosts refuse letters. */
    void shut() throws StorageFailure;
}
