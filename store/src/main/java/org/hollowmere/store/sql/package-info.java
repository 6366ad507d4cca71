/**
 * SQLite with synced commits and overwritten deletions, for hosts and desks. It uses {@code platform} and {@code node.sqlite}.
 */
package org.hollowmere.store.sql;
