package org.hollowmere.core.router;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.MemoizingCrypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.DialBack;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.tunnel.path.RelayRoles;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.testing.Seeds;

/** Whole routers, with real cryptography and public addresses, and whoever attacks them; all in virtual time. */
public final class VirtualNetwork {
    public static final long EPOCH = 1_800_000_000_000L;
    private static final int TICK_MILLIS = 5;
    private static final int DELAY_MILLIS = 25;
    private static final int NEW_PORT = 1_023;

    public final Crypto crypto = new MemoizingCrypto();
    public final SplittableRandom random = new SplittableRandom(Seeds.of(1));
    public final List<Machine> floodfills = new ArrayList<>();
    public final List<Machine> relays = new ArrayList<>();

    final int upKbit;
    final FloodfillPolicy policyOfRelays;
    /** Nothing that these send arrives, and they hear nothing. */
    public final Set<Endpoint> cutOff = new HashSet<>();

    /** Nothing passes from the first address to the second, if this holds. */
    BiPredicate<Endpoint, Endpoint> hasGap = (_, _) -> false;

    /** What these send takes so many milliseconds longer, as behind a full modem. */
    public final Map<Endpoint, Integer> uplinkDelays = new HashMap<>();

    /** Longer packets vanish, on their way to or from these machines. */
    final Map<Endpoint, Integer> longestPackets = new HashMap<>();

    private final Map<Endpoint, Resident> residents = new LinkedHashMap<>();
    private final Map<Endpoint, Resident> forwarded = new HashMap<>();
    private final ArrayDeque<Packet> inFlight = new ArrayDeque<>();
    private final TreeMap<Long, List<Packet>> delayed = new TreeMap<>();
    private Consumer<Packet> tap = _ -> {};
    private long now;
    private long suspendedMillis;
    private int subnets;

    public record Packet(long sentAt, Endpoint from, Endpoint to, byte[] bytes) {}

    /** Whatever listens at an address. */
    public interface Resident {
        void hear(Packet packet);

        void turn();
    }

    /** A network that has had time to form. Its relays never become floodfills. */
    public VirtualNetwork(int floodfillCount, int relayCount) {
        this(floodfillCount, relayCount, 100_000);
    }

    VirtualNetwork(int floodfillCount, int relayCount, int upKbit) {
        this(floodfillCount, relayCount, upKbit, FloodfillPolicy.NEVER);
    }

    public VirtualNetwork(int floodfillCount, int relayCount, int upKbit, FloodfillPolicy policyOfRelays) {
        this.policyOfRelays = policyOfRelays;
        this.upKbit = upKbit;
        List<Seed> seeds = new ArrayList<>();
        List<RouterInfo> routerInfos = new ArrayList<>();
        while (seeds.size() < floodfillCount) {
            seeds.add(Seed.generate(random));
            routerInfos.add(RouterInfo.introduction(seeds.getLast(), newSubnet(), crypto));
        }
        for (int i = 0; i < floodfillCount; i++) {
            floodfills.add(new Machine(
                    this, seeds.get(i), routerInfos.get(i).contact().endpoint(), true, upKbit, routerInfos));
        }
        while (relays.size() < relayCount) relays.add(join(routerInfos));
        run(30_000);
    }

    public Machine join(List<RouterInfo> bootstrap) {
        return join(bootstrap, upKbit);
    }

    public Machine join(List<RouterInfo> bootstrap, Endpoint at) {
        return new Machine(this, Seed.generate(random), at, false, upKbit, bootstrap);
    }

    Machine join(List<RouterInfo> bootstrap, int ownUpKbit) {
        return new Machine(this, Seed.generate(random), newSubnet(), false, ownUpKbit, bootstrap);
    }

    public void addFloodfill() {
        floodfills.add(startFloodfill(Seed.generate(random), newSubnet()));
    }

    public Machine startFloodfill(Seed identity, Endpoint at) {
        return new Machine(this, identity, at, true, upKbit, bootstrap());
    }

    public List<RouterInfo> bootstrap() {
        return floodfills.stream().map(Machine::introduction).toList();
    }

    /** From the guards up to the far ends. */
    public List<Machine> floodfillsByPosition() {
        List<Contact> all = floodfills.stream().map(Machine::contact).toList();
        return RelayRoles.unlikelyFarEnds(all, all.size(), Internet.PUBLIC).stream()
                .map(relay -> floodfills.get(all.indexOf(relay)))
                .toList();
    }

    /** The floodfills that keep records, as the first one sees it, the lowest first. */
    public List<Machine> keepers() {
        return floodfillsByPosition().stream()
                .filter(floodfill -> floodfills.getFirst().netDb().floodfills().keepsRecords(floodfill.endpoint))
                .toList();
    }

    /** An address in a /16 that nobody has used. */
    public Endpoint newSubnet() {
        return Endpoint.ipv4((0x2000 + subnets++) << 16 | 1, 7117);
    }

    public void settle(Endpoint at, Resident resident) {
        residents.put(at, resident);
    }

    /** It also hears what is sent to this address, as through a NAT. */
    void forward(Endpoint from, Resident to) {
        forwarded.put(from, to);
    }

    /** Whoever was at this address can still send from it, but hears nothing and gets no turns. */
    public void evict(Endpoint at) {
        residents.remove(at);
    }

    /** From now on, every packet that is sent is added to the list. */
    public List<Packet> capture() {
        var packets = new ArrayList<Packet>();
        tap = packets::add;
        return packets;
    }

    public void send(Endpoint from, Endpoint to, byte[] bytes, int length) {
        var packet = new Packet(now, sourceOf(from, bytes, length), to, Arrays.copyOf(bytes, length));
        tap.accept(packet);
        if (cutOff.contains(from) || cutOff.contains(to) || hasGap.test(from, to)) return;
        if (length > Math.min(longestPackets.getOrDefault(from, length), longestPackets.getOrDefault(to, length)))
            return;
        Integer delay = uplinkDelays.get(from);
        if (delay == null) inFlight.add(packet);
        else
            delayed.computeIfAbsent(now + DELAY_MILLIS + delay, _ -> new ArrayList<>())
                    .add(packet);
    }

    /** Runs for so long, while all that one machine sends is held back until the end. */
    void stallUplink(Endpoint machine, int millis) {
        for (int left = millis; left > 0; left -= 100) {
            uplinkDelays.put(machine, left);
            run(100);
        }
        uplinkDelays.remove(machine);
    }

    /** The source address with which a driver sends this packet. */
    public static Endpoint sourceOf(Endpoint router, byte[] bytes, int length) {
        return DialBack.is(bytes, length) ? new Endpoint(router.high(), router.low(), NEW_PORT) : router;
    }

    public long now() {
        return now;
    }

    long wallClock() {
        return EPOCH + now + suspendedMillis;
    }

    /** Suspends every router at once. Only the wall clocks show it, since monotonic clocks stop meanwhile. */
    void suspend(long millis) {
        suspendedMillis += millis;
    }

    public void run(long millis) {
        for (long end = now + millis; now < end; ) tick();
    }

    public void runUntil(BooleanSupplier done) {
        for (long end = now + 120_000; !done.getAsBoolean(); tick()) {
            if (now > end) throw new AssertionError("it never happened");
        }
    }

    private void tick() {
        now += TICK_MILLIS;
        while (!inFlight.isEmpty() && inFlight.element().sentAt + DELAY_MILLIS <= now) deliver(inFlight.remove());
        while (!delayed.isEmpty() && delayed.firstKey() <= now)
            delayed.pollFirstEntry().getValue().forEach(this::deliver);
        for (Resident resident : residents.values()) resident.turn();
    }

    private void deliver(Packet packet) {
        Resident resident = residents.get(packet.to);
        if (resident == null) resident = forwarded.get(packet.to);
        if (resident != null) resident.hear(packet);
    }
}
