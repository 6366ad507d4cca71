package org.hollowmere.daemon.api;

import java.util.List;
import java.util.function.Supplier;
import org.hollowmere.daemon.config.Role;
import org.hollowmere.daemon.health.HostHealth;
import org.hollowmere.daemon.serve.Sites;
import org.hollowmere.daemon.traffic.TrafficMeter;
import org.hollowmere.mail.Mailboxes;
import org.hollowmere.mail.send.Outbox;
import org.hollowmere.node.Budget;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.node.Worker;
import org.hollowmere.node.store.DataDirectory;

/** What the application socket offers access to. */
public record Services(
        RouterLoop loop,
        DataDirectory directory,
        Worker disk,
        Budget arrivals,
        Outbox.Host forDrops,
        Mailboxes mailboxes,
        Sites sites,
        Supplier<List<HostHealth>> hosts,
        TrafficMeter traffic,
        Role role,
        boolean testnet) {}
