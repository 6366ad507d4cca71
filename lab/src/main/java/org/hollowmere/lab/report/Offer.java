package org.hollowmere.lab.report;

import org.jspecify.annotations.Nullable;

/**
 * A message that no fault at either end excuses.
 *
 * @param took until its receipt, or {@link org.hollowmere.lab.check.Timeline#NEVER}
 * @param sender a destination, like {@code target}
 * @param journey null unless it was traced and confirmed
 */
record Offer(
        long at,
        long took,
        int sender,
        int target,
        boolean firstContact,
        @Nullable Journey journey) {}
