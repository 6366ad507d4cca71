package org.hollowmere.newsroom.attachment;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.hollowmere.newsroom.attachment.cleaning.Format;
import org.hollowmere.newsroom.attachment.cleaning.Report;
import org.hollowmere.newsroom.attachment.cleaning.Verdict;

/** Reads a file once, from start to end, and says what can be sent of it. Closing it stops any work that is under way. */
public final class MetadataCleaner implements AutoCloseable {
    private final Set<CleanerProcess> running = ConcurrentHashMap.newKeySet();

    /** It fails only if the file cannot be read, or has another length. */
    public Screening screen(long length, InputStream content) throws IOException {
        return read(length, content, true);
    }

    /** For an original that is to be sent whatever it gives away: only its ending and its version are found. */
    public Screening identify(long length, InputStream content) throws IOException {
        return read(length, content, false);
    }

    @Override
    public void close() {
        running.forEach(CleanerProcess::close);
    }

    private Screening read(long length, InputStream content, boolean clean) throws IOException {
        var version = new FileVersion(length);
        byte[] bytes = version.readNext(content);
        Format format = Format.of(bytes);
        if (clean ? format.verdictAsItIs().isPresent() : !format.isContainer()) {
            while (bytes.length > 0) bytes = version.readNext(content);
            return new Screening(
                    Report.of(format.verdictAsItIs().orElse(Verdict.UNKNOWN_KIND), format), version, List.of());
        }
        var process = new CleanerProcess(clean, length);
        running.add(process);
        try (process) {
            for (; bytes.length > 0; bytes = version.readNext(content)) process.write(bytes);
            return process.answer(format, version);
        } finally {
            running.remove(process);
        }
    }
}
