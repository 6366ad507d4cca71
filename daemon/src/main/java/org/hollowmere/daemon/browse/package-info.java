/** Starts a browser that can reach nothing but the router's SOCKS proxy. */
package org.hollowmere.daemon.browse;
