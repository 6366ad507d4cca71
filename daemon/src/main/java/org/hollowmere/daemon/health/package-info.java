/** What `status`, the console and the metrics all tell of the hosts on a router. */
package org.hollowmere.daemon.health;
