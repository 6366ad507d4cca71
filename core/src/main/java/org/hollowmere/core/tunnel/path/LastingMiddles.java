package org.hollowmere.core.tunnel.path;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.time.Timers;

/**
 * The middle hops that one hidden address uses again, like the second layer of Tor's vanguards-lite. Each new one learns a
 * guard, and can find out whose by sending to the address. See journal/decisions/lasting-middle-hops.md.
 */
public final class LastingMiddles {
    /** One for each of its tunnels. */
    private static final int ENOUGH = 4;

    /** Others join when those are busy, or too narrow for a transfer. */
    private static final int MAX_KEPT = 12;

    /** Hostile relays stay up while honest ones leave, so without an end they would come to hold every place. */
    private static final long TERM_MILLIS = 12 * 3_600_000L;

    /** A failure may be another hop's fault. */
    private static final int MAX_TRIES = 3;

    private static final class Member {
        final RelayList.Entry relay;
        final long until;

        /** Since a tunnel through it last worked. A newcomer has none left until then. */
        int tries = MAX_TRIES;

        Member(RelayList.Entry relay, long until) {
            this.relay = new RelayList.Entry(relay.contact().withoutZeroRttKey(), relay.upKbit());
            this.until = until;
        }
    }

    private final Timers timers;
    private final Map<RouterId, Member> members = new LinkedHashMap<>();

    public LastingMiddles(Timers timers) {
        this.timers = timers;
    }

    public void onWorked(Contact middle) {
        Member member = members.get(middle.id());
        if (member != null) member.tries = 0;
    }

    /** None while there are too few. */
    List<RelayList.Entry> candidates() {
        members.values().removeIf(member -> timers.now() >= member.until);
        List<RelayList.Entry> working = members.values().stream()
                .filter(member -> member.tries < MAX_TRIES)
                .map(member -> member.relay)
                .toList();
        return working.size() < ENOUGH ? List.of() : working;
    }

    void onReused(Contact middle) {
        Member member = members.get(middle.id());
        if (member != null) member.tries++;
    }

    void onDrawn(RelayList.Entry middle) {
        if (members.size() >= MAX_KEPT)
            members.values().remove(Collections.max(members.values(), Comparator.comparingInt(member -> member.tries)));
        members.put(middle.contact().id(), new Member(middle, timers.now() + TERM_MILLIS));
    }
}
