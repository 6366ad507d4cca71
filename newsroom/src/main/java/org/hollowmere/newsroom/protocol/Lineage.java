package org.hollowmere.newsroom.protocol;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.Handover;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.store.wire.Encoding;

/**
 * How far back a host's mail goes without a break. Hosts that have all gone back to old disks agree with each other, so
 * no disk can show what they lost, and this is kept in memory, except for a removed peer, with which no more mail is shared. What concerns two hosts passes only between those
 * two, so a third cannot falsify it.
 *
 * @param run drawn when the host started
 * @param firstHosts those of the roster that added this host
 * @param inherited for each peer, earlier runs of either of the two, newest first. This run has all the mail that both
 *     have signed for since any of those began.
 * @param takenOver newest first. This run has all the mail that they speak of. A host can show one without having copied
 *     that mail, so only sources rely on them.
 */
public record Lineage(
        long run, List<Address> firstHosts, Map<Address, List<Long>> inherited, List<Handover> takenOver) {
    /** Stands for a run that began before one of the two was added, and so before they had signed for anything. */
    public static final long BEGINNING = -1;

    /**
     * Beyond these the oldest are forgotten, which can cause a warning but cannot hide one. A tip's checkpoint must outlast a
     * restart of both hosts on each day of the longest retention.
     */
    private static final int MAX_RUNS = 256;

    private static final int MAX_PEERS = 2 * Roster.MAX_HOSTS;

    private static final int MAX_TAKEN_OVER = 32;

    /** So that one hostile host cannot crowd out the others'. */
    private static final int MAX_OF_ONE_HOST = 8;

    public Lineage(long run, List<Address> firstHosts, Map<Address, List<Long>> inherited) {
        this(run, firstHosts, inherited, List.of());
    }

    /** Whether this run has all that the two have signed for since the run {@code since} began. */
    public boolean hasTakenOver(Address host, Address removed, long since) {
        return takenOver.stream()
                .anyMatch(it -> it.host().equals(host)
                        && it.removed().equals(removed)
                        && it.runs().contains(since));
    }

    /** After this run has come to have all the mail that they speak of. */
    public Lineage takingOver(List<Handover> handovers) {
        Stream<Handover> fresh =
                handovers.stream().filter(it -> takenOver.stream().noneMatch(it::saysSameAs));
        var all = new ArrayList<Handover>();
        for (Handover next : Stream.concat(fresh, takenOver.stream()).toList()) {
            long ofThatHost =
                    all.stream().filter(it -> it.host().equals(next.host())).count();
            if (all.size() < MAX_TAKEN_OVER
                    && ofThatHost < MAX_OF_ONE_HOST
                    && all.stream().noneMatch(next::saysSameAs)) all.add(next);
        }
        return new Lineage(run, firstHosts, inherited, List.copyOf(all));
    }

    /** The same run, vouching for nothing from before it. */
    public Lineage withoutHistory() {
        return new Lineage(run, firstHosts, Map.of());
    }

    /** This run, and those that it has inherited from the peer. */
    public List<Long> runsWith(Address peer) {
        return Stream.concat(Stream.of(run), inherited.getOrDefault(peer, List.of()).stream())
                .toList();
    }

    /** After this run has copied all that the peer had, whose {@link #runsWith} this host were {@code runs}. */
    public Lineage inheriting(Address peer, List<Long> runs) {
        var all = new LinkedHashMap<>(inherited);
        all.putLast(
                peer,
                Stream.concat(runs.stream(), inherited.getOrDefault(peer, List.of()).stream())
                        .distinct()
                        .limit(MAX_RUNS)
                        .toList());
        if (all.size() > MAX_PEERS) all.pollFirstEntry();
        return new Lineage(run, firstHosts, all, takenOver);
    }

    static Lineage read(WireReader in) throws Malformed {
        long run = in.i64();
        List<Address> firstHosts = Encoding.list(in, Roster.MAX_HOSTS, Lineage::readAddress);
        var inherited = new LinkedHashMap<Address, List<Long>>();
        Encoding.list(in, MAX_PEERS, _ -> Map.entry(readAddress(in), Encoding.list(in, MAX_RUNS, WireReader::i64)))
                .forEach(peer -> inherited.put(peer.getKey(), peer.getValue()));
        return new Lineage(run, firstHosts, inherited, readHandovers(in));
    }

    public static List<Handover> readHandovers(WireReader in) throws Malformed {
        return Encoding.list(in, MAX_TAKEN_OVER, _ -> Handover.read(in, MAX_RUNS + 1));
    }

    WireWriter write(WireWriter out) {
        Encoding.writeIds(out.i64(run), firstHosts);
        Encoding.writeList(
                out,
                inherited.entrySet(),
                (peer, _) -> Encoding.writeList(
                        out.bytes(peer.getKey().reveal()), peer.getValue(), (each, _) -> out.i64(each)));
        Encoding.writeList(out, takenOver, Handover::write);
        return out;
    }

    private static Address readAddress(WireReader in) throws Malformed {
        return new Address(in.bytes(Id.SIZE));
    }
}
