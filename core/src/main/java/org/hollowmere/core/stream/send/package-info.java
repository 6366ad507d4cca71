/**
 * What one stream sends, on which route, and when it tries again. It uses {@code receive}, for the ACKs that it owes,
 * and {@code schedule}, {@code memory} and {@code wire}.
 */
package org.hollowmere.core.stream.send;
