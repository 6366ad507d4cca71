package org.hollowmere.store.disk;

/** What a disk has been through. Its host never trusts it further than that. */
public enum Trust {
    /** It has never caught up under this host's key. */
    EMPTY,
    /** It is one of a new group's first disks, and its host has yet to serve. */
    FOUNDING,
    /** It has once had every confirmed record. It may have been put back from a copy since. */
    USED,
    /** Its host has yet to serve since the operator accepted its loss, since it was salvaged, or since it copied a trace as one of two. */
    REOPENED
}
