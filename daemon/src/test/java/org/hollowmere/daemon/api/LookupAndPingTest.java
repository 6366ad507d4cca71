package org.hollowmere.daemon.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.router.Destination;
import org.hollowmere.daemon.Daemon;
import org.hollowmere.daemon.fixture.LoneRouter;
import org.hollowmere.node.Budget;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class LookupAndPingTest {
    @Test
    void onlySoManyLookupsWaitAtOnce(@TempDir Path data) throws Exception {
        try (Daemon daemon = LoneRouter.start(data)) {
            var requests = new LookupAndPing(daemon.loop());
            var answered = new CountDownLatch(LookupAndPing.MAX_WAITING);
            var reply = new ApiReply(1, new OutputQueue(new Budget(1 << 20), answered::countDown), () -> null);
            Destination own = onLoop(
                    daemon, () -> daemon.loop().destinations().open(new Seed(new byte[Seed.SIZE]), false, requests));
            Callable<Boolean> lookUp = () -> {
                requests.lookup(new ApiRequest(Map.of("address", own.address().revealText()), reply), own);
                return true;
            };

            assertThatThrownBy(() -> onLoop(daemon, () -> {
                        for (int i = 0; i < LookupAndPing.MAX_WAITING; i++) lookUp.call();
                        return lookUp.call();
                    }))
                    .hasCauseInstanceOf(Rejection.class);
            answered.await();
            assertThat(onLoop(daemon, lookUp)).isTrue();
        }
    }

    private static <T> T onLoop(Daemon daemon, Callable<T> action) throws InterruptedException, ExecutionException {
        var task = new FutureTask<>(action);
        daemon.loop().execute(task);
        return task.get();
    }
}
