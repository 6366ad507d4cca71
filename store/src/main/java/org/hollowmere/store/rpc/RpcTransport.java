package org.hollowmere.store.rpc;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Today;

/** One destination's way to other destinations, as requests and responses. Any thread may use it. */
public interface RpcTransport {
    /** A request or response of up to this length goes ahead of transfers. */
    int SHORT_BYTES = 16 << 10;

    /** So many equal requests of one stream may be held, one after another. */
    int MAX_HELD = 6;

    Address address();

    /** Unix milliseconds as the network agrees on them. Fails while the router is not sure. */
    long now() throws IOException;

    /** For judging a deadline: {@link #now}, and whatever a slow line may have taken from it. */
    default long latest() throws IOException {
        return now();
    }

    /** A time that every router's {@link #latest} has reached. */
    default long surelyPast() throws IOException {
        return now() - 2 * NetworkTime.MAX_ERROR_MILLIS;
    }

    default Today today() throws IOException {
        return new Today(Days.of(now()), Days.of(Platform.current().wallClock()));
    }

    /** Whether it makes no call, because a router that has seen this machine's address could see that too. */
    default boolean lacksSafeRoute() {
        return false;
    }

    /** Whether it is known that no router at all is being heard, in which case a peer's silence says nothing of that peer. */
    default boolean isOffline() {
        return false;
    }

    /** Whether its router has ended, so that no waiting can help. */
    default boolean hasStopped() {
        return false;
    }

    /** Whether its line seems to drop packets of full size. It is only for telling the user why a call has failed. */
    default boolean losesLongPackets() {
        return false;
    }

    /** Whether it has a line, and {@link #lacksSafeRoute}. That takes ten minutes or more to end, so nobody waits for it. */
    default boolean refusesToCall() {
        return lacksSafeRoute() && !isOffline();
    }

    /** How long ago that peer last answered a call, or its router took a part of one. Empty if neither is known to have. */
    default Optional<Duration> silenceOf(Address peer) {
        return Optional.empty();
    }

    /** Whether congestion could explain that peer's silence. It shows nothing about whether the peer is up. */
    default boolean isCongested(Address peer) {
        return false;
    }

    Channel connect(Address peer);

    Timeouts timeouts();

    /** Calls to one peer, answered in order. A failure fails all that wait; the next call starts afresh. */
    interface Channel {
        CompletableFuture<byte[]> call(byte[] request);

        /** Cancels a call, if nothing of it has been sent yet. */
        default void withdraw(CompletableFuture<byte[]> call) {}

        /** A count that changes whenever the peer acknowledges more of a request, or more of a response arrives. */
        long progress() throws IOException;

        /** Fails the calls that wait, and frees what the channel holds. */
        void reset();
    }

    /** What a service may tell the server of the request that it is answering. */
    interface Server {
        Server PLAIN = new Server() {};

        default boolean mayHold() {
            return false;
        }

        /** A number that the service may keep from one of a stream's requests to the next. It begins at 0. */
        default AtomicLong cursor() {
            return new AtomicLong();
        }

        /** The caller has shown that it has an account here. Its stream's responses then go before strangers'. */
        default void onTenant(Object account) {}

        /** From now on the request only waits for its turn at the disk, and need keep no other from being checked. At most once. */
        default void onWaitingForDisk() {}

        /**
         * There is nothing to say yet. The server drops this response, and asks again when the future completes. It completes the
         * future itself after the limit, or if it will wait no longer.
         */
        default void hold(CompletableFuture<Void> until, Duration limit) {
            until.complete(null);
        }
    }

    /** Answers requests. It may wait for the disk, and is called from several threads. */
    @FunctionalInterface
    interface Service {
        byte[] answer(Address caller, byte[] request);

        /** The same, under a server that can hold a request. */
        default byte[] answer(Address caller, byte[] request, Server server) {
            return answer(caller, request);
        }

        /** Whether the caller is known to belong to the group. It is asked on the router's thread, and must not wait. */
        default boolean isMember(Address caller) {
            return false;
        }

        /** Another router has come to have this address online too, or has ceased to. On the router's thread as well. */
        default void onDuplicated(boolean duplicated) {}
    }
}
