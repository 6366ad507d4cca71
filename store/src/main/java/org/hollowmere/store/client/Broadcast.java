package org.hollowmere.store.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Signal;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.rpc.Timeouts;
import org.jspecify.annotations.Nullable;

/** One request to every host of a group, repeated at those that fail or have yet to serve, until {@link Patience} ends. */
final class Broadcast<T> {
    /** Verifies a response. */
    @FunctionalInterface
    interface Reader<T> {
        T read(HostChannel.Answer answer) throws IOException, Malformed;
    }

    /** The last good answer of each host that has a seat. */
    record Result<T>(Quorum quorum, Map<Address, T> values) {}

    private static final class Attempt<T> {
        HostChannel.@Nullable Call call;

        @Nullable
        Standing standing;

        @Nullable
        T value;

        /** The client's view when it last asked, and when it asked for the last answer. */
        @Nullable
        View sentView;

        @Nullable
        View answeredView;

        Refusal failure = Refusal.of(Refusal.Reason.UNREACHABLE);
        boolean hasRefusedARecord;
        long endedAt;
        int tries;
    }

    private final GroupClient group;
    private final Function<Address, Request> request;
    private final Reader<T> reader;
    private final Timeouts timeouts;
    private final Map<Address, Attempt<T>> attempts = new LinkedHashMap<>();
    private final Signal answered = new Signal();

    Broadcast(GroupClient group, Function<Address, Request> request, Reader<T> reader) {
        this.group = group;
        this.request = request;
        this.reader = reader;
        timeouts = group.network().timeouts();
    }

    /** @param success the hosts at which the request has had its effect */
    Result<T> run(Patience patience, Function<Result<T>, Quorum> success) throws InterruptedIOException {
        Result<T> result = await(patience, success);
        Quorum done = success.apply(result);
        if (done.assurance().isAtLeast(Assurance.CONFIRMED)) {
            done.failures().keySet().forEach(group::onSlowest);
            // The other hosts will give it what it lacks.
            for (Attempt<T> attempt : attempts.values()) {
                if (attempt.call != null) attempt.call.abandon();
            }
        }
        return result;
    }

    private Result<T> await(Patience patience, Function<Result<T>, Quorum> success) throws InterruptedIOException {
        long startedAt = Platform.current().nanoTime();
        OptionalLong enoughAt = OptionalLong.empty();
        while (true) {
            attempts.forEach(this::collect);
            List<Address> hosts = group.hosts();
            Result<T> result = result(hosts);
            List<Address> open =
                    hosts.stream().filter(host -> !hasHadLastWord(host)).toList();
            if (open.isEmpty() || success.apply(result).assurance().isAtLeast(patience.wanted())) return result;

            Assurance heard = result.quorum.assurance();
            if (enoughAt.isEmpty() && heard.isAtLeast(patience.enough()))
                enoughAt = OptionalLong.of(Platform.current().nanoTime());
            Duration left = patience.limit().minus(Futures.since(startedAt));
            if (enoughAt.isPresent())
                left = Collections.min(List.of(left, grace(open, heard).minus(Futures.since(enoughAt.getAsLong()))));
            List<Address> asked = open.stream()
                    .filter(host -> !isSpared(host, hosts, patience.hedgeAfter()))
                    .toList();
            if (!left.isPositive() && asked.stream().allMatch(host -> attempt(host).tries > 0)) {
                asked.stream().filter(host -> attempt(host).standing == null).forEach(group::suspect);
                return result;
            }
            asked.forEach(this::sendIfDue);
            // A host that has lost its seat may know of a newer view.
            if (!heard.isAtLeast(Assurance.TWO_HOSTS)
                    && Futures.hasPassed(timeouts.retry().multipliedBy(2), startedAt)) group.askFormerHosts();
            Futures.await(
                    answered, Collections.min(List.of(left, timeouts.retry().dividedBy(2))));
        }
    }

    private boolean isSpared(Address host, List<Address> hosts, Duration hedgeAfter) {
        if (hedgeAfter.isZero() || hosts.size() < Seating.SEATS || !group.isSlowest(host) || attempt(host).tries > 0)
            return false;
        List<Attempt<T>> ended = hosts.stream()
                .map(this::attempt)
                .filter(it -> it.tries > (it.call == null ? 0 : 1))
                .toList();
        return ended.size() < 2
                && ended.stream()
                        .allMatch(it -> it.tries == 1
                                && it.value != null
                                && !it.hasRefusedARecord
                                && !Futures.hasPassed(hedgeAfter, it.endedAt));
    }

    private Duration grace(List<Address> open, Assurance heard) {
        List<Address> silent =
                open.stream().filter(host -> attempt(host).standing == null).toList();
        boolean isBrief = silent.stream().allMatch(group::isSuspected)
                && (heard.isAtLeast(Assurance.CONFIRMED)
                        || (!silent.isEmpty() && open.stream().noneMatch(this::hasYetToHearOfView)));
        return isBrief ? timeouts.retry().multipliedBy(2) : timeouts.straggler();
    }

    /** It has answered, and will match the others once it has been asked again. That takes a retry, a round trip and a sync. */
    private boolean hasYetToHearOfView(Address host) {
        Attempt<T> attempt = attempt(host);
        return attempt.standing != null
                && !group.isSuspected(host)
                && !group.view().equals(attempt.standing.view())
                && !group.view().equals(attempt.answeredView);
    }

    private void sendIfDue(Address host) {
        Attempt<T> attempt = attempt(host);
        if (attempt.call != null || (attempt.tries > 0 && !Futures.hasPassed(timeouts.retry(), attempt.endedAt)))
            return;
        attempt.tries++;
        attempt.sentView = group.view();
        attempt.call = group.channel(host).send(request.apply(host));
        var _ = attempt.call.done().whenComplete((_, _) -> answered.raise());
    }

    private void collect(Address host, Attempt<T> attempt) {
        HostChannel.Call call = attempt.call;
        if (call == null || !call.done().isDone()) return;
        attempt.call = null;
        attempt.endedAt = Platform.current().nanoTime();
        try {
            HostChannel.Answer answer = call.await(Duration.ZERO);
            attempt.standing = answer.standing();
            attempt.answeredView = attempt.sentView;
            attempt.value = null;
            attempt.hasRefusedARecord = answer.response() instanceof Response.Holdings(List<Holding> each)
                    && each.stream().anyMatch(it -> it.refusal().isPresent());
            group.onHeard(host);
            attempt.value = reader.read(answer);
        } catch (HostChannel.Declined e) {
            attempt.failure = e.refusal();
        } catch (Malformed _) {
            attempt.failure = Refusal.of(Refusal.Reason.FORGED);
        } catch (IOException _) {
            // The second try finds a host that has just restarted.
            if (attempt.tries > 1) group.suspect(host);
        }
    }

    private boolean hasHadLastWord(Address host) {
        Attempt<T> attempt = attempt(host);
        Standing standing = attempt.standing;
        // Offering it again could store what the caller is about to be told was refused.
        if (attempt.value != null && attempt.hasRefusedARecord) return true;
        if (attempt.value != null)
            return standing != null
                    && standing.state() == Standing.State.SERVING
                    && standing.view().equals(group.view());
        return switch (attempt.failure.reason()) {
            case UNREACHABLE, CATCHING_UP, FAILING, OUSTED -> false;
            case FORGED, OTHER_VERSION -> true;
            default -> standing != null && standing.state() == Standing.State.SERVING;
        };
    }

    /** An answer from a run that is known to have ended counts for nothing. */
    private Result<T> result(List<Address> hosts) {
        var standings = new LinkedHashMap<Address, Standing>();
        var failures = new LinkedHashMap<Address, Refusal>();
        var values = new LinkedHashMap<Address, T>();
        View view = group.view();
        for (Address host : hosts) {
            Attempt<T> attempt = attempt(host);
            Standing standing = attempt.standing;
            if (attempt.value == null || standing == null) {
                failures.put(host, attempt.failure);
            } else if (standing.state() == Standing.State.OUSTED
                    || view.runOf(host).isEmpty()
                    || !standing.view().runOf(host).equals(view.runOf(host))) {
                failures.put(host, Refusal.of(Refusal.Reason.CATCHING_UP));
            } else {
                standings.put(host, standing);
                values.put(host, attempt.value);
            }
        }
        return new Result<>(new Quorum(standings, failures), values);
    }

    /** The view may gain a host at any time. */
    private Attempt<T> attempt(Address host) {
        return attempts.computeIfAbsent(host, _ -> new Attempt<>());
    }
}
