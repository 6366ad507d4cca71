package org.hollowmere.daemon.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.hollowmere.chat.Chat;
import org.hollowmere.chat.ChatLock;
import org.hollowmere.client.Client;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.daemon.testnet.Testnet;
import org.hollowmere.daemon.testnet.TestnetMailHosts;
import org.hollowmere.store.group.Seating;
import org.hollowmere.text.Problem;

/** Two people of the demonstration, Ada and Ben, who have mailboxes on its mail hosts and each other's cards. */
record DemoChat(TestnetMailHosts hosts, Path ada, Path ben) {
    static DemoChat plan(Testnet network) throws Problem {
        var hosts = new TestnetMailHosts(network);
        hosts.plan();
        List<LocalRouter> others = network.routers()
                .reversed()
                .subList(Seating.SEATS, network.routers().size());
        return new DemoChat(hosts, others.get(0).data(), others.get(1).data());
    }

    /** Once the routers are up. Returns what to tell the user. */
    String open() throws IOException, Problem {
        hosts.open();
        String token = Files.readString(hosts.token());
        String adasCard = openDrop(ada, token);
        String bensCard = openDrop(ben, token);
        Chat.introduce(new Chat.Account(ada, ChatCommand.USUAL_NAME, null, ChatLock.PLAIN), "ben", bensCard);
        Chat.introduce(new Chat.Account(ben, ChatCommand.USUAL_NAME, null, ChatLock.PLAIN), "ada", adasCard);
        return """
                  Chat as Ada and as Ben, together or one after the other
                    %1$s chat --data %2$s ben
                    %1$s chat --data %3$s ada
                """.formatted(LocalRouter.launcher(), ada, ben);
    }

    private static String openDrop(Path data, String token) throws IOException {
        try (Client router = Client.connect(data)) {
            return router.openDrop(ChatCommand.USUAL_NAME, token);
        }
    }
}
