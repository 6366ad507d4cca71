package org.hollowmere.daemon.config;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.node.store.PrivateFiles;

/**
 * Gives a relay or a server on a fast line a larger heap, and the optimising compiler from its start. They would only cost any other router
 * memory. A JVM cannot raise its heap's limit while it runs, and the launcher cannot read the settings, so the process replaces
 * itself before it opens anything.
 */
public final class FastRelay {
    /** About a third of what one core forwards without them. */
    public static final int MIN_KBIT = 300_000;

    private static final Duration MEASUREMENT_LIFETIME = Duration.ofDays(30);
    private static final String USUAL_OPTIONS = "router.options";
    private static final String FAST_OPTIONS = "fast-relay.options";

    private FastRelay() {}

    /** Returns only if this JVM is the right one, or cannot be replaced, as on any system but Linux. */
    public static void replaceJvmIfNeeded(Settings settings) {
        if (!isOne(settings)) return;
        try {
            String line = Files.readString(Path.of("/proc/self/cmdline"), ISO_8859_1);
            var command =
                    new ArrayList<>(List.of(line.substring(0, line.length() - 1).split("\0", -1)));
            String usual = command.get(1);
            if (!usual.endsWith(USUAL_OPTIONS) || command.get(2).endsWith(FAST_OPTIONS)) return;
            command.add(2, usual.substring(0, usual.length() - USUAL_OPTIONS.length()) + FAST_OPTIONS);
            exec(command);
        } catch (IOException _) {
            // The usual options work too.
        }
    }

    /** Records for the next start that the line has carried {@link #MIN_KBIT}. */
    public static void recordFastLine(DataDirectory directory) throws IOException {
        PrivateFiles.replace(mark(directory), new byte[0]);
    }

    /** Every router of a testnet relays, and many share a machine, so there it must have been asked to. Only relays measure their line. */
    public static boolean isOne(Settings settings) {
        var directory = new DataDirectory(settings.data());
        if (settings.client() || (settings.testnet() && !settings.relay())) return false;
        if (settings.upKbit() != RouterConfig.NO_LIMIT) return settings.upKbit() >= MIN_KBIT;
        return mark(directory).toFile().lastModified()
                > Math.max(0, System.currentTimeMillis() - MEASUREMENT_LIFETIME.toMillis());
    }

    private static Path mark(DataDirectory directory) {
        return directory.root().resolve("fast-line");
    }

    @SuppressWarnings("restricted")
    private static void exec(List<String> command) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment arguments = arena.allocate(ADDRESS, command.size() + 1L);
            for (int i = 0; i < command.size(); i++)
                arguments.setAtIndex(ADDRESS, i, arena.allocateFrom(command.get(i), ISO_8859_1));
            Linker linker = Linker.nativeLinker();
            int _ = (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("execv"),
                            FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS))
                    .invokeExact(arguments.getAtIndex(ADDRESS, 0), arguments);
        } catch (Throwable cause) {
            throw new LinkageError("a call into libc failed", cause);
        }
    }
}
