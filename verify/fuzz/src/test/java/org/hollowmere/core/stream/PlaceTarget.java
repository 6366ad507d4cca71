package org.hollowmere.core.stream;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.CryptoWorkers;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.garlic.GarlicSession;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.garlic.PreKey;
import org.hollowmere.core.garlic.PreKeys;
import org.hollowmere.core.garlic.SessionManager;
import org.hollowmere.core.stream.connection.Streams;
import org.hollowmere.core.stream.memory.StreamMemory;
import org.hollowmere.core.stream.schedule.LineAccount;
import org.hollowmere.core.stream.wire.Cloves;
import org.hollowmere.core.stream.wire.Renewal;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.fuzz.ClearCrypto;
import org.hollowmere.fuzz.Clock;
import org.hollowmere.fuzz.Echo;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;
import org.jspecify.annotations.Nullable;

/** Callers that fill a small destination's places and send it any stamps, and a peer that it calls, which sends any notices. */
public final class PlaceTarget extends Echo implements Target, Resolver, SessionManager.Acceptor {
    private static final int FIRST_CALLERS = 24;

    /** Harder puzzles would only slow the search. */
    private static final int MOST_EFFORT = 12;

    private final Crypto crypto = new ClearCrypto();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Clock clock = new Clock();
    private final Environment env = new Environment(crypto, random, clock.timers, clock);
    private final PreKeys keys = new PreKeys(crypto, random, clock.timers, () -> {});
    private final PreKeys calledKeys = new PreKeys(crypto, random, clock.timers, () -> {});
    private final Seed seed = Seed.generate(random);
    private final Seed calledSeed = Seed.generate(random);
    private final SessionManager called =
            new SessionManager(env, CryptoWorkers.inPlace(crypto), calledSeed, 2, calledKeys, this);
    private final StreamMemory memory = new StreamMemory(clock.timers, new MemoryPlan(2 << 20, false));
    private final Streams victim = new Streams(
            env,
            CryptoWorkers.inPlace(crypto),
            memory,
            new LineAccount(),
            seed,
            1,
            keys,
            new StubTunnels(clock.timers, called::onDatagram),
            this,
            this);
    private final List<GarlicSession> callers = new ArrayList<>();
    private final Stream outgoing;
    private @Nullable GarlicSession calledSession;

    public PlaceTarget() throws Malformed, Refused {
        outgoing = victim.connect(calledSeed.address(crypto));
        trySend(outgoing, 1);
        for (int i = 0; i < FIRST_CALLERS; i++) join();
        clock.pass(1);
    }

    @Override
    public void run(Input in) throws Malformed {
        for (int step = 0; step < 64 && in.hasMore(); step++) {
            GarlicSession caller = callers.get(in.below(callers.size()));
            switch (in.below(7)) {
                case 0 -> join();
                case 1 -> say(caller, in, new Renewal.Stamp(in.u16()));
                case 2 -> say(caller, in, in.flag() ? notice(in) : null);
                case 3 -> say(calledSession, in, notice(in));
                case 4 -> say(calledSession, in, new Renewal.Stamp(in.u16()));
                case 5 -> trySend(outgoing, in.below(8_000));
                default -> clock.pass(in.pause());
            }
            clock.pass(0);
        }
        victim.close();
        if (memory.open.held() != 0) throw new AssertionError("a place was never given back");
    }

    @Override
    public void resolve(Address address, long newerThan, Answer answer) {
        if (!address.equals(calledSeed.address(crypto))) return;
        var found = new LeaseSet(1, 2, 0, calledKeys.current(), List.of(StubTunnels.lease(15, 15, 0)));
        clock.timers.defer(() -> answer.onFound(found));
    }

    @Override
    public boolean hasRoom() {
        return true;
    }

    @Override
    public SessionManager.Reader accept(GarlicSession opened, Address peer, long incarnation) {
        calledSession = opened;
        return (_, _) -> true;
    }

    private void join() throws Malformed {
        var name = new SessionManager(env, CryptoWorkers.inPlace(crypto), Seed.generate(random), 3, calledKeys, this);
        PreKey asked = keys.current();
        var terms = new PreKey(
                asked.agreementPublic(), asked.kemPublic(), Math.min(asked.effort(), MOST_EFFORT), asked.share());
        callers.add(name.open(seed.address(crypto), new LeaseSet(1, 1, 1, terms, List.of()), (_, _) -> true));
        callers.getLast().initDatagrams(random).forEach(victim::onDatagram);
    }

    private static Renewal notice(Input in) {
        int effort = in.u8();
        return new Renewal.Notice(in.below(4), effort > PreKey.AFFORDABLE_EFFORT ? effort : effort % MOST_EFFORT);
    }

    private void say(@Nullable GarlicSession session, Input in, @Nullable Renewal renewal) {
        if (session == null) return;
        Cloves.Ask ask = in.flag() ? in.oneOf(Cloves.Ask.values()) : null;
        List<Lease> leases = in.flag() ? List.of(StubTunnels.lease(in.below(16), in.below(16), in.u8())) : List.of();
        Cloves.End end = in.below(8) == 7 ? new Cloves.End(Reason.STREAM_CLOSED, in.below(3), in.below(3)) : null;
        victim.onDatagram(session.seal(new Cloves(null, ask, leases, List.of(), List.of(), end, renewal).toBytes()));
    }
}
