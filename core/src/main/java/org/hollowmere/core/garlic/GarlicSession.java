package org.hollowmere.core.garlic;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.flow.ReplayWindow;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.CellFormat;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** The keys and counters of one stream. Each direction's key is advanced by a hash ratchet, like QUIC's key update. */
public final class GarlicSession {
    /** As many as one ACK can report. */
    public static final int REPLAY_WINDOW = 7168;

    /**
     * More than a stream can have in flight. At 100 Mbit/s the usual window lasts 0.7 s. A transfer's routes may differ by more,
     * and one datagram that is dropped for its age holds up all the others until it has timed out.
     */
    private static final int TRANSFER_REPLAY_WINDOW = 32_768;

    /** The most bytes of cloves in one datagram. */
    public static final int ROOM = CellFormat.MAX_DATAGRAM - Envelope.HEADER - Crypto.TAG;

    static final int PADDING_STEP = CellFormat.SMALL_DATAGRAM;

    private static final long EPOCH_MILLIS = 60_000;
    private static final int EPOCH_DATAGRAMS = 1 << 16;
    private static final byte[] NEXT_KEY = Bytes.ascii("next key");
    private static final byte[] FORWARD_KEY = Bytes.ascii("forward key");
    private static final byte[] BACKWARD_KEY = Bytes.ascii("backward key");
    private static final byte[] TAGS = Bytes.ascii("tags");

    private final Crypto crypto;
    private final Timers timers;
    private final Envelope peer;
    private final long sendTag;
    private final long receiveTag;
    private final ReplayWindow received = new ReplayWindow(REPLAY_WINDOW);
    private @Nullable SessionInit init;

    /** For the session init while that is unanswered, and afterwards for the latest renewal. */
    private @Nullable Puzzle puzzle;

    Readers.@Nullable Invited reader;

    private byte[] sendKey;
    private int sendEpoch;
    private int counter;
    private int epochFirstCounter;
    private long epochBegan;
    private boolean peerHasEpoch;

    private byte[] receiveKey;
    private int receiveEpoch;
    private byte @Nullable [] previousKey;
    private long previousKeyUntil;

    /** The initiator passes its session init. The responder passes null. */
    GarlicSession(Crypto crypto, Timers timers, Envelope peer, byte[] secret, @Nullable SessionInit init) {
        this.crypto = crypto;
        this.timers = timers;
        this.peer = peer;
        this.init = init;
        boolean forward = init != null;
        byte[] tags = crypto.hmac(secret, TAGS);
        sendTag = Bytes.i64(tags, forward ? 0 : 8);
        receiveTag = Bytes.i64(tags, forward ? 8 : 0);
        sendKey = crypto.hmac(secret, forward ? FORWARD_KEY : BACKWARD_KEY);
        receiveKey = crypto.hmac(secret, forward ? BACKWARD_KEY : FORWARD_KEY);
        epochBegan = timers.now();
        Arrays.fill(secret, (byte) 0);
    }

    /** Whose invitation opened it, if we are a private site and its responder. */
    public Readers.@Nullable Invited reader() {
        return reader;
    }

    /** Whether the peer is known to have this session. */
    public boolean isEstablished() {
        return init == null;
    }

    /** The datagrams of the session init, or none once the peer is known to have the session. */
    public List<byte[]> initDatagrams(RandomGenerator random) {
        if (init == null) return List.of();
        if (puzzle != null) init.restamp(puzzle.stamp());
        return init.datagrams(sendTag, peer, random);
    }

    /** The bits of proof of work that have been found for the session init. */
    public int initWork() {
        return init == null || puzzle == null ? 0 : puzzle.work();
    }

    /** The counter that the next datagram will have. */
    public int counter() {
        return counter;
    }

    /** True when so few counters are left that the session should be ended. */
    public boolean isNearlyOutOfCounters() {
        return counter > Envelope.NUMBERS - (1 << 20);
    }

    public ReplayWindow received() {
        return received;
    }

    public void setReceivingTransfer(boolean receiving) {
        received.resize(receiving ? TRANSFER_REPLAY_WINDOW : REPLAY_WINDOW);
    }

    /** The bytes of memory that it has beyond what every session does. */
    public int weight() {
        return (received.size() - REPLAY_WINDOW) / Byte.SIZE;
    }

    /**
     * Records that the peer has read the datagram with this counter. A key is replaced only after the peer has used it.
     */
    public void onAcknowledged(int acknowledged) {
        if (acknowledged >= epochFirstCounter && acknowledged < counter) peerHasEpoch = true;
    }

    /** Pads up to {@link #ROOM} bytes of cloves with zeros, and encrypts them into a datagram. */
    public byte[] seal(byte[] cloves) {
        if (counter == Envelope.NUMBERS) throw new IllegalStateException("out of counters");
        if (peerHasEpoch
                && (timers.now() - epochBegan >= EPOCH_MILLIS || counter - epochFirstCounter >= EPOCH_DATAGRAMS)) {
            beginEpoch();
        }
        byte[] datagram =
                Envelope.blank(padded(Envelope.HEADER + cloves.length + Crypto.TAG), sendTag, sendEpoch, counter);
        System.arraycopy(cloves, 0, datagram, Envelope.HEADER, cloves.length);
        crypto.seal(sendKey, counter++, datagram, 0, Envelope.HEADER, bodyLength(datagram));
        peer.toggleHeaderMask(datagram);
        return datagram;
    }

    @Nullable
    SessionInit unansweredInit() {
        return init;
    }

    /** The search for this challenge, which is continued if it has been begun. */
    Puzzle puzzleFor(byte[] challenge) {
        if (puzzle == null || !puzzle.isFor(challenge)) puzzle = new Puzzle(challenge);
        return puzzle;
    }

    boolean isSolving(Puzzle which) {
        return which.equals(puzzle);
    }

    long sendTag() {
        return sendTag;
    }

    long receiveTag() {
        return receiveTag;
    }

    /** The cloves of a datagram whose header is unmasked, or null for a forgery or a replay. */
    @Nullable
    WireReader open(byte[] datagram) {
        int number = Envelope.number(datagram);
        if (!received.isNew(number)) return null;
        if (timers.now() >= previousKeyUntil) erasePreviousKey();
        int ahead = Math.floorMod(Envelope.kind(datagram) - receiveEpoch, Envelope.SESSION_INIT);
        byte[] key = ahead == 0 ? receiveKey : ahead == 1 ? crypto.hmac(receiveKey, NEXT_KEY) : previousKey;
        if (key == null || !crypto.open(key, number, datagram, 0, Envelope.HEADER, bodyLength(datagram))) return null;
        if (ahead == 1) {
            erasePreviousKey();
            previousKey = receiveKey;
            previousKeyUntil = timers.now() + EPOCH_MILLIS;
            receiveKey = key;
            receiveEpoch = Envelope.kind(datagram);
        }
        if (init != null) puzzle = null;
        init = null;
        return new WireReader(datagram, Envelope.HEADER, bodyLength(datagram));
    }

    void erase() {
        erasePreviousKey();
        Arrays.fill(sendKey, (byte) 0);
        Arrays.fill(receiveKey, (byte) 0);
        counter = Envelope.NUMBERS;
    }

    private void beginEpoch() {
        byte[] old = sendKey;
        sendKey = crypto.hmac(old, NEXT_KEY);
        Arrays.fill(old, (byte) 0);
        sendEpoch = (sendEpoch + 1) % Envelope.SESSION_INIT;
        epochFirstCounter = counter;
        epochBegan = timers.now();
        peerHasEpoch = false;
    }

    private void erasePreviousKey() {
        if (previousKey != null) Arrays.fill(previousKey, (byte) 0);
        previousKey = null;
    }

    static int padded(int length) {
        return Math.min(Math.ceilDiv(length, PADDING_STEP) * PADDING_STEP, CellFormat.MAX_DATAGRAM);
    }

    private static int bodyLength(byte[] datagram) {
        return datagram.length - Envelope.HEADER - Crypto.TAG;
    }
}
