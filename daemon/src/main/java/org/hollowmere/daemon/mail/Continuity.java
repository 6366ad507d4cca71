package org.hollowmere.daemon.mail;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;

/**
 * Since when a mailbox is known to have forgotten nothing: neither mail, nor acknowledgements, nor keys.
 *
 * @param since when its file was made, or found to be a copy, by this machine's clock
 * @param restored whether it was the latter, or took the place of a lost file
 * @param restoredBy the network's time at the first mail after that, or {@link #UNDATED}
 */
record Continuity(long since, boolean restored, long restoredBy) {
    /** The file keeps {@link #restoredBy} in the column of the flag, where earlier versions take any time for true. */
    static final long UNDATED = 1;

    /** For as long as a key that it has forgotten should have kept a message out. */
    private static final long WARN_FOR_MILLIS = Duration.ofDays(7).toMillis();

    /** The machine's clock may have been far behind at the restore, so {@link #since} alone cannot end the warning. */
    Optional<String> warning(String mailbox) {
        long age = restoredBy == UNDATED ? 0 : System.currentTimeMillis() - Math.max(since, restoredBy);
        if (!restored || age > WARN_FOR_MILLIS) return Optional.empty();
        return Optional.of("The mailbox " + mailbox + " was started from a copy, or empty in place of a lost file, at "
                + Instant.ofEpochMilli(since).truncatedTo(ChronoUnit.SECONDS)
                + ". Mail that it had confirmed may be lost, and mail that you have read may be shown"
                + " again. Ask your senders to repeat what may be missing.");
    }
}
