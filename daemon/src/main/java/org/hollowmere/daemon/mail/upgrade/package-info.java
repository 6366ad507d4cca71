/** Reads the mail files of earlier releases. It uses {@code box}. */
package org.hollowmere.daemon.mail.upgrade;
