package org.hollowmere.mail.send;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.store.rpc.RpcTransport;

/**
 * The throwaway destinations from which one sender calls hosts. A stream proves its caller's address, so each drop gets a caller
 * of its own, and hosts cannot tell that two drops have the same correspondent. Each takes four tunnels, so past a bound they are
 * shared. For the router's thread.
 */
public final class Callers {
    static final int MAX_CALLERS = 8;

    public record Caller(RpcTransport network, Runnable hangUp) {}

    @FunctionalInterface
    public interface Opener {
        /** It is not needed if the sender has another that it can share. */
        Caller open(boolean isNeeded) throws Refused;
    }

    private final Opener opener;
    /** With the number of drops that each serves. */
    private final Map<Caller, Integer> open = new LinkedHashMap<>();

    Callers(Opener opener) {
        this.opener = opener;
    }

    boolean isFull() {
        return open.size() >= MAX_CALLERS;
    }

    Caller take() throws Refused {
        Caller caller;
        try {
            caller = isFull() ? leastShared() : opener.open(open.isEmpty());
        } catch (Refused e) {
            if (open.isEmpty()) throw e;
            caller = leastShared();
        }
        open.merge(caller, 1, Integer::sum);
        return caller;
    }

    void giveBack(Caller caller) {
        if (open.computeIfPresent(caller, (_, drops) -> drops == 1 ? null : drops - 1) == null) caller.hangUp.run();
    }

    private Caller leastShared() {
        return Collections.min(open.entrySet(), Map.Entry.comparingByValue()).getKey();
    }
}
