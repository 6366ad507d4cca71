package org.hollowmere.newsroom;

import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Argon2id;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.text.Problem;

/**
 * The real machine, except that it computes each Argon2id once. Making and unlocking desks would otherwise be half of
 * the CPU time of the newsroom's tests.
 */
final class CachedStretching {
    private static final Map<List<Object>, byte[]> HASHES = new ConcurrentHashMap<>();

    private CachedStretching() {}

    /** A desk that is made in {@code work} has the same salt as all such desks, and keys of its own. */
    static <T> T creating(ScopedValue.CallableOp<T, Problem> work) throws Problem {
        return during(work, new AtomicBoolean(true));
    }

    static <T> T unlocking(ScopedValue.CallableOp<T, Problem> work) throws Problem {
        return during(work, new AtomicBoolean(false));
    }

    private static <T> T during(ScopedValue.CallableOp<T, Problem> work, AtomicBoolean saltIsNext) throws Problem {
        Platform real = Platform.current();
        var random = new RandomGenerator() {
            @Override
            public long nextLong() {
                return real.random().nextLong();
            }

            @Override
            public void nextBytes(byte[] bytes) {
                if (bytes.length != Argon2id.SALT || !saltIsNext.getAndSet(false))
                    real.random().nextBytes(bytes);
            }
        };
        var platform = (Platform) Proxy.newProxyInstance(
                Platform.class.getClassLoader(),
                new Class<?>[] {Platform.class},
                (_, method, given) -> switch (method.getName()) {
                    case "random" -> random;
                    case "argon2id" -> hash((Argon2id) given[0], (byte[]) given[1], (byte[]) given[2]);
                    default -> method.invoke(real, given);
                });
        return ScopedValue.where(Platform.SIMULATED, platform).call(work);
    }

    private static byte[] hash(Argon2id cost, byte[] password, byte[] salt) {
        return HASHES.computeIfAbsent(
                        List.of(cost, ByteBuffer.wrap(password), ByteBuffer.wrap(salt)), _ -> cost.hash(password, salt))
                .clone();
    }
}
