package org.hollowmere.daemon.drop;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.daemon.problem.Problem;
import org.hollowmere.daemon.store.PrivateFiles;
import org.jspecify.annotations.Nullable;

/**
 * All that resuming needs from a source's disk: 32 random bytes, which name no drop, file or size. A submission's token
 * follows from them, so once they are erased nothing here can be matched to it. journal/drop-resuming.md says why.
 */
public final class Ticket {
    private static final int SIZE = 32;

    private final byte[] secret;
    private final @Nullable Path file;

    private Ticket(byte[] secret, @Nullable Path file) {
        this.secret = secret;
        this.file = file;
    }

    public static Ticket inMemory() {
        return new Ticket(Bytes.random(new SecureRandom(), SIZE), null);
    }

    /** The one that an unfinished send left, or a new one. Nothing is written until {@link #keep}. */
    public static Ticket at(Path file) throws Problem {
        try {
            byte[] kept = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
            boolean usable = kept.length == SIZE && !Arrays.equals(kept, new byte[SIZE]);
            return new Ticket(usable ? kept : inMemory().secret, file);
        } catch (IOException e) {
            throw Problem.cannot("read " + file, e, "Remove it, or add --no-trace.");
        }
    }

    byte[] tokenFor(Address drop, Manifest manifest) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(secret, mac.getAlgorithm()));
            mac.update(drop.reveal());
            return mac.doFinal(manifest.toBytes());
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every JDK has HMAC-SHA-256", e);
        }
    }

    /** Called when there is first something to resume. */
    void keep() throws Problem {
        try {
            if (file != null && Files.notExists(file)) PrivateFiles.create(file, secret);
            else if (file != null) overwrite(file, secret);
        } catch (IOException e) {
            throw Problem.cannot("write " + file, e, "Add --no-trace, which writes nothing.");
        }
    }

    /** Overwriting first helps on some disks. Flash memory may keep a copy regardless. */
    public void erase() throws IOException {
        if (file == null) return;
        try {
            overwrite(file, new byte[SIZE]);
            Files.delete(file);
        } catch (NoSuchFileException _) {
            // It was never needed, or another send has erased it.
        }
    }

    private static void overwrite(Path file, byte[] bytes) throws IOException {
        try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(SIZE).write(ByteBuffer.wrap(bytes));
            channel.force(true);
        }
    }
}
