package org.hollowmere.upgrade.newsroom;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.WeeklyPrekey;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.store.rpc.Timeouts;
import org.hollowmere.store.wire.Encoding;

/** The roster and prekeys that a host had stored before it was upgraded, and the request by which {@code publish} gets them. */
public record OldDirectory(OldRoster roster, byte[] rosterBytes, List<WeeklyPrekey> prekeys) {
    /** No version of the store's protocol begins with it. */
    private static final byte TYPE = 0;

    /**
     * What one host says.
     *
     * @param hasRoster whether a migration has been published to the host
     * @param stored empty for a new host, or one that had lost its disk
     */
    public record Answer(boolean hasRoster, Optional<OldDirectory> stored) {}

    public static boolean isRequest(byte[] request) {
        return request.length == 1 && request[0] == TYPE;
    }

    /** Of those hosts that answer. It waits for a minute at most, and no longer once two have a roster. */
    public static Map<Address, Answer> ask(RpcTransport network, NewsroomId newsroom, List<Address> hosts)
            throws InterruptedIOException {
        var answers = new LinkedHashMap<Address, Answer>();
        Timeouts timeouts = network.timeouts();
        for (long began = Platform.current().nanoTime();
                !answers.keySet().containsAll(hosts) && !Futures.hasPassed(timeouts.response(), began); ) {
            var calls = new LinkedHashMap<Address, CompletableFuture<byte[]>>();
            var channels = new ArrayList<RpcTransport.Channel>();
            for (Address host :
                    hosts.stream().filter(it -> !answers.containsKey(it)).toList()) {
                channels.add(network.connect(host));
                calls.put(host, channels.getLast().call(new byte[] {TYPE}));
            }
            Futures.completesWithin(
                    CompletableFuture.allOf(calls.values().toArray(CompletableFuture<?>[]::new)),
                    timeouts.straggler().multipliedBy(3));
            calls.forEach((host, call) -> parse(call, newsroom).ifPresent(answer -> answers.put(host, answer)));
            channels.forEach(RpcTransport.Channel::reset);
            if (answers.values().stream().filter(Answer::hasRoster).count() > 1) break;
            Futures.sleep(timeouts.retry());
        }
        return answers;
    }

    static byte[] response(boolean hasRoster, byte[] stored) {
        return new WireWriter().u8(TYPE).flag(hasRoster).bytes(stored).toBytes();
    }

    static OldDirectory read(WireReader outer, NewsroomId newsroom) throws Malformed {
        byte[] bytes = outer.rest();
        var in = new WireReader(bytes);
        OldRoster roster = OldRoster.read(in);
        if (!roster.newsroom().equals(newsroom)) throw new Malformed("the roster is another newsroom's");
        byte[] rosterBytes = Arrays.copyOf(bytes, bytes.length - in.remaining());
        return new OldDirectory(
                roster,
                rosterBytes,
                in.end(Encoding.list(in, KeyDirectory.MAX_PREKEYS, _ -> WeeklyPrekey.read(in, newsroom))));
    }

    private static Optional<Answer> parse(CompletableFuture<byte[]> call, NewsroomId newsroom) {
        try {
            var in = new WireReader(Futures.await(call, Duration.ZERO));
            if (in.u8() != TYPE) return Optional.empty();
            return Optional.of(
                    new Answer(in.flag(), in.remaining() == 0 ? Optional.empty() : Optional.of(read(in, newsroom))));
        } catch (IOException | Malformed _) {
            return Optional.empty();
        }
    }
}
