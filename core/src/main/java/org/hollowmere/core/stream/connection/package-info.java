/**
 * A destination's streams, each from its first lookup to its last event. It joins all the other packages of {@code stream},
 * and finds lease sets only through {@link org.hollowmere.core.stream.Resolver}.
 */
package org.hollowmere.core.stream.connection;
