package org.hollowmere.lab.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;

/**
 * Where one thread of a driver writes what it does and sees. A run may have any number of writers, and it does not
 * matter which one takes an event or in what order: the history is sorted before it is checked.
 *
 * <p>Times are milliseconds since the start of the traffic. Routers, destinations and conversations are numbered from
 * 0, and a router keeps its number when it restarts, whatever its disk. The {@link Recorder} records what happens
 * inside routers.
 */
public final class HistoryWriter implements AutoCloseable {
    /** The target of a conversation with an address that nobody hosts, and any other unknown party. */
    public static final int NOBODY = -1;

    private final Spool spool;

    /** {@code out} is the run's output directory. */
    public HistoryWriter(Path out, String name) throws IOException {
        spool = new Spool(Spool.directoryIn(out), name);
    }

    /** Once for every router of the run, later arrivals included. */
    public void router(int router, int region, int line, boolean floodfill, long subnet, boolean reachable) {
        add(Kind.ROUTER, router, 0, region, line, bit(floodfill), subnet, bit(reachable));
    }

    /** The destination serves the same address as {@code first}, which has its slot 0. */
    public void slot(int destination, int first) {
        add(Kind.SLOT, destination, 0, first);
    }

    /** Once for every destination of the run. */
    public void destination(int destination, int router, boolean hot) {
        add(Kind.DESTINATION, destination, 0, router, bit(hot));
    }

    /** After a restart, every destination on the router must be probed. */
    public void started(long t, int router, boolean restart) {
        add(Kind.STARTED, router, t, bit(restart));
    }

    public void killed(long t, int router) {
        add(Kind.KILLED, router, t);
    }

    public void paused(long t, int router, long until) {
        add(Kind.PAUSED, router, t, until, 0);
    }

    /** The router's machine was frozen, and with it the driver that watches the router. */
    public void machinePaused(long t, int router, long until) {
        add(Kind.PAUSED, router, t, until, 1);
    }

    /** The router is on the minority side of a partition. */
    public void isolated(long t, int router, long until) {
        add(Kind.ISOLATED, router, t, until);
    }

    public void betrayed(long t, int router) {
        add(Kind.BETRAYED, router, t);
    }

    /**
     * The router holds this destination's lease record, and the IP address of its unlisted router.
     *
     * @param given whether the record has been stored or renewed just now
     */
    public void paired(long t, int router, int destination, Kind.Trace beside, boolean given) {
        add(Kind.PAIRED, router, t, destination, beside.ordinal(), given ? 1 : 0);
    }

    /** What the operating system charged the router's process over the last {@code overMs}. */
    public void usage(long t, int router, long overMs, long cpuMs, long pssKb) {
        add(Kind.USAGE, router, t, overMs, cpuMs, pssKb);
    }

    /** How far behind its schedule a machine's driver has been recently, and how busy the machine's processors. */
    public void lateness(long t, int host, long sends, long totalMs, long worstMs, int busyPercent) {
        add(Kind.LATENESS, host, t, sends, totalMs, worstMs, busyPercent);
    }

    /** Once for every router of a benchmark. */
    public void placed(int router, int host) {
        add(Kind.PLACED, router, 0, host);
    }

    /** Once for every machine of a benchmark. */
    public void host(int host, int speed) {
        add(Kind.HOST, host, 0, speed);
    }

    public void hostFault(long t, int host, Kind.HostFault kind, long until) {
        add(Kind.HOST_FAULT, host, t, kind.ordinal(), until);
    }

    /** What the machine did in the time up to {@code t}. A gauge that is missing is 0. */
    public void machine(long t, int host, Map<Gauge, Long> sample) {
        long[] row = new long[Kind.MACHINE.fields().size()];
        row[Kind.WHO] = host;
        row[Kind.TIME] = t;
        sample.forEach((gauge, value) -> row[gauge.column()] = value);
        add(Kind.MACHINE, row);
    }

    public void ready(long t, int destination) {
        add(Kind.READY, destination, t);
    }

    /** The destination's device has started, or woken. */
    public void callBegan(long t, int destination, boolean first) {
        add(Kind.CALL_BEGAN, destination, t, bit(first));
    }

    public void mailFetched(long t, int destination) {
        add(Kind.MAIL_FETCHED, destination, t);
    }

    public void published(long t, int destination, long version) {
        add(Kind.PUBLISHED, destination, t, version);
    }

    /** A probe from another router was delivered to the destination. Probes are not recorded as messages. */
    public void probed(long t, int destination) {
        add(Kind.PROBED, destination, t);
    }

    /** The destination was handed bytes, or told of an outcome, that belong to no message of its own. */
    public void garbled(long t, int destination) {
        add(Kind.GARBLED, destination, t);
    }

    public void conversation(long t, int conversation, int sender, int target) {
        add(Kind.CONVERSATION, conversation, t, sender, target);
    }

    /** For every message of the plan, even if its sender is down. A conversation numbers its messages from 0. */
    public void scheduled(long t, int conversation, int message, int size) {
        add(Kind.SCHEDULED, conversation, t, message, size);
    }

    /** {@code stream} is any number that tells the conversation's streams apart. */
    public void accepted(long t, int conversation, int message, int stream, long seq) {
        add(Kind.ACCEPTED, conversation, t, message, stream, seq);
    }

    /** The router answered the request to send with an error. */
    public void rejected(long t, int conversation, int message, Reason reason) {
        add(Kind.REJECTED, conversation, t, message, reason.ordinal());
    }

    /**
     * The receiving application got a message: the right bytes, from the right sender.
     *
     * @param seq the number that its router gave
     * @param position how many messages the application had got on that stream before
     * @param acked whether the application acknowledged it at once
     */
    public void handed(long t, int conversation, int message, long seq, long position, boolean acked) {
        add(Kind.HANDED, conversation, t, message, seq, position, bit(acked));
    }

    /** The first message of a stream to an address with slots was handed over at that one. */
    public void slotReached(long t, int conversation, int message, int destination) {
        add(Kind.SLOT_REACHED, conversation, t, message, destination);
    }

    /** The receiving application acknowledged a message later, and with it all before it on its stream. */
    public void acked(long t, int conversation, int message) {
        add(Kind.ACKED, conversation, t, message);
    }

    public void delivered(long t, int conversation, int message) {
        add(Kind.DELIVERED, conversation, t, message);
    }

    public void failed(long t, int conversation, int message, Outcome outcome, Reason reason) {
        add(Kind.FAILED, conversation, t, message, outcome.ordinal(), reason.ordinal());
    }

    /** Hands everything so far to the operating system, so that it outlives this process. */
    public void flush() {
        spool.flush();
    }

    @Override
    public void close() throws IOException {
        spool.close();
    }

    void add(Kind kind, long... row) {
        if (row.length != kind.fields().size()) throw new IllegalArgumentException("wrong fields for " + kind);
        spool.add(kind, row);
    }

    static int bit(boolean flag) {
        return flag ? 1 : 0;
    }
}
