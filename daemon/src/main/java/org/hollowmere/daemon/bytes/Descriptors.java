package org.hollowmere.daemon.bytes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How many file descriptors local TCP connections may take, and leave enough for files and the application socket. */
final class Descriptors {
    private static final int RESERVE = 1024;
    private static final Pattern LIMIT = Pattern.compile("Max open files +([0-9]{1,9}) ");

    private Descriptors() {}

    static int spare() {
        try {
            return spare(Files.readString(Path.of("/proc/self/limits")));
        } catch (IOException _) {
            return Integer.MAX_VALUE;
        }
    }

    static int spare(String limits) {
        Matcher found = LIMIT.matcher(limits);
        if (!found.find()) return Integer.MAX_VALUE;
        int limit = Integer.parseInt(found.group(1));
        return limit - Math.min(RESERVE, limit / 2);
    }
}
