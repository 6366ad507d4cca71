/** Counts a relay's traffic across restarts, and keeps it under the operator's monthly cap. It uses no other package here. */
package org.hollowmere.daemon.traffic;
