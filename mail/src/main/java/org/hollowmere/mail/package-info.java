/**
 * Mailboxes: destinations that stay online without an application, and confirm a message once two hosts, or its one
 * disk, have synced it. It uses its subpackages, and no other part of the daemon.
 */
package org.hollowmere.mail;
