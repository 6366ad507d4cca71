/** Follows the slow messages of a traced simulation to their causes. It uses {@code check}, {@code history} and {@code scenario}. */
package org.hollowmere.lab.trace;
