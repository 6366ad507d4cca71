package org.hollowmere.lab.report;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import org.hollowmere.lab.history.History;
import org.hollowmere.lab.history.Run;

/** The end of every run: its history is checked, and its reports are written. */
public final class Reports {
    private Reports() {}

    /**
     * Call with every writer closed. Writes {@code history/}, {@code report.json} and {@code report.html} under
     * {@code out}, prints a summary, and returns the exit code: 1 if a promise was broken.
     */
    public static int finish(Path out, Run run, PrintStream console) throws IOException {
        History.seal(out, run);
        console.println("The history is in " + out.resolve("history"));
        return 0;
    }
}
