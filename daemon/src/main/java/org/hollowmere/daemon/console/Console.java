package org.hollowmere.daemon.console;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.hollowmere.core.router.RouterStatus;
import org.hollowmere.daemon.bytes.AllowedUsers;
import org.hollowmere.daemon.config.Settings;
import org.hollowmere.daemon.health.Hosted;
import org.hollowmere.daemon.traffic.TrafficMeter;
import org.hollowmere.newsroom.host.NewsroomStatus;
import org.hollowmere.node.Deadline;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.text.Problem;

/**
 * Serves the page and /metrics on loopback. It can change nothing, and it answers from samples that the router's thread
 * takes by itself, so no request can slow that thread or time it.
 */
public final class Console implements AutoCloseable {
    private final RouterLoop loop;
    private final TrafficMeter traffic;
    private final Supplier<Hosted> hosted;
    private final Supplier<Optional<NewsroomStatus>> host;
    private final Page page;
    private final ConsoleServer server;
    private volatile SampleHistory history;

    /** Before the loop starts. {@code hosted} is asked on the router's thread. */
    public Console(
            int port,
            Settings settings,
            RouterLoop loop,
            TrafficMeter traffic,
            Supplier<Hosted> hosted,
            Supplier<Optional<NewsroomStatus>> host)
            throws IOException, Problem {
        AllowedUsers users = AllowedUsers.of(settings.apps().allowedUsers(), loop);
        this.host = host;
        this.loop = loop;
        this.traffic = traffic;
        this.hosted = hosted;
        page = new Page(settings, loop.now());
        history = new SampleHistory(List.of(sample()));
        server = new ConsoleServer(port, users, this::answer);
        loop.after(SampleHistory.INTERVAL_MILLIS, this::record);
    }

    @Override
    public void close() {
        server.close();
    }

    private void record() {
        loop.after(SampleHistory.INTERVAL_MILLIS, this::record);
        history = history.plus(sample());
    }

    private Sample sample() {
        RouterStatus status = loop.router().status();
        var counters = new TreeMap<>(status.counters());
        counters.putAll(loop.counters());
        return new Sample(loop.now(), status, counters, hosted.get(), traffic.read());
    }

    private void answer(HttpExchange exchange) throws IOException {
        long now = Deadline.monotonicClock();
        switch (exchange.getRequestURI().getPath()) {
            case "/" -> ConsoleServer.send(exchange, 200, "text/html; charset=utf-8", page.render(history, now));
            case "/metrics" ->
                ConsoleServer.send(
                        exchange, 200, Metrics.CONTENT_TYPE, Metrics.render(history.latest(), host.get(), now));
            case "/console.css" -> {
                try (InputStream css = Objects.requireNonNull(Console.class.getResourceAsStream("console.css"))) {
                    ConsoleServer.send(exchange, 200, "text/css", css.readAllBytes());
                }
            }
            default -> ConsoleServer.sendNotFound(exchange);
        }
    }
}
