package org.hollowmere.newsroom.admin;

import java.util.List;
import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.Roster;

/** Says from the hosts' answers which rosters they may be given now. */
interface RemovalRule {
    Optional<Roster> inUse();

    boolean allows(Roster.Terms next);

    /** The hosts that must catch up afresh before they are given that roster. */
    List<Address> successors(Roster.Terms next);
}
