package org.hollowmere.core.router;

/**
 * The calls of a device that sleeps: the short times in which it has links and tunnels. The defaults describe a router that
 * never sleeps.
 */
public interface Sleep {
    Sleep NEVER = new Sleep() {};

    /** It is never called from inside a call on the router. */
    interface Listener {
        /** A call has reached the network, or {@link #wake} has prolonged one. This is when to fetch mail. */
        void onOnline();

        /** That call has ended. */
        default void onOffline() {}
    }

    default boolean isEnabled() {
        return false;
    }

    /** While this is true, the router sends nothing and reads nothing. */
    default boolean isAsleep() {
        return false;
    }

    /** Whether a call is under way, has learnt the time from the network, and is not too old for new work. */
    default boolean isOnline() {
        return true;
    }

    /** Starts a call at once, or prolongs the one that is under way. The times of later calls stay as they were drawn. */
    default void wake() {}

    /** Draws the times of calls again, as if the router had started so long ago. For the lab, whose devices start together. */
    default void backdate(long millis) {}

    /** Keeps calls going, up to their limit, until the result is run. It never starts one. */
    default Runnable hold() {
        return () -> {};
    }

    /** The listener is told of calls until the result is run. */
    default Runnable listen(Listener listener) {
        return () -> {};
    }
}
