/**
 * What the driver gives to nearly every part of a router: cryptography, randomness, time and memory. It uses {@code wire},
 * {@code time} and {@code crypto}.
 */
package org.hollowmere.core.env;
