package org.hollowmere.daemon.newsroom.admin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.daemon.newsroom.desk.Desk;
import org.hollowmere.daemon.newsroom.desk.Exchange;
import org.hollowmere.daemon.newsroom.net.ClientRouter;
import org.hollowmere.daemon.newsroom.net.Futures;
import org.hollowmere.daemon.newsroom.net.Hosts;
import org.hollowmere.daemon.newsroom.net.Joining;
import org.hollowmere.daemon.newsroom.net.Timeouts;
import org.hollowmere.daemon.newsroom.text.Text;
import org.hollowmere.daemon.problem.Problem;
import org.hollowmere.daemon.store.PrivateFiles;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.daemon.testnet.Testnet;
import org.hollowmere.newsroom.format.Days;
import org.hollowmere.newsroom.format.Roster;

/** A newsroom on a {@link Testnet}: hosts on its last two routers, an invitation, and one journalist's desk. */
public record TestnetNewsroom(Testnet network) {
    public static final String PASSPHRASE = "testnet";

    private static final int HOSTS = 2;

    public Path administration() {
        return network.directory().resolve("newsroom");
    }

    public Path invitation() {
        return network.directory().resolve("invitation");
    }

    public Path desk() {
        return network.directory().resolve("desk");
    }

    public Joining joining() throws Problem {
        return new Joining(Joining.cardsFrom(network.directory().resolve("bootstrap")), true, RouterConfig.NO_LIMIT);
    }

    /** Before the routers start. A newsroom of an earlier network in the same place is kept, and renewed. */
    public void plan() throws Problem {
        int today = Days.of(System.currentTimeMillis());
        boolean isNew = Files.notExists(invitation());
        Administration admin = isNew
                ? Administration.create(
                        administration(), "The Testnet Courier", HOSTS, Administration.DEFAULT_RETENTION_DAYS, today)
                : Administration.open(administration(), today);
        if (isNew) {
            admin.addJournalist(Desk.create(desk(), PASSPHRASE, "Ada Lindqvist", admin.invite(List.of()), joining()));
        } else {
            admin.renew(
                    Administration.DEFAULT_ROSTER_DAYS, admin.roster().terms().retentionDays());
        }
        try {
            List<LocalRouter> routers = network.routers();
            for (LocalRouter router : routers) Files.deleteIfExists(router.hostKey());
            for (int i = 0; i < HOSTS; i++) {
                Path key = routers.get(routers.size() - HOSTS + i).hostKey();
                PrivateFiles.replace(key, Files.readAllBytes(admin.hostFile(i + 1)));
            }
            Files.copy(admin.invitationFile(), invitation(), StandardCopyOption.REPLACE_EXISTING);
        } catch (IOException e) {
            throw Problem.cannot("set up a newsroom in " + network.directory(), e, "Choose another --dir.");
        }
    }

    /** Once the routers are up: publishes the roster and the journalist's prekeys, at both hosts. If that fails, it stops them. */
    public void open() throws Problem {
        Roster roster = Administration.readRoster(administration().resolve("roster"));
        try (ClientRouter router = ClientRouter.start(joining(), new byte[0]);
                Desk desk = Desk.unlock(desk(), PASSPHRASE)) {
            desk.join(joining());
            Hosts hosts = router.reach(desk.profile().invitation());
            long startedAt = System.nanoTime();
            while (Administration.publish(roster, hosts).size() < HOSTS
                    || new Exchange(desk, hosts).sync().contains(Text.of("warning_incomplete"))) {
                if (Futures.hasPassed(Timeouts.DEFAULT.response(), startedAt)) throw Text.problem("no_hosts");
            }
        } catch (Problem e) {
            network.down();
            throw e;
        }
    }
}
