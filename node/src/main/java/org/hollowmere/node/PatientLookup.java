package org.hollowmere.node;

import java.util.function.Consumer;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Resolver;
import org.hollowmere.core.time.RestartTimers;
import org.jspecify.annotations.Nullable;

/** Repeats a lookup that finds nothing, for as long as a person would wait. Streams ask again by themselves. */
public final class PatientLookup implements Resolver.Answer {
    public static final long PAUSE_MILLIS = 2_000;

    private final Reactor reactor;
    private final Consumer<Resolver.Answer> search;
    private final Resolver.Answer answer;
    private long deadline;
    private boolean hasLacked;

    private PatientLookup(Reactor reactor, Consumer<Resolver.Answer> search, Resolver.Answer answer) {
        this.reactor = reactor;
        this.search = search;
        this.answer = answer;
        deadline = reactor.now() + RestartTimers.BRIEF_PATIENCE;
    }

    public static void start(Reactor reactor, Consumer<Resolver.Answer> search, Resolver.Answer answer) {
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
    public void onFailed(Reason reason) {
        // Time in which nobody answered does not count towards NOT_FOUND.
        if (reason == Reason.NOT_FOUND && !hasLacked) deadline = reactor.now() + RestartTimers.BRIEF_PATIENCE;
        hasLacked |= reason == Reason.NOT_FOUND;
        if ((reason == Reason.TIMEOUT || reason == Reason.NOT_FOUND) && reactor.now() < deadline)
            reactor.after(PAUSE_MILLIS, () -> search.accept(this));
        else answer.onFailed(reason);
    }
}
