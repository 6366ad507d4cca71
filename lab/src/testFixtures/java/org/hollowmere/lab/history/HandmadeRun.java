package org.hollowmere.lab.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.Map;
import org.hollowmere.lab.report.Reports;

/** A history written by hand: ten settled routers, router N hosting destination N, and 300 s of traffic. */
public final class HandmadeRun {
    public final HistoryWriter history;
    private final Path out;

    public HandmadeRun(Path out) throws IOException {
        this(out, 5);
    }

    /** The first {@code reachable} routers can be dialled, each in a subnet of its own. */
    public HandmadeRun(Path out, int reachable) throws IOException {
        this.out = out;
        history = new HistoryWriter(out, "hand");
        for (int router = 0; router < 10; router++) {
            history.router(router, 0, 0, router < 4, router, router < reachable);
            history.destination(router, router, false);
            history.started(-120_000, router, false);
        }
    }

    static Run description() throws IOException {
        var scenario = (ObjectNode) new ObjectMapper()
                .readTree(Path.of("../scenarios/everyday.json").toFile());
        return new Run("sim", scenario.put("routers", 10).put("duration_s", 300), 10, true, "the replay", Map.of());
    }

    /** Any event, as the row that {@link Kind} describes. */
    public void add(Kind kind, long... row) {
        history.add(kind, row);
    }

    public JsonNode report() throws IOException {
        history.close();
        int exitCode = Reports.finish(out, description(), new PrintStream(OutputStream.nullOutputStream()));
        var report = (ObjectNode)
                new ObjectMapper().readTree(out.resolve("report.json").toFile());
        return report.put("exit_code", exitCode);
    }
}
