package org.hollowmere.store.host;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.node.store.SmallFiles;
import org.hollowmere.store.disk.Importer;
import org.hollowmere.store.disk.Policy;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.platform.BootMemory;
import org.hollowmere.store.platform.TmpfsMemory;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.store.rpc.StreamNetwork;
import org.hollowmere.store.sql.Database;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;
import org.hollowmere.text.BadSettings;
import org.hollowmere.text.Problem;
import org.slf4j.LoggerFactory;

/** Runs a {@link StoreHost} on a router. */
public final class HostedStore {
    private static final int MAX_KEY_FILE = 1 << 20;

    private HostedStore() {}

    @FunctionalInterface
    public interface KeyParser {
        SeatKey parse(String text) throws Malformed;
    }

    @FunctionalInterface
    public interface Opener<H> {
        H open(BootMemory memory) throws IOException;
    }

    /** The key must have that {@link SeatKey#purpose}. */
    public static SeatKey readKey(Path file, String purpose) throws Problem {
        return readKey(file, purpose, SeatKey::parse);
    }

    public static SeatKey readKey(Path file, String purpose, KeyParser parser) throws Problem {
        String hint = "Copy it again from the group's folder, and let only the router's user read it.";
        try {
            SeatKey key = parser.parse(new String(SmallFiles.read(file, MAX_KEY_FILE), ISO_8859_1));
            if (key.purpose().equals(purpose)) return key;
            throw new BadSettings(
                    file + " is the key of a " + key.purpose() + " host, not of a " + purpose + " host.",
                    "Give it to the option for that kind of host.");
        } catch (IOException e) {
            throw Problem.cannot("read the host key " + file, e, hint);
        } catch (Malformed e) {
            throw new BadSettings(file + " is not a host key: " + e.getMessage() + ".", Encoding.advice(e, hint));
        }
    }

    /**
     * Before the router's thread starts. It is quick at any size.
     *
     * @param onOnline is given the host's transport on the router's thread, once the host can be called
     */
    public static StoreHost open(
            Path folder, SeatKey key, Policy policy, long quotaBytes, RouterLoop loop, Consumer<RpcTransport> onOnline)
            throws Problem {
        return run(
                folder,
                key,
                loop,
                memory -> new StoreHost(folder, key, policy, quotaBytes, Importer.Migration.NONE, memory),
                (host, network) -> {
                    host.start(network);
                    onOnline.accept(network);
                });
    }

    /** The same, for a service that wraps a {@link StoreHost}. */
    public static <H extends RpcTransport.Service> H run(
            Path folder, SeatKey key, RouterLoop loop, Opener<H> opener, BiConsumer<H, StreamNetwork> start)
            throws Problem {
        try {
            H host = opener.open(TmpfsMemory.open(memoryName(key)));
            var network = new StreamNetwork(loop, key.seed(), new StreamServer(loop, host));
            var _ = network.ready().thenRun(() -> {
                LoggerFactory.getLogger("store").info("The {} host is online", key.purpose());
                start.accept(host, network);
            });
            return host;
        } catch (Database.OtherVersion e) {
            throw Problem.cannot(
                    "use the mail in " + folder, e, "It is not damaged, and has been left as it is. Run that version.");
        } catch (IOException e) {
            throw Problem.cannot(
                    "use the mail in " + folder,
                    e,
                    "It has been left as it is. Check that the host key is the right one. If it is, move the folder away: the host then copies from the others.");
        } catch (Refused _) {
            throw new BadSettings(
                    "The router's limits leave no room for the " + key.purpose() + " host.",
                    "Raise --max-addresses or --max-tunnels.");
        }
    }

    /** Other users can list it, and must not learn the host's address. */
    private static String memoryName(SeatKey key) {
        return "hollowmere-" + HexFormat.of().formatHex(Suite.derive(key.seed().reveal(), "store checkpoint"), 0, 16);
    }
}
