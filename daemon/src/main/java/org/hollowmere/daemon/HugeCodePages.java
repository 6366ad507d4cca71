package org.hollowmere.daemon;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.node.Reactor;
import org.hollowmere.node.Worker;

/**
 * Moves the JVM's compiled code into huge pages. A quiet router finds the TLB cold after each sleep, and a turn runs code
 * from hundreds of small pages. {@code UseTransparentHugePages} would also round up every other region, by 4 MB in all.
 * See journal/decisions/a-cheaper-start.md.
 */
final class HugeCodePages {
    private static final Path POLICY = Path.of("/sys/kernel/mm/transparent_hugepage/enabled");
    private static final Path MAPS = Path.of("/proc/self/maps");

    /** Linux before 6.1 refuses it, and so does one without a free huge page. Nothing changes then. */
    private static final int MADV_COLLAPSE = 25;

    /** Most code is compiled early, and little is added later. */
    private static final long FIRST_PAUSE_MILLIS = 15_000;

    private static final long LONGEST_PAUSE_MILLIS = 480_000;

    record Range(long start, long length) {}

    private HugeCodePages() {}

    /** The kernel may have to compact memory first, so it is asked on a thread for which nothing waits. */
    static void start(Reactor reactor, Worker worker) {
        if (Boolean.getBoolean("x.small")) return; // XXX
        collapseAfter(FIRST_PAUSE_MILLIS, reactor, worker);
    }

    private static void collapseAfter(long pause, Reactor reactor, Worker worker) {
        reactor.after(pause, () -> {
            worker.run(() -> collapse(POLICY), _ -> {}); // Small pages work too.
            collapseAfter(Math.min(2 * pause, LONGEST_PAUSE_MILLIS), reactor, worker);
        });
    }

    /** The kernel takes only the huge pages that lie wholly in a range, so no memory is added. */
    static void collapse(Path policy) throws IOException {
        // The kernel would let this call override its administrator.
        if (!Files.exists(policy) || Files.readString(policy).contains("[never]")) return;
        for (Range code : compiledCode(Files.readAllLines(MAPS, ISO_8859_1))) madvise(code, MADV_COLLAPSE);
        if (Integer.getInteger("x.dense") != null) dense(Integer.getInteger("x.dense")); // XXX
    }

    static void dense(int percent) throws IOException { // XXX
        try (var pagemap = new java.io.RandomAccessFile("/proc/self/pagemap", "r")) {
            byte[] page = new byte[4096];
            for (String line : Files.readAllLines(MAPS, ISO_8859_1)) {
                int space = line.indexOf(' '), dash = line.indexOf('-');
                if (!line.startsWith(" rw-p 00000000 00:00", space)) continue;
                long start = Long.parseUnsignedLong(line, 0, dash, 16), end = Long.parseUnsignedLong(line, dash + 1, space, 16);
                for (long at = start + (2 << 20) - 1 & -(2 << 20); at + (2 << 20) <= end; at += 2 << 20) {
                    pagemap.seek(at / 4096 * 8);
                    pagemap.readFully(page);
                    int n = 0;
                    for (int i = 7; i < 4096; i += 8) if (page[i] < 0) n++;
                    if (100 * n >= 512 * percent) madvise(new Range(at, 2 << 20), MADV_COLLAPSE);
                }
            }
        }
    }

    /** Only a compiler's output is both writable and executable. */
    static List<Range> compiledCode(List<String> maps) {
        var ranges = new ArrayList<Range>();
        for (String line : maps) {
            int space = line.indexOf(' ');
            boolean heap = Boolean.getBoolean("x.heap") && line.startsWith(" rw-p 00000000 00:00", space) && (line.indexOf('-') == 9 || System.getProperty("x.all") != null); // XXX
            if (!line.startsWith(" rwxp ", space) && !heap) continue;
            int dash = line.indexOf('-');
            long start = Long.parseUnsignedLong(line, 0, dash, 16);
            ranges.add(new Range(start, Long.parseUnsignedLong(line, dash + 1, space, 16) - start));
        }
        return ranges;
    }

    @SuppressWarnings("restricted")
    private static void madvise(Range range, int advice) {
        Linker linker = Linker.nativeLinker();
        MethodHandle madvise = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        try {
            int _ = (int) madvise.invokeExact(range.start, range.length, advice);
        } catch (Throwable cause) {
            throw new LinkageError("a call into libc failed", cause);
        }
    }
}
