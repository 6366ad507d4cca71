package org.hollowmere.newsroom.journalist;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;

/**
 * Earlier versions took a passphrase as the JVM had decoded it. With a wrong locale, that was U+FFFD for each byte that
 * is not ASCII. Such a desk is locked with that text, which many passphrases share.
 */
final class MisreadPassphrase {
    private MisreadPassphrase() {}

    static boolean locks(Path file, String passphrase) throws IOException {
        Optional<Vault> vault = unlock(file, passphrase);
        if (vault.isPresent()) vault.get().close();
        return vault.isPresent();
    }

    /** Locks it with the passphrase itself. False if it was not locked with a misreading of it. */
    static boolean repair(Path file, String passphrase) throws IOException {
        try (Vault vault = unlock(file, passphrase).orElse(null)) {
            if (vault != null) vault.setPassphrase(passphrase);
            return vault != null;
        }
    }

    private static Optional<Vault> unlock(Path file, String passphrase) throws IOException {
        String fromUtf8 = new String(passphrase.getBytes(UTF_8), US_ASCII);
        String fromSingleBytes = passphrase.replaceAll("\\P{ASCII}", Character.toString(0xFFFD));
        var misreadings = new LinkedHashSet<>(List.of(fromUtf8, fromSingleBytes));
        misreadings.remove(passphrase);
        for (String misreading : misreadings) {
            Optional<Vault> vault = Vault.unlock(file, misreading);
            if (vault.isPresent()) return vault;
        }
        return Optional.empty();
    }
}
