/** Times transfers through every interface. It uses the daemon, {@code scenario}, {@code bench} and {@code sim}. */
package org.hollowmere.lab.transfer;
