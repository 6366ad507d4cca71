package org.hollowmere.daemon.newsroom;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.daemon.fixture.FreePorts;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.rpc.Invitations;
import org.hollowmere.node.Destinations;
import org.hollowmere.text.Problem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A host's key used by an attacker or on two routers, and its address used in a browser, on real routers. */
@Execution(ExecutionMode.CONCURRENT)
class MisuseIT {
    @RegisterExtension
    static final RealNewsroom NEWSROOM = new RealNewsroom();

    @Test
    void aBrowserOnAClientOnlyRouterIsToldThatAHostIsNoSite(@TempDir Path data) throws Exception {
        Address host = invitation().hosts().getFirst();
        int socks = FreePorts.next();
        try (Run router = router(data, "--client", "--socks", socks)) {
            router.awaitLine("Joined");
            try (Run curl = Run.program(
                    "curl", "-sS", "--noproxy", "", "--socks5-hostname", "127.0.0.1:" + socks, host.revealText())) {
                assertThat(curl.finish().succeeded()).contains("not a web site");
            }
        }
        assertThat(data.resolve("router.key")).doesNotExist();
    }

    @Test
    void aHostKeyOnTwoRoutersIsReported(@TempDir Path data) throws Exception {
        Path key = NEWSROOM.router(RealNewsroom.HOSTS.getLast()).hostKey();
        try (Run duplicate = router(data, "--client", "--newsroom-host", key)) {
            duplicate.awaitLine(Destinations.DUPLICATE_WARNING);
        }
    }

    @Test
    void aHostThatEndsEveryStreamCannotMakeASourceOpenNewDestinations(@TempDir Path home) throws Exception {
        try (Client seized = Client.connect(NEWSROOM.router(5).data())) {
            List<Address> hosts = List.of(Address.parse(seized.open("seized")));
            String link = new Invitation(invitation().newsroom(), hosts, List.of()).link();
            var callers = new ArrayList<String>();
            try (Run _ = NEWSROOM.tip(home, "", "send", link, "--message", "hello")) {
                while (callers.size() < 5) {
                    if (!(requireNonNull(seized.poll(Run.TIMEOUT)) instanceof Event.Message request)) continue;
                    callers.add(request.from());
                    Client.await(seized.ack(request.stream(), request.seq()));
                    Client.await(seized.closeStream(request.stream()));
                }
            }
            assertThat(callers).containsOnly(callers.getFirst());
        }
    }

    private static Invitation invitation() throws Problem {
        return Invitations.fromLinkOrFile(NEWSROOM.file("invitation").toString());
    }

    private static Run router(Path data, Object... options) throws IOException {
        var command = new ArrayList<Object>(
                List.of("router", "--testnet", "--data", data, "--bootstrap", NEWSROOM.file("bootstrap")));
        command.addAll(List.of(options));
        return Run.start(command.toArray());
    }
}
