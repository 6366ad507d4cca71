/** Whom a router asks for the time, and when. It uses {@code rpc} and {@code relays}. */
package org.hollowmere.core.netdb.membership.time;
