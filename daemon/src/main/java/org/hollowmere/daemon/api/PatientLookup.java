package org.hollowmere.daemon.api;

import java.util.function.Consumer;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Resolver;
import org.hollowmere.core.time.RestartTimers;
import org.hollowmere.node.Reactor;
import org.jspecify.annotations.Nullable;

/**
 * Gives one {@code lookup} its whole time. A search can end in a timeout long before that, if it was under way when the
 * request joined it, or if its floodfills have lately changed. Streams ask again by themselves.
 */
final class PatientLookup implements Resolver.Answer {
    static final long PAUSE_MILLIS = 2_000;

    private final Reactor reactor;
    private final Consumer<Resolver.Answer> search;
    private final Resolver.Answer answer;
    private final long deadline;

    private PatientLookup(Reactor reactor, Consumer<Resolver.Answer> search, Resolver.Answer answer) {
        this.reactor = reactor;
        this.search = search;
        this.answer = answer;
        deadline = reactor.now() + RestartTimers.LOOKUP_TIMEOUT;
    }

    static void start(Reactor reactor, Consumer<Resolver.Answer> search, Resolver.Answer answer) {
        search.accept(new PatientLookup(reactor, search, answer));
    }

    @Override
    public @Nullable SiteInvitation invitation() {
        return answer.invitation();
    }

    @Override
    public void onFound(LeaseSet found) {
        answer.onFound(found);
    }

    @Override
    public void onLapsed() {
        answer.onLapsed();
    }

    @Override
    public void onFailed(Reason reason) {
        if (reason == Reason.TIMEOUT && reactor.now() < deadline)
            reactor.after(PAUSE_MILLIS, () -> search.accept(this));
        else answer.onFailed(reason);
    }
}
