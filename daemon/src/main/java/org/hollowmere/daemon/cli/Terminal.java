package org.hollowmere.daemon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.io.BufferedReader;
import java.io.Console;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;

/** Asks the person who runs a command. Standard input may be a message, and standard output a file. */
final class Terminal {
    private static final Path TTY = Path.of("/dev/tty");

    private Terminal() {}

    /** Reads a line without showing it. Empty if there is no terminal. */
    static Optional<String> readSecret(String prompt) throws IOException {
        Optional<Console> console = Optional.ofNullable(System.console()).filter(Console::isTerminal);
        if (console.isPresent())
            return Optional.of(new String(requireNonNullElse(console.get().readPassword("%s ", prompt), new char[0])));
        // Java has no console once either standard input or output is redirected.
        if (!isStandardError() || !isInForeground() || !setEcho(false)) return Optional.empty();
        var restore = new Thread(() -> setEcho(true));
        Runtime.getRuntime().addShutdownHook(restore);
        try (var in = new BufferedReader(new InputStreamReader(Files.newInputStream(TTY), UTF_8))) {
            System.err.print(prompt + " ");
            return Optional.of(requireNonNullElse(in.readLine(), ""));
        } finally {
            System.err.println();
            setEcho(true);
            Runtime.getRuntime().removeShutdownHook(restore);
        }
    }

    /** Shows a warning, and asks about it. True if there is no terminal, since nobody is there to agree. */
    static boolean declines(String warning, String question, String yes) {
        System.err.println(warning);
        if (isStandardError()) {
            System.err.print(question + " ");
            try (BufferedReader in = Files.newBufferedReader(TTY, UTF_8)) {
                return !says(in.readLine(), yes);
            } catch (IOException _) {
                return true;
            }
        }
        return Optional.ofNullable(System.console())
                .filter(Console::isTerminal)
                .map(console -> !says(console.readLine("%s%n%s ", warning, question), yes))
                .orElse(true);
    }

    /** Any other job is stopped when it touches the terminal, and one under {@code timeout} is never resumed. */
    private static boolean isInForeground() throws IOException {
        // After the name: the state, parent, process group, session, terminal, and the terminal's foreground group.
        String[] fields = OwnArguments.statFields();
        return fields[2].equals(fields[5]);
    }

    /** False if it fails. */
    private static boolean setEcho(boolean on) {
        try {
            Process stty = new ProcessBuilder("stty", on ? "echo" : "-echo")
                    .redirectInput(TTY.toFile())
                    .start();
            return stty.onExit().join().exitValue() == 0;
        } catch (IOException _) {
            return false;
        }
    }

    private static boolean says(@Nullable String answer, String word) {
        return answer != null && answer.strip().equalsIgnoreCase(word);
    }

    /** Only Linux can tell. */
    private static boolean isStandardError() {
        try {
            return Files.readSymbolicLink(Path.of("/proc/self/fd/2")).toString().matches("/dev/(pts/|tty|console).*");
        } catch (IOException _) {
            return false;
        }
    }

    /** Nothing is sent after a warning unless an option, or a person at a terminal, has said so. */
    static void requireConsent(String warning, boolean given, String option) throws Problem {
        if (given) System.err.println(warning);
        else if (declines(warning, Text.of("source_send_anyway"), Text.of("source_yes")))
            throw Text.problem("declined", option);
    }
}
