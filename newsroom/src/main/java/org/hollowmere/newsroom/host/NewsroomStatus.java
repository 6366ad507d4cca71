package org.hollowmere.newsroom.host;

import java.util.OptionalInt;

/**
 * A host's health, for its operator.
 *
 * @param daysToFirstUnseenExpiry empty if a desk has fetched every letter here, with its files
 */
public record NewsroomStatus(
        boolean caughtUp, int percentFull, int rosterDaysLeft, int warnings, OptionalInt daysToFirstUnseenExpiry) {
    static final int EXPIRY_WARNING_DAYS = 7;

    public boolean isUnseenMailExpiring() {
        return daysToFirstUnseenExpiry.orElse(Integer.MAX_VALUE) <= EXPIRY_WARNING_DAYS;
    }
}
