package org.hollowmere.mail;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.hollowmere.mail.box.MailStore.Verdict;
import org.slf4j.LoggerFactory;

/**
 * Tells the operator that a mailbox is refusing mail for lack of room. The log may be on the same full disk, so the
 * warning is also kept for {@code status}.
 */
final class FullMailboxWarning {
    private static final long LOG_INTERVAL_MILLIS = Duration.ofMinutes(1).toMillis();

    /** A small message may fit where a large one did not, so only time ends the warning. */
    private static final long SHOWN_FOR_MILLIS = Duration.ofDays(1).toMillis();

    /** The gravest first. */
    private static final List<Verdict> REFUSALS =
            List.of(Verdict.REVOKED, Verdict.DISK_FULL, Verdict.OVER_QUOTA, Verdict.TOO_MANY_KEYS);

    private final String mailbox;
    private final boolean hasHosts;
    private final LongSupplier clock;
    private Verdict lastRefusal = Verdict.OVER_QUOTA;
    private long lastAt;
    private long shownUntil = Long.MIN_VALUE;
    private long nextLogAt = Long.MIN_VALUE;

    FullMailboxWarning(String mailbox, boolean hasHosts, LongSupplier clock) {
        this.hasHosts = hasHosts;
        this.mailbox = mailbox;
        this.clock = clock;
    }

    void note(List<Verdict> verdicts) {
        Optional<Verdict> refusal = REFUSALS.stream().filter(verdicts::contains).findFirst();
        if (refusal.isEmpty()) return;
        lastRefusal = refusal.get();
        lastAt = clock.getAsLong();
        shownUntil = lastAt + SHOWN_FOR_MILLIS;
        if (lastAt < nextLogAt) return;
        nextLogAt = lastAt + LOG_INTERVAL_MILLIS;
        LoggerFactory.getLogger("mail").warn("The mailbox {} is refusing mail. {}", mailbox, advice());
    }

    Optional<String> warning() {
        long now = clock.getAsLong();
        if (now >= shownUntil) return Optional.empty();
        long minutes = Duration.ofMillis(now - lastAt).toMinutes();
        return Optional.of("The mailbox %s last refused mail %d min ago. %s".formatted(mailbox, minutes, advice()));
    }

    private String advice() {
        String raise = hasHosts ? "open it with a token that has a larger quota." : "raise --mail-quota-mib.";
        return switch (lastRefusal) {
            case REVOKED ->
                "Its token has been revoked. Its mail can still be read. Ask its hosts' operator for another.";
            case DISK_FULL ->
                hasHosts
                        ? "Its hosts were full, or could not write. Tell their operator."
                        : "Its disk was full, or could not be written. Free some space on it.";
            case TOO_MANY_KEYS ->
                "It had no room for more keys, which it keeps for 8 days, so it took only a few new ones from each sender. To give it more, "
                        + raise;
            default ->
                "It had reached its quota. Read its mail, or " + raise
                        + (hasHosts
                                ? " The records of many messages that have been read can fill it too, for up to two days."
                                : "");
        };
    }
}
