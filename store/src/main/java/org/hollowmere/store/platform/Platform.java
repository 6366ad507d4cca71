package org.hollowmere.store.platform;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Argon2id;
import org.hollowmere.core.crypto.Crypto;

/**
 * All that hosts, desks and sources take from their machine, besides the network: clocks, threads, randomness,
 * cryptography and durable storage. The lab replaces it, so that the code that ships runs in virtual time, and a seed
 * replays any failure.
 *
 * <p>The lab runs one task at a time, and switches only when a task waits. So wait only through {@link Futures} or a
 * {@link Signal}, and never while holding a monitor that another task may need.
 */
public interface Platform {
    /** Only the lab binds it, on the threads that it starts. */
    ScopedValue<Platform> SIMULATED = ScopedValue.newInstance();

    static Platform current() {
        return SIMULATED.orElse(SystemPlatform.INSTANCE);
    }

    /** As {@link System#nanoTime}. It may stand still while the machine sleeps, or a tab is frozen. */
    long nanoTime();

    /** Unix milliseconds by this machine's own clock, which may be wrong. */
    long wallClock();

    /** For work that mostly waits. */
    Task start(Runnable work);

    /** For work that goes on for long without waiting. */
    Task startComputing(Runnable work);

    int cores();

    void sleep(Duration duration) throws InterruptedException;

    <T> T get(CompletableFuture<T> future, Duration timeout)
            throws InterruptedException, ExecutionException, TimeoutException;

    /** Good enough for keys. Any thread may use it. */
    RandomGenerator random();

    /** For the calling thread alone. */
    Crypto crypto();

    byte[] argon2id(Argon2id cost, byte[] password, byte[] salt);

    Disk disk();

    /** In a folder of its own, so that other users cannot see when it is written. Nobody else may be able to guess that name. */
    default BootMemory bootMemory(String folder, String name) {
        return BootMemory.NONE;
    }

    /** The size of a cache or a page, or a period. The lab's searches draw one near {@code least}, so that short stories cross it. */
    default int bound(String name, int usual, int least) {
        return usual;
    }
}
