package org.hollowmere.newsroom.source;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.text.Text;
import org.hollowmere.text.TimeLeft;

/** Counts a reply's file on its way from the hosts to a disk or a browser. */
final class FileBeingSaved extends OutputStream {
    private static final Duration STALLED_AFTER = Duration.ofSeconds(10);

    private record Progress(long bytes, long atNanos) {}

    private final String name;
    private final long length;
    private final OutputStream out;
    private final Upload.ProgressListener listener;
    private final TimeLeft timeLeft = new TimeLeft();
    private volatile Progress progress = new Progress(0, Platform.current().nanoTime());

    FileBeingSaved(String name, long length, OutputStream out, Upload.ProgressListener listener) {
        this.name = name;
        this.length = length;
        this.out = out;
        this.listener = listener;
    }

    @Override
    public void write(int oneByte) throws IOException {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int start, int count) throws IOException {
        out.write(bytes, start, count);
        progress = new Progress(progress.bytes + count, Platform.current().nanoTime());
        listener.on(Upload.Stage.FETCHING, progress.bytes, length);
    }

    String describe() {
        Progress last = progress;
        String counted = Text.of("source_saving", name, Text.size(last.bytes), Text.size(length));
        return Futures.hasPassed(STALLED_AFTER, last.atNanos)
                ? counted + " " + Text.of("source_saving_stalled")
                : timeLeft.appendTo(counted, last.bytes, length, last.atNanos);
    }
}
