/** Reads the mail files of earlier releases. It uses {@code box}. */
package org.hollowmere.mail.upgrade;
