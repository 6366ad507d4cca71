package org.hollowmere.newsroom.web;

import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.atomic.AtomicLong;

/** A file that is being screened, which can take minutes. Its page asks how far that has come, and may stop it. */
final class WatchedFile extends InputStream {
    private final String id;
    private final InputStream content;
    private final AtomicLong bytesRead = new AtomicLong();
    private volatile boolean isStopped;

    WatchedFile(String id, InputStream content) {
        this.id = id;
        this.content = content;
    }

    String id() {
        return id;
    }

    long bytesRead() {
        return bytesRead.get();
    }

    void stop() {
        isStopped = true;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return readNBytes(one, 0, 1) == 1 ? Byte.toUnsignedInt(one[0]) : -1;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        if (isStopped) throw new IOException("the file has been taken off the message");
        int count = content.read(bytes, offset, length);
        bytesRead.addAndGet(Math.max(0, count));
        return count;
    }
}
