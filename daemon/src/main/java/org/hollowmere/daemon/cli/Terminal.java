package org.hollowmere.daemon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.Console;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Asks the person who runs a command. Standard input may be a message, and standard output a file. */
final class Terminal {
    private Terminal() {}

    /** Shows a warning, and asks about it. False if there is no terminal, since nobody is there to ask. */
    static boolean declines(String warning, String question, String yes) {
        System.err.println(warning);
        if (isStandardError()) {
            System.err.print(question + " ");
            try (BufferedReader in = Files.newBufferedReader(Path.of("/dev/tty"), UTF_8)) {
                return !says(in.readLine(), yes);
            } catch (IOException _) {
                return true;
            }
        }
        return Optional.ofNullable(System.console())
                .filter(Console::isTerminal)
                .map(console -> !says(console.readLine("%s%n%s ", warning, question), yes))
                .orElse(false);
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
}
