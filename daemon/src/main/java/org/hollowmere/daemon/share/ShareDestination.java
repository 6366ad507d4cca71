package org.hollowmere.daemon.share;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.RestartTimers;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;

/** The destination of either end, whose streams become {@link Channel}s. */
final class ShareDestination implements Destination.Listener {
    /** The sender sends without a pause, so this much silence means that it, or the way to it, has gone. */
    private static final Duration SENDERS_SILENCE = Duration.ofSeconds(15);

    /** A receiver may first have to read all that it has. If it has gone, its next stream replaces this one. */
    private static final Duration RECEIVERS_SILENCE = Duration.ofDays(365);

    private final RouterLoop loop;
    private final Destination destination;
    private final @Nullable BiPredicate<Channel, byte[]> admits;
    private final CompletableFuture<Void> ready = new CompletableFuture<>();
    private final Map<Stream, StreamChannel> channels = new HashMap<>();

    private final AtomicInteger maybeHeard = new AtomicInteger();

    private ShareDestination(RouterLoop loop, Seed keys, @Nullable BiPredicate<Channel, byte[]> admits) throws Refused {
        this.loop = loop;
        this.admits = admits;
        destination = loop.destinations().open(keys, admits != null, this);
    }

    /**
     * Returns once it has tunnels and, if it is published, can be found.
     *
     * @param admits is given each new stream and its first message, on the router's thread; without it nothing is published
     */
    static ShareDestination open(ClientRouter router, Seed keys, @Nullable BiPredicate<Channel, byte[]> admits)
            throws Problem {
        return router.join(loop -> {
            var opened = new ShareDestination(loop, keys, admits);
            return new ClientRouter.Opening<>(opened, opened.ready, opened::close);
        });
    }

    void close() {
        loop.execute(destination::close);
    }

    Channel connect(Address peer) throws Channel.Broken, Problem {
        try {
            if (Futures.await(loop.submit(destination::lacksSafeRoute))) throw Text.problem("no_safe_route_to_share");
            return Futures.await(loop.submit(() -> dial(peer))).orElseThrow(Channel.Broken::new);
        } catch (IOException _) {
            throw Text.problem("router_stopped");
        }
    }

    /** False while every stream that it has dialled is known to have delivered nothing. */
    boolean mayHaveBeenHeard() {
        return maybeHeard.get() > 0;
    }

    private Optional<Channel> dial(Address peer) {
        try {
            Stream stream = destination.connect(peer);
            stream.awaitRecordOnlyFor(RestartTimers.BRIEF_PATIENCE);
            Channel channel = add(stream, SENDERS_SILENCE);
            maybeHeard.incrementAndGet();
            return Optional.of(channel);
        } catch (Refused _) {
            return Optional.empty();
        }
    }

    private StreamChannel add(Stream stream, Duration silence) {
        var channel = new StreamChannel(loop, stream, silence);
        channels.put(stream, channel);
        return channel;
    }

    @Override
    public void onMessage(Stream stream, long seq, Message message, long deadline) {
        boolean isNew = !channels.containsKey(stream);
        StreamChannel channel =
                Objects.requireNonNullElseGet(channels.get(stream), () -> add(stream, RECEIVERS_SILENCE));
        channel.onMessage(message.data());
        if (!isNew) return;
        stream.expectPromptReceipts();
        if (admits == null || !admits.test(channel, message.data())) channel.close();
    }

    @Override
    public void onRoom(Stream stream) {
        Optional.ofNullable(channels.get(stream)).ifPresent(StreamChannel::onRoom);
    }

    @Override
    public void onDelivered(Stream stream, long seq) {
        Optional.ofNullable(channels.get(stream)).ifPresent(StreamChannel::onDelivered);
    }

    @Override
    public void onFailed(Stream stream, long seq, Outcome outcome, Reason reason) {
        if (seq == 0 && outcome == Outcome.NOT_DELIVERED) maybeHeard.decrementAndGet();
    }

    @Override
    public void onClosed(Stream stream, Reason reason) {
        Optional.ofNullable(channels.remove(stream)).ifPresent(StreamChannel::onClosed);
    }

    @Override
    public void onReady() {
        ready.complete(null);
    }

    @Override
    public void onPublished(long version) {
        // The receiver looks it up.
    }
}
