package org.hollowmere.newsroom.format;

import org.hollowmere.core.crypto.Crypto;

/** What a stranger can upload: one chunk that matches its manifest, and that its key does not open. */
public record UndecryptableFiles(Item item, byte[] chunk) {
    public static UndecryptableFiles under(FilesKey key, NewsroomId newsroom) {
        var chunk = new byte[Math.toIntExact(key.paddedLength()) + Crypto.TAG];
        var manifest = new Manifest(key.paddedLength(), Manifest.hash(chunk));
        return new UndecryptableFiles(Item.ofFiles(newsroom, key.header(), manifest), chunk);
    }
}
