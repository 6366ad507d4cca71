/**
 * The application socket: JSON requests and events over a Unix socket. It uses {@code config}, {@code mail},
 * {@code serve} and {@code traffic}. See
 * docs/application-socket.md.
 */
package org.hollowmere.daemon.api;
