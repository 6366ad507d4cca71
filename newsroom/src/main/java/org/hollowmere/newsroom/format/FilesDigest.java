package org.hollowmere.newsroom.format;

import java.io.IOException;
import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.store.wire.Suite;

/** A hash chain over the joined files, for as much as is read through it. They must be read in order, chunk by chunk. */
public final class FilesDigest implements FilesKey.Plaintext {
    private final FilesKey.Plaintext files;
    private byte[] chain = new byte[Crypto.KEY];

    public FilesDigest(FilesKey.Plaintext files) {
        this.files = files;
    }

    public static FilesDigest ofAll(FilesKey.Plaintext files, long length) throws IOException {
        var digest = new FilesDigest(files);
        for (long offset = 0; offset < length; offset += Manifest.CHUNK) {
            var _ = digest.read(offset, (int) Math.min(Manifest.CHUNK, length - offset));
        }
        return digest;
    }

    @Override
    public byte[] read(long offset, int length) throws IOException {
        byte[] chunk = files.read(offset, length);
        chain = Suite.hash("files digest", chain, chunk);
        return chunk;
    }

    public boolean isSameAs(FilesDigest other) {
        return Arrays.equals(chain, other.chain);
    }

    byte[] keyedBy(SourceKeys source) {
        return Suite.derive(source.secret().reveal(), "content tag", chain);
    }
}
