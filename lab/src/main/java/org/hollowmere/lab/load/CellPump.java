package org.hollowmere.lab.load;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.LinkListener;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.tunnel.cell.BuildRecord;
import org.hollowmere.core.tunnel.cell.BuildReply;
import org.hollowmere.core.tunnel.cell.BuildRequest;
import org.hollowmere.core.tunnel.cell.CellFormat;
import org.hollowmere.core.tunnel.cell.CellPriority;
import org.hollowmere.core.tunnel.cell.CellSender;
import org.hollowmere.core.tunnel.cell.CreditWindow;
import org.hollowmere.core.tunnel.cell.HopCipher;
import org.hollowmere.core.tunnel.cell.Onion;
import org.hollowmere.core.tunnel.cell.RateClass;
import org.hollowmere.core.tunnel.cell.TunnelFrame;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * Acts as the neighbours on both sides of one relay, and sends it cells as fast as it gives credit. A cell has only
 * that relay's layer, so a pump costs about as much as the relay, where a whole tunnel would cost four times.
 */
public final class CellPump implements LinkListener {
    public static final int CELL_SIZE = CellFormat.MAX_SIZE;

    private final Environment env;
    private final int gapMillis;
    private final RateClass rate;
    private final byte[] secret;
    private final byte[] frame = new byte[CellSender.MAX_FRAME];
    private byte[] buildKey = new byte[0];
    private @Nullable Source source;
    private @Nullable CreditWindow sink;
    private long returned;

    /** @param gapMillis the mean time between single cells, or 0 to send bursts */
    public CellPump(Environment env, int gapMillis) {
        this.gapMillis = gapMillis;
        this.rate = gapMillis == 0 ? RateClass.HOT : RateClass.CHAT;
        this.env = env;
        this.secret = env.randomKey();
    }

    /** Asks the relay that {@code link} was dialled to for an outbound tunnel, whose next hop is {@code self}. */
    public void start(Link link, Contact self) throws Malformed {
        var order = new BuildRecord(false, rate, env.time().now() / 60_000, self);
        Onion.Layer layer = BuildRequest.layer(env.crypto(), secret, requireNonNull(link.dialled()), order);
        buildKey = layer.key();
        link.hold();
        link.send(TunnelFrame.start(TunnelFrame.BUILD, env.random().nextLong())
                .bytes(Onion.wrap(env.crypto(), Collections.nCopies(Onion.HOPS, layer), new byte[0]))
                .toBytes());
    }

    /** The cells that have come through the relay, which passes on only those that it could decrypt. */
    public long returned() {
        return returned;
    }

    @Override
    public void onFrame(Link link, byte[] buffer, int offset, int length) throws Malformed {
        var in = new WireReader(buffer, offset, length);
        int type = in.u8();
        long hopId = in.i64();
        if (type == TunnelFrame.BUILD) {
            sink = new CreditWindow(env.timers(), link, hopId, rate, () -> Links.NO_LIMIT);
            link.send(TunnelFrame.start(TunnelFrame.ANSWER, hopId)
                    .zeros(BuildReply.SIZE)
                    .toBytes());
        } else if (type == TunnelFrame.ANSWER) {
            onAnswer(link, hopId, BuildReply.unwrap(env.crypto(), buildKey, in.bytes(BuildReply.SIZE)));
        } else if (type == TunnelFrame.CREDIT && source != null) {
            source.sender.onCredit(in);
        } else if (type == TunnelFrame.CELL && sink != null && sink.admit()) {
            sink.onDeparted();
            returned++;
        }
    }

    @Override
    public void onClosed(Link link, boolean failed) {}

    private void onAnswer(Link link, long hopId, BuildReply answer) throws Malformed {
        if (!(answer instanceof BuildReply.Accepted accepted)) return;
        Crypto crypto = env.crypto();
        source = new Source(
                link, hopId, new HopCipher(crypto, buildKey, crypto.agree(secret, accepted.ephemeral()), rate));
        source.fill();
    }

    private final class Source implements CellSender.Listener {
        final CellSender sender;
        private final HopCipher cipher;
        private final Timer gap = env.timers().timer(this::fill);

        Source(Link link, long hopId, HopCipher cipher) {
            this.sender = new CellSender(
                    env.timers(), link, hopId, rate, CellPriority.relayed(env.timers(), rate, () -> false), this);
            this.cipher = cipher;
        }

        void fill() {
            while (!gap.isSet() && sender.hasRoom()) {
                if (gapMillis > 0) gap.after(env.jitter(gapMillis));
                Onion.Layer layer = cipher.outwardLayer();
                int sealed = CELL_SIZE - layer.overhead();
                env.crypto().seal(layer.key(), layer.nonce(), frame, TunnelFrame.HEADER, 0, sealed);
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
