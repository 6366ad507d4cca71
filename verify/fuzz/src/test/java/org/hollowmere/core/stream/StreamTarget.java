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
import org.hollowmere.core.garlic.PreKeys;
import org.hollowmere.core.garlic.SessionManager;
import org.hollowmere.core.stream.connection.Streams;
import org.hollowmere.core.stream.memory.StreamMemory;
import org.hollowmere.core.stream.schedule.LineAccount;
import org.hollowmere.core.stream.wire.Cloves;
import org.hollowmere.core.stream.wire.Fragment;
import org.hollowmere.core.stream.wire.MessageFrame;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.tunnel.cell.Nack;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.fuzz.ClearCrypto;
import org.hollowmere.fuzz.Clock;
import org.hollowmere.fuzz.Echo;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;
import org.jspecify.annotations.Nullable;

/** A peer with a valid session that sends any cloves, while the application sends, gateways NACK and time passes. */
public final class StreamTarget extends Echo implements Target, Resolver, SessionManager.Acceptor {
    private final Crypto crypto = new ClearCrypto();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Clock clock = new Clock();
    private final PreKeys keys = new PreKeys(crypto, random, clock.timers, () -> {});
    private final Seed seed = Seed.generate(random);
    private final Streams victim = new Streams(
            new Environment(crypto, random, clock.timers, clock),
            CryptoWorkers.inPlace(crypto),
            new StreamMemory(clock.timers, MemoryPlan.SHIPPED),
            new LineAccount(),
            seed,
            1,
            keys,
            new StubTunnels(clock.timers, _ -> {}),
            this,
            this);
    private final GarlicSession session;
    private @Nullable Stream stream;
    private @Nullable Answer asker;
    private long handedOver;

    public StreamTarget() throws Malformed {
        var peer = new SessionManager(
                new Environment(crypto, random, clock.timers, clock),
                CryptoWorkers.inPlace(crypto),
                Seed.generate(random),
                2,
                keys,
                this);
        session = peer.open(seed.address(crypto), new LeaseSet(1, 1, 1, keys.current(), List.of()), (_, _) -> true);
        session.initDatagrams(random).forEach(victim::onDatagram);
    }

    @Override
    public void run(Input in) {
        for (int step = 0; step < 24 && in.hasMore(); step++) {
            switch (in.below(9)) {
                case 0 -> victim.onDatagram(session.seal(in.chunk(GarlicSession.ROOM)));
                case 1 -> victim.onDatagram(session.seal(in.padded(GarlicSession.ROOM)));
                case 2 -> say(leases(in), List.of());
                case 3 -> {
                    var frame = new MessageFrame(clock.now() + in.pause(), new Message(new byte[in.below(2_000)]));
                    say(
                            List.of(),
                            List.of(frame.fragment(
                                    in.below(4), in.below(Fragment.count(MessageFrame.sizeOf(frame.message()))))));
                }
                case 4 -> {
                    if (stream != null) trySend(stream, in.below(8_000));
                }
                case 5 -> victim.onNack(lease(in).nackTarget(crypto), in.oneOf(Nack.values()), 100L * in.below(50));
                case 6 -> answerLookup(in);
                case 7 -> victim.onTunnelsChanged();
                default -> clock.pass(in.pause());
            }
            clock.pass(0);
        }
    }

    @Override
    public void onMessage(Stream from, long seq, Message message, long deadline) {
        if (seq != handedOver++) throw new AssertionError("out of order");
        stream = from;
        super.onMessage(from, seq, message, deadline);
    }

    @Override
    public void resolve(Address address, long newerThan, Answer answer) {
        asker = answer;
    }

    @Override
    public boolean hasRoom() {
        return false;
    }

    @Override
    public SessionManager.Reader accept(GarlicSession opened, Address peer, long incarnation) {
        throw new AssertionError("it has no room");
    }

    private void answerLookup(Input in) {
        Answer answer = asker;
        asker = null;
        if (answer == null) return;
        if (in.flag()) answer.onFailed(Reason.NOT_FOUND);
        else answer.onFound(new LeaseSet(in.u8(), in.below(3), 0, keys.current(), leases(in)));
    }

    private void say(List<Lease> leases, List<Fragment> fragments) {
        victim.onDatagram(session.seal(new Cloves(null, null, leases, List.of(), fragments, null).toBytes()));
    }

    private static List<Lease> leases(Input in) {
        var leases = new ArrayList<Lease>();
        for (int count = in.below(Cloves.MAX_LEASES); count >= 0; count--) {
            leases.add(lease(in));
        }
        return leases;
    }

    private static Lease lease(Input in) {
        return StubTunnels.lease(in.below(16), in.below(16), in.below(4));
    }
}
