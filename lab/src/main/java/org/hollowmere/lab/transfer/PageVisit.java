package org.hollowmere.lab.transfer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import org.hollowmere.daemon.browse.Chromium;
import org.hollowmere.text.Problem;

/** A first visit, in the Chromium of {@code browse}, to a page of 48 files of uneven sizes. */
final class PageVisit {
    private static final int STYLES = 3;
    private static final int SCRIPTS = 5;
    private static final int PICTURES = 39;

    /** The last keeps it running. Its sandbox refuses root, and it sees only this page. */
    private static final List<String> FLAGS = List.of("--headless", "--no-sandbox", "--remote-debugging-port=0");

    /** Each file counts only if its end has come. */
    private static final String REPORT = """
            <script>onload = () => fetch("done?" + (
              window.scripts == %d && [...document.styleSheets].every(sheet => sheet.cssRules.length)
                && [...document.images].every(picture => picture.naturalWidth) ? performance.now() : ""))</script>
            """.formatted(SCRIPTS);

    private record File(String type, String text) {}

    private final Map<String, File> files = new HashMap<>();
    private final BlockingQueue<String> reports = new LinkedBlockingQueue<>();

    static {
        System.setProperty("sun.net.httpserver.nodelay", "true"); // As real servers have it.
    }

    PageVisit(long bytes) {
        double[] weights = new SplittableRandom(bytes)
                .doubles(STYLES + SCRIPTS + PICTURES)
                .map(uniform -> -Math.log(1 - uniform))
                .toArray();
        double sum = 0;
        for (double weight : weights) sum += weight;
        var page = new StringBuilder("<!doctype html><link rel=icon href=data:,>" + REPORT);
        for (int i = 0; i < weights.length; i++) {
            String space = " ".repeat((int) (bytes * weights[i] / sum));
            if (i < STYLES) {
                page.append("<link rel=stylesheet href=%d>".formatted(i));
                files.put("/" + i, new File("text/css", space + "p {color: black}"));
            } else if (i < STYLES + SCRIPTS) {
                page.append("<script defer src=%d></script>".formatted(i));
                files.put("/" + i, new File("text/javascript", space + "window.scripts = (window.scripts ?? 0) + 1"));
            } else {
                page.append("<p>A picture<img width=300 height=200 src=%d>".formatted(i));
                String picture = "<svg xmlns='http://www.w3.org/2000/svg' width='3' height='2'>" + space + "</svg>";
                files.put("/" + i, new File("image/svg+xml", picture));
            }
        }
        files.put("/", new File("text/html", page.toString()));
    }

    /** The seconds from the browser's request for the page, which looks the site up, until all its files are there. */
    double time(Trial trial, Path site, InetSocketAddress proxy) throws IOException, InterruptedException {
        var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", this::answer);
        server.start();
        trial.keep(() -> server.stop(0));
        String address = TcpTransfers.serve(trial, site, server.getAddress());
        Thread.sleep(Trial.SETTLE);
        try (Chromium _ = Chromium.start(proxy.getPort(), "http://" + address + "/", FLAGS)) {
            String millis = reports.take();
            if (millis.isEmpty()) throw new IOException("a file is missing or cut short");
            return Double.parseDouble(millis) / 1000;
        } catch (Problem problem) {
            throw new IOException(problem.getMessage(), problem);
        }
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            File file = files.get(exchange.getRequestURI().getPath());
            if (file == null) {
                String report = exchange.getRequestURI().getQuery();
                if (report != null) reports.add(report);
                exchange.sendResponseHeaders(204, -1);
                return;
            }
            exchange.getResponseHeaders().set("Content-Type", file.type);
            exchange.sendResponseHeaders(200, file.text.length());
            exchange.getResponseBody().write(file.text.getBytes(US_ASCII));
        }
    }
}
