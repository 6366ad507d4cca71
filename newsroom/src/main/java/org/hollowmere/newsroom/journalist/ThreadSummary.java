package org.hollowmere.newsroom.journalist;

import org.hollowmere.newsroom.format.ThreadId;

/**
 * A thread in a list.
 *
 * @param name made up from its id, and the same on every desk. Two that are the same have the start of their ids added
 * @param answered whether its latest letter is a reply
 * @param preview the start of its latest tip
 * @param lastArrival of any of its letters, which tells this state of the thread from a later one
 * @param deletedElsewhere whether the hosts have a tombstone, not of our making, for every one of its tips
 */
public record ThreadSummary(
        ThreadId id,
        String name,
        int letters,
        int unread,
        int lastDay,
        boolean answered,
        int replies,
        int files,
        String preview,
        long lastArrival,
        boolean deletedElsewhere,
        Labels labels) {
    public String title() {
        return labels.name().isEmpty() ? name : labels.name();
    }

    /** Whether it leaves the inbox because a colleague has deleted it. One that anybody here has worked on stays. */
    public boolean isSetAside() {
        return deletedElsewhere
                && replies == 0
                && !labels.starred()
                && labels.name().isEmpty()
                && !labels.hasDraft();
    }
}
