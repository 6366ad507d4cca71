/** A mailbox's one copy on this disk, in SQLite, and the temporary rows of any mailbox. It uses {@code box}. */
package org.hollowmere.mail.file;
