package org.hollowmere.daemon;

import java.io.IOException;
import java.nio.file.Path;
import org.hollowmere.daemon.health.HostHealth;
import org.hollowmere.mail.server.MailPolicy;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.node.Worker;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.host.HostedStore;
import org.hollowmere.store.host.StoreHost;
import org.hollowmere.text.Problem;

/** A router's seat in a group of mail hosts. It tells the operator what is wrong, in the log and by its {@link #health}. */
final class MailHost implements AutoCloseable {
    private final StoreHost host;
    private final MailHostWatch watch;

    MailHost(Path keyFile, long quotaBytes, DataDirectory directory, RouterLoop loop) throws Problem {

        SeatKey key = HostedStore.readKey(keyFile, MailPolicy.PURPOSE);
        var policy = new MailPolicy(key.view().group(), quotaBytes);
        host = HostedStore.open(directory.mailHostFolder(), key, policy, quotaBytes, loop, policy::onOnline);
        watch = new MailHostWatch(loop, new Worker("mail-host", loop), host::status);
    }

    HostHealth health() {
        return watch.health();
    }

    @Override
    public void close() throws IOException {
        host.close();
    }
}
