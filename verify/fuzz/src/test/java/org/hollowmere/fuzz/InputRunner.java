package org.hollowmere.fuzz;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ClassLoadingMXBean;
import java.lang.management.ManagementFactory;
import org.hollowmere.core.wire.Malformed;

/** Feeds inputs to a target, and checks the exceptions and allocations that they cause. */
final class InputRunner implements AutoCloseable {
    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private final ClassLoadingMXBean classes = ManagementFactory.getClassLoadingMXBean();
    private final Targets kind;
    private Target target;
    private int served;

    InputRunner(Targets kind) throws Exception {
        this.kind = kind;
        target = kind.maker.call();
    }

    void feed(byte[] bytes) throws Exception {
        if (served++ == target.inputsPerInstance()) {
            target.close();
            target = kind.maker.call();
            served = 1;
        }
        long loaded = classes.getTotalLoadedClassCount();
        long before = threads.getCurrentThreadAllocatedBytes();
        try {
            target.run(new Input(bytes));
        } catch (Malformed _) {
            // The right answer to most inputs.
        }
        long allocated = threads.getCurrentThreadAllocatedBytes() - before;
        // Jazzer instruments each class as it is loaded, which takes megabytes.
        if (allocated > target.mayAllocate() && classes.getTotalLoadedClassCount() == loaded) {
            throw new AssertionError(allocated + " bytes were allocated");
        }
    }

    @Override
    public void close() throws IOException {
        target.close();
    }
}
