package org.hollowmere.lab.machine;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A computer with a disk, two clocks that may be wrong, and one program at a time. */
public final class SimMachine {
    private static final long START_MILLIS =
            Instant.parse("2027-01-04T00:00:00Z").toEpochMilli();

    private final Scheduler scheduler;
    private final String name;
    private final SplittableRandom random;
    private final SimDisk disk;
    private @Nullable SimProcess process;
    private OptionalLong seedOfBounds = OptionalLong.empty();
    private boolean sureOfNetworkTime = true;
    private Duration wallClockError = Duration.ZERO;
    private Duration networkTimeError = Duration.ZERO;

    public SimMachine(Scheduler scheduler, String name, Path folder, SplittableRandom random) {
        this.scheduler = scheduler;
        this.name = name;
        this.random = random;
        disk = new SimDisk(folder, random.split());
    }

    /** Unix milliseconds, by a clock that is right. */
    public static long trueTime(Scheduler scheduler) {
        return START_MILLIS + Duration.ofNanos(scheduler.now()).toMillis();
    }

    public String name() {
        return name;
    }

    public SimDisk disk() {
        return disk;
    }

    public boolean isRunning() {
        return process != null && process.isAlive();
    }

    public SimProcess launch() {
        assert !isRunning();
        process = new SimProcess(scheduler, this, random.split());
        return process;
    }

    public void kill() {
        if (process != null) process.kill();
    }

    public void setPaused(boolean paused) {
        if (process != null) process.setPaused(paused);
    }

    public void setWallClockError(Duration error) {
        wallClockError = error;
    }

    /** The error of the time that its router has from the network. */
    public void setNetworkTimeError(Duration error) {
        networkTimeError = error;
    }

    public void setSureOfNetworkTime(boolean sure) {
        sureOfNetworkTime = sure;
    }

    public Duration networkTimeError() {
        return networkTimeError;
    }

    long wallClock() {
        return trueTime(scheduler) + wallClockError.toMillis();
    }

    long networkTime() throws IOException {
        if (!sureOfNetworkTime) throw new IOException("the router does not know the time yet");
        return trueTime(scheduler) + networkTimeError.toMillis();
    }

    /** From now on three in four of its programs' {@link org.hollowmere.store.platform.Platform#bound bounds} are tiny, by that seed. */
    public void drawBounds(long seed) {
        seedOfBounds = OptionalLong.of(seed);
    }

    public int bound(String name, int usual, int least) {
        if (seedOfBounds.isEmpty()) return usual;

        var draws = new SplittableRandom(seedOfBounds.getAsLong() + name.hashCode());
        return draws.nextInt(4) == 0 ? usual : draws.nextInt(least, 4 * least + 1);
    }
}
