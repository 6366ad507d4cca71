/**
 * Divides a destination's memory among its streams. It uses {@code wire}, and knows a stream only as an
 * {@link org.hollowmere.core.stream.memory.Occupant} and a {@link org.hollowmere.core.stream.memory.Reassembly}.
 */
package org.hollowmere.core.stream.memory;
