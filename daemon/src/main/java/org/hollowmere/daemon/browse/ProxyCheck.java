package org.hollowmere.daemon.browse;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Arrays;
import org.hollowmere.text.Problem;

/** Tells a router's proxy from any other, which would fetch whatever a page names from this machine's own address. */
public final class ProxyCheck {
    private static final int TIMEOUT_MILLIS = 30_000;

    /** SOCKS5 without a login, and then a request for 127.0.0.1, port 0, which leads nowhere. */
    private static final byte[] GREETING = {5, 1, 0};

    private static final byte[] REQUEST = {5, 1, 0, 1, 127, 0, 0, 1, 0, 0};
    private static final byte[] WELCOME = {5, 0};

    /** A router takes no IP addresses at all. */
    private static final byte[] ADDRESS_TYPE_NOT_SUPPORTED = {5, 8};

    private ProxyCheck() {}

    public static void require(int port) throws Problem {
        String hint = "Start a router with `--socks " + port + "`, or give its port here with --socks.";
        try (var socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), port)) {
            socket.setSoTimeout(TIMEOUT_MILLIS);
            if (!answers(socket, GREETING, WELCOME) || !answers(socket, REQUEST, ADDRESS_TYPE_NOT_SUPPORTED)) {
                throw new Problem(
                        "Port " + port
                                + " is not the proxy of a Hollowmere router that you may use, so no browser was started.",
                        hint + " Another user's router needs --allow-user.");
            }
        } catch (IOException e) {
            throw Problem.cannot("reach a proxy on port " + port, e, hint);
        }
    }

    private static boolean answers(Socket socket, byte[] question, byte[] answer) throws IOException {
        socket.getOutputStream().write(question);
        return Arrays.equals(socket.getInputStream().readNBytes(answer.length), answer);
    }
}
