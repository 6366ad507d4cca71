/**
 * What a mailbox shows and erases, as functions of records that are only ever added. It needs no thread, file or database. The rules
 * are those of verify/models/mail, which must change before any of them does.
 */
package org.hollowmere.mail.facts;
