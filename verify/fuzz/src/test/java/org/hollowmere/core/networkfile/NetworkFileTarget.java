package org.hollowmere.core.networkfile;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.fuzz.ClearCrypto;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;

/** Network files, as bytes and as text, from someone who can sign anything. */
public final class NetworkFileTarget implements Target {
    private final Crypto crypto = new ClearCrypto();

    @Override
    public void run(Input in) throws Malformed {
        switch (in.below(4)) {
            case 0 -> use(read(in.rest()));
            case 1 -> use(NetworkFile.parse(in.rest(), crypto));
            case 2 -> KeeperKey.parse(new String(in.rest(), StandardCharsets.UTF_8), crypto);
            default -> {
                String versions = new String(in.rest(), StandardCharsets.UTF_8);
                String one = versions.substring(versions.length() / 2);
                String other = versions.substring(0, versions.length() / 2);
                if (Versions.isNewer(one, other) && Versions.isNewer(other, one))
                    throw new AssertionError("each is newer than the other");
            }
        }
    }

    private NetworkFile read(byte[] bytes) throws Malformed {
        NetworkFile file = NetworkFile.read(bytes, crypto);
        if (!Arrays.equals(file.toBytes(), bytes)) throw new AssertionError("one file has two encodings");
        return file;
    }

    private void use(NetworkFile file) throws Malformed {
        try {
            if (!NetworkFile.parse(file.toText().getBytes(StandardCharsets.US_ASCII), crypto)
                    .equals(file)) throw new AssertionError("its text is another file");
        } catch (Malformed e) {
            throw new AssertionError("its own text is refused", e);
        }
        Versions.isNewer(file.listing().newestVersion(), "0.1.0+1");
        file.expiryDate();
        file.checkSuccessor(file, 0);
    }
}
