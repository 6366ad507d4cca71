package org.hollowmere.node;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.CryptoWorkers;
import org.hollowmere.core.crypto.SodiumCrypto;

/** Threads for key agreements and proofs of work. They exist only while there is work, so a quiet router has none. */
final class CryptoThreads implements CryptoWorkers {
    /** More threads would produce results faster than the router's thread can use them. */
    private static final int MAX_THREADS = 5;

    private static final long IDLE_SECONDS = 10;

    private static final ThreadLocal<Crypto> CRYPTO = ThreadLocal.withInitial(SodiumCrypto::new);

    private final Executor routerThread;
    private final ThreadPoolExecutor pool;

    CryptoThreads(Executor routerThread) {
        this.routerThread = routerThread;
        int threads = Math.clamp(Runtime.getRuntime().availableProcessors() - 1L, 1, MAX_THREADS);
        pool = new ThreadPoolExecutor(
                threads,
                threads,
                IDLE_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name("crypto-", 0).daemon().factory());
        pool.allowCoreThreadTimeOut(true);
    }

    /** What a job throws is thrown on the router's thread, and stops the router like any other fault. */
    @Override
    public <T> void run(Function<Crypto, T> job, Consumer<T> onDone) {
        pool.execute(() -> {
            try {
                T result = job.apply(CRYPTO.get());
                routerThread.execute(() -> onDone.accept(result));
            } catch (RuntimeException | Error fault) {
                routerThread.execute(() -> {
                    throw fault;
                });
            }
        });
    }
}
