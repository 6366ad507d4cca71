package org.hollowmere.daemon.browse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;
import org.hollowmere.node.SocketOwners;

/** A browser, before a router that echoes. It must get back exactly what followed its greeting, and so none of the login. */
public final class LoginProxyTarget implements Target {
    private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
    private static final String PASSWORD = "secret";
    private static final String LOGIN = "\5\1\2" + "\1\1x\6" + PASSWORD;

    @Override
    public void run(Input in) throws IOException {
        if (!SocketOwners.areKnown()) return;
        var sent = new String(in.rest(), ISO_8859_1);
        int greeting = 2 + (sent.length() < 2 ? 0 : sent.charAt(1));
        String expected = sent.length() < greeting ? "" : "\5\0" + sent.substring(greeting);
        try (var router = new ServerSocket(0, 1, LOOPBACK);
                var proxy = LoginProxy.start(router.getLocalPort(), PASSWORD);
                var browser = new Socket(LOOPBACK, proxy.port())) {
            Thread.startVirtualThread(() -> echo(router));
            browser.getOutputStream().write(sent.getBytes(ISO_8859_1));
            browser.shutdownOutput();
            if (!new String(browser.getInputStream().readAllBytes(), ISO_8859_1).equals(expected))
                throw new AssertionError("the browser got something else");
        }
    }

    private static void echo(ServerSocket router) {
        try (Socket client = router.accept()) {
            if (!new String(client.getInputStream().readNBytes(LOGIN.length()), ISO_8859_1).equals(LOGIN)) return;
            client.getOutputStream().write(new byte[] {5, 2, 1, 0});
            client.getInputStream().transferTo(client.getOutputStream());
        } catch (IOException _) {
            // Nobody called. If the proxy should have, the browser finds that out.
        }
    }
}
