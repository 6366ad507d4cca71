package org.hollowmere.newsroom;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.testing.Disks;

/** Finds what a desk's folder would hold if its program were killed. */
final class Kills {
    private Kills() {}

    /** Returns a copy, beside the folder, of each state that it passes through. */
    static List<Path> atEveryStep(Path folder, Callable<?> work) throws Exception {
        var killed = new ArrayList<Path>();
        var lastState = new AtomicReference<>("");
        Thread desk = Thread.currentThread();
        Platform real = Platform.current();
        // The vault uses the platform before each of its statements.
        InvocationHandler watcher = (_, method, arguments) -> {
            if (Thread.currentThread().equals(desk) && !stateOf(folder).equals(lastState.get())) {
                lastState.set(stateOf(folder));
                killed.add(folder.resolveSibling("killed-" + killed.size()));
                Disks.copy(folder, killed.getLast());
            }
            try {
                return method.invoke(real, arguments);
            } catch (InvocationTargetException e) {
                throw e.getTargetException();
            }
        };
        var watched = (Platform)
                Proxy.newProxyInstance(Platform.class.getClassLoader(), new Class<?>[] {Platform.class}, watcher);
        ScopedValue.where(Platform.SIMULATED, watched).call(work::call);
        return killed;
    }

    private static String stateOf(Path folder) throws IOException {
        var state = new StringBuilder();
        try (var files = Files.walk(folder)) {
            for (Path file : files.filter(Files::isRegularFile).sorted().toList())
                state.append(file).append(Arrays.hashCode(Files.readAllBytes(file)));
        }
        return state.toString();
    }
}
