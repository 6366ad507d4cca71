/**
 * Reliable, ordered messages with receipts between two destinations: promise 1. This package is what applications see. See
 * docs/protocol/streams.md.
 *
 * <p>A message goes down through the sub-packages, each of which may use only those after it: {@code connection} takes it from the
 * application, {@code send} and {@code receive} are a stream's two directions, {@code schedule} and {@code memory} divide the
 * destination's tunnels and heap among its streams, and {@code wire} has the formats.
 */
package org.hollowmere.core.stream;
