package org.hollowmere.core.netdb;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.time.Expiring;
import org.hollowmere.core.tunnel.Essentials;
import org.jspecify.annotations.Nullable;

/** One destination's dealings in aliases, all through its own tunnels, and its own memory of those that it found. */
public final class OwnAliases implements Aliases {
    /** Past this, a lookup fails at once. */
    private static final int MOST_WAITING = 128;

    private static final int MOST_REMEMBERED = 1024;
    private static final long REMEMBER_MILLIS = 3_600_000;

    private final Essentials essentials;
    private final FloodfillTable table;
    private final Errands errands;
    private final Address self;
    private final Expiring<Alias, Address> known;
    private final Map<Alias, Pending> pending = new LinkedHashMap<>();
    private @Nullable AliasPublisher publisher;
    private int waiting;
    private boolean closed;

    public OwnAliases(Essentials essentials, FloodfillTable table, Errands errands, Address self) {
        this.essentials = essentials;
        this.table = table;
        this.errands = errands;
        this.self = self;
        known = new Expiring<>(essentials.timers(), REMEMBER_MILLIS, MOST_REMEMBERED);
    }

    @Override
    public void publish(Alias alias, Runnable whenFindable) {
        if (publisher != null) publisher.close();
        if (!closed) publisher = new AliasPublisher(essentials, table, errands, alias, self, whenFindable);
    }

    @Override
    public void lookUp(Alias alias, Predicate<Address> isNamed, Answer answer) {
        Address address = known.get(alias);
        if (address != null) {
            answer.onFound(address);
        } else if (closed || waiting == MOST_WAITING) {
            answer.onFailed(Lookups.Failure.NOT_READY);
        } else {
            waiting++;
            pending.computeIfAbsent(alias, _ -> new Pending(alias, isNamed))
                    .answers
                    .add(answer);
        }
    }

    public void close() {
        closed = true;
        if (publisher != null) publisher.close();
        essentials.timers().defer(() -> {
            for (Pending lookup : List.copyOf(pending.values())) lookup.search.fail(Lookups.Failure.NOT_READY);
        });
    }

    private final class Pending implements Answer {
        final List<Answer> answers = new ArrayList<>(1);
        final AliasSearch search;
        private final Alias alias;

        Pending(Alias alias, Predicate<Address> isNamed) {
            this.alias = alias;
            search = new AliasSearch(essentials, table, errands, alias, isNamed, this);
        }

        @Override
        public void onFound(Address address) {
            known.put(alias, address);
            finish().forEach(answer -> answer.onFound(address));
        }

        @Override
        public void onFailed(Lookups.Failure failure) {
            finish().forEach(answer -> answer.onFailed(failure));
        }

        private List<Answer> finish() {
            pending.remove(alias);
            waiting -= answers.size();
            return answers;
        }
    }
}
