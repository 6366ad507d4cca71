/**
 * Divides a destination's tunnels among its streams: which messages are accepted, and whose datagram goes next. It uses
 * {@code wire}, and knows a stream only as a {@link org.hollowmere.core.stream.schedule.Sender}.
 */
package org.hollowmere.core.stream.schedule;
