package org.hollowmere.daemon;

import java.util.List;
import java.util.concurrent.Callable;
import org.hollowmere.core.time.Timer;
import org.hollowmere.daemon.health.HostHealth;
import org.hollowmere.node.Reactor;
import org.hollowmere.node.Worker;
import org.hollowmere.store.protocol.HostStatus;
import org.hollowmere.store.protocol.Standing;
import org.slf4j.LoggerFactory;

/** Keeps a mail host's health for the router's thread, which cannot wait for its disk, and logs each new warning. */
final class MailHostWatch {
    private static final long LOOK_MILLIS = 2_000;
    private static final long STALLED_AFTER_MILLIS = 10_000;

    private final Worker worker;
    private final Callable<HostStatus> status;
    private final Timer look;
    private final Timer stalled;
    private HostHealth health = HostHealth.starting(HostHealth.Kind.MAIL, List.of());

    /** @param status it waits for the disk */
    MailHostWatch(Reactor loop, Worker worker, Callable<HostStatus> status) {
        this.worker = worker;
        this.status = status;
        stalled = loop.timer(
                () -> report(health.state(), true, health.percentFull(), List.of(HostStatus.Warning.STALLED)));
        look = loop.after(LOOK_MILLIS, this::look);
    }

    HostHealth health() {
        return health;
    }

    private void look() {
        if (!stalled.isSet()) stalled.after(STALLED_AFTER_MILLIS);
        worker.run(
                status,
                it -> {
                    stalled.cancel();
                    report(it.state(), it.isInTrouble(), it.percentFull(), it.warnings());
                    look.after(LOOK_MILLIS);
                },
                _ -> look.after(LOOK_MILLIS));
    }

    private void report(Standing.State state, boolean isInTrouble, int percentFull, List<HostStatus.Warning> warnings) {
        List<String> texts =
                warnings.stream().map(it -> "The mail host: " + it.text()).toList();
        texts.stream().filter(it -> !health.warnings().contains(it)).forEach(LoggerFactory.getLogger("store")::warn);
        health = new HostHealth(HostHealth.Kind.MAIL, state, isInTrouble, percentFull, texts);
    }
}
