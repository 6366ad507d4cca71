/**
 * The operator's read-only page and its metrics, on loopback. It uses {@code api}, {@code bytes}, {@code config}
 * and {@code traffic}.
 */
package org.hollowmere.daemon.console;
