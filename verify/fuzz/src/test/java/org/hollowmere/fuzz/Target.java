package org.hollowmere.fuzz;

import java.io.IOException;

/** Something that outside bytes reach. It may call them {@link Malformed}; whatever else it throws is a finding. */
public interface Target extends AutoCloseable {
    void run(Input in) throws Exception;

    /** One that is too slow to set up for each input serves several, each of which meets what the others left. */
    default int inputsPerInstance() {
        return 1;
    }

    /** Garbage included. A destination may correctly reserve 7 MiB, and more than once in a long input. */
    default long mayAllocate() {
        return 64 << 20;
    }

    @Override
    default void close() throws IOException {}
}
