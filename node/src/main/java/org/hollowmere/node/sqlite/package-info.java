/**
 * Works on the bytes of SQLite files, for mailboxes, hosts and desks: it erases what is left of deleted rows, and finds
 * the rows in a damaged file. It uses no other package.
 */
package org.hollowmere.node.sqlite;
