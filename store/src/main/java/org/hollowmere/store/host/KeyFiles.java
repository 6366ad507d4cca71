package org.hollowmere.store.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names of the hosts' key files in an operator's folder. */
public final class KeyFiles {
    private static final Pattern NAME = Pattern.compile("host-(\\d{1,6})\\.(key|pub)");

    private KeyFiles() {}

    public static Path of(Path folder, int number) {
        return folder.resolve("host-" + number + ".key");
    }

    /** A new key is numbered above this, so that it overwrites no other. */
    public static int lastNumberIn(Path folder) throws IOException {
        try (var files = Files.list(folder)) {
            return files.map(file -> NAME.matcher(String.valueOf(file.getFileName())))
                    .filter(Matcher::matches)
                    .mapToInt(name -> Integer.parseInt(name.group(1)))
                    .max()
                    .orElse(0);
        }
    }
}
