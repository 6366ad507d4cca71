package org.hollowmere.mail;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.hollowmere.core.time.Timer;
import org.hollowmere.mail.box.MailStore;

/** Runs a mailbox's upkeep beside its acks, so that none waits for it. It also runs by the clock, since a full mailbox has no acks. */
final class Sweeps {
    /** After a sweep has failed, or has not heard the third host. Asking a silent host takes time, so none does before that. */
    private static final long RETRY_MILLIS = 15_000;

    /** A start has other work first. */
    private static final long FIRST_UPKEEP_MILLIS = 120_000;

    /** A device that sleeps pays for each request. */
    private static final long SLEEPERS_UPKEEP_MILLIS = Duration.ofDays(1).toMillis();

    private final MailLoop loop;
    private final StorageJobs jobs;
    private final BooleanSupplier isTimeCertain;
    private final Timer retry;
    private final Timer upkeep;
    private boolean isFloorDue;
    private boolean isRunning;
    private boolean isWanted;

    Sweeps(MailLoop loop, StorageJobs jobs, BooleanSupplier isTimeCertain) {
        this.loop = loop;
        this.jobs = jobs;
        this.isTimeCertain = isTimeCertain;
        retry = loop.whileOnline().timer(this::request);
        upkeep = loop.timers().timer(this::onUpkeepDue);
    }

    /** Once the storage has answered. */
    void begin() {
        if (!jobs.isStopped())
            upkeep.after(
                    loop.sleep().isEnabled()
                            ? SLEEPERS_UPKEEP_MILLIS
                            : Math.min(FIRST_UPKEEP_MILLIS, MailStore.floorPeriodMillis()));
    }

    void request() {
        isWanted = true;
        if (isRunning || jobs.isStopped()) return;
        isRunning = true;
        isWanted = false;
        boolean asksThirdHost = !retry.isSet();
        boolean mayRaiseFloor = asksThirdHost && isTimeCertain.getAsBoolean();
        isFloorDue &= !mayRaiseFloor;
        long time = loop.clock().now();
        jobs.run(
                store -> {
                    boolean isDropRefused = store.retryRefusedDrop();
                    store.sweep(asksThirdHost);
                    if (mayRaiseFloor) store.raiseFloor(time);
                    return store.awaitsThirdHost() || isDropRefused;
                },
                this::onEnded,
                _ -> onEnded(true));
    }

    void stop() {
        retry.cancel();
        upkeep.cancel();
    }

    private void onUpkeepDue() {
        upkeep.after(loop.sleep().isEnabled() ? SLEEPERS_UPKEEP_MILLIS : MailStore.floorPeriodMillis() * 61L / 60);
        isFloorDue = true;
        request();
    }

    private void onEnded(boolean hasWorkLeft) {
        isRunning = false;
        if ((hasWorkLeft || isFloorDue) && !retry.isSet() && !jobs.isStopped()) retry.after(RETRY_MILLIS);
        if (isWanted) request();
        else if (isFloorDue && !hasWorkLeft && isTimeCertain.getAsBoolean()) retry.after(0);
    }
}
