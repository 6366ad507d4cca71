package org.hollowmere.lab.newsroom;

import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;

/** A router and its connection to the hosts, for a {@link RealCrowd}. It is started again once it has found no safe way. */
final class RealProgram<T> {
    interface Starter {
        ClientRouter start() throws Problem;
    }

    interface Connector<T> {
        T connect(ClientRouter router) throws Problem;
    }

    private final Starter starter;
    private final Connector<T> connector;
    private @Nullable ClientRouter router;
    private @Nullable T connection;
    private double startedAt;

    RealProgram(Starter starter, Connector<T> connector) {
        this.starter = starter;
        this.connector = connector;
    }

    synchronized T hosts() throws Problem {
        if (connection != null) return connection;
        if (router != null) router.close();
        router = starter.start();
        connection = connector.connect(router);
        startedAt = RealCrowd.now();
        return connection;
    }

    synchronized void after(RealCrowd.Said said) {
        if (said.since > startedAt && said.says("no safe way")) connection = null;
    }
}
