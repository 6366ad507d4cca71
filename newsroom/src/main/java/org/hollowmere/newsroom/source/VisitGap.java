package org.hollowmere.newsroom.source;

import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.hollowmere.core.router.Router;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.node.KernelKey;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;

/**
 * Keeps a source's visits ten minutes apart. Each draws its own cards and guards, so whoever saw one start may see the
 * other call, in either order. Where nothing is remembered, the last visit counts as having ended when memory began.
 */
public final class VisitGap {
    /** How often a running visit says so. The gap has that much to spare, since a kill leaves no last word. */
    private static final Duration HEARTBEAT = Duration.ofSeconds(5);

    /** Far longer than a program takes from finding the way free to saying that it begins. */
    private static final Duration CONTEST = Duration.ofSeconds(1);

    /** When this user's programs last had a router running. */
    public interface Memory {
        Optional<Long> read();

        void write(long nanos);
    }

    private final Duration gap;
    private final Memory memory;
    private final LongSupplier nanoTime;
    private volatile long lastVisit;

    VisitGap(Duration gap, Memory memory, Duration ageOfMemory, LongSupplier nanoTime) {
        this.gap = gap;
        this.memory = memory;
        this.nanoTime = nanoTime;
        lastVisit = nanoTime.getAsLong() - ageOfMemory.toNanos();
    }

    /** A source who has chosen not to wait still leaves word for a later run. A private network leaves none. */
    public static VisitGap of(BootstrapOptions joining, RandomDelay beforeCalling) {
        if (joining.isPrivateNetwork())
            return new VisitGap(Duration.ZERO, in(Optional.empty()), Duration.ZERO, Platform.current()::nanoTime);
        return new VisitGap(
                beforeCalling.equals(RandomDelay.NONE) ? Duration.ZERO : usual(),
                in(KernelKey.named("recent-run")),
                KernelKey.ageOfKeyring(),
                Platform.current()::nanoTime);
    }

    /** Where nothing is known of the time before now, as in a new tab. The clock should run on while that is frozen. */
    public static VisitGap beginningNow(BootstrapOptions joining, Memory memory, LongSupplier nanoTime) {
        Duration gap = joining.isPrivateNetwork() ? Duration.ZERO : usual();
        return new VisitGap(gap, memory, Duration.ZERO, nanoTime);
    }

    static Duration usual() {
        return Duration.ofMillis(Router.WITNESSES_MATTER_MILLIS);
    }

    /** It does not run down while another of this user's programs is on a visit. */
    public Duration untilNext() {
        long shared = memory.read().orElse(lastVisit);
        long now = nanoTime.getAsLong();
        return gap.minusNanos(Math.clamp(Math.min(now - lastVisit, now - shared), 0, gap.toNanos()));
    }

    /** Whether a visit may begin. Of programs whose waits end together one may, by Fischer's mutual exclusion. */
    public boolean tryBegin() throws InterruptedIOException {
        if (gap.isZero()) return true;
        if (!untilNext().isZero()) return false;
        mark();
        Futures.sleep(CONTEST);
        return memory.read().orElse(lastVisit) == lastVisit;
    }

    /** Counts as a visit for as long as the router runs, whether or not anybody answers it. */
    public void onStarted(BooleanSupplier isRunning) {
        mark();
        var _ = Platform.current().start(() -> {
            try {
                for (; isRunning.getAsBoolean(); Futures.sleep(HEARTBEAT)) mark();
            } catch (InterruptedIOException _) {
                // The program is ending.
            }
        });
    }

    void mark() {
        lastVisit = nanoTime.getAsLong();
        memory.write(lastVisit);
    }

    /** On Linux all processes have the same {@link System#nanoTime}, and setting the date does not move it. */
    static Memory in(Optional<KernelKey> key) {
        return new Memory() {
            @Override
            public Optional<Long> read() {
                return key.flatMap(KernelKey::read)
                        .filter(bytes -> bytes.length == Long.BYTES)
                        .map(bytes -> ByteBuffer.wrap(bytes).getLong());
            }

            @Override
            public void write(long nanos) {
                byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(nanos).array();
                key.ifPresent(each -> each.write(bytes, usual()));
            }
        };
    }
}
