package org.hollowmere.daemon.jvm;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.NoSuchElementException;
import org.hollowmere.node.RouterLoop;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Holds HotSpot's optimising compiler (C2) back until the router's thread is busy. It would cost a quiet router more CPU and
 * memory than it saves. HotSpot has no option for that, so this changes {@code TieredStopAtLevel} in the running JVM. If it
 * cannot, the JVM simply has both compilers from the start. See journal/decisions/compiler-on-demand.md.
 */
public final class OptimisingCompiler {
    private static final String LEVEL = "TieredStopAtLevel";
    private static final long QUICK_ONLY = 1;
    private static final long BOTH = 4;

    // Under half of the JVM's own limits. That halves the compiling, which must be done while the thread is busy.
    private static final long INLINE_CODE_BYTES = 1_000;
    private static final long INLINE_BYTECODES = 150;

    /** With less, the machine may not have the 50 MB that compiling takes beside the heap. */
    private static final long LEAST_HEAP_BYTES = 320 << 20;

    /** Routers that share a machine share their JVM's program, and take turns by a lock on it. */
    private static final Path SHARED_FILE = Path.of("/proc/self/exe");

    /** Most of the compiling is over by then. */
    private static final long TURN_MILLIS = 20_000;

    /** Null unless the compiler is held back. It is not opened again, since an upgrade may have moved the JVM's files. */
    private static volatile @Nullable HotSpot held;

    private OptimisingCompiler() {}

    /** For the start of a main method. It does nothing without {@code daemon/jvm/daemon.options}. */
    public static void holdBack() {
        if (!Boolean.getBoolean("hollowmere.compiler.onDemand")) return;
        try {
            var jvm = new HotSpot();
            YoungGeneration.followTheOld(jvm);
            ByteBuffer level = jvm.flag(LEVEL);
            if (level.getLong(0) != BOTH || Boolean.getBoolean("hollowmere.compiler.atOnce")) return;
            level.putLong(0, QUICK_ONLY);
            held = jvm;
        } catch (NoSuchElementException _) {
            // Not the HotSpot that we know.
        }
    }

    /**
     * To be called on the router's thread. A crowd waits neither for a full thread nor for its turn: it may be growing, and the
     * first seconds of compiling are slow.
     */
    public static void releaseUnderLoad(RouterLoop loop) {
        if (Runtime.getRuntime().maxMemory() < LEAST_HEAP_BYTES) return;
        var load = new LoadDetector(LoadDetector::threadCpuMillis);
        loop.watchCoreUse(use -> {
            if (loop.servesACrowd()) release();
            if (held == null || !load.isBusyAfter(use.busyPercent())) return;
            MachineLock.tryTake(SHARED_FILE).ifPresent(turn -> {
                loop.after(TURN_MILLIS, turn::close);
                release();
            });
        });
    }

    /**
     * The quick compiler's code counts no calls, and so would never be replaced. But without
     * {@code AlwaysRecordEvolDependencies}, the first class that is reloaded makes HotSpot discard all compiled code.
     */
    static void release() {
        HotSpot jvm = held;
        if (jvm == null) return;
        held = null;
        var log = LoggerFactory.getLogger("router");
        if (turnOn(jvm)) log.debug("Busy, so the optimising compiler is on");
        else log.warn("This JVM cannot turn its optimising compiler on, so the router will be slower under load.");
    }

    private static boolean turnOn(HotSpot jvm) {
        try {
            jvm.flag(LEVEL).putLong(0, BOTH);
            jvm.flag("InlineSmallCode").putLong(0, INLINE_CODE_BYTES);
            jvm.flag("FreqInlineSize").putLong(0, INLINE_BYTECODES);
            YoungGeneration.enlargeToLimit(jvm);
            return Jvmti.retransform(jvm, "java/lang/Void");
        } catch (NoSuchElementException _) {
            return false;
        }
    }
}
