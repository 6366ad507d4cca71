package org.hollowmere.mail;

import java.util.function.BooleanSupplier;
import org.hollowmere.core.time.Timer;

/** Runs a mailbox's sweeps beside its acks, so that none waits for them. */
final class Sweeps {
    /** After a sweep has failed, or has not heard the third host. Asking a silent host takes time, so none does before that. */
    private static final long RETRY_MILLIS = 15_000;

    private final MailLoop loop;
    private final StorageJobs jobs;
    private final BooleanSupplier isTimeCertain;
    private final Timer retry;
    private boolean isRunning;
    private boolean isWanted;

    Sweeps(MailLoop loop, StorageJobs jobs, BooleanSupplier isTimeCertain) {
        this.loop = loop;
        this.jobs = jobs;
        this.isTimeCertain = isTimeCertain;
        retry = loop.whileOnline().timer(this::request);
    }

    void request() {
        isWanted = true;
        if (isRunning || jobs.isStopped()) return;
        isRunning = true;
        isWanted = false;
        boolean asksThirdHost = !retry.isSet();
        boolean mayRaiseFloor = asksThirdHost && isTimeCertain.getAsBoolean();
        long time = loop.clock().now();
        jobs.run(
                store -> {
                    store.sweep(asksThirdHost);
                    if (mayRaiseFloor) store.raiseFloor(time);
                    return store.awaitsThirdHost();
                },
                this::onEnded,
                _ -> onEnded(true));
    }

    void stop() {
        retry.cancel();
    }

    private void onEnded(boolean hasWorkLeft) {
        isRunning = false;
        if (hasWorkLeft && !retry.isSet() && !jobs.isStopped()) retry.after(RETRY_MILLIS);
        if (isWanted) request();
    }
}
