/**
 * Reads what earlier releases stored: their mail files, and their notes and keys in a file or at hosts. Mailboxes know it only as a
 * {@link org.hollowmere.mail.box.Converter}.
 */
package org.hollowmere.upgrade.mail;
