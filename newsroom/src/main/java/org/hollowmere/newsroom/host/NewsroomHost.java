package org.hollowmere.newsroom.host;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.upgrade.OldDirectory;
import org.hollowmere.newsroom.upgrade.OldHostFolder;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.host.StoreHost;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Signal;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.store.rpc.Timeouts;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One of a newsroom's hosts: a {@link StoreHost} under the {@link NewsroomPolicy}, and what its operator is told. */
public final class NewsroomHost implements RpcTransport.Service, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger("host");

    /** Counting the unfetched mail takes at most one part in so many of the time. */
    private static final int REST_FACTOR = 10;

    private final StoreHost store;
    private final NewsroomPolicy policy;
    private final OldHostFolder old;
    private final Signal due = Signal.raised();
    private final OperatorWarnings warnings = new OperatorWarnings();
    private volatile Optional<NewsroomStatus> status = Optional.empty();
    private volatile boolean closed;

    /** Quick at any size. It fails if the folder is another newsroom's or another version's. */
    public NewsroomHost(Path folder, SeatKey key, long quota) throws IOException {
        policy = new NewsroomPolicy(key, quota, due::raise);
        old = new OldHostFolder(folder, NewsroomId.of(key.view().group()));
        store = new StoreHost(folder, key, policy, quota, old::importMail);
    }

    /** Once the transport, which has this host's address, is ready. */
    public void start(RpcTransport network) {
        store.start(network);
        Platform.current().start(() -> watch(network));
    }

    public StoreHost store() {
        return store;
    }

    /** What the operator should put right. */
    public List<String> warnings() {
        return warnings.current(store.standing().state() != Standing.State.OUSTED && !isCaughtUp());
    }

    /** As of the last minute or so. Empty until the host has started and knows the date. */
    public Optional<NewsroomStatus> status() {
        return status;
    }

    @Override
    public byte[] answer(Address caller, byte[] request) {
        return OldDirectory.isRequest(request)
                ? old.answer(policy.roster().isPresent())
                : store.answer(caller, request);
    }

    @Override
    public boolean isMember(Address caller) {
        return store.isMember(caller);
    }

    @Override
    public void onDuplicated(boolean duplicated) {
        store.onDuplicated(duplicated);
        due.raise();
    }

    @Override
    public void close() throws IOException {
        closed = true;
        due.raise();
        store.close();
    }

    private boolean isCaughtUp() {
        Standing standing = store.standing();
        return standing.state() == Standing.State.SERVING && standing.hasAllChunks();
    }

    private void watch(RpcTransport network) {
        Timeouts timeouts = network.timeouts();
        Object swept = "";
        boolean sweepFailed = false;
        try {
            while (!closed) {
                long began = Platform.current().nanoTime();
                try {
                    Today today = network.today();
                    var health = store.status();
                    warnings.update(store, health, policy, today, sweepFailed);
                    Map<Integer, Integer> unfetched = policy.unfetched().count(store);
                    // What is kept past its date depends on just these, and the store asks only once an hour.
                    Object grounds = List.of(today.earliest(), health.state(), unfetched, health.percentFull());
                    status = Optional.of(describe(health.percentFull(), unfetched, today));
                    sweepFailed = true;
                    if (!grounds.equals(swept)) store.expire();
                    sweepFailed = false;
                    swept = grounds;
                } catch (IOException e) {
                    LOG.debug("Cannot check the newsroom host: {}", e.getMessage());
                }
                Platform.current()
                        .sleep(timeouts.retry().plus(Futures.since(began).multipliedBy(REST_FACTOR)));
                due.await(
                        warnings().isEmpty()
                                ? timeouts.response()
                                : timeouts.retry().multipliedBy(2));
            }
        } catch (InterruptedException _) {
            // The process is ending.
        }
    }

    private NewsroomStatus describe(int percentFull, Map<Integer, Integer> unfetched, Today today) {
        return new NewsroomStatus(
                isCaughtUp(),
                percentFull,
                policy.roster()
                        .map(roster -> roster.terms().expires() - today.network())
                        .orElse(0),
                warnings().size(),
                unfetched.values().stream()
                        .mapToInt(expires -> expires - today.network())
                        .min());
    }
}
