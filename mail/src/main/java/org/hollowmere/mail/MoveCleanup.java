package org.hollowmere.mail;

import java.time.Duration;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.time.Timer;
import org.hollowmere.mail.MailFiles.Plan;
import org.hollowmere.mail.box.FileMail;
import org.hollowmere.mail.hosts.Move;
import org.hollowmere.mail.send.Callers;

/**
 * For a mailbox that still has one copy after a move was cut short: erases what that had uploaded, which counts against its token.
 * For the router's thread.
 */
final class MoveCleanup {
    private static final long FIRST_MILLIS = 60_000;
    private static final long PERIOD_MILLIS = Duration.ofHours(1).toMillis();

    private final MailLoop loop;
    private final MailFiles files;
    private final Plan plan;
    private final StorageJobs jobs;
    private final Timer due;

    MoveCleanup(MailLoop loop, MailFiles files, Mailbox mailbox) {
        this.loop = loop;
        this.files = files;
        plan = mailbox.plan();
        jobs = mailbox.jobs();
        due = loop.timers().timer(this::look);
    }

    void begin() {
        due.after(FIRST_MILLIS);
    }

    private void look() {
        long now = loop.clock().now();
        jobs.run(
                store -> files.leftoversOf(plan, (FileMail) store.storage(), now),
                leftovers -> {
                    if (leftovers == Move.Leftovers.DUE) erase();
                    else if (leftovers == Move.Leftovers.RECENT) lookLater();
                },
                _ -> lookLater());
    }

    private void erase() {
        try {
            Callers.Caller caller = loop.newCaller();
            jobs.run(
                    store -> files.eraseLeftovers(plan, (FileMail) store.storage(), caller.network()),
                    _ -> end(caller),
                    _ -> end(caller));
        } catch (Refused _) {
            lookLater();
        }
    }

    private void end(Callers.Caller caller) {
        caller.hangUp().run();
        lookLater();
    }

    private void lookLater() {
        if (!jobs.isStopped()) due.after(PERIOD_MILLIS);
    }
}
