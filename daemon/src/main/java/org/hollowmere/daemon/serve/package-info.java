/** Offers local services at lasting addresses. It uses {@code bytes}. */
package org.hollowmere.daemon.serve;
