package org.hollowmere.lab.report;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Where one message's wait went.
 *
 * @param routers those that received the datagrams which ended the wait, there and back
 */
record Journey(Map<Leg, Long> legs, List<Integer> routers) {
    /** They add up to the wait. */
    enum Leg {
        ADMISSION("waiting to be accepted"),
        LOOKUP("the lookup"),
        HELD("held by the sender, for a window, a tunnel or the handshake"),
        RESENT("until a short message was sent again"),
        FRAGMENTS("until a long message's last fragment or resend"),
        BEHIND_EARLIER("behind an earlier message"),
        RECEIPT_HELD("until the receipt left"),
        RECEIPT_RESENT("until the receipt was sent again"),
        DISTANCE("distance, on the routes that it took"),
        TRANSIT("at the 14 stops: cores, lines, links' handshakes and resends");

        final String words;

        Leg(String words) {
            this.words = words;
        }
    }

    /** Charges each leg with the time since the one before. */
    static final class Builder {
        private final Map<Leg, Long> legs = new EnumMap<>(Leg.class);
        private long now;

        Builder(long start) {
            now = start;
        }

        void charge(Leg leg, long until) {
            legs.merge(leg, until - now, Long::sum);
            now = until;
        }

        Journey build(List<Integer> routers) {
            return new Journey(legs, routers);
        }
    }
}
