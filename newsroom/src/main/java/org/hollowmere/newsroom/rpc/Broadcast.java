package org.hollowmere.newsroom.rpc;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.newsroom.text.Text;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.rpc.Timeouts;
import org.hollowmere.store.wire.Encoding;

/** Runs one task at several hosts at once, and decides how long to wait for them. */
final class Broadcast<T> {
    private static final Duration POLL = Duration.ofMillis(10);

    /** The second try finds a host that has just restarted. */
    private static final int MIN_TRIES = 2;

    private final HostGroup hosts;
    private final Timeouts timeouts;
    private final Set<Address> suspected;
    private final HostGroup.Task<T> task;
    private final Map<Address, T> results = new ConcurrentHashMap<>();
    private final Map<Address, IOException> failures = new ConcurrentHashMap<>();
    private final Set<Address> pending = ConcurrentHashMap.newKeySet();
    private final long startedAt = Platform.current().nanoTime();
    private volatile boolean over;

    Broadcast(HostGroup hosts, Set<Address> suspected, HostGroup.Task<T> task) {
        this.hosts = hosts;
        this.suspected = suspected;
        this.task = task;
        timeouts = hosts.network().timeouts();
    }

    /**
     * Once {@code enough} have answered, or only suspected hosts are left, the rest get a moment longer. That needs answers
     * that are {@code usable}; otherwise they get the full time.
     */
    Map<Address, T> run(List<Address> addresses, int enough, Predicate<Map<Address, T>> usable) throws Problem {
        pending.addAll(addresses);
        for (Address address : addresses) Platform.current().start(() -> tryAt(address));
        try {
            while (!pending.isEmpty() && results.isEmpty()) Futures.sleep(POLL);
            long firstAt = Platform.current().nanoTime();
            while (!pending.isEmpty()) {
                boolean brief = (results.size() >= enough || suspected.containsAll(pending)) && usable.test(results);
                if (Futures.hasPassed(brief ? timeouts.retry().multipliedBy(2) : timeouts.straggler(), firstAt)) break;
                Futures.sleep(POLL);
            }
        } catch (InterruptedIOException _) {
            throw Text.problem("stopped");
        } finally {
            over = true;
        }
        var answers = new LinkedHashMap<Address, T>();
        for (Address address : addresses) {
            T result = results.get(address);
            if (result != null) answers.put(address, result);
        }
        // If all are silent, the fault is as likely to be at this end.
        if (answers.isEmpty()) throw whyNone();
        addresses.stream().filter(address -> !answers.containsKey(address)).forEach(suspected::add);
        return answers;
    }

    private void tryAt(Address address) {
        try (HostClient host = hosts.connect(address)) {
            for (int tries = 1; !over; tries++) {
                try {
                    results.put(address, task.run(host));
                    suspected.remove(address);
                    return;
                } catch (IOException e) {
                    failures.put(address, e);
                    if (!isWorthRepeating(e, tries)) return;
                }
                Futures.sleep(timeouts.retry());
            }
        } catch (InterruptedIOException e) {
            failures.put(address, e);
        } finally {
            pending.remove(address);
        }
    }

    private boolean isWorthRepeating(IOException failure, int tries) {
        boolean inTime = !Futures.hasPassed(timeouts.response().dividedBy(2), startedAt);
        return switch (failure) {
            case HostClient.Refusal refusal -> inTime && refusal.why == Response.Refusal.CATCHING_UP;
            case HostClient.BadResponse _ -> false;
            default -> inTime && (tries < MIN_TRIES || results.isEmpty());
        };
    }

    private Problem whyNone() {
        List<IOException> unreadable = failures.values().stream()
                .filter(HostClient.BadResponse.class::isInstance)
                .toList();
        if (!unreadable.isEmpty())
            return Text.problem(unreadable.stream().allMatch(Encoding::isOtherVersion) ? "hosts_version" : "forged");
        List<Response.Refusal> refusals = failures.values().stream()
                .flatMap(failure ->
                        failure instanceof HostClient.Refusal refusal ? Stream.of(refusal.why) : Stream.empty())
                .toList();
        if (refusals.contains(Response.Refusal.NOT_ALLOWED)) return Text.problem("not_admitted");
        if (refusals.contains(Response.Refusal.CATCHING_UP)) return Text.problem("catching_up");
        if (!refusals.isEmpty()) return Text.problem("hosts_failing");
        if (hosts.network().isOffline()) return Text.problem("no_network");
        return Text.problem(hosts.network().lacksSafeRoute() ? "no_safe_route" : "no_hosts");
    }
}
