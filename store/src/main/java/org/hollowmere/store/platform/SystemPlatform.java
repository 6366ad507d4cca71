package org.hollowmere.store.platform;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Argon2id;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.node.Machine;

/** The real machine. */
final class SystemPlatform implements Platform {
    static final Platform INSTANCE = new SystemPlatform();

    private final Machine machine = Machine.linked();
    private final SecureRandom random = new SecureRandom();

    private SystemPlatform() {}

    @Override
    public long nanoTime() {
        return machine.awakeNanos();
    }

    @Override
    public long wallClock() {
        return System.currentTimeMillis();
    }

    @Override
    public Task start(Runnable work) {
        return Thread.startVirtualThread(work)::interrupt;
    }

    /** A virtual thread that never waits would keep the others from running. */
    @Override
    public Task startComputing(Runnable work) {
        return Thread.ofPlatform().name("computing").daemon().start(work)::interrupt;
    }

    @Override
    public int cores() {
        return Runtime.getRuntime().availableProcessors();
    }

    @Override
    public void sleep(Duration duration) throws InterruptedException {
        Thread.sleep(duration);
    }

    @Override
    public <T> T get(CompletableFuture<T> future, Duration timeout)
            throws InterruptedException, ExecutionException, TimeoutException {
        return future.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public Crypto crypto() {
        return new SodiumCrypto();
    }

    @Override
    public byte[] argon2id(Argon2id cost, byte[] password, byte[] salt) {
        return cost.hash(password, salt);
    }

    @Override
    public Disk disk() {
        return new SystemDisk();
    }

    @Override
    public BootMemory bootMemory(String folder, String name) {
        return TmpfsMemory.openUnseen(folder, name);
    }
}
