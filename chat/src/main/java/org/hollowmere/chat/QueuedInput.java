package org.hollowmere.chat;

import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hollowmere.text.Problem;

/**
 * A program's lines, which are read ahead. A program that answers each message writes before it reads again, so its lines must be
 * taken while the chat waits to write to it, or both would wait for ever.
 */
final class QueuedInput {
    /** Beyond this many characters, no more mail is shown until lines have been carried out. */
    private static final int BACKLOG = 4 << 20;

    /** That, and the longest answers to a page of mail and to all that a pipe holds. */
    private static final int MAX_CHARACTERS = 48 << 20;

    private static final int CHARACTERS_PER_LINE = 128;

    private record Line(EventLoop.Task task, int size) {}

    private final EventLoop loop;
    private final Queue<Line> lines = new ConcurrentLinkedQueue<>();
    private final Semaphore room = new Semaphore(MAX_CHARACTERS);
    private final AtomicBoolean hasTurn = new AtomicBoolean();

    QueuedInput(EventLoop loop) {
        this.loop = loop;
    }

    /** On the thread that reads. It waits only at the limit. */
    void add(int characters, EventLoop.Task task) {
        var line = new Line(task, characters + CHARACTERS_PER_LINE);
        room.acquireUninterruptibly(line.size);
        lines.add(line);
        takeTurn();
    }

    /** On the loop's thread, before it shows mail. */
    void catchUp() throws IOException, Problem {
        for (int excess = MAX_CHARACTERS - room.availablePermits() - BACKLOG; excess > 0 && !lines.isEmpty(); )
            excess -= runFirst();
    }

    /** One line a turn, so that receipts and mail do not wait behind them all. */
    private void takeTurn() {
        if (lines.isEmpty() || !hasTurn.compareAndSet(false, true)) return;
        loop.post(() -> {
            if (!lines.isEmpty()) runFirst();
            hasTurn.set(false);
            takeTurn();
        });
    }

    private int runFirst() throws IOException, Problem {
        Line line = lines.remove();
        line.task.run();
        room.release(line.size);
        return line.size;
    }
}
