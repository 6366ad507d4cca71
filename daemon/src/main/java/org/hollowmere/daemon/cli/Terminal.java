package org.hollowmere.daemon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Asks the person who is reading standard error. Standard input may be a message, and standard output a file. */
final class Terminal {
    private Terminal() {}

    /** False if standard error is not a terminal, since nobody is there to ask. */
    static boolean declines(String question, String yes) {
        Path device;
        try {
            device = Files.readSymbolicLink(Path.of("/proc/self/fd/2"));
        } catch (IOException _) {
            return false;
        }
        if (!device.toString().matches("/dev/(pts/|tty|console).*")) return false;
        System.err.print(question + " ");
        try (BufferedReader in = Files.newBufferedReader(Path.of("/dev/tty"), UTF_8)) {
            String answer = in.readLine();
            return answer == null || !answer.strip().equalsIgnoreCase(yes);
        } catch (IOException _) {
            return true;
        }
    }
}
