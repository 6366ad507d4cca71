package org.hollowmere.newsroom.host;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.upgrade.Converter;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.host.StoreHost;
import org.hollowmere.store.platform.BootMemory;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Signal;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.protocol.HostStatus;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.store.rpc.Timeouts;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One of a newsroom's hosts: a {@link StoreHost} under the {@link NewsroomPolicy}, and what its operator is told. */
public final class NewsroomHost implements RpcTransport.Service, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger("host");

    /** Counting the unfetched mail takes at most one part in so many of the time, unless the warnings would then be over a minute old. */
    private static final int REST_FACTOR = 10;

    /** Junk from before any present desk was made is never marked as fetched, and must not be reported for ever. */
    private static final int NOTICE_DAYS_PAST_DATE = 56;

    /** What is kept past its date depends on these. The store itself asks again only after an hour. */
    private record Grounds(
            int day,
            Standing.State state,
            Map<Integer, Integer> unfetched,
            int percentFull,
            Optional<Integer> lastRelease) {}

    private final StoreHost store;
    private final NewsroomPolicy policy;
    private final Converter.EarlierHost old;
    private final Signal due = Signal.raised();
    private final OperatorWarnings warnings = new OperatorWarnings();
    private volatile Optional<NewsroomStatus> status = Optional.empty();
    private volatile boolean closed;
    private final AtomicBoolean hasChanged = new AtomicBoolean(true);

    // These belong to the task that watches.
    private Map<Integer, Integer> unfetched = Map.of();
    private @Nullable Grounds swept;
    private List<JournalistId> lastDismissed = List.of();
    private boolean sweepFailed;

    /** Quick at any size. It fails if the folder is another newsroom's or another version's. */
    public NewsroomHost(Path folder, SeatKey key, long quota, Converter converter, BootMemory memory)
            throws IOException {
        policy = new NewsroomPolicy(key, quota, this::onChange);
        old = converter.openHost(folder, NewsroomId.of(key.view().group()));
        store = new StoreHost(folder, key, policy, quota, old::importMail, memory);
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
        if (store.isStalled()) return OperatorWarnings.STALLED;

        return warnings.current(store.standing().state() != Standing.State.OUSTED && !isCaughtUp());
    }

    /** As of the last minute or so. Empty until the host has started and knows the date. */
    public Optional<NewsroomStatus> status() {
        return status.map(last -> store.isStalled() ? last.withTrouble() : last);
    }

    @Override
    public byte[] answer(Address caller, byte[] request) {
        return old.answer(request, policy.roster().isPresent()).orElseGet(() -> store.answer(caller, request));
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

    private void onChange() {
        hasChanged.set(true);
        due.raise();
    }

    private void watch(RpcTransport network) {
        Timeouts timeouts = network.timeouts();
        try {
            while (!closed) {
                long began = Platform.current().nanoTime();
                try {
                    look(network.today());
                } catch (IOException e) {
                    hasChanged.set(true);
                    LOG.debug("Cannot check the newsroom host: {}", e.getMessage());
                }
                // A machine that was paused meanwhile has not worked for all that time.
                Duration rest = Futures.since(began).multipliedBy(REST_FACTOR);
                Platform.current().sleep(timeouts.retry().plus(Collections.min(List.of(rest, timeouts.response()))));
                due.await(timeouts.straggler().dividedBy(2));
            }
        } catch (InterruptedException _) {
            // The process is ending.
        }
    }

    private void look(Today today) throws IOException {
        HostStatus health = store.status();
        warnings.update(store, health, policy, today, sweepFailed);
        if (hasChanged.getAndSet(false)) unfetched = policy.unfetched().count(store);
        // A removal makes letters unfetched again. This host may have erased one that another has kept.
        List<JournalistId> dismissed =
                policy.roster().map(Roster::dismissedKeys).orElse(List.of());
        if (!dismissed.equals(lastDismissed)) store.compareAgain();
        lastDismissed = dismissed;
        status = Optional.of(describe(health, today));
        var grounds = new Grounds(
                today.earliest(),
                health.state(),
                unfetched,
                health.percentFull(),
                policy.roster().flatMap(Roster::lastRelease));
        if (grounds.equals(swept) && !sweepFailed) return;
        sweepFailed = true;
        store.expire();
        sweepFailed = false;
        swept = policy.unfetched().isCounted() ? grounds : null;
        hasChanged.set(true);
    }

    private NewsroomStatus describe(HostStatus health, Today today) {
        int rosterDaysLeft = policy.roster()
                .map(roster -> roster.terms().expires() - today.network())
                .orElse(0);
        return new NewsroomStatus(
                health.state(),
                health.isInTrouble() || (health.state() == Standing.State.SERVING && rosterDaysLeft <= 0),
                isCaughtUp(),
                health.percentFull(),
                rosterDaysLeft,
                unfetched.values().stream()
                        .mapToInt(expires -> expires - today.network())
                        .filter(days -> days > -NOTICE_DAYS_PAST_DATE)
                        .min());
    }
}
