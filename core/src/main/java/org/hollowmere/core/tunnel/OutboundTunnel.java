package org.hollowmere.core.tunnel;

import java.util.ArrayList;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.time.Allowance;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;

/** A tunnel that a destination sends through. */
final class OutboundTunnel extends OwnTunnel implements Tunnel.Outbound, CellSender.Listener {
    /** Cells that may wait for credit before the tunnel says that it has no room; one 32 KB message fits. */
    private static final int ROOM = 40;

    private static final int MOST_WAITING = 256;
    /** A tunnel whose queue has stood this long has no room, however short the queue is. */
    private static final long MOST_WAIT_MILLIS = 300;

    /**
     * What goes first on our own line, whatever the relays have reserved. A transfer's reservations can add up to more
     * than a home line has, and would starve every other destination on it.
     */
    private static final double PROMPT_CELLS_PER_SECOND = 10;

    private static final long JAMMED_MILLIS = 700;

    /** The one source of all that is sent. */
    private static final long OWNER = 0;

    private final Crypto crypto;
    private final CellSender sender;
    private final CellPacker packer;
    private final Timers timers;
    private final Pace pace;
    private final Addressees addressees = new Addressees();
    private boolean roomAwaited;

    OutboundTunnel(TunnelPool pool, Circuit circuit, int number, Essentials essentials) {
        super(pool, circuit, number, essentials);
        crypto = essentials.crypto();
        var prompt = new Allowance(essentials.timers(), PROMPT_CELLS_PER_SECOND, ROOM);
        sender = new CellSender(essentials.timers(), circuit.link, circuit.id, circuit.rateClass, prompt, this);

        timers = essentials.timers();
        pace = new Pace(timers.now());
        packer = new CellPacker(essentials.timers(), sender, CellFormat.OUTWARD, this::emit);
    }

    @Override
    public void send(Lease to, byte[] parcel, Label label) {
        add(new Delivery(to.gateway(), to.id(), parcel), label);
    }

    @Override
    public void post(Contact floodfill, byte[] bytes, Label label) {
        add(new Delivery(floodfill, Delivery.TO_FLOODFILL, bytes), label);
    }

    @Override
    public boolean hasGuard(Contact router) {
        return circuit.hasGuard(router);
    }

    @Override
    public Contact endpoint() {
        return circuit.hops.getLast();
    }

    @Override
    public boolean hasRoom() {
        boolean room = hasRoomBelow(ROOM);
        roomAwaited |= !room;
        watchPace(); // One that has stopped gives no other occasion.
        return room;
    }

    @Override
    public boolean isJammed() {
        return packer.waitMillis(OWNER) >= JAMMED_MILLIS;
    }

    private void add(Delivery delivery, Label label) {
        // The rule that promise 2 rests on. Callers choose their tunnel by it; this is the last line of defence.
        if (hasInnerHop(delivery.to()))
            throw new IllegalArgumentException("an inner hop must not also be the recipient");
        if (circuit.isClosed() || packer.cellsWaiting() >= MOST_WAITING) return;
        addressees.add(delivery.target(), timers.now());
        pool.onSent(this, delivery, label);
        packer.add(OWNER, delivery.toBytes());
    }

    @Override
    void onBounce(long target, Bounce bounce) {
        if (addressees.has(target, timers.now())) pool.onBounce(target, bounce);
    }

    @Override
    void askForEcho() {
        pool.onEmptyCell();
        emit(new byte[CellFormat.OUTWARD.payloadFor(0)]);
    }

    private void emit(byte[] payload) {
        var layers = new ArrayList<Onion.Layer>(Onion.HOPS);
        for (HopCipher cipher : circuit.ciphers) layers.add(cipher.outwardLayer());
        byte[] cell = Onion.wrap(crypto, layers, payload);
        byte[] frame = new byte[TunnelFrame.HEADER + cell.length];
        System.arraycopy(cell, 0, frame, TunnelFrame.HEADER, cell.length);
        sender.send(frame, 0, frame.length);
        pool.onCell(this);
        pace.onCell();
        watchPace();
        offerRoom();
    }

    /** What a tunnel has taken cannot be held back later, so behind a full line it takes one cell at a time. */
    private boolean hasRoomBelow(int cells) {
        if (packer.cellsWaiting() == 0 && sender.isIdle()) return true;
        return packer.cellsWaiting() < cells && packer.waitMillis(OWNER) < MOST_WAIT_MILLIS && !pool.isLineBehind();
    }

    private void watchPace() {
        if (pace.hasCrawled(timers.now(), !sender.hasRoom() || packer.waitMillis(OWNER) >= MOST_WAIT_MILLIS)) {
            pool.onCrawling(this);
        }
    }

    private void offerRoom() {
        if (!roomAwaited || !hasRoomBelow(ROOM / 2)) return;
        roomAwaited = false;
        pool.onRoom();
    }

    @Override
    public void onCell(byte[] buffer, int at, int length) throws Malformed {
        throw new Malformed("no cells come back through an outbound tunnel");
    }

    @Override
    public void onCredit(WireReader in) throws Malformed {
        sender.onCredit(in);
    }

    @Override
    public void onCredit() {
        echoes.onAlive();
        watchPace();
        packer.flushSoon();
    }

    @Override
    public void onDeparted() {
        watchPace();
        packer.flushSoon();
        offerRoom();
    }

    @Override
    public void onStalled() {
        circuit.blame();
        onLost();
    }

    @Override
    void close() {
        super.close();
        packer.clear();
        sender.close();
    }
}
