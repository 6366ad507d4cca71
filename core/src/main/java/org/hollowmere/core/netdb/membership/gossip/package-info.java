/** Whom a router asks about the network, and when. It hands the answers to {@code trust} and {@code relays}. */
package org.hollowmere.core.netdb.membership.gossip;
