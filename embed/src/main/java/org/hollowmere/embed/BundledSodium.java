package org.hollowmere.embed;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.text.Problem;

/** Loads the libsodium that is in this jar, unless the application has named another. */
final class BundledSodium {
    private static final String PROPERTY = "hollowmere.libsodium";
    private static final Map<String, String> FOLDERS = Map.of("Linux amd64", "linux64", "Linux aarch64", "arm64");

    private BundledSodium() {}

    /** The system loads a library only from a file. That is made in {@code folder}, since /tmp often forbids it. */
    static synchronized void load(Path folder) throws Problem {
        if (!System.getProperty(PROPERTY, "").isEmpty()) return;
        String machine = System.getProperty("os.name") + " " + System.getProperty("os.arch");
        String build = FOLDERS.get(machine);
        if (build == null)
            throw new Problem("A router cannot run on " + machine + ".", "Use Linux, on x86-64 or 64-bit Arm.");
        try (InputStream library = BundledSodium.class.getResourceAsStream(build + "/libsodium.so")) {
            if (library == null) throw new IOException("the jar has no libsodium");
            PrivateFiles.createDirectories(folder);
            Path copy = Files.createTempFile(folder, "libsodium", ".so");
            try {
                Files.copy(library, copy, StandardCopyOption.REPLACE_EXISTING);
                System.setProperty(PROPERTY, copy.toAbsolutePath().toString());
                var _ = new SodiumCrypto();
            } finally {
                Files.delete(copy);
            }
        } catch (IOException e) {
            throw Problem.cannot("unpack libsodium into " + folder, e, "Check that it is yours and has free space.");
        }
    }
}
