package org.hollowmere.mail;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.hollowmere.mail.file.OneCopyStorage;
import org.hollowmere.mail.file.ScratchSpace;
import org.hollowmere.mail.file.SnapshotWitness.Memories;
import org.hollowmere.store.platform.Disk;
import org.hollowmere.store.platform.Platform;

/** Stands in for a disk with little room for a journal, under a mail file that is opened through it. */
final class FullDisk {
    /** How many records a transaction may erase, besides the stamp that each one replaces. */
    volatile int erasures = Integer.MAX_VALUE;

    /** It fails once this many more commits have been made. */
    volatile int commitsLeft = Integer.MAX_VALUE;

    /** While this says so, no commit has room. */
    volatile BooleanSupplier isFilled = () -> false;

    volatile Runnable afterCommit = () -> {};
    final AtomicInteger commits = new AtomicInteger();

    private int deleted;

    OneCopyStorage open(Path file, long quota) throws Exception {
        return open(file, quota, ScratchSpace.temporary());
    }

    OneCopyStorage open(Path file, long quota, ScratchSpace index) throws Exception {
        Platform real = Platform.current();
        Disk disk = around(
                Disk.class,
                real.disk(),
                (_, _) -> {},
                (_, result) -> result instanceof Connection it ? limit(it) : result);
        Platform faulty =
                around(Platform.class, real, (_, _) -> {}, (_, result) -> result instanceof Disk ? disk : result);
        return ScopedValue.where(Platform.SIMULATED, faulty)
                .call(() -> OneCopyStorage.open(file, quota, false, index, Memories.NONE));
    }

    private Connection limit(Connection connection) {
        return around(
                Connection.class,
                connection,
                (method, arguments) -> {
                    if (!method.equals("prepareStatement")) return;
                    String sql = (String) arguments[0];
                    if (sql.startsWith("BEGIN")) deleted = -1;
                    boolean isFull = (sql.startsWith("DELETE") && ++deleted > erasures)
                            || (sql.equals("COMMIT") && (commitsLeft == 0 || isFilled.getAsBoolean()));
                    if (isFull) throw new SQLException("the disk is full", null, 13);
                },
                (arguments, result) -> arguments != null && "COMMIT".equals(arguments[0])
                        ? noting((PreparedStatement) result)
                        : result);
    }

    private Object noting(PreparedStatement commit) {
        return around(PreparedStatement.class, commit, (_, _) -> {}, (_, result) -> {
            if (!(result instanceof Boolean)) return result;
            int left = commitsLeft; // Only the thread that commits counts it down.
            commitsLeft = left - 1;
            commits.incrementAndGet();
            afterCommit.run();
            return result;
        });
    }

    private interface Before {
        void run(String method, Object[] arguments) throws SQLException;
    }

    private interface After {
        Object map(Object[] arguments, Object result);
    }

    private static <T> T around(Class<T> type, T target, Before before, After after) {
        return type.cast(Proxy.newProxyInstance(
                FullDisk.class.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    before.run(method.getName(), arguments);
                    try {
                        return after.map(arguments, method.invoke(target, arguments));
                    } catch (InvocationTargetException e) {
                        throw e.getTargetException();
                    }
                }));
    }
}
