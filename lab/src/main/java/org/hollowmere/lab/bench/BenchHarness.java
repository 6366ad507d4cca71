package org.hollowmere.lab.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.router.Instruments;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.daemon.node.Deadline;
import org.hollowmere.daemon.node.Harness;
import org.hollowmere.daemon.node.RouterLoop;
import org.hollowmere.lab.bench.Board.Column;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.history.Recorder;
import org.hollowmere.lab.hostile.Traitor;
import org.hollowmere.lab.scenario.Change.Betrayal;
import org.jspecify.annotations.Nullable;

/** The lab's part in one router process: it records the router, puts it on the scenario's network, and corrupts it. */
final class BenchHarness implements Harness {
    /** In a router's directory: the floodfills that hold its hot destination, one number to a line. */
    static final String HOT_HOMES = "hot-homes";

    /** A process that is killed loses no more of its history than this. */
    private static final long FLUSH_EVERY_MILLIS = 1_000;

    private final Board board;
    private final int router;
    private final Path home;
    private final HistoryWriter history;
    private final Uplink uplink;
    private final @Nullable Traitor traitor;
    private final Recorder recorder;

    BenchHarness(Board board, int router, Path home, HistoryWriter history) {
        this.board = board;
        this.router = router;
        this.home = home;
        this.history = history;
        var random = new SplittableRandom();
        uplink = new Uplink(board, router, random);
        var honest = new HotHomes();
        traitor = board.is(router, Column.MAY_BETRAY) ? new Traitor(honest, random, Deadline.monotonicClock()) : null;
        recorder = new Recorder(router, history, board, board.timebase(), traitor == null ? honest : traitor);
    }

    @Override
    public Instruments instruments() {
        return recorder;
    }

    @Override
    public long wallClock() {
        return System.currentTimeMillis() + board.get(router, Column.SKEW_MILLIS);
    }

    @Override
    public PacketSink outgoing(PacketSink socket, RouterLoop loop) {
        PacketSink network = (to, packet, length) -> {
            recorder.onPacketSent(length);
            if (board.router(to) < 0 && Internet.PUBLIC.mayDial(to)) return; // Guests have private addresses.
            long delay = uplink.send(loop.now(), board.router(to), length);
            if (delay == 0) {
                socket.send(to, packet, length);
            } else if (delay != Uplink.LOST) {
                byte[] copy = Arrays.copyOf(packet, length);
                loop.after(delay, () -> socket.send(to, copy, length));
            }
        };
        return traitor == null ? network : traitor.tap(network);
    }

    @Override
    public PacketSink incoming(PacketSink inside, RouterLoop loop) {
        if (!board.is(router, Column.NAT)) return inside;
        return (from, packet, length) -> {
            if (uplink.hears(loop.now(), board.router(from))) inside.send(from, packet, length);
        };
    }

    /** Runs on the router's thread, and then keeps itself going. */
    void tick(RouterLoop loop) {
        history.flush();
        long next = loop.now() + FLUSH_EVERY_MILLIS;
        if (traitor != null) {
            long betrayals = board.get(router, Column.BETRAYALS);
            for (Betrayal how : Betrayal.values()) if ((betrayals & 1L << how.ordinal()) != 0) traitor.betray(how);
            next = Math.min(next, traitor.act(loop.router(), loop.now()));
        }
        loop.after(next - loop.now(), () -> tick(loop));
    }

    void finish() {
        recorder.finish();
        history.flush();
    }

    private final class HotHomes implements Instruments {
        @Override
        public OfDestination destination(Address address) {
            boolean hot = board.destination(address) == board.get(router, Column.HOT_DESTINATION);
            return new OfDestination() {
                @Override
                public void onHomes(List<Contact> floodfills) {
                    if (hot) save(floodfills);
                }
            };
        }

        private void save(List<Contact> floodfills) {
            List<String> lines = floodfills.stream()
                    .map(floodfill -> String.valueOf(board.router(floodfill.endpoint())))
                    .toList();
            try {
                Path draft = Files.write(home.resolve(HOT_HOMES + ".draft"), lines);
                Files.move(draft, home.resolve(HOT_HOMES), StandardCopyOption.ATOMIC_MOVE);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
