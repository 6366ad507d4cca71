/** Runs a router inside a Java application. It uses the daemon and the client library, and nothing uses it. */
package org.hollowmere.embed;
