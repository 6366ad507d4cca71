package org.hollowmere.core.tunnel;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.LinkListener;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * For the lab: plays the neighbours on both sides of one relay, and sends it cells as fast as it gives credit. A cell
 * has only that relay's layer, so a pump costs about as much as the relay, where a whole tunnel would cost four times.
 */
public final class CellPump implements LinkListener {
    public static final int CELL_SIZE = CellFormat.MAX_SIZE;

    private static final RateClass RATE = RateClass.HOT;

    private final Essentials essentials;
    private final byte[] secret;
    private final byte[] frame = new byte[CellSender.MAX_FRAME];
    private byte[] buildKey = new byte[0];
    private @Nullable Source source;
    private @Nullable CreditWindow sink;
    private long returned;

    public CellPump(Essentials essentials) {
        this.essentials = essentials;
        this.secret = essentials.randomKey();
    }

    /** Asks the relay that {@code link} was dialled to for an outbound tunnel, whose next hop is {@code self}. */
    public void start(Link link, Contact self) throws Malformed {
        var order = new BuildOrder(false, RATE, essentials.time().now() / 60_000, self);
        Onion.Layer layer = BuildRequest.layer(essentials.crypto(), secret, requireNonNull(link.dialled()), order);
        buildKey = layer.key();
        link.hold();
        link.send(TunnelFrame.start(TunnelFrame.BUILD, essentials.random().nextLong())
                .bytes(Onion.wrap(essentials.crypto(), Collections.nCopies(Onion.HOPS, layer), new byte[0]))
                .toBytes());
    }

    /** The cells that have come through the relay, which passes on only those that it could open. */
    public long returned() {
        return returned;
    }

    @Override
    public void onFrame(Link link, byte[] buffer, int offset, int length) throws Malformed {
        var in = new WireReader(buffer, offset, length);
        int type = in.u8();
        long hopId = in.i64();
        if (type == TunnelFrame.BUILD) {
            sink = new CreditWindow(essentials.timers(), link, hopId, RATE);
            link.send(TunnelFrame.start(TunnelFrame.ANSWER, hopId)
                    .zeros(BuildAnswer.SIZE)
                    .toBytes());
        } else if (type == TunnelFrame.ANSWER) {
            onAnswer(link, hopId, BuildAnswer.unwrap(essentials.crypto(), buildKey, in.bytes(BuildAnswer.SIZE)));
        } else if (type == TunnelFrame.CREDIT && source != null) {
            source.sender.onCredit(in);
        } else if (type == TunnelFrame.CELL && sink != null && sink.admit()) {
            sink.onDeparted();
            returned++;
        }
    }

    @Override
    public void onClosed(Link link, boolean failed) {}

    private void onAnswer(Link link, long hopId, BuildAnswer answer) throws Malformed {
        if (!(answer instanceof BuildAnswer.Accepted accepted)) return;
        Crypto crypto = essentials.crypto();
        source = new Source(
                link, hopId, new HopCipher(crypto, buildKey, crypto.agree(secret, accepted.ephemeral()), RATE));
        source.fill();
    }

    private final class Source implements CellSender.Listener {
        final CellSender sender;
        private final HopCipher cipher;

        Source(Link link, long hopId, HopCipher cipher) {
            this.sender = new CellSender(
                    essentials.timers(),
                    link,
                    hopId,
                    RATE,
                    CellPriority.relayed(essentials.timers(), RATE, () -> false),
                    this);
            this.cipher = cipher;
        }

        void fill() {
            while (sender.hasRoom()) {
                Onion.Layer layer = cipher.outwardLayer();
                int sealed = CELL_SIZE - layer.overhead();
                essentials.crypto().seal(layer.key(), layer.nonce(), frame, TunnelFrame.HEADER, 0, sealed);
                System.arraycopy(layer.clear(), 0, frame, frame.length - layer.clear().length, layer.clear().length);
                sender.send(frame, 0, frame.length);
            }
        }

        @Override
        public void onDeparted() {
            fill();
        }

        @Override
        public void onCredit() {
            fill();
        }

        @Override
        public void onStalled() {}

        @Override
        public void onCongested(long waitMillis) {}
    }
}
