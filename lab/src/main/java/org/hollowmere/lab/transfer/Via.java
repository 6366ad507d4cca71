package org.hollowmere.lab.transfer;

import java.util.Locale;

/** The interfaces through which users move bytes. */
enum Via {
    /** Lines of JSON on the application socket, until the last receipt. */
    SOCKET,
    /** The same through the Java library. */
    CLIENT,
    /** A page from a site that {@code serve} offers, from the new connection to the last byte. */
    SOCKS,
    /** A first visit in Chromium to such a page, which is made of 48 files. */
    PAGE,
    /** An open SAM stream, until the receiver's answer to the last byte. */
    SAM,
    /** Messages to a mailbox, until the last is stored on two hosts. */
    MAILBOX,
    /** A source's whole visit, from the start of its router until "Sent". */
    TIP,
    /** A desk's fetching of that tip's file from a host. */
    DESK;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
