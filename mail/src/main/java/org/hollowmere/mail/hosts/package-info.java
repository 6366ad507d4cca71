/**
 * A mailbox as a client of its hosts: its tokens, its records and its calls. It uses {@code box}, and is described in
 * docs/protocol/mail.md.
 */
package org.hollowmere.mail.hosts;
