package org.hollowmere.newsroom.web;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.store.platform.Futures;
import org.jspecify.annotations.Nullable;

/**
 * Reads the files that have been picked in the browser, at any place and as often as needed. The page keeps
 * asking what is wanted, and sends that slice, so no file is ever copied to a disk or held in memory.
 */
final class BrowserFiles {
    private static final int SLICE = 2 << 20;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    /** A slice that the page should send. */
    record Want(long number, int file, long offset, int length, CompletableFuture<byte[]> bytes) {}

    private final Semaphore news = new Semaphore(0);
    private long wants;
    private @Nullable Want last;
    private volatile @Nullable Want waiting;
    private volatile boolean pageGone;

    Attachment file(int id, String name, long length) {
        return new Attachment() {
            @Override
            public String name() {
                return name;
            }

            @Override
            public long length() {
                return length;
            }

            @Override
            public byte[] read(long offset, int count) throws IOException {
                Want slice = slice(id, offset, count, length);
                int start = (int) (offset - slice.offset);
                return Arrays.copyOfRange(slice.bytes.join(), start, start + count);
            }
        };
    }

    /** Waits a little for something to be wanted. */
    Optional<Want> next(Duration wait) {
        try {
            news.drainPermits();
            if (wanted().isEmpty()) {
                var _ = news.tryAcquire(wait.toMillis(), TimeUnit.MILLISECONDS);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return wanted();
    }

    /** Too few bytes mean that the browser could not read the file. */
    void supply(long number, InputStream body) throws IOException {
        Want want = waiting;
        if (want == null || want.number != number) return;
        byte[] bytes = new byte[want.length];
        if (body.readNBytes(bytes, 0, bytes.length) == bytes.length) want.bytes.complete(bytes);
        else want.bytes.completeExceptionally(new EOFException());
    }

    /** The page that had the files has been left. */
    void onPageGone() {
        pageGone = true;
        wanted().ifPresent(want -> want.bytes.completeExceptionally(new EOFException()));
    }

    private Optional<Want> wanted() {
        return Optional.ofNullable(waiting).filter(want -> !want.bytes.isDone());
    }

    private synchronized Want slice(int file, long offset, int count, long fileLength) throws IOException {
        Want held = last;
        if (held != null && held.file == file && held.offset <= offset && offset + count <= held.offset + held.length) {
            return held;
        }
        int length = (int) Math.min(Math.max(SLICE, count), fileLength - offset);
        var want = new Want(++wants, file, offset, length, new CompletableFuture<>());
        waiting = want;
        if (pageGone) want.bytes.completeExceptionally(new EOFException());
        news.release();
        Futures.await(want.bytes, TIMEOUT);
        last = want;
        return want;
    }
}
