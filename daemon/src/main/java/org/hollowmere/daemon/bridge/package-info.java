/** What a running bridge tells its operator: the socket that {@code status} asks, and the report on it. */
package org.hollowmere.daemon.bridge;
