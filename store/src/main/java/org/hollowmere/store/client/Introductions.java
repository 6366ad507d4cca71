package org.hollowmere.store.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.store.group.Seats;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.protocol.Request;

/** Gives a client those of an operator's seatings that are due. Its next request takes them to the hosts. */
public final class Introductions {
    private Introductions() {}

    public static void make(GroupClient group, Seats seats) throws InterruptedIOException {
        // A seating with formers is in force already, and a group's first third host takes its seat when it starts.
        group.learn(View.of(
                seats.held().group(),
                seats.held().seatings().stream()
                        .filter(it -> it.formers().isEmpty()
                                && (it.rank() > 0 || !group.view().isVacant(it.seat())))
                        .toList()));
        greetWaitingHosts(group, seats);
    }

    /** One that answers has started, and shows its seating. The hosts that its key names may all be gone. */
    private static void greetWaitingHosts(GroupClient group, Seats seats) throws InterruptedIOException {
        List<HostChannel> channels = seats.waiting().stream()
                .filter(it -> !group.view().seatings().contains(it))
                .map(it -> group.connect(it.host()))
                .toList();
        if (channels.isEmpty()) return;
        try {
            List<HostChannel.Call> calls = channels.stream()
                    .map(it -> it.send(new Request.Hello(false)))
                    .toList();
            var _ = Futures.completesWithin(
                    CompletableFuture.allOf(
                            calls.stream().map(HostChannel.Call::done).toArray(CompletableFuture<?>[]::new)),
                    group.network().timeouts().straggler());
            for (HostChannel.Call call : calls) {
                try {
                    var _ = call.await(Duration.ZERO);
                } catch (IOException _) {
                    // It goes on waiting, and the operator is told so.
                }
            }
        } finally {
            channels.forEach(HostChannel::close);
        }
    }
}
