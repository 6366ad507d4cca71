/** Adapts the running JVM to the router's load. It knows nothing of the router. */
package org.hollowmere.daemon.jvm;
