package org.hollowmere.daemon;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.hollowmere.mail.hosts.MailPolicy;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.node.Worker;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.host.HostedStore;
import org.hollowmere.store.host.StoreHost;
import org.hollowmere.text.Problem;
import org.slf4j.LoggerFactory;

/** A router's seat in a group of mail hosts. It tells the operator what is wrong, in the log and in {@code status}. */
final class MailHost implements AutoCloseable {
    private static final long LOOK_MILLIS = 2_000;

    private final RouterLoop loop;
    private final Worker worker;
    private final StoreHost host;
    private List<String> warnings = List.of();
    private String state = "starting";

    MailHost(Path keyFile, long quotaBytes, DataDirectory directory, RouterLoop loop) throws Problem {
        this.loop = loop;
        worker = new Worker("mail-host", loop);
        SeatKey key = HostedStore.readKey(keyFile, MailPolicy.PURPOSE);
        var policy = new MailPolicy(key.view().group(), quotaBytes);
        host = HostedStore.open(directory.mailHostFolder(), key, policy, quotaBytes, loop, policy::onOnline);
        loop.after(LOOK_MILLIS, this::look);
    }

    String state() {
        return state;
    }

    List<String> warnings() {
        return warnings;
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
                    state = status.state().name().toLowerCase(Locale.ROOT);
                    List<String> now = status.warnings().stream()
                            .map(warning -> "The mail host: " + warning.text())
                            .toList();
                    now.stream().filter(it -> !warnings.contains(it)).forEach(LoggerFactory.getLogger("store")::warn);
                    warnings = now;
                    loop.after(LOOK_MILLIS, this::look);
                },
                _ -> loop.after(LOOK_MILLIS, this::look));
    }
}
