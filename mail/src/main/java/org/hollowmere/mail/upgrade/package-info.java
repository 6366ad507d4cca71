/** Reads what earlier releases stored: their mail files, and their notes and keys in a file or at hosts. It uses {@code box}. */
package org.hollowmere.mail.upgrade;
