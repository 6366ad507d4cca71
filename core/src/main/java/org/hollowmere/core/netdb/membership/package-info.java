/**
 * How a router joins the network, and keeps its lists of floodfills and relays current. All of this runs over direct
 * links, and so never on behalf of a destination. This package has the table and the messages. Its subpackages use
 * it, {@code netdb.record} and {@code netdb.clock}.
 */
package org.hollowmere.core.netdb.membership;
