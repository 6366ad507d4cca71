package org.hollowmere.daemon;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.hollowmere.daemon.health.HostHealth;
import org.hollowmere.mail.server.MailPolicy;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.node.Worker;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.host.HostedStore;
import org.hollowmere.store.host.StoreHost;
import org.hollowmere.text.Problem;
import org.slf4j.LoggerFactory;

/** A router's seat in a group of mail hosts. It tells the operator what is wrong, in the log and by its {@link #health}. */
final class MailHost implements AutoCloseable {
    private static final long LOOK_MILLIS = 2_000;

    private final RouterLoop loop;
    private final Worker worker;
    private final StoreHost host;
    private HostHealth health = HostHealth.starting(HostHealth.Kind.MAIL, List.of());

    MailHost(Path keyFile, long quotaBytes, DataDirectory directory, RouterLoop loop) throws Problem {
        this.loop = loop;
        worker = new Worker("mail-host", loop);
        SeatKey key = HostedStore.readKey(keyFile, MailPolicy.PURPOSE);
        var policy = new MailPolicy(key.view().group(), quotaBytes);
        host = HostedStore.open(directory.mailHostFolder(), key, policy, quotaBytes, loop, policy::onOnline);
        loop.after(LOOK_MILLIS, this::look);
    }

    HostHealth health() {
        return health;
    }

    @Override
    public void close() throws IOException {
        host.close();
    }

    /** The host's status waits for its disk. */
    private void look() {
        worker.run(
                host::status,
                status -> {
                    List<String> now = status.warnings().stream()
                            .map(warning -> "The mail host: " + warning.text())
                            .toList();
                    now.stream()
                            .filter(it -> !health.warnings().contains(it))
                            .forEach(LoggerFactory.getLogger("store")::warn);
                    health = new HostHealth(
                            HostHealth.Kind.MAIL, status.state(), status.isInTrouble(), status.percentFull(), now);
                    loop.after(LOOK_MILLIS, this::look);
                },
                _ -> loop.after(LOOK_MILLIS, this::look));
    }
}
