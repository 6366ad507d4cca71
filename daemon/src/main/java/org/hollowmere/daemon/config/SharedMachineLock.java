package org.hollowmere.daemon.config;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.zip.CRC32;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.text.BadSettings;
import org.slf4j.LoggerFactory;

/**
 * Keeps a relay from starting beside the same user's hidden router. A reboot would restart both, and anyone can see a
 * relay restart. It is the relay that gives way, so that no address is ever kept offline.
 *
 * <p>Each router holds a shared lock on a range of one empty file in memory. The range stands for its role, its network
 * namespace and the IP addresses that it listens on, so a test network on one machine is not refused. Closing a file
 * gives up all of a process's locks on it, so the routers that one application embeds share the lock of the first.
 */
public final class SharedMachineLock {
    private static final int ADDRESS_BITS = 28;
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
            FileChannel file = open();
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

    private static void take(FileChannel file, boolean hidden, InetAddress address) throws IOException, BadSettings {
        boolean hasCompany;
        try (FileLock _ = file.lock(0, 1, false)) { // Or one router's look would pass for a running router.
            try (FileLock look = file.tryLock(start(!hidden, address), size(address), false)) {
                hasCompany = look == null;
            }
            if (hasCompany && !hidden) {
                throw new BadSettings(
                        "A router whose location is a secret runs on this machine. A relay beside it would give that away at the next reboot.",
                        "Run the relay on another machine. Or, if it is no secret where this machine's addresses are, add --public-location.");
            }
            file.lock(start(hidden, address), size(address), true);
        }
        if (hasCompany) {
            LoggerFactory.getLogger("router")
                    .warn("A relay runs on this machine, and a reboot would point from it to this router's addresses."
                            + " It will not start again while this router runs. Move one of them to another machine.");
        }
    }

    private static FileChannel open() throws IOException {
        Object user = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
        Path path = Path.of("/dev/shm/hollowmere-" + user);
        Set<OpenOption> options = Set.of(
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                LinkOption.NOFOLLOW_LINKS);
        FileChannel file = FileChannel.open(path, options, PrivateFiles.OWNER_ONLY);
        if (user.equals(Files.getAttribute(path, "unix:uid", LinkOption.NOFOLLOW_LINKS))) return file;
        file.close();
        throw new IOException(path + " is another user's");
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
