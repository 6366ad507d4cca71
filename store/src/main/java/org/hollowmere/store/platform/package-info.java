/**
 * Clocks, threads, randomness and the disk, behind one interface, so that the lab can run the store and the newsroom
 * in virtual time. It uses no other package of the store.
 */
package org.hollowmere.store.platform;
