package org.hollowmere.store.record;

import java.util.Optional;
import org.hollowmere.core.wire.Malformed;

/** What makes records self-verifying. Hosts and clients of one group use the same. */
@FunctionalInterface
public interface Format {
    /**
     * Checks the hashes and signatures. The result must depend on nothing but the bytes and the group, since a host
     * catches up only by taking all that the others have. Any thread may call it.
     */
    Entry verify(byte[] bytes) throws Malformed;

    /** For a record that verifies under its id although the disk has changed its bytes: the same, with the unsigned part made anew. */
    default Optional<Entry> mend(Entry damaged) {
        return Optional.empty();
    }
}
