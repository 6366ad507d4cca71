package org.hollowmere.daemon.browse;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.node.SocketOwners;

/**
 * Stands between Chromium, which cannot log in to a SOCKS proxy, and the router's, and adds the login. It serves only this
 * user, and the password is on no command line and in no file.
 */
public final class LoginProxy implements AutoCloseable {
    /** Chromium keeps to 32 for a proxy, and 256 in all. */
    private static final int MAX_CONNECTIONS = 256;

    private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
    private static final byte[] WELCOME = {5, 0};
    private static final byte[] LOGGED_IN = {5, 2, 1, 0};

    private final ServerSocket listener;
    private final Semaphore places = new Semaphore(MAX_CONNECTIONS);
    private final int routersPort;
    private final byte[] greetingAndLogin;

    private LoginProxy(int routersPort, String password) throws IOException {
        this.routersPort = routersPort;
        greetingAndLogin = new WireWriter()
                .bytes(new byte[] {5, 1, 2, 1, 1, 'x'})
                .u8(password.length())
                .bytes(Bytes.ascii(password))
                .toBytes();
        listener = new ServerSocket(0, MAX_CONNECTIONS, LOOPBACK);
    }

    public static LoginProxy start(int routersPort, String password) throws IOException {
        if (!SocketOwners.areKnown()) throw new IOException("this system cannot keep its other users from using it");
        var proxy = new LoginProxy(routersPort, password);
        Thread.startVirtualThread(proxy::accept);
        return proxy;
    }

    public int port() {
        return listener.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void accept() {
        try {
            while (true) {
                places.acquireUninterruptibly();
                Socket browser = listener.accept();
                Thread.startVirtualThread(() -> serve(browser));
            }
        } catch (IOException _) {
            // It was closed.
        }
    }

    private void serve(Socket browser) {
        try (browser) {
            if (!SocketOwners.isOurs((InetSocketAddress) browser.getRemoteSocketAddress(), (InetSocketAddress)
                    browser.getLocalSocketAddress())) return;
            var greeting = new DataInputStream(browser.getInputStream());
            greeting.skipNBytes(1);
            greeting.skipNBytes(greeting.readUnsignedByte());
            try (var router = new Socket(LOOPBACK, routersPort)) {
                router.getOutputStream().write(greetingAndLogin);
                if (!Arrays.equals(router.getInputStream().readNBytes(LOGGED_IN.length), LOGGED_IN)) return;
                browser.getOutputStream().write(WELCOME);
                Thread upward = Thread.startVirtualThread(() -> copy(browser, router));
                copy(router, browser);
                upward.join();
            }
        } catch (IOException | InterruptedException _) {
            // The browser shows that its connection has failed.
        } finally {
            places.release();
        }
    }

    /** A reset is passed on as one, so that a broken download does not look complete. */
    private static void copy(Socket from, Socket to) {
        try {
            to.setTcpNoDelay(true);
            from.getInputStream().transferTo(to.getOutputStream());
            to.shutdownOutput();
        } catch (IOException _) {
            try (from;
                    to) {
                to.setSoLinger(true, 0);
                from.setSoLinger(true, 0);
            } catch (IOException _) {
                // The other direction has closed them.
            }
        }
    }
}
