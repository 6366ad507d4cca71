package org.hollowmere.store.client;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.store.group.Warrant;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.protocol.HostStatus;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.store.rpc.Timeouts;

/** What a group's operator does over the network. */
public record Operator(GroupClient group, Warrant warrant) {
    public enum Opening {
        /** Every host serves. */
        OPEN,
        /** The hosts need no person, but are still catching up. */
        CATCHING_UP,
        /** A host does not answer, or has yet to start. Nothing was changed. */
        HOST_MISSING,
        /** The group has served before, and two disks are empty. Nothing was changed: it takes {@link #acceptLoss}. */
        LOSS,
        /** This router {@linkplain RpcTransport#refusesToCall makes no call}, so nothing is known of the hosts. */
        NO_SAFE_ROUTE,
        /** The warrant has expired, or is another group's. */
        NOT_ALLOWED
    }

    /** The status of each host that has given it. */
    public record Report(Map<Address, HostStatus> hosts, Quorum quorum) {}

    public Report status(Duration limit) throws InterruptedIOException {
        Broadcast.Result<Response.Status> result = group.ask(
                new Request.GetStatus(proof()),
                Response.Status.class,
                new Patience(Assurance.ALL, Assurance.ONE_HOST, limit));
        var hosts = new LinkedHashMap<Address, HostStatus>();
        result.values().forEach((host, answer) -> hosts.put(host, answer.status()));
        return new Report(hosts, result.quorum());
    }

    /**
     * Opens a new group once all its hosts run, and waits until they serve. It can be repeated. Hosts cannot tell a new group
     * from one whose every disk is lost, so never call it again once it has returned {@link Opening#OPEN}.
     */
    public Opening found(Duration limit) throws InterruptedIOException {
        return open(true, true, limit);
    }

    /** The same, for a caller that cannot tell whether it has. Readers are told that mail may have been lost. */
    public Opening foundWithBreak(Duration limit) throws InterruptedIOException {
        return open(true, false, limit);
    }

    /** Opens a group with two or three empty disks again, with what is left. Readers are told that mail may have been lost. */
    public Opening acceptLoss(Duration limit) throws InterruptedIOException {
        return open(false, false, limit);
    }

    private Opening open(boolean founding, boolean isNew, Duration limit) throws InterruptedIOException {
        Timeouts timeouts = group.network().timeouts();
        var once = new Patience(Assurance.ALL, Assurance.ALL, timeouts.retry().multipliedBy(3));
        Opening state = Opening.HOST_MISSING;
        for (long startedAt = Platform.current().nanoTime();
                !Futures.hasPassed(limit, startedAt);
                Futures.sleep(timeouts.retry())) {
            Quorum quorum = group.greet(
                    state == Opening.HOST_MISSING
                            ? new Patience(Assurance.ALL, Assurance.ALL, timeouts.straggler())
                            : once);
            if (quorum.assurance() == Assurance.ALL) return Opening.OPEN;
            Collection<Standing> hosts = quorum.standings().values();
            if (!quorum.failures().isEmpty() || hosts.stream().anyMatch(it -> it.state() == Standing.State.STARTING))
                continue;
            state = Opening.CATCHING_UP;
            if (hosts.stream().filter(it -> it.state() == Standing.State.EMPTY).count() < 2) continue;
            if (founding && hosts.stream().anyMatch(it -> it.state() != Standing.State.EMPTY && !it.founding()))
                return Opening.LOSS;
            Quorum opened = group.ask(new Request.Open(proof(), isNew), Response.Done.class, once)
                    .quorum();
            if (opened.standings().isEmpty() && opened.whyNot().reason() == Refusal.Reason.NOT_ALLOWED)
                return Opening.NOT_ALLOWED;
        }
        return group.network().refusesToCall() ? Opening.NO_SAFE_ROUTE : state;
    }

    private byte[] proof() {
        return warrant.proofFor(group.network().address());
    }
}
