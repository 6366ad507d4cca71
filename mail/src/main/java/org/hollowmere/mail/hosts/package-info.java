/**
 * Mail on a group of the store's hosts: its tokens, its records, what a host admits, and the operator's folder. It uses
 * {@code box}, and is described in docs/protocol/mail.md.
 */
package org.hollowmere.mail.hosts;
