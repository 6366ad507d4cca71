package org.hollowmere.newsroom.host;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.HostKey;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.store.rpc.StreamNetwork;
import org.hollowmere.store.rpc.StreamServer;
import org.hollowmere.store.sql.Database;
import org.hollowmere.store.wire.Encoding;
import org.slf4j.LoggerFactory;

/** Runs a {@link NewsroomHost} on a router, with its store in the router's data directory. */
public final class HostedNewsroom {
    private HostedNewsroom() {}

    /** Before the router's thread starts. */
    public static NewsroomHost open(Path keyFile, long quotaBytes, DataDirectory data, RouterLoop loop) throws Problem {
        HostKey key = readKey(keyFile);
        Path folder = data.root().resolve("newsroom");
        try {
            var host = new NewsroomHost(key, new HostStore(folder, key.roster().newsroom()), quotaBytes);
            var network = new StreamNetwork(loop, key.seed(), new StreamServer(loop, host));
            var _ = network.ready().thenRun(() -> {
                LoggerFactory.getLogger("host").info("The newsroom host is online");
                host.start(network);
            });
            return host;
        } catch (Database.OtherVersion e) {
            throw Problem.cannot(
                    "use the newsroom's mail in " + folder,
                    e,
                    "It is not damaged, and has been left as it is. Run that version until every desk has fetched it.");
        } catch (HostStore.NotOurs e) {
            throw Problem.cannot(
                    "use the newsroom's mail in " + folder,
                    e,
                    "It has been left as it is. Check that " + keyFile + " is the right key. If it is, the folder is"
                            + " damaged or another newsroom's: move it away, and the host copies from the others.");
        } catch (IOException e) {
            throw Problem.cannot(
                    "use the newsroom's mail in " + folder,
                    e,
                    "It has been left as it is. If it is damaged, move it away: the host then copies from the others.");
        } catch (Refused _) {
            throw new Problem(
                    "The router's limits leave no room for the newsroom host.",
                    "Raise --max-addresses or --max-tunnels.");
        }
    }

    private static HostKey readKey(Path file) throws Problem {
        String hint = "Copy it again from the administrator's folder, and let only the router's user read it.";
        try {
            return HostKey.parse(Files.readString(file, ISO_8859_1));
        } catch (IOException e) {
            throw Problem.cannot("read the host key " + file, e, hint);
        } catch (Malformed e) {
            throw new Problem(file + " is not a host key: " + e.getMessage() + ".", Encoding.advice(e, hint));
        }
    }
}
