package org.hollowmere.store.client;

import java.util.List;

/**
 * One step of a read.
 *
 * @param found only what the selection includes. A later page may repeat a record, or have its tombstone.
 * @param answered the hosts that have listed
 * @param complete those whose logs have been read to the end. Its assurance is what is known of the whole read.
 * @param more whether a host has more to give now
 */
public record Page(List<Found> found, Cursor next, Quorum answered, Quorum complete, boolean more) {}
