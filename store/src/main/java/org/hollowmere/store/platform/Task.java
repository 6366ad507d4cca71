package org.hollowmere.store.platform;

/** Work that runs on a thread of its own. */
@FunctionalInterface
public interface Task {
    /** As {@link Thread#interrupt}: its present or next wait fails. */
    void interrupt();
}
