package org.hollowmere.newsroom.host;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.Changes;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.newsroom.rpc.HostClient;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Task;
import org.hollowmere.store.rpc.RpcTransport;

/**
 * Gives the roster to hosts that it has removed. They may know none of the hosts that remain, and would go on confirming
 * tips that no desk will fetch. They are told again and again, since they may be restored from backups.
 */
final class RemovalNotices implements AutoCloseable {
    /** By then a removed host's own roster is out of date, unless it was made to last unusually long. */
    private static final Duration TRIED_FOR = Duration.ofDays(90);

    private final Supplier<Roster> roster;

    /** At most one for each change that a roster has listed during this run. */
    private final Map<Address, Task> notices = new HashMap<>();

    RemovalNotices(Supplier<Roster> roster) {
        this.roster = roster;
    }

    synchronized void follow(RpcTransport network) {
        roster.get()
                .terms()
                .changes()
                .of(Changes.Kind.HOST_REMOVED)
                .forEach(removal -> notices.computeIfAbsent(
                        (Address) removal.subject(),
                        host -> Platform.current().start(() -> tell(host, removal.at(), network))));
    }

    @Override
    public synchronized void close() {
        notices.values().forEach(Task::interrupt);
    }

    private void tell(Address removed, long removedAt, RpcTransport network) {
        try {
            for (; ; Platform.current().sleep(network.timeouts().response())) {
                try (var host = new HostClient(network, roster.get().newsroom(), removed)) {
                    if (network.now() - removedAt > TRIED_FOR.toMillis()) return;
                    host.ask(new Request.PutDirectory(new KeyDirectory(roster.get(), List.of())), Response.Done.class);
                } catch (IOException _) {
                    // Most removed hosts have been switched off.
                }
            }
        } catch (InterruptedException _) {
            // The host is stopping.
        }
    }
}
