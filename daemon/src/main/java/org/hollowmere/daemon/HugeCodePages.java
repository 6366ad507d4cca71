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
        collapseAfter(FIRST_PAUSE_MILLIS, reactor, worker);
    }

    private static void collapseAfter(long pause, Reactor reactor, Worker worker) {
        reactor.after(pause, () -> {
            worker.run(HugeCodePages::collapse, _ -> {}); // Small pages work too.
            collapseAfter(Math.min(2 * pause, LONGEST_PAUSE_MILLIS), reactor, worker);
        });
    }

    private static void collapse() throws IOException {
        // The kernel would let this advice override its administrator.
        if (!areAllowedBy(POLICY)) return;
        for (Range code : compiledCode(Files.readAllLines(MAPS, ISO_8859_1))) madvise(code, MADV_COLLAPSE);
    }

    static boolean areAllowedBy(Path policy) throws IOException {
        return Files.exists(policy) && !Files.readString(policy).contains("[never]");
    }

    /** Only a compiler's output is both writable and executable. */
    static List<Range> compiledCode(List<String> maps) {
        var ranges = new ArrayList<Range>();
        for (String line : maps) {
            int space = line.indexOf(' ');
            if (!line.startsWith(" rwxp ", space)) continue;
            int dash = line.indexOf('-');
            long start = Long.parseUnsignedLong(line, 0, dash, 16);
            ranges.add(new Range(start, Long.parseUnsignedLong(line, dash + 1, space, 16) - start));
        }
        return ranges;
    }

    /** True if the kernel took the advice. It collapses only the huge pages that lie wholly in the range. */
    @SuppressWarnings("restricted")
    static boolean madvise(Range range, int advice) {
        Linker linker = Linker.nativeLinker();
        MethodHandle madvise = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        try {
            return (int) madvise.invokeExact(range.start, range.length, advice) == 0;
        } catch (Throwable cause) {
            throw new LinkageError("a call into libc failed", cause);
        }
    }
}
