package org.hollowmere.daemon.sam;

import java.util.HashMap;
import java.util.Map;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.daemon.bytes.ByteDestinations;
import org.hollowmere.daemon.sam.SamError.Result;
import org.hollowmere.node.Reactor;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Every session and ID on the bridge. The router's limit on tunnels bounds them. */
final class SamSessions {
    private static final long WARN_EVERY_MILLIS = 60_000;

    private final ByteDestinations byteDestinations;
    private final Crypto crypto;
    private final Reactor reactor;
    private final Map<Address, SamSession> byAddress = new HashMap<>();
    private final Map<String, SamSession> owners = new HashMap<>();
    private final Map<String, Subsession> subsessions = new HashMap<>();
    private long nextWarningAt = Long.MIN_VALUE;

    SamSessions(ByteDestinations byteDestinations, Crypto crypto, Reactor reactor) {
        this.byteDestinations = byteDestinations;
        this.crypto = crypto;
        this.reactor = reactor;
    }

    /**
     * Returns null while the keys are held by a session that is closing, or if {@code mayWaitForRoom} and such a session
     * may make room.
     */
    @Nullable
    SamSession open(
            String id,
            Seed keys,
            boolean primary,
            boolean publish,
            boolean mayWaitForRoom,
            Runnable whenReady,
            Runnable whenFailed)
            throws SamError {
        requireUnused(id);
        Address address = keys.address(crypto);
        SamSession earlier = byAddress.get(address);
        if (earlier != null && earlier.isClosing()) return null;
        if (byteDestinations.isOpen(keys)) throw new SamError(Result.DUPLICATED_DEST, "that destination is in use");
        try {
            var session = new SamSession(keys, primary, publish, byteDestinations, reactor, whenReady, whenFailed);
            byAddress.put(address, session);
            if (primary) owners.put(id, session);
            return session;
        } catch (Refused refused) {
            boolean roomMayCome = refused.reason() == Reason.NO_CAPACITY
                    && byAddress.values().stream().anyMatch(SamSession::isClosing);
            if (mayWaitForRoom && roomMayCome) return null;
            throw refused.reason() == Reason.NO_CAPACITY ? noRoom() : SamError.of(refused.reason());
        }
    }

    /** It is logged too, since most applications do not show the message. */
    private SamError noRoom() {
        String limit = byteDestinations.isAtAddressLimit() ? "--max-addresses" : "--max-tunnels";
        if (reactor.now() >= nextWarningAt) {
            nextWarningAt = reactor.now() + WARN_EVERY_MILLIS;
            LoggerFactory.getLogger("sam").warn("A session was refused, since the router has reached {}", limit);
        }
        return new SamError(Reason.NO_CAPACITY.code() + ": the router has reached " + limit);
    }

    void add(String id, Subsession subsession) throws SamError {
        requireUnused(id);
        subsession.session().add(subsession);
        owners.put(id, subsession.session());
        subsessions.put(id, subsession);
    }

    void remove(String id, SamSession from) throws SamError {
        Subsession subsession = subsessions.get(id);
        if (subsession == null || subsession.session() != from) {
            throw new SamError(Result.INVALID_ID, "this session has no such subsession");
        }
        subsessions.remove(id);
        owners.remove(id);
        from.remove(subsession);
    }

    void close(SamSession session) {
        owners.values().removeIf(owner -> owner == session);
        subsessions.values().removeIf(subsession -> subsession.session() == session);
        session.closeOnceFlushed(() -> byAddress.remove(session.address()));
    }

    @Nullable
    Subsession find(String id) {
        return subsessions.get(id);
    }

    private void requireUnused(String id) throws SamError {
        if (owners.containsKey(id)) throw new SamError(Result.DUPLICATED_ID, "that ID is in use");
    }
}
