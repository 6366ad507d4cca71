package org.hollowmere.newsroom.rpc;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.protocol.Freshness;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.newsroom.text.Text;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.rpc.RpcTransport;
import org.jspecify.annotations.Nullable;

/**
 * A newsroom's hosts, as a source or a journalist sees them: any of them may be down, behind, or hostile.
 *
 * <p>Nothing is concluded from stale hosts alone, unless all of several hosts have answered. That something does not exist, or
 * has been erased, is concluded only from an answer by every host.
 */
public final class HostGroup {

    /** What to do at each host. It is repeated after a failure. */
    @FunctionalInterface
    public interface Task<T> {
        T run(HostClient host) throws IOException;
    }

    private final RpcTransport network;
    private final NewsroomId newsroom;
    private final int oldestRoster;

    /** Those that were silent last time are not waited for so long again. */
    private final Set<Address> suspected = ConcurrentHashMap.newKeySet();

    private volatile List<Address> addresses;
    private volatile List<Address> doubted = List.of();
    private volatile @Nullable KeyDirectory newest;

    public HostGroup(RpcTransport network, Invitation invitation) {
        this.network = network;
        newsroom = invitation.newsroom();
        oldestRoster = invitation.roster();
        addresses = invitation.hosts();
    }

    public RpcTransport network() {
        return network;
    }

    public NewsroomId newsroom() {
        return newsroom;
    }

    public List<Address> addresses() {
        return addresses;
    }

    public List<Address> responsiveFirst() {
        Set<Address> silent = Set.copyOf(suspected);
        return addresses.stream().sorted(Comparator.comparing(silent::contains)).toList();
    }

    public HostClient connect(Address host) {
        return new HostClient(network, newsroom, host);
    }

    /** Unix milliseconds, by the network's clock. */
    public long now() throws Problem {
        try {
            return network.now();
        } catch (IOException _) {
            throw Text.problem("no_network");
        }
    }

    public Today today() throws Problem {
        try {
            return network.today();
        } catch (IOException _) {
            throw Text.problem("no_network");
        }
    }

    /** The day to put on a letter. Under a wrong date it would be erased early, or hidden until that day came. */
    public int dayForWriting() throws Problem {
        Today today = today();
        if (!today.clocksAgree()) throw Text.problem("clock", Text.day(today.machine()), Text.day(today.network()));
        return today.network();
    }

    /** From now on no roster older than this one is believed. */
    public synchronized KeyDirectory learn(KeyDirectory directory) {
        KeyDirectory known = newest;
        KeyDirectory merged = known == null ? directory : directory.merge(known);
        Roster.Terms terms = merged.roster().terms();
        doubted = terms.doubtedHosts();
        addresses = terms.hosts();
        newest = new KeyDirectory(merged.roster(), List.of());
        return merged;
    }

    /** Like {@link #viewDirectory}, but fails unless the answers are conclusive. */
    public KeyDirectory directory(int weeks) throws Problem {
        return viewDirectory(weeks).requireConclusive().directory();
    }

    /** The newest roster that any host has, with the prekeys of {@code weeks} weeks, starting with this one. */
    public DirectoryView viewDirectory(int weeks) throws Problem {
        while (true) {
            int week = Days.week(Days.of(now()));
            DirectoryView view = viewDirectory(new Request.GetDirectory(week, weeks));
            // If the week has changed meanwhile, nobody would seem ready to read.
            if (week == Days.week(Days.of(now()))) return view;
        }
    }

    private DirectoryView viewDirectory(Request.GetDirectory request) throws Problem {
        Task<Response.Published> task = host -> host.ask(request, Response.Published.class);
        var answers = new LinkedHashMap<Address, Response.Published>();
        for (List<Address> asked = addresses; ; asked = addresses) {
            List<Address> these = asked;
            answers.putAll(new Broadcast<>(this, suspected, task)
                    .run(asked, enough(asked), some -> isConclusive(these, some, Response.Published::freshness)));
            KeyDirectory merged = learn(answers.values().stream()
                    .map(Response.Published::directory)
                    .reduce(KeyDirectory::merge)
                    .orElseThrow());
            if (!asked.containsAll(addresses)) continue;
            if (merged.roster().terms().number() < oldestRoster) throw Text.problem("old_roster");
            // A host that the newest roster has removed vouches for nothing.
            answers.keySet().retainAll(addresses);
            if (answers.isEmpty()) throw Text.problem("no_hosts");
            return new DirectoryView(merged, request.firstWeek(), answers);
        }
    }

    /** Those of the items for which a host shows a tombstone. */
    public Set<ItemId> deletedAmong(List<ItemId> items) throws Problem {
        record Answer(Freshness freshness, Set<ItemId> deleted) {}
        List<List<ItemId>> pages = items.stream()
                .gather(Gatherers.windowFixed(Response.Listing.PAGE))
                .toList();
        Task<Answer> task = host -> {
            var responses = new ArrayList<Response.Tombstones>();
            host.askEach(
                    pages,
                    Request.GetTombstones::new,
                    (_, response) -> responses.add(HostClient.as(Response.Tombstones.class, response)));
            var deleted = new HashSet<ItemId>();
            responses.forEach(page -> page.tombstones().forEach(tombstone -> deleted.add(tombstone.item(newsroom))));
            return new Answer(responses.getFirst().freshness(), deleted);
        };
        List<Address> asked = addresses;
        Predicate<Map<Address, Answer>> conclusive = some -> isConclusive(asked, some, Answer::freshness);
        Map<Address, Answer> answers = new Broadcast<>(this, suspected, task).run(asked, asked.size(), conclusive);
        if (!conclusive.test(answers)) throw Text.problem("catching_up");
        return answers.values().stream()
                .flatMap(answer -> answer.deleted.stream())
                .collect(Collectors.toSet());
    }

    /** Those of the items that a host says it has, in whole or in part. */
    public Set<ItemId> heldAmong(List<ItemId> items) {
        Set<ItemId> held = ConcurrentHashMap.newKeySet();
        tryAll(host -> {
            host.askEach(items, Request.GetProgress::new, (i, response) -> {
                if (response instanceof Response.Progress) held.add(items.get(i));
            });
            return true;
        });
        return new HashSet<>(held);
    }

    /** Those of the items that no host has in whole. Empty if that needs an answer from a host that gave none. */
    public Optional<Set<ItemId>> missingAmong(List<ItemId> items) {
        Set<ItemId> missing = ConcurrentHashMap.newKeySet();
        Set<Address> answered = ConcurrentHashMap.newKeySet();
        missing.addAll(items);
        if (!items.isEmpty()) {
            tryAll(host -> {
                host.askEach(items, Request.GetProgress::new, (i, response) -> {
                    if (response instanceof Response.Refused(var why) && why.meansAbsent()) return;
                    if (HostClient.as(Response.Progress.class, response).receipt() != null)
                        missing.remove(items.get(i));
                });
                return answered.add(host.address());
            });
        }
        return answered.containsAll(addresses) || missing.isEmpty()
                ? Optional.of(Set.copyOf(missing))
                : Optional.empty();
    }

    /** Says whether every host has the tombstone. */
    public boolean delete(Tombstone tombstone) {
        return !delete(List.of(tombstone)).isEmpty();
    }

    /** Returns the tombstones that every host has. */
    public List<Tombstone> delete(List<Tombstone> tombstones) {
        if (tombstones.isEmpty()) return tombstones;
        List<Address> asked = addresses;
        try (var deleter = new Deleter(newsroom, tombstones)) {
            tryAll(deleter::deleteAt);
            return deleter.confirmedBy(asked);
        }
    }

    public int copiesWanted() {
        return Math.min(2, addresses.size());
    }

    public boolean areEnough(Collection<Address> holders) {
        return holders.stream().filter(this::counts).count() >= copiesWanted();
    }

    /** A host that may have been removed is not one of the two copies. */
    boolean counts(Address host) {
        return !doubted.contains(host);
    }

    /** The results of the hosts that answer in time. Fails if none does. */
    public <T> Map<Address, T> askAll(Task<T> task) throws Problem {
        return ask(addresses, task);
    }

    public <T> Map<Address, T> ask(List<Address> hosts, Task<T> task) throws Problem {
        return new Broadcast<>(this, suspected, task).run(hosts, hosts.size(), _ -> true);
    }

    /** The host is in the middle of a longer answer, and is worth waiting for. */
    void onAnswering(Address host) {
        suspected.remove(host);
    }

    /** For a task whose failure does not matter, or that records its own results as it goes. */
    public <T> void tryAll(Task<T> task) {
        try {
            askAll(task);
        } catch (Problem _) {
            // The task has recorded nothing more.
        }
    }

    /**
     * Every host has what was confirmed as deleted or published, and a host that is not stale has not forgotten it. All of
     * several cannot have forgotten it through one old disk, but an only host can.
     */
    static <T> boolean isConclusive(List<Address> hosts, Map<Address, T> answers, Function<T, Freshness> freshness) {
        return (hosts.size() > 1 && answers.keySet().containsAll(hosts))
                || answers.values().stream().map(freshness).anyMatch(each -> each != Freshness.STALE);
    }

    /** All but one: what two hosts have, one of those has; and of two answers, one is honest. */
    private static int enough(List<Address> hosts) {
        return Math.max(2, hosts.size() - 1);
    }
}
