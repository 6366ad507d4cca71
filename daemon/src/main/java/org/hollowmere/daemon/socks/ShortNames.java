package org.hollowmere.daemon.socks;

import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.hollowmere.daemon.config.NameFile;
import org.hollowmere.text.Problem;
import org.slf4j.LoggerFactory;

/** The user's names for addresses, as the router's thread asks for them. */
public interface ShortNames {
    /** Calls back once, on the router's thread. */
    void find(String name, Consumer<Optional<String>> address);

    /** Reads the file on another thread, since a disk can be slow. */
    static ShortNames in(NameFile file, Executor routerThread) {
        return (name, address) -> Thread.startVirtualThread(() -> {
            Optional<String> found = read(file, name);
            routerThread.execute(() -> address.accept(found));
        });
    }

    private static Optional<String> read(NameFile file, String name) {
        try {
            return file.find(name);
        } catch (Problem e) {
            LoggerFactory.getLogger("socks").warn("{} {}", e.what(), e.hint());
            return Optional.empty();
        }
    }
}
