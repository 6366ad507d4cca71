package org.hollowmere.lab.transfer;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.UUID;
import org.hollowmere.client.Client;

/** Transfers by programs that speak TCP, through SOCKS and SAM. */
record TcpTransfers(Trial trial, Payload payload) {
    private static final Payload GREETING = new Payload(2);
    private static final int PORT = 8000;

    /** The request is one byte, which says whether it is for the payload. */
    double bySocks(Path site, InetSocketAddress proxy) throws IOException, InterruptedException {
        var server = trial.keep(new ServerSocket(0, 0, InetAddress.getLoopbackAddress()));
        trial.inBackground(() -> {
            while (true) {
                try (Socket visitor = server.accept()) {
                    (visitor.getInputStream().read() == 1 ? payload : GREETING).writeTo(visitor.getOutputStream());
                }
            }
        });
        String address = serve(trial, site, new InetSocketAddress(server.getInetAddress(), server.getLocalPort()));
        return Trial.time(
                () -> GREETING.expectFrom(request(proxy, address, 0)),
                () -> payload.expectFrom(request(proxy, address, 1)));
    }

    /** Returns the new site's address. */
    static String serve(Trial trial, Path router, InetSocketAddress server) throws IOException, InterruptedException {
        String target = server.getAddress().getHostAddress() + ":" + server.getPort();
        return Client.await(trial.keep(Client.connect(router))
                        .request("serve", "name", UUID.randomUUID().toString(), "target", target))
                .text("address");
    }

    double bySam(InetSocketAddress sender, InetSocketAddress receiver) throws IOException, InterruptedException {
        String id = UUID.randomUUID().toString();
        String create = "SESSION CREATE STYLE=STREAM DESTINATION=TRANSIENT ID=" + id;
        var _ = sam(sender, create);
        String destination = ask(sam(receiver, create), "NAMING LOOKUP NAME=ME").replaceFirst(".*VALUE=(\\S+).*", "$1");
        Socket to = sam(receiver, "STREAM ACCEPT ID=" + id);
        Socket from = sam(sender, "STREAM CONNECT ID=" + id + " DESTINATION=" + destination);
        var _ = readLine(to);
        return Trial.time(() -> exchange(from, to, GREETING), () -> exchange(from, to, payload));
    }

    private InputStream request(InetSocketAddress proxy, String address, int request) throws IOException {
        Socket socket = trial.keep(new Socket(new Proxy(Proxy.Type.SOCKS, proxy)));
        socket.connect(InetSocketAddress.createUnresolved(address, PORT));
        socket.getOutputStream().write(request);
        return socket.getInputStream();
    }

    private void exchange(Socket from, Socket to, Payload bytes) throws IOException {
        trial.inBackground(() -> bytes.writeTo(from.getOutputStream()));
        bytes.expectFrom(to.getInputStream());
        GREETING.writeTo(to.getOutputStream());
        GREETING.expectFrom(from.getInputStream());
    }

    private Socket sam(InetSocketAddress bridge, String command) throws IOException {
        Socket socket = trial.keep(new Socket(Proxy.NO_PROXY));
        socket.connect(bridge);
        var _ = ask(socket, "HELLO VERSION");
        var _ = ask(socket, command);
        return socket;
    }

    private static String ask(Socket socket, String command) throws IOException {
        socket.getOutputStream().write((command + "\n").getBytes(StandardCharsets.US_ASCII));
        String reply = readLine(socket);
        if (!reply.contains("RESULT=OK")) throw new IOException("the SAM bridge said: " + reply);
        return reply;
    }

    /** Without a buffer, since the stream's own bytes follow. */
    private static String readLine(Socket socket) throws IOException {
        var line = new StringBuilder();
        for (int next; (next = socket.getInputStream().read()) >= 0 && next != '\n'; ) line.append((char) next);
        return line.toString();
    }
}
