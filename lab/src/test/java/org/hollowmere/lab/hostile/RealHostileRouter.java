package org.hollowmere.lab.hostile;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.netdb.record.BlindedKey;
import org.hollowmere.core.netdb.record.LeaseRecord;
import org.hollowmere.core.router.Instruments;
import org.hollowmere.lab.scenario.Change.Betrayal;
import org.hollowmere.node.Deadline;
import org.hollowmere.node.Harness;
import org.hollowmere.node.RouterLoop;
import org.jspecify.annotations.Nullable;

/**
 * A real router that obeys {@link Orders}: each {@link Betrayal}, and {@code FORGE}. {@code verify/harness/hostile}
 * builds it into a copy of the program.
 */
public final class RealHostileRouter implements Harness {
    private static final long TICK_MILLIS = 100;
    private static final String FORGE = "FORGE";

    private final Orders orders = new Orders();
    private final SplittableRandom random = new SplittableRandom();
    private final ByzantineRouter router = new ByzantineRouter(new Forger(), random, Deadline.monotonicClock());
    private boolean forging;

    @Override
    public Instruments instruments() {
        return router;
    }

    @Override
    public PacketSink outgoing(PacketSink socket, RouterLoop loop) {
        loop.execute(() -> tick(loop));
        return router.tap(socket);
    }

    private void tick(RouterLoop loop) {
        List<String> current = orders.current();
        forging = current.contains(FORGE);
        current.stream()
                .filter(order -> !order.equals(FORGE))
                .map(Betrayal::valueOf)
                .forEach(router::betray);
        router.act(loop.router(), loop.now());
        loop.after(TICK_MILLIS, () -> tick(loop));
    }

    private byte[] flipBit(byte[] buffer, int offset, int length) {
        byte[] copy = Arrays.copyOf(buffer, offset + length);
        copy[offset + random.nextInt(length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        return copy;
    }

    /** Alters one cell in ten, so that its tunnels stay in use, and every record. */
    private final class Forger implements Instruments {
        private @Nullable LeaseRecord lastStored;

        @Override
        public void forward(Onward onward, byte[] buffer, int offset, int length) {
            orders.keep(buffer, offset, length);
            boolean alters = forging && length > 0 && random.nextInt(10) == 0;
            onward.send(alters ? flipBit(buffer, offset, length) : buffer, offset, length);
        }

        @Override
        public void onStored(BlindedKey key, LeaseRecord record) {
            orders.keep(record.ciphertext(), 0, record.ciphertext().length);
            lastStored = record;
        }

        @Override
        public @Nullable LeaseRecord answer(BlindedKey key, @Nullable LeaseRecord held) {
            if (!forging) return held;
            if (held == null || random.nextBoolean()) return lastStored;
            return new LeaseRecord(held.freshness(), flipBit(held.ciphertext(), 0, held.ciphertext().length));
        }
    }
}
