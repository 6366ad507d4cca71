package org.hollowmere.mail;

import java.util.concurrent.Executor;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.router.Sleep;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.mail.send.Callers;
import org.hollowmere.node.Deadline;
import org.hollowmere.node.Opener;
import org.hollowmere.node.Reactor;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.rpc.StreamNetwork;

/** What mailboxes need of their router's thread. An interface, so that the lab can run them in virtual time. */
public interface MailLoop extends Executor {
    /** The timers of the thread. */
    Reactor timers();

    /** As {@link RouterLoop#whileOnline}. */
    Reactor whileOnline();

    /** As {@link RouterLoop#defer}. */
    void defer(Runnable action);

    long wallClock();

    Deadline deadline(long monotonic);

    NetworkTime clock();

    Sleep sleep();

    Opener destinations();

    /** Hosts are called from a new address, which says nothing of the mailbox's. */
    Callers.Caller newCaller() throws Refused;

    record OfRouter(RouterLoop timers) implements MailLoop {
        @Override
        public void execute(Runnable task) {
            timers.execute(task);
        }

        @Override
        public Reactor whileOnline() {
            return timers.whileOnline();
        }

        @Override
        public void defer(Runnable action) {
            timers.defer(action);
        }

        @Override
        public long wallClock() {
            return timers.wallClock();
        }

        @Override
        public Deadline deadline(long monotonic) {
            return timers.deadline(monotonic);
        }

        @Override
        public NetworkTime clock() {
            return timers.router().clock();
        }

        @Override
        public Sleep sleep() {
            return timers.router().sleep();
        }

        @Override
        public Opener destinations() {
            return timers.destinations();
        }

        @Override
        public Callers.Caller newCaller() throws Refused {
            var network =
                    new StreamNetwork(timers, Seed.generate(Platform.current().random()), null);
            return new Callers.Caller(network, network::close);
        }
    }
}
