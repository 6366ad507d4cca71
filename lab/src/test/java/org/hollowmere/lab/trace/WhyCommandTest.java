package org.hollowmere.lab.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.hollowmere.lab.sim.SimCommand;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@Tag("slow")
class WhyCommandTest {
    private static final String A_FIFTH_DIE_AT_40_S =
            "../scenarios/outage.json --routers 40 --duration 50 --set warmup_s=55 --set destinations_per_router=1 --crypto stand-in";

    private final StringWriter printed = new StringWriter();

    @Test
    void theLongWaitsAfterAKillAreChargedToDeadHops(@TempDir Path out) {
        simulate("--trace", "--out", out.toString());

        assertThat(why(out.toString(), "--from", "39", "--stories", "1")).isZero();

        assertThat(printed.toString().lines().toList().get(2)).containsPattern(": (dead_|stale_lease)");
        assertThat(printed.toString()).contains("sender message", "HANDED OVER", "target ack", "DELIVERED");

        printed.getBuffer().setLength(0);
        why(out.toString(), "--over", "0", "--until", "39");
        assertThat(printed.toString().lines().toList().get(2)).as("before it").contains(": none");
    }

    @Test
    void aRunWithoutATraceIsRefused(@TempDir Path out) {
        simulate("--set", "traffic.messages_per_router_minute=1", "--out", out.toString());

        assertThat(why(out.toString())).isEqualTo(CommandLine.ExitCode.USAGE);
        assertThat(printed.toString()).contains("sim --trace");
    }

    private static void simulate(String... more) {
        String[] arguments = Stream.concat(Stream.of(A_FIFTH_DIE_AT_40_S.split(" ", -1)), Stream.of(more))
                .toArray(String[]::new);
        assertThat(new CommandLine(new SimCommand()).execute(arguments)).isZero();
    }

    private int why(String... arguments) {
        var writer = new PrintWriter(printed);
        return new CommandLine(new WhyCommand()).setOut(writer).setErr(writer).execute(arguments);
    }
}
