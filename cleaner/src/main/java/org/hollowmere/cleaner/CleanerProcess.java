package org.hollowmere.cleaner;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.hollowmere.cleaner.formats.CleanerMain;
import org.hollowmere.cleaner.formats.Format;
import org.hollowmere.cleaner.formats.Job;
import org.hollowmere.cleaner.formats.Report;
import org.hollowmere.cleaner.formats.Scratch;
import org.hollowmere.cleaner.formats.Verdict;
import org.hollowmere.text.Language;

/** Runs {@link CleanerMain} for one file, in this program's own Java. All passes through pipes, and nothing through a disk. */
final class CleanerProcess implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(30);

    /** For a shorter file the optimising compiler doubles the CPU, and its code comes too late to gain. */
    private static final long LEAST_OPTIMISED_BYTES = 64 << 10;

    private static final List<String> OPTIONS = List.of(
            "-XX:+UseSerialGC",
            "-XX:MaxRAMPercentage=40",
            "-Xms64m",
            // The one class archive that a packaged runtime has.
            "-XX:+UseCompactObjectHeaders",
            // Each of these would write a file.
            "-XX:-UsePerfData",
            "-XX:-CreateCoredumpOnCrash",
            "-XX:+SuppressFatalErrorMessage",
            // The standard output is for the answer.
            "-Xlog:disable",
            "-XX:+DisplayVMOutputToStderr",
            "-Djava.awt.headless=true",
            // Whatever other loggers are on the class path, PDFBox's complaints must go where they are heard.
            "-Dorg.apache.commons.logging.LogFactory=org.apache.commons.logging.impl.LogFactoryImpl",
            "-Dorg.apache.commons.logging.Log=org.apache.commons.logging.impl.Jdk14Logger",
            // A cleaned copy must not depend on where it was made.
            "-Duser.timezone=UTC");

    private final Scratch scratch;
    private final Process process;
    private final DataOutputStream input;
    private volatile boolean timedOut;

    CleanerProcess(Job job, long length) throws IOException {
        var id = UUID.randomUUID();
        scratch = new Scratch(id);
        var builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString());
        builder.command().addAll(OPTIONS);
        if (length < LEAST_OPTIMISED_BYTES) builder.command().add("-XX:TieredStopAtLevel=1");
        builder.command().addAll(List.of("-cp", System.getProperty("java.class.path"), CleanerMain.class.getName()));
        builder.environment().keySet().removeIf(name -> name.startsWith("HOLLOWMERE_"));
        process = builder.redirectError(ProcessBuilder.Redirect.DISCARD).start();
        var _ = process.onExit()
                .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .exceptionally(_ -> {
                    timedOut = true;
                    close();
                    return process;
                });
        input = new DataOutputStream(process.getOutputStream());
        input.writeUTF(id.toString());
        input.writeUTF(Language.current().name());
        job.write(input);
        input.writeLong(length);
    }

    void write(byte[] content) {
        try {
            input.write(content);
        } catch (IOException _) {
            // It has died, as its lack of an answer will show. The file must still be read to its end.
        }
    }

    Report report() throws IOException {
        input.flush();
        return Report.read(new DataInputStream(process.getInputStream()));
    }

    Screening answer(Format format, FileVersion version) {
        var copies = new ArrayList<OffHeapCopy>();
        try {
            var output = new DataInputStream(process.getInputStream());
            Report report = report();
            for (Report.Listed listed : report.copies()) {
                copies.add(new OffHeapCopy(listed, report.verdict()));
                copies.getLast().fill(output);
            }
            return new Screening(report, version, List.copyOf(copies));
        } catch (IOException | IllegalArgumentException | OutOfMemoryError e) {
            copies.forEach(CleanedCopy::close);
            boolean isTooLarge = timedOut || e instanceof OutOfMemoryError;
            return new Screening(
                    Report.of(isTooLarge ? Verdict.TOO_LARGE : Verdict.NOT_CLEANED, format), version, List.of());
        }
    }

    @Override
    public void close() {
        if (process.isAlive()) process.descendants().forEach(ProcessHandle::destroyForcibly);
        try {
            process.destroyForcibly().waitFor();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        scratch.remove();
    }
}
