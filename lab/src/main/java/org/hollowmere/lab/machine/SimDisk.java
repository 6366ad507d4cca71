package org.hollowmere.lab.machine;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.hollowmere.store.platform.Disk;
import org.sqlite.JDBC;

/**
 * A real folder, with a model of what has been synced and of how much space is free. SQLite is the real one, and is
 * trusted: a commit survives a power cut, and an open transaction does not. Other files are taken to grow by appending.
 */
public final class SimDisk {
    public static final long PLENTY = 1L << 40;

    private static final Pattern WRITES = Pattern.compile("INSERT|REPLACE|UPDATE|DELETE|COMMIT");
    private static final Pattern SQLITE_FILE = Pattern.compile(".*\\.db(-\\w+)?");

    /** Every file's bytes, by its path. */
    public record Image(Map<Path, byte[]> files) {
        public static final Image EMPTY = new Image(Map.of());
    }

    private final Path folder;
    private final RandomGenerator random;
    private final Map<Path, Long> syncedLengths = new HashMap<>();
    private final Set<Path> syncedNames = new HashSet<>();
    private long freeSpace = PLENTY;
    private long capacity = Long.MAX_VALUE;
    private boolean isExclusive;
    private int writesUntilCrash = -1;

    SimDisk(Path folder, RandomGenerator random) {
        this.folder = folder;
        this.random = random;
    }

    public Path folder() {
        return folder;
    }

    /** With none at all, every write fails. */
    public void setFreeSpace(long bytes) {
        freeSpace = bytes;
    }

    /** Its own files take from these bytes, for whoever asks how many are free. */
    public void setCapacity(long bytes) {
        capacity = bytes;
    }

    public long usedBytes() {
        return bytesIn(folder.toFile());
    }

    /** For a program with one connection to each database. SQLite then need not look at the file before each query. */
    public void setExclusive() {
        isExclusive = true;
    }

    /** Kills the program at its first use of the disk after so many more writes. A negative number cancels that. */
    public void crashAfter(int writes) {
        writesUntilCrash = writes;
    }

    /** With no program running. Of what was not synced, any part may be lost. */
    public void losePower() throws IOException {
        for (Path file : files()) {
            if (SQLITE_FILE.matcher(file.toString()).matches()) continue;
            if (!syncedNames.contains(file) && random.nextBoolean()) {
                Files.delete(file);
                syncedLengths.remove(file);
                continue;
            }
            long length = Files.size(file);
            long synced = Math.min(length, syncedLengths.getOrDefault(file, 0L));
            try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                channel.truncate(random.nextLong(synced, length + 1));
            }
            markSynced(file);
        }
    }

    /** As a snapshot of the file system would have it. */
    public Image image() throws IOException {
        var files = new TreeMap<Path, byte[]>();
        for (Path file : files()) files.put(file, Files.readAllBytes(file));
        return new Image(files);
    }

    /** With no program running. */
    public void restore(Image image) throws IOException {
        if (Files.exists(folder)) {
            try (var all = Files.walk(folder)) {
                for (Path path : all.sorted(Comparator.reverseOrder()).toList()) Files.delete(path);
            }
        }
        syncedLengths.clear();
        syncedNames.clear();
        for (Map.Entry<Path, byte[]> file : image.files.entrySet()) {
            Files.createDirectories(requireNonNull(file.getKey().getParent()));
            markSynced(Files.write(file.getKey(), file.getValue()));
        }
    }

    Disk usedBy(SimProcess process) {
        return new Access(process);
    }

    private List<Path> files() throws IOException {
        if (Files.notExists(folder)) return List.of();
        try (var all = Files.walk(folder)) {
            return all.filter(Files::isRegularFile).sorted().toList();
        }
    }

    private void markSynced(Path file) throws IOException {
        syncedLengths.put(file, Files.size(file));
        syncedNames.add(file);
    }

    private final class Access implements Disk {
        private final SimProcess process;

        Access(SimProcess process) {
            this.process = process;
        }

        @Override
        public void force(FileChannel channel, Path file) throws IOException {
            boolean grows = channel.size() > syncedLengths.getOrDefault(file, 0L);
            if (!admits(true) && grows) throw new IOException("No space left on device");
            syncedLengths.put(file, channel.size());
        }

        @Override
        public void settle(Path file) throws IOException {
            var _ = admits(false);
            markSynced(file);
        }

        @Override
        public void publish(Path draft, Path file) throws IOException {
            if (!admits(true)) throw new IOException("No space left on device");
            markSynced(Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE));
        }

        @Override
        public long freeSpace(Path any) {
            return capacity == Long.MAX_VALUE
                    ? freeSpace
                    : Math.clamp(capacity - bytesIn(folder.toFile()), 0, freeSpace);
        }

        @Override
        public Connection openSqlite(Path file) throws SQLException {
            var pragmas = new Properties();
            if (isExclusive) pragmas.setProperty("locking_mode", "EXCLUSIVE");
            Connection real = JDBC.createConnection("jdbc:sqlite:" + file, pragmas);
            process.onDeath(() -> close(real));
            InvocationHandler handler = (_, method, arguments) -> {
                if (method.getName().equals("prepareStatement")
                        && !admits(WRITES.matcher((String) arguments[0]).lookingAt())) {
                    throw new SQLException("database or disk is full");
                }
                try {
                    return method.invoke(real, arguments);
                } catch (InvocationTargetException e) {
                    throw requireNonNull(e.getCause());
                }
            };
            return (Connection)
                    Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Connection.class}, handler);
        }

        /** Every operation is a point at which the program can crash. */
        private boolean admits(boolean writes) {
            if (writesUntilCrash == 0 && process.isAlive()) {
                writesUntilCrash = -1;
                process.kill();
            }
            process.checkAlive();
            if (writes && writesUntilCrash > 0) writesUntilCrash--;
            return !writes || freeSpace > 0;
        }

        private static void close(Connection connection) {
            try {
                connection.close();
            } catch (SQLException e) {
                throw new UncheckedIOException(new IOException(e));
            }
        }
    }

    private static long bytesIn(File file) {
        File[] inside = file.listFiles();
        return inside == null
                ? file.length()
                : Arrays.stream(inside).mapToLong(SimDisk::bytesIn).sum();
    }
}
