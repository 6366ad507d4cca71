package org.hollowmere.mail;

import java.io.File;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import org.hollowmere.store.platform.Disk;
import org.hollowmere.store.platform.Platform;

/** Has a folder seem to be a disk of so many bytes, to whoever asks how many are free. Writes beyond that do not fail. */
record SmallDisk(Path folder, long bytes) {
    @FunctionalInterface
    interface Story {
        void run() throws Exception;
    }

    long freeBytes() {
        return Math.max(
                0,
                bytes
                        - Arrays.stream(Objects.requireNonNull(folder.toFile().listFiles()))
                                .mapToLong(File::length)
                                .sum());
    }

    /** For the calling thread. */
    void run(Story story) throws Exception {
        Platform real = Platform.current();
        Disk disk = replacing(
                Disk.class,
                real.disk(),
                "freeSpace",
                arguments -> ((Path) arguments[0]).startsWith(folder) ? freeBytes() : Long.MAX_VALUE / 4);
        ScopedValue.where(Platform.SIMULATED, replacing(Platform.class, real, "disk", _ -> disk))
                .call(() -> {
                    story.run();
                    return true;
                });
    }

    private static <T> T replacing(Class<T> type, T real, String name, Function<Object[], Object> replacement) {
        return type.cast(Proxy.newProxyInstance(
                SmallDisk.class.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    try {
                        return method.getName().equals(name)
                                ? replacement.apply(arguments)
                                : method.invoke(real, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getTargetException();
                    }
                }));
    }
}
