package org.hollowmere.daemon.socks;

import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.wire.Bytes;

/**
 * A browser shows every SOCKS error as the same blank failure. So a failed connection to the HTTP port is reported as a
 * success, and answered with a page that says why. The page repeats nothing of the request.
 */
final class ErrorPage {
    static final int HTTP_PORT = 80;

    private ErrorPage() {}

    static byte[] of(Reason reason) {
        String page = """
                <!doctype html><html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
                <title>This site cannot be reached</title>
                <body style="max-width: 40rem; margin: 3rem auto; padding: 0 1rem; font: 1.1rem/1.5 system-ui, sans-serif">
                <h1>This site cannot be reached</h1>
                <p>%s</p>
                <p><small>This page comes from your own Hollowmere router.</small></p>
                """.formatted(explain(reason));
        String head =
                "HTTP/1.1 502 Bad Gateway\r\nContent-Type: text/html; charset=utf-8\r\nCache-Control: no-store\r\n"
                        + "Connection: close\r\nContent-Length: " + page.length() + "\r\n\r\n";
        return Bytes.ascii(head + page);
    }

    private static String explain(Reason reason) {
        return switch (reason) {
            case BAD_ADDRESS ->
                "The address is mistyped. Copy it again. A site's address ends in .hollow: a drop's only takes mail.";
            case NOT_FOUND ->
                "The site could not be found just now. It may be switched off, cut off, or only for invited readers."
                        + " Check the address, or try again later.";
            case NO_RECORD ->
                "No record of the site has come yet. It may be restarting, or the network may be in trouble."
                        + " Try again in a minute.";
            case PEER_RESTARTED -> "The site has just restarted. Try again.";
            case NOT_READY ->
                "Your router has not joined the network yet, or is stopping. <code>hollowmere status</code> says why.";
            case STREAM_CLOSED, PEER_FULL, MAILBOX_UNAVAILABLE ->
                "The address is online, but it is not a web site, or its web server is not answering.";
            case TIMEOUT -> "Nothing answered within a minute. Try again.";
            case NO_CAPACITY, TOO_LARGE ->
                "Your router is busy, or is being asked for new sites too fast. Close any page that you do not trust,"
                        + " and try again in a minute.";
        };
    }
}
