/**
 * One stream's incoming messages, and the ACKs that it owes for them. It uses {@code memory} and {@code wire}.
 */
package org.hollowmere.core.stream.receive;
