/** What a mail host admits, and its operator's folder. It uses the formats of {@code hosts} and {@code drop}. */
package org.hollowmere.mail.server;
