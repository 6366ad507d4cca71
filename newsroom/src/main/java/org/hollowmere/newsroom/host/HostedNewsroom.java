package org.hollowmere.newsroom.host;

import java.nio.file.Path;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.upgrade.Converter;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.host.HostedStore;
import org.hollowmere.text.Problem;

/** Runs a {@link NewsroomHost} on a router, with its store in the router's data directory. */
public final class HostedNewsroom {
    private HostedNewsroom() {}

    /** Before the router's thread starts. */
    public static NewsroomHost open(
            Path keyFile, long quotaBytes, DataDirectory data, RouterLoop loop, Converter converter) throws Problem {
        SeatKey key = HostedStore.readKey(keyFile, NewsroomRecord.PURPOSE, converter::parseHostKey);
        Path folder = data.root().resolve("newsroom");
        return HostedStore.run(
                folder,
                key,
                loop,
                memory -> new NewsroomHost(folder, key, quotaBytes, converter, memory),
                (host, network) -> {
                    // Anyone with the invitation can look a host up, and must not learn when a tip came.
                    network.hideIncomingTransfers();
                    host.start(network);
                });
    }
}
