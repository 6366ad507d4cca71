/** Simulated machines for the searches of the store, mail and newsrooms: their {@code Platform} and their transport, in virtual time. */
package org.hollowmere.lab.machine;
