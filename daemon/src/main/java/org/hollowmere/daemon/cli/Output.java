package org.hollowmere.daemon.cli;

import java.io.FileDescriptor;
import java.io.SyncFailedException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import org.hollowmere.client.Json;
import org.hollowmere.text.Problem;
import picocli.CommandLine.Option;

/** A command's results, for people or for programs. Progress goes to standard error, and only for people. */
final class Output {
    /** JSON allows these as they are, but they can drive a terminal, reorder its text, or end a reader's line. */
    private static final Pattern UNSAFE = Pattern.compile("[\\x7f-\\x9f\\u2028-\\u202e\\u2066-\\u2069]");

    // Gives output that a program can parse. Off because people read the default. Turn it on in scripts.
    @Option(names = "--json", description = "Print one JSON object a line.")
    private boolean json;

    boolean isForPrograms() {
        return json;
    }

    /** Once this returns, the result has left the process. */
    void show(Map<String, ?> forPrograms, String forPeople) throws Problem {
        if (json) System.out.writeBytes(line(forPrograms));
        else System.out.println(forPeople);
        if (System.out.checkError())
            throw new Problem("Cannot write to standard output.", "Check the file or pipe that it is redirected to.");
    }

    /** For a result with other people's words, which must be indented or follow a heading on its line. */
    void showQuoting(Map<String, ?> forPrograms, String forPeople) throws Problem {
        show(forPrograms, json ? "" : TerminalText.forStandardOutput(forPeople, "  "));
    }

    /** Call before another copy of what was shown is given up. A pipe or a terminal cannot be synced. */
    void syncIfFile() throws Problem {
        try {
            FileDescriptor.out.sync();
        } catch (SyncFailedException _) {
            if (Files.isRegularFile(Path.of("/dev/stdout")))
                throw new Problem(
                        "Cannot sync standard output to its disk.", "Check the file that it is redirected to.");
        }
    }

    /** Prints an event, but only in the output for programs. */
    void event(Map<String, ?> forPrograms) {
        if (json) System.out.writeBytes(line(forPrograms));
        System.out.flush();
    }

    void progress(String text) {
        if (!json) System.err.println(text);
    }

    /** Prints a failure for programs, and returns the problem, which the caller throws to show it to people. */
    Problem failure(Map<String, ?> forPrograms, Problem problem) {
        event(forPrograms);
        return problem;
    }

    private static byte[] line(Map<String, ?> object) {
        return UNSAFE.matcher(new String(Json.line(object), StandardCharsets.UTF_8))
                .replaceAll(it -> "\\\\u%04X".formatted((int) it.group().charAt(0)))
                .getBytes(StandardCharsets.UTF_8);
    }
}
