package org.hollowmere.daemon.traffic;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import org.hollowmere.core.router.RouterStatus;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.node.Worker;
import org.hollowmere.node.store.FileFormat;
import org.hollowmere.node.store.PrivateFiles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds the router's counters to the saved totals, and tells the router what rate its cap allows. For the router's thread. */
public final class TrafficMeter {
    private static final Logger LOG = LoggerFactory.getLogger("router");
    private static final long CAPPED_READ_MILLIS = 5_000;
    private static final long SAVE_MILLIS = 300_000;

    /** With a cap, the totals are also saved whenever they have grown by this part of it. */
    private static final double UNSAVED_SHARE = 1e-4;

    private static final int IPV4_HEADERS = 28;
    private static final int IPV6_HEADERS = 48;

    private final RouterLoop loop;
    private final Worker disk;
    private final @Nullable Path file;
    private final Timer timer;

    private Traffic traffic;
    private long sentSinceStart;
    private long receivedSinceStart;
    private long savedBytes;
    private long saveAt = Long.MIN_VALUE;
    private boolean saving;

    /** @param file null to keep nothing, since the totals of a router that does not relay show what its owner did */
    public TrafficMeter(RouterLoop loop, Worker disk, @Nullable Path file, @Nullable MonthlyCap cap) {
        this.loop = loop;
        this.disk = disk;
        this.file = file;
        traffic = new Traffic(file == null ? Totals.none(loop.wallClock()) : load(file, cap, loop.wallClock()), cap);
        timer = loop.timer(this::onTimer);
        if (file != null) applyCap();
    }

    public Traffic read() {
        RouterStatus status = loop.router().status();
        Map<String, Long> counters = status.counters();
        long sent = counters.getOrDefault("bytes_sent", 0L);
        // That counter includes headers, and this one does not.
        long received = counters.getOrDefault("bytes_received", 0L)
                + counters.getOrDefault("packets_received", 0L)
                        * (loop.endpoint().isIpv4() ? IPV4_HEADERS : IPV6_HEADERS);
        if (status.clockSynchronised()) traffic = traffic.movedTo(loop.router().networkTime());
        traffic = traffic.plus(sent - sentSinceStart, received - receivedSinceStart);
        sentSinceStart = sent;
        receivedSinceStart = received;
        return traffic;
    }

    public void save() {
        Path to = file;
        if (to == null) return;
        Totals totals = read().totals();
        savedBytes = totals.all();
        saveAt = loop.now() + SAVE_MILLIS;
        saving = true;
        disk.run(
                () -> PrivateFiles.replace(to, FileFormat.TRAFFIC.wrap(totals.toBytes())),
                e -> LOG.warn("Cannot save the traffic totals, so a restart would forget some: {}", e.getMessage()));
        disk.execute(() -> loop.execute(() -> saving = false));
    }

    private void onTimer() {
        long unsaved = read().totals().all() - savedBytes;
        MonthlyCap cap = traffic.cap();
        if (!saving && (loop.now() >= saveAt || (cap != null && unsaved >= UNSAVED_SHARE * cap.bytes()))) save();
        applyCap();
    }

    private void applyCap() {
        loop.router().limitUplink(traffic.allowedKbit());
        timer.after(traffic.cap() == null ? SAVE_MILLIS : CAPPED_READ_MILLIS);
    }

    private static Totals load(Path file, @Nullable MonthlyCap cap, long now) {
        try {
            return Totals.read(FileFormat.TRAFFIC.unwrap(Files.readAllBytes(file)));
        } catch (NoSuchFileException _) {
            return Totals.none(now);
        } catch (IOException | Malformed e) {
            long assumed = cap == null ? 0 : cap.releasedBy(now);
            LOG.warn(
                    "Cannot use the traffic totals in {}: {}. Counting this month from {}",
                    file,
                    e.getMessage(),
                    DataSize.text(assumed));
            return Totals.none(now).plus(assumed / 2, assumed / 2);
        }
    }
}
