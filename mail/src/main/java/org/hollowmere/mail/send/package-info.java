/** Sending to drops: streams whose messages are sealed into letters, and written to the owner's hosts. It uses {@code drop} and {@code hosts}. */
package org.hollowmere.mail.send;
