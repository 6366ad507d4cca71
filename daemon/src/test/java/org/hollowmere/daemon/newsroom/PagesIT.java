package org.hollowmere.daemon.newsroom;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.newsroom.rpc.DirectoryView;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Invitations;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.testing.Tools;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The source's and the journalist's pages, in Chromium, on real routers. It leaves target/screenshots to look at. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PagesIT {
    @RegisterExtension
    static final RealNewsroom NEWSROOM = new RealNewsroom();

    private static final List<String> JUNK = List.of(
            "Earn money from home with this one simple method",
            "test",
            "Your web site could rank first. Write to us for a free audit",
            "hello is this working");
    private static final Path NPM = Path.of("target/npm-axe");
    private static final Path AXE = NPM.resolve("node_modules/axe-core/axe.min.js");

    @BeforeAll
    static void installAxe() throws Exception {
        if (Files.exists(AXE)) return;
        Tools.run("npm", "install", "--prefix", NPM, "--no-package-lock", "--ignore-scripts", "axe-core@4.14.1");
    }

    @Test
    @Order(1)
    void aWholeConversation(@TempDir Path work) throws Exception {
        play("newsroom_pages.py", work, "send");
        play("newsroom_pages.py", work, "answer");
    }

    @Test
    @Order(2)
    void aRepeatedClickDestroysNothingMore(@TempDir Path work) throws Exception {
        play("newsroom_clicks.py", work, "");
    }

    @Test
    @Order(4)
    void nothingThatWasTypedOrChosenIsForgotten(@TempDir Path work) throws Exception {
        play("newsroom_typing.py", work, "");
    }

    /** With {@code -Dhollowmere.junk=1000} this is the inbox's benchmark. The proofs of work then take some minutes. */
    @Test
    @Order(3)
    void anInboxOfJunk(@TempDir Path work) throws Exception {
        int junk = Integer.getInteger("hollowmere.junk", 12);
        Invitation invitation =
                Invitations.fromLinkOrFile(NEWSROOM.file("invitation").toString());
        var options = new BootstrapOptions(
                BootstrapOptions.cardsFrom(NEWSROOM.file("bootstrap")), true, RouterConfig.NO_LIMIT);
        try (ClientRouter router = ClientRouter.start(options, new byte[0]);
                var senders = Executors.newFixedThreadPool(4)) {
            HostGroup hosts = router.reach(invitation);
            DirectoryView directory = hosts.viewDirectory(1).requireConclusive();
            List<Callable<?>> tips = IntStream.rangeClosed(0, junk)
                    .<Callable<?>>mapToObj(i -> () -> {
                        String text = i == junk / 2
                                ? "The dredging contracts were signed before the tender opened."
                                : JUNK.get(i % JUNK.size());
                        var keys = new SourceKeys(invitation.newsroom(), Seed.generate(new SecureRandom()));
                        return new SourceSession(hosts, directory, keys)
                                .send(text, List.of(), Upload.ProgressListener.NONE);
                    })
                    .toList();
            for (var sent : tips.stream().map(senders::submit).toList()) sent.get();
        }
        System.out.print(play("newsroom_inbox.py", work, ""));
    }

    private static String play(String script, Path work, String part) throws Exception {
        try (Run run = Run.program(
                "/usr/bin/python3",
                "-B",
                "src/test/clients/" + script,
                LocalRouter.launcher().toAbsolutePath(),
                NEWSROOM.testnet().directory(),
                work,
                Path.of("target/screenshots").toAbsolutePath(),
                AXE,
                part)) {
            return run.finish().succeeded();
        }
    }
}
