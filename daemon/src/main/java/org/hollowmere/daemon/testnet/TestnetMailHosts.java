package org.hollowmere.daemon.testnet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.mail.server.GroupFolder;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Operator;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.group.Seating;
import org.hollowmere.text.Problem;

/** A group of mail hosts on the last three routers of a {@link Testnet}, and a token for it. */
public record TestnetMailHosts(Testnet network) {
    private static final long QUOTA_BYTES = 2048L << 20;
    private static final Duration LIMIT = Duration.ofSeconds(90);

    public Path folder() {
        return network.directory().resolve("mail-hosts");
    }

    public Path token() {
        return network.directory().resolve("mail-token");
    }

    /** Before the routers start. The group of an earlier network in the same place is kept. */
    public void plan() throws Problem {
        GroupFolder group = GroupFolder.exists(folder()) ? GroupFolder.open(folder()) : GroupFolder.create(folder());
        try {
            List<LocalRouter> routers = network.routers();
            for (LocalRouter router : routers) Files.deleteIfExists(router.mailHostKey());
            for (int seat = 0; seat < Seating.SEATS; seat++) {
                Path key = routers.get(routers.size() - Seating.SEATS + seat).mailHostKey();
                PrivateFiles.replace(key, Files.readAllBytes(group.hostFile(seat)));
            }
            PrivateFiles.replace(token(), Files.readAllBytes(group.issue("testnet", QUOTA_BYTES)));
        } catch (IOException e) {
            throw Problem.cannot("set up mail hosts in " + network.directory(), e, "Choose another --dir.");
        }
    }

    /** Once the routers are up: returns when all three hosts serve. If they do not, it stops the routers. */
    public void open() throws Problem {
        GroupFolder group = GroupFolder.open(folder());
        var joining = new BootstrapOptions(
                BootstrapOptions.cardsFrom(network.directory().resolve("bootstrap")), true, RouterConfig.NO_LIMIT);
        try (ClientRouter router = ClientRouter.start(joining, new byte[0])) {
            Operator operator = group.operator(router.openTransport());
            boolean isOpen = group.isFounded()
                    ? operator.group()
                                    .greet(new Patience(Assurance.ALL, Assurance.ALL, LIMIT))
                                    .assurance()
                            == Assurance.ALL
                    : operator.found(LIMIT) == Operator.Opening.OPEN;
            if (!isOpen) throw new IOException("they do not all serve");
            group.markFounded();
        } catch (IOException | Problem e) {
            network.down();
            throw new Problem(
                    "Cannot open the group of mail hosts: " + e.getMessage(),
                    "The logs are in " + network.directory() + "/*/log.");
        }
    }
}
