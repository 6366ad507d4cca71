package org.hollowmere.daemon.console;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;
import org.hollowmere.daemon.bridge.BridgeReport;
import org.hollowmere.daemon.bytes.AllowedUsers;
import org.hollowmere.node.bridge.BridgeStatus;

/** Serves a bridge's status as text, and its /metrics, on loopback. */
public final class BridgeConsole implements AutoCloseable {
    private final Supplier<Optional<BridgeStatus>> status;
    private final ConsoleServer server;

    /** {@code status} gives nothing if the bridge is stuck. */
    public BridgeConsole(int port, AllowedUsers users, Supplier<Optional<BridgeStatus>> status) throws IOException {
        this.status = status;
        server = new ConsoleServer(port, users, this::answer);
    }

    @Override
    public void close() {
        server.close();
    }

    private void answer(HttpExchange exchange) throws IOException {
        BridgeStatus now = status.get().orElse(null);
        if (now == null) {
            ConsoleServer.sendText(exchange, 503, "The bridge is running, but does not answer.");
            return;
        }
        switch (exchange.getRequestURI().getPath()) {
            case "/" ->
                ConsoleServer.sendText(exchange, 200, BridgeReport.of(now).text());
            case "/metrics" -> ConsoleServer.send(exchange, 200, Metrics.CONTENT_TYPE, Metrics.render(now));
            default -> ConsoleServer.sendNotFound(exchange);
        }
    }
}
