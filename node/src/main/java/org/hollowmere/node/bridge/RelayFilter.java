package org.hollowmere.node.bridge;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.hollowmere.core.backup.BackupFormat;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.link.RouterProbe;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;

/**
 * Keeps a bridge from being an open UDP relay. No list of all relays exists, so before any byte of the client's choice
 * goes to an endpoint, the router that the client names must have answered the bridge's own handshake there. Sessions
 * share none of this, or one client could tell by the delay which guards another has.
 */
final class RelayFilter {
    /** Every packet from the relay renews it. */
    private static final long PROVEN_MILLIS = 120_000;

    private static final long CHECK_MILLIS = 5_000;
    private static final int MAX_ENDPOINTS = 256;
    private static final int MAX_CHECKS = 64;
    private static final int MAX_WAITING = 4;

    /** Probes and initiations. A client repeats each six times a second, and may be dialling a dozen dead relays. */
    private static final int DIALS_PER_SECOND = 100;

    private static final class Check {
        final RouterProbe probe;
        final ArrayDeque<byte[]> waiting = new ArrayDeque<>();

        /** The bytes that the client has sent for this endpoint, less those of the probes. So nothing is amplified. */
        int credit;

        Check(RouterProbe probe) {
            this.probe = probe;
        }
    }

    private final Crypto crypto;
    private final RandomGenerator random;
    private final Internet internet;
    private final PacketSink udp;
    private final Consumer<Parcel> client;
    private final ExpiringMap<Endpoint, Boolean> proven;
    private final ExpiringMap<Endpoint, Check> checks;

    /** The token of each endpoint's latest offer of a peer backup. */
    private final ExpiringMap<Endpoint, Long> offers;

    private final ExpiringMap<Endpoint, Boolean> askedForBackup;
    private final TokenBucket dials;

    RelayFilter(
            Timers timers,
            Crypto crypto,
            RandomGenerator random,
            Internet internet,
            PacketSink udp,
            Consumer<Parcel> client) {
        this.crypto = crypto;
        this.random = random;
        this.internet = internet;
        this.udp = udp;
        this.client = client;
        proven = new ExpiringMap<>(timers, PROVEN_MILLIS, MAX_ENDPOINTS);
        checks = new ExpiringMap<>(timers, CHECK_MILLIS, MAX_CHECKS);
        offers = new ExpiringMap<>(timers, CHECK_MILLIS, MAX_CHECKS);
        askedForBackup = new ExpiringMap<>(timers, CHECK_MILLIS, MAX_CHECKS);
        dials = new TokenBucket(timers, DIALS_PER_SECOND, 2 * DIALS_PER_SECOND);
    }

    void fromClient(Parcel parcel) {
        Endpoint to = parcel.relay();
        byte[] packet = parcel.packet();
        if (!internet.mayDial(to)) return;
        if (BackupFormat.isRequest(packet, packet.length)) {
            if (proven.has(to) || takesUpOffer(to, packet)) send(to, packet);
        } else if (Links.isFromDialler(packet)) {
            RouterId id = parcel.id();
            if (!proven.has(to)) {
                if (id != null) check(new Contact(id, to, null), parcel);
            } else if (!Links.isHandshake(packet) || dials.take()) {
                send(to, packet);
            }
        }
    }

    void fromNetwork(Endpoint from, byte[] packet) {
        if (!Parcel.fits(packet.length) || !internet.mayDial(from)) return;
        Check check = checks.get(from);
        if (check != null) onReply(from, check, packet);
        else if (proven.has(from)) proven.put(from, true);
        // A router that has lost its disk knows nobody, so the holders of its backups must be able to speak first.
        boolean isOffer = BackupFormat.isOffer(packet, packet.length);
        if (isOffer) offers.put(from, Links.idIn(packet));
        if (isOffer || askedForBackup.has(from) || (check == null && proven.has(from)))
            client.accept(new Parcel(from, null, packet));
    }

    /** Each offer allows one answer, of the same size, which only repeats its token. */
    private boolean takesUpOffer(Endpoint to, byte[] request) {
        Long token = offers.get(to);
        if (token == null || !BackupFormat.answersOffer(request, request.length, token)) return false;
        offers.remove(to);
        askedForBackup.put(to, true);
        return true;
    }

    private void check(Contact relay, Parcel parcel) {
        if (!dials.take()) return;
        Check check = checks.get(relay.endpoint());
        if (check == null || !check.probe.id().equals(relay.id())) {
            try {
                check = new Check(new RouterProbe(crypto, random, relay));
            } catch (Malformed _) {
                return; // No router has that key.
            }
            checks.put(relay.endpoint(), check);
        }
        if (check.waiting.size() == MAX_WAITING) check.waiting.remove();
        check.waiting.add(parcel.packet());
        check.credit += parcel.size();
        int cost = RouterProbe.sizeOnTheWire(relay.endpoint());
        if (check.credit < cost) return;
        check.credit -= cost;
        send(relay.endpoint(), check.probe.packet());
    }

    private void onReply(Endpoint from, Check check, byte[] packet) {
        switch (check.probe.onPacket(packet)) {
            case NONE -> {}
            case AGAIN -> send(from, check.probe.packet());
            case PROVEN -> {
                checks.remove(from);
                proven.put(from, true);
                check.waiting.forEach(waiting -> send(from, waiting));
            }
        }
    }

    private void send(Endpoint to, byte[] packet) {
        udp.send(to, packet, packet.length);
    }
}
