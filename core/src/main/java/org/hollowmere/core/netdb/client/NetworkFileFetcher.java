package org.hollowmere.core.netdb.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.record.NetDbReply;
import org.hollowmere.core.netdb.record.NetDbReply.FilePiece;
import org.hollowmere.core.netdb.record.NetDbRequest;
import org.hollowmere.core.netdb.record.ReturnAddress;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.networkfile.HeldFile;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.tunnel.client.TraceTag;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the network file for an unlisted router, through the tunnels of one of its destinations, so that nobody can withhold
 * it from a chosen machine. It fetches all of it every time: to stop at one that it has would show which that is.
 */
public final class NetworkFileFetcher {
    private static final long REFRESH_MILLIS = 3 * 3_600_000;
    private static final long AWAIT_TUNNELS_MILLIS = 250;
    private static final long FIRST_RETRY_MILLIS = 500;
    private static final long SILENCE_MILLIS = 8_000;
    private static final int WINDOW = 8;
    private static final int CANDIDATES = 8;

    private final Environment env;
    private final FloodfillTable table;
    private final HeldFile held;
    private final Supplier<List<TunnelRpcClient>> destinations;

    /** Begins a download, or gives up the one that is under way. */
    private final Timer timer;

    private @Nullable Download download;
    private long retryMillis = FIRST_RETRY_MILLIS;
    private int turn;

    public NetworkFileFetcher(
            Environment env, FloodfillTable table, HeldFile held, Supplier<List<TunnelRpcClient>> destinations) {
        this.env = env;
        this.table = table;
        this.held = held;
        this.destinations = destinations;
        timer = env.timers().timer(this::onTimer);
        held.onChanged(this::wake);
    }

    /** Call it when a destination is opened. While there is none, no timer runs. */
    public void wake() {
        if (held.file() != null && !timer.isSet()) timer.after(AWAIT_TUNNELS_MILLIS);
    }

    private void onTimer() {
        if (download != null) {
            end(false);
            return;
        }
        held.setFetchDue(true);
        List<TunnelRpcClient> open = destinations.get();
        if (open.isEmpty()) return;
        TunnelRpcClient through = env.sample(open, 1).getFirst();
        if (!through.hasTunnels() || through.isCrowded() || !env.time().isSynchronised()) {
            timer.after(env.jitter(AWAIT_TUNNELS_MILLIS));
            return;
        }
        table.any(CANDIDATES, env).stream()
                .filter(through::mayShowLookupTo)
                .min(Comparator.comparing(through::isLastResort))
                .ifPresentOrElse(floodfill -> new Download(through, floodfill).begin(), () -> end(false));
    }

    private void end(boolean succeeded) {
        download = null;
        held.setFetchDue(false);
        timer.after(env.jitter(succeeded ? REFRESH_MILLIS : retryMillis));
        retryMillis = succeeded ? FIRST_RETRY_MILLIS : Math.min(2 * retryMillis, REFRESH_MILLIS);
    }

    /** From one floodfill, whose first piece says how many there are. */
    private final class Download {
        private final TunnelRpcClient through;
        private final RouterInfo floodfill;
        private final int tunnelTurn = turn++;
        private final List<byte[]> pieces = new ArrayList<>();
        private int count = 1;
        private int received;

        Download(TunnelRpcClient through, RouterInfo floodfill) {
            this.through = through;
            this.floodfill = floodfill;
        }

        void begin() {
            download = this;
            askForMore();
        }

        private void askForMore() {
            timer.after(SILENCE_MILLIS);
            while (pieces.size() < Math.min(count, received + WINDOW)) {
                TunnelRpcClient.TunnelPair pair = through.choosePairForPublicData(tunnelTurn, floodfill);
                if (pair == null) {
                    end(false);
                    return;
                }
                int index = pieces.size();
                pieces.add(new byte[0]);
                ReturnAddress replyTo = through.awaitReply(pair, reply -> onReply(index, reply));
                var request = new NetDbRequest.FindNetworkFile(index, replyTo);
                through.send(pair, floodfill, request, TraceTag.of(TraceTag.Purpose.DIRECTORY));
            }
        }

        private void onReply(int index, NetDbReply reply) {
            if (download != this) return;
            if (!(reply instanceof FilePiece piece) || piece.count() > FilePiece.countFor(NetworkFile.MAX_BYTES)) {
                end(false);
                return;
            }
            if (index == 0) count = piece.count();
            pieces.set(index, piece.bytes());
            if (++received < count) {
                askForMore();
                return;
            }
            var whole = new WireWriter();
            pieces.forEach(whole::bytes);
            end(held.onFetched(whole.toBytes(), env.time()));
        }
    }
}
