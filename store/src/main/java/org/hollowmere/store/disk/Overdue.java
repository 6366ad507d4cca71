package org.hollowmere.store.disk;

import java.util.List;
import java.util.stream.Collectors;
import org.hollowmere.store.record.Entry;

/**
 * The records of {@link Policy#revivableKinds} that expire by a day. Their tombstones may have expired too, so an old disk
 * that has one is no proof that it was never deleted.
 */
public record Overdue(List<Integer> kinds, int day) {
    public static final Overdue NONE = new Overdue(List.of(), 0);

    public static Overdue by(int day, Policy policy) {
        return new Overdue(policy.revivableKinds(), day);
    }

    public boolean includes(Entry entry) {
        return entry.expires() <= day && !entry.isTombstone() && kinds.contains(entry.kind());
    }

    /** The same, in SQL. */
    String condition() {
        return "(expires <= " + day + " AND version < " + Entry.TOMBSTONE + " AND kind IN ("
                + kinds.stream().map(String::valueOf).collect(Collectors.joining(",")) + "))";
    }
}
