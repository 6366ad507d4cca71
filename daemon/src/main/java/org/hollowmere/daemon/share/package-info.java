/**
 * Hands files from one person to another, for {@code share} and {@code get}. Each end runs a router of its own, and keeps enough
 * on its disk to go on after it is killed. See docs/protocol/shares.md.
 */
package org.hollowmere.daemon.share;
