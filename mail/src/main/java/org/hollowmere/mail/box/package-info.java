/**
 * A mailbox's mail as records of the store, wherever a {@link org.hollowmere.mail.box.Storage} keeps them. Its
 * methods wait for disks or hosts, so none is for the router's thread. It uses no other part of the daemon.
 */
package org.hollowmere.mail.box;
