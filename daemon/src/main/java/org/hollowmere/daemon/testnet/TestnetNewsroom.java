package org.hollowmere.daemon.testnet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.newsroom.admin.Administration;
import org.hollowmere.newsroom.admin.Folder;
import org.hollowmere.newsroom.admin.RosterFile;
import org.hollowmere.newsroom.admin.RosterPublication;
import org.hollowmere.newsroom.journalist.HostSync;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.rpc.Timeouts;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.hollowmere.upgrade.newsroom.NewsroomConverter;
import org.hollowmere.upgrade.newsroom.OldFolder;

/** A newsroom on a {@link Testnet}: hosts on its last three routers, an invitation, and one journalist's desk. */
public record TestnetNewsroom(Testnet network) {
    public static final String PASSPHRASE = "testnet";

    private static final int HOSTS = Administration.DEFAULT_HOSTS;

    public Path administration() {
        return network.directory().resolve("newsroom");
    }

    public Path invitation() {
        return network.directory().resolve("invitation");
    }

    public Path desk() {
        return network.directory().resolve("desk");
    }

    public BootstrapOptions joining() throws Problem {
        return new BootstrapOptions(
                BootstrapOptions.cardsFrom(network.directory().resolve("bootstrap")), true, RouterConfig.NO_LIMIT);
    }

    /** Before the routers start. A newsroom of an earlier network in the same place is kept, and renewed. */
    public void plan() throws Problem {
        int today = Days.of(System.currentTimeMillis());
        boolean isNew = Files.notExists(invitation());
        Administration admin = isNew
                ? Administration.create(
                        administration(), "The Testnet Courier", HOSTS, Administration.DEFAULT_RETENTION_DAYS, today)
                : OldFolder.isUnmigrated(administration())
                        ? Administration.migrate(administration(), Optional.empty(), today, new NewsroomConverter())
                        : Administration.open(administration(), today);
        if (isNew) {
            admin.addJournalist(
                    JournalistStore.create(desk(), PASSPHRASE, "Ada Lindqvist", admin.invite(List.of()), joining()));
        } else {
            admin.renew(
                    Administration.DEFAULT_ROSTER_DAYS, admin.roster().terms().retentionDays());
        }
        try {
            List<LocalRouter> routers = network.routers();
            for (LocalRouter router : routers) Files.deleteIfExists(router.hostKey());
            // A newsroom that was made with two hosts keeps them, on the same routers.
            List<Seating> hosts = admin.file().seatings();
            for (int i = 0; i < hosts.size(); i++) {
                Path key = routers.get(routers.size() - hosts.size() + i).hostKey();
                PrivateFiles.replace(
                        key,
                        Files.readAllBytes(admin.folder().hostKey(hosts.get(i).number())));
            }
            Files.copy(admin.folder().invitation(), invitation(), StandardCopyOption.REPLACE_EXISTING);
        } catch (IOException e) {
            throw Problem.cannot("set up a newsroom in " + network.directory(), e, "Choose another --dir.");
        }
    }

    /**
     * Once the routers are up: publishes the roster and the journalist's prekeys, at every host. If that fails, it
     * stops them.
     */
    public void open() throws Problem {
        Path roster = new Folder(administration()).roster();
        try (ClientRouter router = ClientRouter.start(joining(), new byte[0]);
                JournalistStore desk = JournalistStore.unlock(desk(), PASSPHRASE, new NewsroomConverter())) {
            desk.join(joining());
            HostGroup hosts = router.reach(desk.profile().invitation());
            List<String> notReady = List.of(Text.of("warning_incomplete"), Text.of("warning_catching_up"));
            long startedAt = System.nanoTime();
            while (RosterPublication.publish(
                                            roster,
                                            hosts.network(),
                                            RosterPublication.Options.NONE,
                                            new NewsroomConverter())
                                    .holders()
                                    .size()
                            < RosterFile.read(roster).seatings().size()
                    || !Collections.disjoint(new HostSync(desk, hosts).sync(), notReady)) {
                if (Futures.hasPassed(Timeouts.DEFAULT.response(), startedAt)) throw Text.problem("no_hosts");
            }
        } catch (Problem e) {
            network.down();
            throw e;
        }
    }
}
