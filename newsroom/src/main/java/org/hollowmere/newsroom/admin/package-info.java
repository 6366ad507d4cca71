/**
 * The administrator's folder: the root key, the roster, the hosts' keys and the invitation. It uses the store's client to
 * publish a roster, and {@code web} to write the page that tells sources how to write.
 */
package org.hollowmere.newsroom.admin;
