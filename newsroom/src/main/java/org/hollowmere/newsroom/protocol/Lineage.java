package org.hollowmere.newsroom.protocol;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.newsroom.format.Encoding;
import org.hollowmere.newsroom.format.Roster;

/**
 * How far back a host's mail goes without a break. Hosts that have all gone back to old disks agree with each other, so
 * no disk can show what they lost, and this is kept in memory only. What concerns two hosts passes only between those
 * two, so a third cannot falsify it.
 *
 * @param run drawn when the host started
 * @param firstHosts those of the roster that added this host
 * @param inherited for each peer, earlier runs of either of the two, newest first. This run has all the mail that both
 *     have signed for since any of those began.
 * @param takenOver says the same of pairs of which one host has been removed, and so can no longer be asked. It passes from
 *     any host to any other, so only sources rely on it.
 */
public record Lineage(long run, List<Address> firstHosts, Map<Address, List<Long>> inherited, List<Long> takenOver) {
    /** Stands for a run that began before one of the two was added, and so before they had signed for anything. */
    public static final long BEGINNING = -1;

    /** Beyond these the oldest are forgotten, which can cause a warning but cannot hide one. */
    private static final int MAX_RUNS = 16;

    private static final int MAX_PEERS = 2 * Roster.MAX_HOSTS;

    private static final int MAX_TAKEN_OVER = 256;

    public Lineage(long run, List<Address> firstHosts, Map<Address, List<Long>> inherited) {
        this(run, firstHosts, inherited, List.of());
    }

    /** Whether this run has all that the two have signed for since the run {@code since} began. */
    public boolean hasTakenOver(Address host, Address removed, long since) {
        return takenOver.contains(token(host, removed, since));
    }

    /** After this run has copied all that the peer had, at a time when the roster had only those {@code hosts}. */
    public Lineage takingOver(Address peer, Lineage theirs, List<Address> hosts) {
        Stream<Long> fresh = theirs.inherited.keySet().stream()
                .filter(other -> !hosts.contains(other))
                .flatMap(removed -> theirs.runsWith(removed).stream().map(since -> token(peer, removed, since)));
        List<Long> all = Stream.concat(fresh, Stream.concat(takenOver.stream(), theirs.takenOver.stream()))
                .distinct()
                .limit(MAX_TAKEN_OVER)
                .toList();
        return new Lineage(run, firstHosts, inherited, all);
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
        return new Lineage(run, firstHosts, inherited, Encoding.list(in, MAX_TAKEN_OVER, WireReader::i64));
    }

    WireWriter write(WireWriter out) {
        Encoding.writeIds(out.i64(run), firstHosts);
        Encoding.writeList(
                out,
                inherited.entrySet(),
                (peer, _) -> Encoding.writeList(
                        out.bytes(peer.getKey().reveal()), peer.getValue(), (each, _) -> out.i64(each)));
        Encoding.writeList(out, takenOver, (token, _) -> out.i64(token));
        return out;
    }

    /** Runs and addresses are random, so this needs no hash. */
    private static long token(Address host, Address removed, long since) {
        return since ^ Bytes.i64(host.reveal(), 0) ^ Bytes.i64(removed.reveal(), Long.BYTES);
    }

    private static Address readAddress(WireReader in) throws Malformed {
        return new Address(in.bytes(Id.SIZE));
    }
}
