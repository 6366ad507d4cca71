package org.hollowmere.store.host;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.disk.Fingerprint;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.BootMemory;
import org.hollowmere.store.wire.Encoding;
import org.jspecify.annotations.Nullable;

/**
 * A serving run's memory, kept where its process's death spares it and no copy of a disk has it. With it the next process
 * can resume that run, so that to the group the restart was a pause. Any thread may use it. It takes no other lock.
 */
final class Checkpoint implements Fingerprint.Witness, Closeable {
    /** A host that was away for longer may have missed the expiry of tombstones, or be a machine's snapshot with its memory. */
    static final Duration LIFETIME = Duration.ofHours(1);

    private static final int VERSION = 2;

    /**
     * @param shown the view that the run's responses give, in which a doubted run has yet to start
     * @param aliveAt by the network's clock
     */
    record RunState(View shown, long unbrokenSince, long aliveAt) {}

    /** This machine may have served clients in that view until then, by the network's clock. That holds whatever becomes of its run or its disk. */
    record Service(View view, long until) {}

    private final BootMemory memory;
    private @Nullable Service service;
    private @Nullable RunState run;
    private @Nullable Fingerprint before;
    private @Nullable Fingerprint after;

    /** Whether the disk has been opened, and so was compared with what the last process left. */
    private boolean hasSeenDisk;

    private boolean closed;

    Checkpoint(BootMemory memory, View known) throws IOException {
        this.memory = memory;
        try {
            var in = new WireReader(memory.read());
            Encoding.version(in, VERSION, VERSION);
            service = Encoding.optional(in, _ -> new Service(View.read(in, known), in.i64()))
                    .orElse(null);
            before = Fingerprint.read(in);
            after = Fingerprint.read(in);
            run = in.end(new RunState(View.read(in, known), in.i64(), in.i64()));
        } catch (Malformed _) {
            // It is empty, has no run, or is another version's.
        }
    }

    /** The last process's run, if it served lately, and the disk is as it left it. */
    synchronized Optional<RunState> resumable(long now) {
        return Optional.ofNullable(run).filter(it -> hasSeenDisk && Math.abs(now - it.aliveAt) < LIFETIME.toMillis());
    }

    synchronized void save(RunState state) throws IOException {
        if (state.equals(run)) return;

        write(state, before, after);
    }

    synchronized Optional<Service> service() {
        return Optional.ofNullable(service);
    }

    synchronized void save(Service last) throws IOException {
        service = last;
        write(run, before, after);
    }

    synchronized void clear() throws IOException {
        write(null, before, after);
    }

    @Override
    public synchronized void onChange(Fingerprint from, Fingerprint to) throws IOException {
        boolean isSameDisk = from.equals(before) || from.equals(after);
        write(isSameDisk ? run : null, from, to);
        hasSeenDisk = true;
    }

    @Override
    public synchronized void close() throws IOException {
        closed = true;
        memory.close();
    }

    private void write(@Nullable RunState state, @Nullable Fingerprint from, @Nullable Fingerprint to)
            throws IOException {
        if (closed) throw new IOException("the host has stopped");

        var out = new WireWriter().u8(VERSION);
        Encoding.writeOptional(out, service(), (it, _) -> {
            it.view.write(out);
            out.i64(it.until);
        });
        if (state != null && from != null && to != null) {
            from.write(out);
            to.write(out);
            state.shown.write(out);
            out.i64(state.unbrokenSince).i64(state.aliveAt);
        }
        memory.write(out.toBytes());
        run = state;
        before = from;
        after = to;
    }
}
