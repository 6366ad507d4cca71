package org.hollowmere.lab.load;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.client.Refusal;
import org.hollowmere.node.Deadline;

/** A throwaway destination that sends small messages on a schedule, and times each from when it was due. */
final class TimedSender implements AutoCloseable {
    static final int SMALL = 200;
    static final long OUTCOME_WITHIN_MILLIS = 65_000;

    private record Name(String stream, long seq) {}

    private record Pending(long due, boolean last, Waits waits) {}

    private final Client client;
    private final int size;
    private final Map<Name, Pending> pending = new ConcurrentHashMap<>();
    private int streams;

    TimedSender(Path data, int size) throws IOException {
        this.size = size;
        client = Client.connect(data);
        client.openThrowaway();
        Sockets.inBackground(() -> {
            while (true) onEvent(client.next());
        });
    }

    /** Sends {@code count} messages, in streams of {@code perStream} each, and returns once all have an outcome. */
    void talk(String to, double perSecond, int count, int perStream, Waits waits) {
        long start = Deadline.monotonicClock();
        for (int i = 0; i < count; i++) {
            long due = start + (long) (1000.0 * i / perSecond);
            while (Deadline.monotonicClock() < due) LockSupport.parkNanos(500_000);
            if (i % perStream == 0) streams++;
            var name = new Name("s" + streams, i % perStream);
            pending.put(name, new Pending(due, name.seq == perStream - 1, waits));
            waits.onSent();
            var _ = client.send(name.stream, to, new byte[size]).exceptionally(error -> {
                waits.onFailed(
                        error.getCause() instanceof Refusal refusal ? refusal.code() : "error",
                        Deadline.monotonicClock() - due);
                pending.remove(name);
                return null;
            });
        }
        long limit = Deadline.monotonicClock() + OUTCOME_WITHIN_MILLIS;
        while (!pending.isEmpty() && Deadline.monotonicClock() < limit) LockSupport.parkNanos(10_000_000);
    }

    @Override
    public void close() throws IOException {
        client.close();
    }

    private void onEvent(Event event) {
        if (event instanceof Event.Failed failed) {
            Pending lost = pending.remove(new Name(failed.stream(), failed.seq()));
            if (lost != null) lost.waits.onFailed(failed.reason(), Deadline.monotonicClock() - lost.due);
        }
        if (!(event instanceof Event.Delivered(String stream, long seq))) return;
        var name = new Name(stream, seq);
        if (!(pending.get(name) instanceof Pending(long due, boolean last, Waits waits))) return;
        waits.onConfirmed(Deadline.monotonicClock() - due);
        pending.remove(name);
        if (last) {
            var _ = client.closeStream(stream);
        }
    }
}
