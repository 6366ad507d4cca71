package org.hollowmere.newsroom.host;

import java.util.OptionalInt;
import org.hollowmere.store.protocol.Standing;

/**
 * A host's health, for its operator.
 *
 * @param inTrouble whether it should take tips, and cannot
 * @param daysToFirstUnseenExpiry empty if a desk has fetched every letter here, with its files
 */
public record NewsroomStatus(
        Standing.State state,
        boolean inTrouble,
        boolean caughtUp,
        int percentFull,
        int rosterDaysLeft,
        OptionalInt daysToFirstUnseenExpiry) {
    static final int EXPIRY_WARNING_DAYS = 7;

    NewsroomStatus withTrouble() {
        return new NewsroomStatus(state, true, caughtUp, percentFull, rosterDaysLeft, daysToFirstUnseenExpiry);
    }

    public boolean isUnseenMailExpiring() {
        return daysToFirstUnseenExpiry.orElse(Integer.MAX_VALUE) <= EXPIRY_WARNING_DAYS;
    }
}
