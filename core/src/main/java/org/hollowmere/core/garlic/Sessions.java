package org.hollowmere.core.garlic;

import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.garlic.Opening.Party;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.Tunnel;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;

/** One destination's sessions: starts them, accepts them, and takes each parcel to its own. */
public final class Sessions {
    public interface Reader {
        /** Authentic cloves with a new counter. Returning false leaves the parcel as if it had never come. */
        boolean onGarlic(int counter, WireReader cloves);
    }

    /** Whoever takes the sessions that peers open, and bounds their number. */
    public interface Acceptor {
        boolean hasRoom();

        Reader accept(Session session, Address peer, long incarnation);
    }

    private record Entry(Session session, Reader reader) {}

    private final Crypto crypto;
    private final RandomGenerator random;
    private final Timers timers;
    private final Party self;
    private final byte[] agreementSecret;
    private final Envelope envelope;
    private final OpeningKeys openingKeys;
    private final Acceptor acceptor;
    private final WaitingRoom waiting;
    private final Map<Long, Entry> byTag = new HashMap<>();

    public Sessions(
            Crypto crypto,
            RandomGenerator random,
            Timers timers,
            Seed keys,
            long incarnation,
            OpeningKeys openingKeys,
            Acceptor acceptor) {
        this.crypto = crypto;
        this.random = random;
        this.timers = timers;
        this.self = new Party(keys.address(crypto), incarnation);
        this.agreementSecret = crypto.agreementSecretOf(keys.reveal());
        this.envelope = new Envelope(crypto, self.address(), incarnation);
        this.openingKeys = openingKeys;
        this.acceptor = acceptor;
        this.waiting = new WaitingRoom(timers);
    }

    /** A new session with the incarnation that a lease set names. */
    public Session open(Address peer, LeaseSet leaseSet, Reader reader) throws Malformed {
        var target = new Party(peer, leaseSet.incarnation());
        Opening.Made made = Opening.make(crypto, random, self, agreementSecret, target, leaseSet.openingKey());
        var session = new Session(crypto, timers, envelopeFor(target), made.secret(), made.opening());
        if (byTag.putIfAbsent(session.receiveTag(), new Entry(session, reader)) != null) {
            throw new Malformed("the tag is in use");
        }
        return session;
    }

    /** Erases a session's keys. */
    public void forget(Session session) {
        byTag.remove(session.receiveTag());
        session.erase();
    }

    /** Drops the parcels that wait for an opening. */
    public void dropWaiting() {
        waiting.clear();
    }

    public void onParcel(byte[] masked) {
        if (masked.length < Session.PADDING_STEP || masked.length > Tunnel.Outbound.MAX_PARCEL) return;
        byte[] parcel = masked.clone();
        envelope.flipHeader(parcel);
        long tag = Envelope.tag(parcel);
        if (Envelope.kind(parcel) != Envelope.OPENING) {
            onGarlic(tag, parcel);
        } else if (!byTag.containsKey(tag) && acceptor.hasRoom()) {
            try {
                onOpeningPart(tag, parcel);
            } catch (Malformed _) {
                // Anyone may send noise to a lease, and gets no answer.
            }
        }
    }

    private void onGarlic(long tag, byte[] parcel) {
        Entry entry = byTag.get(tag);
        if (entry == null) {
            waiting.addGarlic(tag, parcel);
            return;
        }
        WireReader cloves = entry.session.open(parcel);
        int counter = Envelope.number(parcel);
        if (cloves != null && entry.reader.onGarlic(counter, cloves))
            entry.session.received().add(counter);
    }

    private void onOpeningPart(long tag, byte[] parcel) throws Malformed {
        int index = Opening.indexOf(parcel);
        OpeningKeys.Secret secret = openingKeys.forNewOpening(Opening.keyIdOf(parcel), tag);
        if (secret == null) return;
        envelope.flipBody(parcel);
        Opening opening = waiting.addPart(tag, index, parcel);
        if (opening == null) return;
        Opening.Accepted accepted = opening.accept(crypto, self, secret);
        Party peer = accepted.sender();
        var session = new Session(crypto, timers, envelopeFor(peer), accepted.secret(), null);
        // The tag is how an opening is remembered, so a replay must not get to choose another.
        if (session.receiveTag() != tag) throw new Malformed("the tag is not the opening's own");
        openingKeys.remember(secret, tag);
        byTag.put(tag, new Entry(session, acceptor.accept(session, peer.address(), peer.incarnation())));
        for (byte[] early : waiting.remove(tag)) onGarlic(tag, early);
    }

    private Envelope envelopeFor(Party peer) {
        return new Envelope(crypto, peer.address(), peer.incarnation());
    }
}
