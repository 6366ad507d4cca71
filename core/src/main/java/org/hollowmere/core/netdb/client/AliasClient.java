package org.hollowmere.core.netdb.client;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.record.Alias;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.tunnel.cell.Nack;
import org.jspecify.annotations.Nullable;

/** Publishes and looks up aliases for one destination, through its own tunnels and with its own cache. */
public final class AliasClient implements Aliases {
    /** While so many are looked up, another fails at once. */
    private static final int MAX_NAMES = 128;

    /** Callers for one name share its lookup. Only those that have left without waiting can make so many. */
    private static final int MAX_WAITING = 8192;

    private static final int MAX_REMEMBERED = 1024;
    private static final long REMEMBER_MILLIS = 3_600_000;

    private final Environment env;
    private final FloodfillTable table;
    private final TunnelRpcClient tunnelRpc;
    private final Address self;
    private final ExpiringMap<Alias, Address> known;
    private final Map<Alias, Pending> pending = new LinkedHashMap<>();
    private @Nullable AliasPublisher publisher;
    private int waiting;
    private boolean closed;

    public AliasClient(Environment env, FloodfillTable table, TunnelRpcClient tunnelRpc, Address self) {
        this.env = env;
        this.table = table;
        this.tunnelRpc = tunnelRpc;
        this.self = self;
        known = new ExpiringMap<>(env.timers(), REMEMBER_MILLIS, MAX_REMEMBERED);
    }

    @Override
    public void publish(Alias alias, Runnable whenFindable) {
        if (publisher != null) publisher.close();
        if (!closed) publisher = new AliasPublisher(env, table, tunnelRpc, alias, self, whenFindable);
    }

    @Override
    public void lookUp(Alias alias, Predicate<Address> isNamed, Answer answer) {
        Address address = known.get(alias);
        if (address != null) {
            answer.onFound(address);
        } else if (closed) {
            answer.onFailed(LookupClient.Failure.NOT_READY);
        } else if (waiting == MAX_WAITING || (pending.size() == MAX_NAMES && !pending.containsKey(alias))) {
            answer.onTooMany();
        } else {
            waiting++;
            pending.computeIfAbsent(alias, _ -> new Pending(alias, isNamed))
                    .answers
                    .add(answer);
        }
    }

    /** See {@link Publisher.Listener#onRenewals}. */
    public void onRenewals(int outboundTurn, boolean toAll) {
        if (publisher != null) publisher.onRenewals(outboundTurn, toAll);
    }

    public void onNack(long target, Nack nack) {
        if (publisher != null) publisher.onNack(target, nack);
    }

    public void close() {
        closed = true;
        if (publisher != null) publisher.close();
        env.timers().defer(() -> {
            for (Pending lookup : List.copyOf(pending.values())) lookup.search.fail(LookupClient.Failure.NOT_READY);
        });
    }

    private final class Pending implements Answer {
        final List<Answer> answers = new ArrayList<>(1);
        final AliasLookup search;
        private final Alias alias;

        Pending(Alias alias, Predicate<Address> isNamed) {
            this.alias = alias;
            search = new AliasLookup(env, table, tunnelRpc, alias, isNamed, this);
        }

        @Override
        public void onFound(Address address) {
            known.put(alias, address);
            finish().forEach(answer -> answer.onFound(address));
        }

        @Override
        public void onFailed(LookupClient.Failure failure) {
            finish().forEach(answer -> answer.onFailed(failure));
        }

        private List<Answer> finish() {
            pending.remove(alias);
            waiting -= answers.size();
            return answers;
        }
    }
}
