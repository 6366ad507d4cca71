/** Decides what enters and leaves the table of floodfills. It uses {@code rpc} and {@code self}. */
package org.hollowmere.core.netdb.membership.trust;
