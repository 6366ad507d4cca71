/**
 * The file that a network's keepers sign: its format, and the rules by which one edition replaces another. It follows The
 * Update Framework's root and targets roles. It uses {@code netdb.record} for contact cards, and sends nothing. See
 * docs/protocol/network-file.md.
 */
package org.hollowmere.core.networkfile;
