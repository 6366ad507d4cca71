package org.hollowmere.core.netdb.client;

import java.util.function.Predicate;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.netdb.record.Alias;

/** Finds an address from its hash, for applications that exchange only the hash. */
public interface Aliases {
    /**
     * Lets those who know {@code alias} find this destination's address, until it closes or publishes another alias.
     */
    void publish(Alias alias, Runnable whenFindable);

    /** Answers once, possibly from inside this call, and only with an address that passes {@code isNamed}. */
    void lookUp(Alias alias, Predicate<Address> isNamed, Answer answer);

    interface Answer {
        void onFound(Address address);

        void onFailed(LookupClient.Failure failure);

        /** Too many names are being looked up, or too many callers wait. */
        default void onTooMany() {
            onFailed(LookupClient.Failure.NOT_READY);
        }
    }
}
