package org.hollowmere.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Id;
import org.hollowmere.store.SampleRecords;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.host.StoreHost;
import org.hollowmere.store.platform.Platform;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DailyCheckTest {
    @Test
    void hostsThatStartTogetherCheckDailyButNeverTogether(@TempDir Path root) throws Exception {
        var hours = new ArrayList<Set<Long>>();
        for (SeatKey key : SeatKey.found("test", new Seed(new byte[Id.SIZE]), 3)) {
            Path folder = root.resolve("host" + hours.size());
            try (var disk = new Importer(folder, key, new SampleRecords())) {
                disk.add(List.of(SampleRecords.of(0, 0, SampleDisk.DAY + 1, 0, -1, new byte[1])));
            }
            var days = new TwoDays();
            var platform = (Platform)
                    Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Platform.class}, days);
            ScopedValue.where(Platform.SIMULATED, platform)
                    .call(() -> new StoreHost(folder, key, new SampleRecords(), Long.MAX_VALUE))
                    .close();
            hours.add(days.hoursOfChecks);
        }

        assertThat(hours).containsExactly(Set.of(24L, 48L), Set.of(16L, 40L), Set.of(8L, 32L));
    }

    /** Runs a host's upkeep on the caller's thread, in virtual time. Only a check sleeps, between its steps. */
    private static final class TwoDays implements InvocationHandler {
        final Set<Long> hoursOfChecks = new TreeSet<>();
        private final Platform real = Platform.current();
        private Duration now = Duration.ZERO;

        @Override
        public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Exception {
            switch (method.getName()) {
                case "startComputing" -> ((Runnable) arguments[0]).run();
                case "sleep" -> hoursOfChecks.add(now.toHours());
                case "nanoTime" -> {
                    return now.toNanos();
                }
                case "get" -> {
                    return await((CompletableFuture<?>) arguments[0], (Duration) arguments[1]);
                }
                default -> {
                    return method.invoke(real, arguments);
                }
            }
            return null;
        }

        private Object await(CompletableFuture<?> future, Duration limit)
                throws InterruptedException, TimeoutException {
            if (future.isDone()) return future.join();
            now = now.plus(limit);
            if (now.toHours() > 48) throw new InterruptedException();
            throw new TimeoutException();
        }
    }
}
