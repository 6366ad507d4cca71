package org.hollowmere.mail.box;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;

/**
 * Since when a mailbox is known to have forgotten nothing: neither mail, nor acknowledgements, nor keys.
 *
 * @param since when its file was made, or found to be a copy or perhaps a snapshot, by this machine's clock. With hosts, it is their word.
 * @param restored whether it was the latter, or took the place of a lost file
 * @param restoredBy the network's time at the first mail after that, or {@link #UNDATED}
 */
public record Continuity(long since, boolean restored, long restoredBy, boolean hasHosts) {
    public static final long UNDATED = 1;

    /** For as long as a key that it has forgotten should have kept a message out. */
    private static final long WARN_FOR_MILLIS = Duration.ofDays(7).toMillis();

    public Continuity(long since, boolean restored, long restoredBy) {
        this(since, restored, restoredBy, false);
    }

    /** By the hosts' word, which is 0 if they cannot ever have lost anything. */
    public static Continuity ofHosts(long since) {
        return new Continuity(since, since > 0, since, true);
    }

    /** The machine's clock may have been far behind at the restore, so {@link #since} alone cannot end the warning. */
    public boolean isNews() {
        long age = restoredBy == UNDATED ? 0 : System.currentTimeMillis() - Math.max(since, restoredBy);
        return restored && age <= WARN_FOR_MILLIS;
    }

    public Optional<String> warning(String mailbox) {
        if (!isNews()) return Optional.empty();
        Instant time = Instant.ofEpochMilli(since).truncatedTo(ChronoUnit.SECONDS);
        String what = hasHosts
                ? "Two hosts of the mailbox %s were out of service together until %s. If both came back with old or empty disks, mail"
                : "The mailbox %s was started from a copy, empty in place of a lost file, or after a power cut or a crash of its machine, at %s. A power cut or a crash loses nothing, but can look like a copy. Otherwise mail";
        return Optional.of(what.formatted(mailbox, time)
                + " that it had confirmed may be lost, and mail that you have read may be shown"
                + " again. Ask your senders to repeat what may be missing.");
    }
}
