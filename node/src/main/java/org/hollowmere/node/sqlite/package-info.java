/**
 * Erases what SQLite leaves of deleted rows, for mailboxes, hosts and desks. It uses no other package.
 */
package org.hollowmere.node.sqlite;
