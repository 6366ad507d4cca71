package org.hollowmere.newsroom.rpc;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.MailboxTag;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.RosterEntry;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Cursor;
import org.hollowmere.store.client.Found;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.Page;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.client.Receipts;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.store.rpc.Timeouts;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;

/**
 * A newsroom's hosts, as a source or a journalist sees them: the store's client, in the newsroom's terms, with failures as
 * problems for people. A host that answers alone vouches for no roster, and its mail is read only if it serves. That something does
 * not exist, or has been erased, is concluded only from an answer by every host.
 */
public final class HostGroup {
    @FunctionalInterface
    interface Call<T> {
        T make() throws IOException;
    }

    private final GroupClient client;
    private final Records records;
    private final int oldestRoster;
    private volatile @Nullable Roster known;

    public HostGroup(RpcTransport network, Invitation invitation) {
        records = new Records(invitation.newsroom());
        oldestRoster = invitation.roster();
        client = new GroupClient(
                network, records, View.empty(invitation.newsroom().group()), invitation.hosts());
    }

    /** How many copies programs are told of. Two on disks of which one may be old count as one. */
    public static int copies(Assurance assurance) {
        return assurance == Assurance.NONE ? 0 : assurance.isAtLeast(Assurance.CONFIRMED) ? 2 : 1;
    }

    public GroupClient client() {
        return client;
    }

    public RpcTransport network() {
        return client.network();
    }

    public NewsroomId newsroom() {
        return records.newsroom();
    }

    /** Unix milliseconds, by the network's clock. */
    public long now() throws Problem {
        try {
            return network().now();
        } catch (IOException _) {
            throw whyNoTime();
        }
    }

    public Today today() throws Problem {
        try {
            return network().today();
        } catch (IOException _) {
            throw whyNoTime();
        }
    }

    /** The day to put on a letter. Under a wrong date it would be erased early, or hidden until that day came. */
    public int dayForWriting() throws Problem {
        Today today = today();
        if (!today.clocksAgree()) throw Text.problem("clock", Text.day(today.machine()), Text.day(today.network()));
        return today.network();
    }

    /** From now on every directory has this roster's entries. */
    public synchronized Roster learn(Roster roster) {
        Roster before = known;
        Roster merged = before == null ? roster : before.merge(roster);
        known = merged;
        return merged;
    }

    /** Asks other addresses who holds the seats. Their word is only taken where it is signed. Says whether two answered. */
    public boolean follow(List<Address> addresses) throws Problem {
        try (var other =
                new GroupClient(network(), records, View.empty(newsroom().group()), addresses)) {
            Quorum quorum = call(() -> other.greet(patience(Assurance.TWO_HOSTS)));
            client.learn(other.view());
            return quorum.assurance().isAtLeast(Assurance.TWO_HOSTS);
        }
    }

    /** Like {@link #viewDirectory}, but fails unless the answers are conclusive. */
    public KeyDirectory directory(int weeks) throws Problem {
        return viewDirectory(weeks).requireConclusive().directory();
    }

    /** The roster, with the prekeys of {@code weeks} weeks, starting with this one. One host may be all that shows it. */
    public DirectoryView viewDirectory(int weeks) throws Problem {
        while (true) {
            int week = Days.week(Days.of(now()));
            DirectoryView view = readDirectory(week, weeks);
            // If the week has changed meanwhile, nobody would seem ready to read.
            if (week == Days.week(Days.of(now()))) return view;
        }
    }

    /** For records that need no proof of work. Says what is known of the least well stored. */
    public Assurance write(List<? extends NewsroomRecord> all) throws Problem {
        Assurance least = Assurance.ALL;
        for (List<Entry> batch : batchesOf(all.stream().map(records::entryOf).toList())) {
            Receipts receipts = call(() -> client.write(batch, new byte[0], patience(Assurance.CONFIRMED)));
            least = Collections.min(List.of(least, receipts.took(batch).assurance()));
            if (least == Assurance.NONE) break;
        }
        return least;
    }

    /** What each host says that it has of these items, at one moment. Fails if none answers. */
    public Receipts check(List<ItemId> items) throws Problem {
        List<RecordId> ids = items.stream().map(Records::idOf).toList();
        Receipts receipts = call(() -> client.check(ids, patience(Assurance.ALL)));
        if (receipts.holdings().isEmpty()) throw whyNot(receipts.answered());
        return receipts;
    }

    /** What is known of the hosts that have all of the {@code items} in whole, and nothing under the ids {@code unless}. */
    public Assurance recount(List<ItemId> items, List<ItemId> unless) {
        try {
            Receipts receipts =
                    check(Stream.concat(items.stream(), unless.stream()).toList());
            Quorum holders = receipts.answered();
            for (int i = 0; i < items.size() + unless.size(); i++) {
                Quorum these = i < items.size() ? receipts.whole(i) : receipts.where(i, Holding::isAbsent);
                holders = holders.without(
                        host -> Optional.ofNullable(these.failures().get(host)));
            }
            return holders.assurance();
        } catch (Problem _) {
            return Assurance.NONE;
        }
    }

    /** Those of the items that a host says it has, in whole or in part. */
    public Set<ItemId> heldAmong(List<ItemId> items) {
        var held = new HashSet<ItemId>();
        try {
            for (List<ItemId> page : pagesOf(items))
                held.addAll(where(check(page), holding -> !holding.isAbsent() && !holding.isDeleted()));
        } catch (Problem _) {
            // No host says so of the rest.
        }
        return held;
    }

    /** Those of the items that no host has in whole. Empty if that needs the word of a host that is silent or catching up. */
    public Optional<Set<ItemId>> missingAmong(List<ItemId> items) {
        var missing = new HashSet<>(items);
        try {
            for (List<ItemId> page : pagesOf(items)) {
                Receipts receipts = check(page);
                missing.removeAll(where(receipts, holding -> holding.whole() && !holding.isDeleted()));
                if (receipts.answered().assurance() != Assurance.ALL && !Collections.disjoint(missing, page))
                    return Optional.empty();
            }
            return Optional.of(missing);
        } catch (Problem _) {
            return Optional.empty();
        }
    }

    /** As far as the first page of each host's listing shows. */
    public List<Tombstone> deletedIn(MailboxTag box) throws Problem {
        Page page = call(() -> client().read(
                        Records.deletionsIn(box), new byte[0], Cursor.START, _ -> true, patience(Assurance.CONFIRMED)));
        var tombstones = new ArrayList<Tombstone>();
        for (Found found : page.found()) {
            if (records.open(found.entry()) instanceof NewsroomRecord.Deletion deletion)
                tombstones.add(deletion.tombstone());
        }
        return tombstones;
    }

    /** Those of the items for which a host shows a tombstone. Its word is not enough, or it could hide any letter. */
    public Set<ItemId> deletedAmong(List<ItemId> items) throws Problem {
        var deleted = new HashSet<ItemId>();
        for (List<ItemId> page : pagesOf(items)) {
            Receipts receipts = check(page);
            requireReadable(receipts.answered());
            receipts.holdings().forEach((host, holdings) -> {
                List<RecordId> claimed = holdings.stream()
                        .filter(holding -> holding.isDeleted() && !deleted.contains(Records.itemOf(holding.id())))
                        .map(Holding::id)
                        .toList();
                try (var channel = new HostClient(this, host)) {
                    channel.getTombstones(claimed, deleted::add);
                } catch (IOException _) {
                    // Every other host has what was confirmed as erased.
                }
            });
        }
        return deleted;
    }

    /** Says whether every host has the tombstone. */
    public boolean delete(Tombstone tombstone) {
        return !delete(List.of(tombstone)).isEmpty();
    }

    /** Returns the tombstones that every host has. */
    public List<Tombstone> delete(List<Tombstone> tombstones) {
        Map<Tombstone, Quorum> holders = offerTombstones(tombstones);
        holders.values().removeIf(quorum -> !isEveryHost(quorum));
        return List.copyOf(holders.keySet());
    }

    /** The same, but returns the hosts that have each. Those about which no host has answered are left out. */
    public Map<Tombstone, Quorum> offerTombstones(List<Tombstone> tombstones) {
        return new Deleter(this).delete(tombstones);
    }

    /** Unlike {@link Assurance#ALL}, they need not serve. */
    public static boolean isEveryHost(Quorum quorum) {
        return quorum.failures().isEmpty() && quorum.assurance().isAtLeast(Assurance.TWO_HOSTS);
    }

    Records records() {
        return records;
    }

    /** For one request. A fault at this end is reported soon, and those who can wait for the line ask again. */
    Duration limit() {
        Timeouts timeouts = network().timeouts();
        return network().isOffline() || network().lacksSafeRoute() ? timeouts.straggler() : timeouts.response();
    }

    static boolean anyServes(Quorum quorum) {
        return quorum.standings().values().stream().anyMatch(host -> host.state() == Standing.State.SERVING);
    }

    /** Once any host has answered, the others get only a straggler's time. */
    Patience patience(Assurance wanted) {
        return new Patience(wanted, Assurance.ONE_HOST, limit());
    }

    /** What all hosts have confirmed as erased is then known, unless two disks are old, or the only host lies. */
    void requireReadable(Quorum quorum) throws Problem {
        if (!quorum.assurance().isAtLeast(Assurance.TWO_HOSTS) && !anyServes(quorum)) throw whyNot(quorum);
    }

    /** The client reports the hosts' failures in its results, and throws only when it is interrupted. */
    static <T> T call(Call<T> call) throws Problem {
        try {
            return call.make();
        } catch (IOException _) {
            throw Text.problem("stopped");
        }
    }

    static <T> List<List<T>> pagesOf(List<T> all) {
        return all.stream().gather(Gatherers.windowFixed(Entry.MAX_BATCH)).toList();
    }

    /**
     * A record that only one host shows is first written to the others. A hostile host could otherwise have letters sealed to a
     * journalist whose hiring was never published, or to a stolen key, and show that to nobody but sources. With no second host, such
     * hirings are in the view, which is then not conclusive, but they are not remembered.
     */
    private DirectoryView readDirectory(int week, int weeks) throws Problem {
        awaitSecondHost();
        var found = new LinkedHashMap<RecordId, Found>();
        Page last = call(() -> client.readToEnd(
                Records.directory(week, weeks),
                new byte[0],
                Cursor.START,
                _ -> true,
                patience(Assurance.ALL),
                page -> page.found().forEach(each -> found.put(each.entry().id(), each))));
        boolean hasTwo = last.complete().assurance().isAtLeast(Assurance.TWO_HOSTS);
        if (!hasTwo && found.isEmpty()) throw whyNot(last.complete());

        boolean isSeconded =
                hasTwo || (anyServes(last.complete()) && found.values().stream().anyMatch(each -> each.holders() > 1));

        var shared = new ArrayList<NewsroomRecord>();
        var lone = new ArrayList<NewsroomRecord>();
        found.values().forEach(each -> (each.holders() > 1 ? shared : lone).add(records.open(each.entry())));
        Roster before = known;
        List<NewsroomRecord.OfRoster> remembered = before == null
                ? List.of()
                : before.withoutSpentRenewals(today().earliest()).entries().stream()
                        .map(NewsroomRecord.OfRoster::new)
                        .toList();
        // The hosts may have lost those.
        remembered.stream()
                .filter(entry -> !found.containsKey(records.entryOf(entry).id()))
                .forEach(lone::add);
        List<NewsroomRecord> unproved = hasTwo && write(lone).isAtLeast(Assurance.TWO_HOSTS)
                ? List.of()
                : lone.stream().filter(HostGroup::isHiring).toList();
        lone.removeAll(unproved);
        shared.addAll(lone);
        if (before != null) before.entries().forEach(entry -> shared.add(new NewsroomRecord.OfRoster(entry)));
        KeyDirectory directory = NewsroomRecord.directoryOf(newsroom(), shared)
                .orElseThrow(() -> !hasTwo
                        ? whyNot(last.complete())
                        : Text.problem(anyServes(last.complete()) ? "no_roster" : "catching_up"));
        if (learn(directory.roster()).terms().number() < oldestRoster) throw Text.problem("old_roster");
        if (isSeconded) return new DirectoryView(directory, week, last.complete(), !unproved.isEmpty(), true);
        shared.addAll(unproved);
        return new DirectoryView(
                NewsroomRecord.directoryOf(newsroom(), shared).orElseThrow(), week, last.complete(), false, false);
    }

    private static boolean isHiring(NewsroomRecord record) {
        return record instanceof NewsroomRecord.OfRoster(var entry) && entry.statement() instanceof RosterEntry.Hiring;
    }

    /** A host that has been silent is hardly waited for. But much depends on a second, so it gets its full time before each reading of the directory. */
    private void awaitSecondHost() throws Problem {
        List<Address> all = client.hosts();
        long suspected = all.stream().filter(client::isSuspected).count();
        if (suspected == 0 || all.size() - suspected > 1) return;
        var _ = call(() -> client.greet(new Patience(
                Assurance.TWO_HOSTS, Assurance.TWO_HOSTS, network().timeouts().straggler())));
    }

    private Problem whyNoTime() {
        return Text.problem(network().hasStopped() ? "router_stopped" : "no_network");
    }

    private Problem whyNot(Quorum quorum) {
        if (quorum.whyNot().reason() != Refusal.Reason.UNREACHABLE) return faultOf(quorum);
        if (network().isOffline()) return Text.problem("no_network");
        if (network().losesLongPackets()) return Text.problem("long_packets");
        return network().lacksSafeRoute() ? Text.problem("no_safe_route") : faultOf(quorum);
    }

    static Problem faultOf(Quorum quorum) {
        return Text.problem(
                switch (quorum.whyNot().reason()) {
                    case NOT_ALLOWED -> "not_admitted";
                    case CATCHING_UP, OUSTED -> "catching_up";
                    case OTHER_VERSION -> "hosts_version";
                    case FORGED -> "forged";
                    case UNREACHABLE -> quorum.standings().isEmpty() ? "no_hosts" : "one_host";
                    default -> "hosts_failing";
                });
    }

    private static Set<ItemId> where(Receipts receipts, Predicate<Holding> test) {
        return receipts.holdings().values().stream()
                .flatMap(List::stream)
                .filter(test)
                .map(holding -> Records.itemOf(holding.id()))
                .collect(Collectors.toSet());
    }

    private static List<List<Entry>> batchesOf(List<Entry> entries) {
        int longest =
                entries.stream().mapToInt(entry -> entry.bytes().length).max().orElse(1);
        return entries.stream()
                .gather(Gatherers.windowFixed(Math.min(Entry.MAX_BATCH, Entry.MAX_BYTES / longest)))
                .toList();
    }
}
