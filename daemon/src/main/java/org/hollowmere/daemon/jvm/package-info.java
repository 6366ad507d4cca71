/** Turns the JVM's optimising compiler on when a router has become busy. It may use {@code node} and {@code core}. */
package org.hollowmere.daemon.jvm;
