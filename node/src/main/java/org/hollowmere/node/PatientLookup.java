package org.hollowmere.node;

import java.util.function.Consumer;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.RecordWait;
import org.hollowmere.core.stream.Resolver;
import org.hollowmere.core.time.RestartTimers;
import org.jspecify.annotations.Nullable;

/** Repeats a lookup that finds nothing, for as long as a person would wait. Streams ask again by themselves. */
public final class PatientLookup implements Resolver.Answer {
    public static final long PAUSE_MILLIS = 2_000;

    private final Reactor reactor;
    private final Consumer<Resolver.Answer> search;
    private final Resolver.Answer answer;
    private final long deadline;
    private final RecordWait wait = new RecordWait(RestartTimers.BRIEF_PATIENCE);
    private boolean hasFailed;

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
    public boolean givesUpEarly() {
        return true;
    }

    @Override
    public void onFound(LeaseSet found) {
        answer.onFound(found);
    }

    @Override
    public void onFailed(Reason reason) {
        wait.onFailed(reason, reactor.now());
        boolean isFirst = !hasFailed;
        hasFailed = true;
        if (wait.isOver(reactor.now())) answer.onFailed(wait.reason());
        else if (isFirst && reason == Reason.NOT_FOUND) search.accept(this);
        else if (wait.lacksRecord() || (reason == Reason.TIMEOUT && reactor.now() < deadline))
            reactor.after(PAUSE_MILLIS, () -> search.accept(this));
        else answer.onFailed(reason);
    }
}
