package org.hollowmere.daemon;

import org.hollowmere.core.router.RouterStatus;
import org.hollowmere.core.time.Timer;
import org.hollowmere.daemon.api.ErrorHints;
import org.hollowmere.daemon.config.FastRelay;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.node.Worker;
import org.hollowmere.node.store.DataDirectory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator whether the router has joined, and saves its peers once it has. */
final class Upkeep {
    private static final Logger LOG = LoggerFactory.getLogger("router");
    private static final long LOOK_MILLIS = 500;
    private static final long FIRST_WARNING_MILLIS = 10_000;
    private static final long LONGEST_PAUSE_MILLIS = 120_000;

    private final RouterLoop loop;
    private final DataDirectory directory;
    private final Worker disk;
    private final Timer timer;
    private long nextWarning;
    private boolean joined;
    private long savePause = LOOK_MILLIS;

    Upkeep(RouterLoop loop, DataDirectory directory, Worker disk) {
        this.loop = loop;
        this.directory = directory;
        this.disk = disk;
        timer = loop.timer(this::look);
        timer.after(LOOK_MILLIS);
        nextWarning = loop.now() + FIRST_WARNING_MILLIS;
    }

    /** A router that never joined has learned nothing, and must not replace what an earlier run knew. */
    void savePeers() {
        if (!joined) return;
        byte[] peers = loop.router().savedPeers();
        disk.run(
                () -> directory.savePeers(peers),
                e -> LOG.warn("Cannot save the peers, so the next start may need --bootstrap: {}", e.getMessage()));
    }

    private void look() {
        RouterStatus status = loop.router().status();
        if (status.ready() && !joined) {
            joined = true;
            LOG.info(
                    "Joined the network: {} relays and {} floodfills known",
                    status.knownRelays(),
                    status.knownFloodfills());
        }
        if (loop.now() >= nextWarning) {
            ErrorHints.on(status, loop).forEach(LOG::warn);
            nextWarning = loop.now() + LONGEST_PAUSE_MILLIS;
        }
        if (joined && status.listed() && status.uplinkKbit() >= FastRelay.MIN_KBIT) {
            disk.run(
                    () -> FastRelay.recordFastLine(directory),
                    e -> LOG.debug("Cannot record the line's speed: {}", e.getMessage()));
        }
        savePeers();
        // Save often at first, so that a crash does not lose the new guards. Later, little changes.
        if (joined) savePause = Math.min(2 * savePause, LONGEST_PAUSE_MILLIS);
        timer.after(savePause);
    }
}
