package org.hollowmere.daemon.config;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import org.hollowmere.text.BadSettings;
import org.slf4j.LoggerFactory;

/**
 * Keeps a relay from starting beside the same user's hidden router. A reboot would restart both, and anyone can see a
 * relay restart. It is the relay that gives way, so that no address is ever kept offline.
 *
 * <p>Each router holds a shared lock on a range of bytes, and looks for others' in the kernel's list of locks. The range stands
 * for its role, its network namespace and the IP addresses that it listens on, so a test network on one machine is not refused.
 * The file is one of the process's own, which nobody can delete and which leaves no trace. Closing a file gives up all of a
 * process's locks on it, so the routers that one application embeds share the lock of the first.
 */
public final class SharedMachineLock {
    private static final int ADDRESS_BITS = 28;
    private static final Path SELF = Path.of("/proc/self");

    /** A line of /proc/locks, with the process and the first and last byte. */
    private static final Pattern SHARED_LOCK =
            Pattern.compile("\\d+: POSIX +ADVISORY +READ +(\\d+) \\S+ (\\d+) (\\d+)");

    private static final Closeable NOTHING = () -> {};

    private static Closeable held = NOTHING;
    private static int holders;

    private SharedMachineLock() {}

    /** The router counts as running until the result is closed. */
    public static synchronized Closeable enter(Role role, Settings settings) throws BadSettings {
        // Its operator has said that nothing here is secret.
        if (!role.hidden() && role.mayHaveDestinations()) return NOTHING;
        if (holders == 0) held = lock(role, settings);
        holders++;
        return SharedMachineLock::leave;
    }

    private static synchronized void leave() throws IOException {
        if (--holders == 0) held.close();
    }

    private static Closeable lock(Role role, Settings settings) throws BadSettings {
        try {
            FileChannel file = FileChannel.open(SELF.resolve("oom_score"));
            try {
                take(file, role.hidden(), settings.listen().getAddress());
                return file;
            } catch (IOException | BadSettings e) {
                file.close();
                throw e;
            }
        } catch (IOException e) {
            LoggerFactory.getLogger("router")
                    .warn("Cannot tell whether a relay and a hidden router share this machine: {}", e.getMessage());
            return NOTHING;
        }
    }

    /** It locks before it looks, so that of two that start at once, one at least sees the other. */
    private static void take(FileChannel file, boolean hidden, InetAddress address) throws IOException, BadSettings {
        file.lock(start(hidden, address), size(address), true);
        boolean hasCompany = isHeldBySameUser(start(!hidden, address), size(address));
        if (hasCompany && !hidden) {
            throw new BadSettings(
                    "A router whose location is a secret runs on this machine. A relay beside it would give that away at the next reboot.",
                    "Run the relay on another machine. Or, if it is no secret where this machine's addresses are, add --public-location.");
        }
        if (hasCompany) {
            LoggerFactory.getLogger("router")
                    .warn("A relay runs on this machine, and a reboot would point from it to this router's addresses."
                            + " It will not start again while this router runs. Move one of them to another machine.");
        }
    }

    private static boolean isHeldBySameUser(long start, long size) throws IOException {
        Object user = Files.getAttribute(SELF, "unix:uid");
        for (String line : Files.readAllLines(Path.of("/proc/locks"))) {
            Matcher lock = SHARED_LOCK.matcher(line);
            if (!lock.matches()) continue;
            long first = Long.parseLong(lock.group(2));
            boolean overlaps = first >> ADDRESS_BITS == start >> ADDRESS_BITS
                    && first < start + size
                    && Long.parseLong(lock.group(3)) >= start;
            try {
                if (overlaps && user.equals(Files.getAttribute(Path.of("/proc", lock.group(1)), "unix:uid")))
                    return true;
            } catch (NoSuchFileException | AccessDeniedException _) {
                // It has ended, or is another user's.
            }
        }
        return false;
    }

    private static long start(boolean hidden, InetAddress address) throws IOException {
        long namespace = (long) Files.getAttribute(Path.of("/proc/self/ns/net"), "unix:ino") & 0xffffffffL;
        long block = (namespace << 2 | (hidden ? 1 : 2)) << ADDRESS_BITS;
        return address.isAnyLocalAddress() ? block : block + placeOf(address);
    }

    private static long size(InetAddress address) {
        return address.isAnyLocalAddress() ? 1L << ADDRESS_BITS : 1;
    }

    private static long placeOf(InetAddress address) {
        var checksum = new CRC32();
        checksum.update(address.getAddress());
        return checksum.getValue() % (1L << ADDRESS_BITS);
    }
}
