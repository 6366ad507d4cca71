package org.hollowmere.store;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.hollowmere.store.platform.Disk;
import org.hollowmere.store.platform.Platform;

/** Runs an action on a {@link Disk} of which one method fails. */
public final class FaultyDisk {
    private FaultyDisk() {}

    public static <T> T failing(String name, ScopedValue.CallableOp<T, Exception> action) throws Exception {
        return failing(name, Integer.MAX_VALUE, new IOException("Input/output error"), action);
    }

    public static <T> T failing(String name, int times, Exception failure, ScopedValue.CallableOp<T, Exception> action)
            throws Exception {
        var calls = new AtomicInteger();
        return failingIf(name, _ -> calls.getAndIncrement() < times, failure, action);
    }

    /** Only where the method's first argument is a file in that folder. */
    public static <T> T failingFor(
            String name, Path folder, Exception failure, ScopedValue.CallableOp<T, Exception> action) throws Exception {
        return failingIf(
                name, arguments -> arguments[0] instanceof Path file && file.startsWith(folder), failure, action);
    }

    public static <T> T failingIf(
            String name, Predicate<Object[]> fails, Exception failure, ScopedValue.CallableOp<T, Exception> action)
            throws Exception {
        return withDisk(
                real -> (_, method, arguments) -> {
                    if (method.getName().equals(name) && fails.test(arguments)) throw failure;
                    return invoke(method, real, arguments);
                },
                action);
    }

    /** The disk only says that it has so much. */
    public static <T> T withFreeSpace(LongSupplier bytes, ScopedValue.CallableOp<T, Exception> action)
            throws Exception {
        return withDisk(
                real -> (_, method, arguments) ->
                        method.getName().equals("freeSpace") ? bytes.getAsLong() : invoke(method, real, arguments),
                action);
    }

    /** Calls the observer before and after each use of the disk, such as to copy what a kill would leave there. */
    public static <T> T watching(Callable<?> observer, ScopedValue.CallableOp<T, Exception> action) throws Exception {
        return withDisk(
                real -> (_, method, arguments) -> {
                    var _ = observer.call();
                    Object result = invoke(method, real, arguments);
                    var _ = observer.call();
                    return result;
                },
                action);
    }

    private static <T> T withDisk(
            Function<Disk, InvocationHandler> handler, ScopedValue.CallableOp<T, Exception> action) throws Exception {
        Platform real = Platform.current();
        Disk disk = proxy(Disk.class, handler.apply(real.disk()));
        Platform faulty = proxy(
                Platform.class,
                (_, method, arguments) -> method.getName().equals("disk") ? disk : invoke(method, real, arguments));
        return ScopedValue.where(Platform.SIMULATED, faulty).call(action);
    }

    private static Object invoke(Method method, Object target, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw e.getTargetException();
        }
    }

    private static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
