package org.hollowmere.daemon.health;

import java.util.List;

/**
 * How all that keeps mail on a router is doing. Mailboxes are only counted, since their warnings name them.
 *
 * @param mailboxWarnings includes one for each mailbox that is offline
 */
public record Hosted(int mailboxesOffline, int mailboxWarnings, List<HostHealth> hosts) {
    public static final Hosted NOTHING = new Hosted(0, 0, List.of());
}
