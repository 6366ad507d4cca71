/**
 * The addresses, keys and records of drops, which take mail while their owner's router is off. It uses {@code box}, and is
 * described in docs/protocol/drops.md.
 */
package org.hollowmere.mail.drop;
