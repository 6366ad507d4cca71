package org.hollowmere.lab.transfer;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.daemon.jvm.OptimisingCompiler;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.daemon.testnet.Testnet;
import org.hollowmere.daemon.testnet.TestnetNewsroom;
import org.hollowmere.lab.bench.LiveNetwork;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.format.ThreadId;
import org.hollowmere.newsroom.journalist.HostSync;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.journalist.ThreadSummary;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Invitations;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.text.Problem;
import org.hollowmere.text.UserLocale;
import org.hollowmere.upgrade.newsroom.NewsroomConverter;

/** A source who sends the payload, or a desk that fetches it, as a process of its own. It prints the seconds that this took. */
public final class NewsroomVisit {
    private static final String VIA = "transfer.via";
    private static final String BYTES = "transfer.bytes";

    private NewsroomVisit() {}

    /** They include those that {@code tip} ships with. */
    static List<String> jvmOptions(Via via, Payload payload) {
        var options = new ArrayList<>(List.of("-D" + VIA + "=" + via.name(), "-D" + BYTES + "=" + payload.length()));
        options.add("@" + LocalRouter.launcher().resolveSibling("daemon/jvm/command.options"));
        if (via == Via.TIP) options.add("@" + LocalRouter.launcher().resolveSibling("daemon/jvm/source.options"));
        return options;
    }

    public static void main(String[] args) throws IOException, Problem {
        UserLocale.confine();
        OptimisingCompiler.holdBack();
        long began = System.nanoTime();
        LiveNetwork.Visitor visitor = LiveNetwork.Visitor.of(args);
        var newsroom = new TestnetNewsroom(new Testnet(visitor.network(), List.of()));
        var payload = new Payload(Long.getLong(BYTES, 0));
        double seconds;
        try (ClientRouter router = ClientRouter.startInHarness(newsroom.joining(), visitor.address(), visitor.line())) {
            HostGroup hosts = router.reach(
                    Invitations.fromLinkOrFile(newsroom.invitation().toString()));
            seconds = Via.valueOf(System.getProperty(VIA)) == Via.TIP
                    ? send(hosts, payload, began)
                    : fetch(hosts, newsroom, payload);
        }
        System.out.println(seconds);
        System.exit(0);
    }

    private static double send(HostGroup hosts, Payload payload, long began) throws Problem, IOException {
        var keys = new SourceKeys(hosts.newsroom(), Seed.generate(new SecureRandom()));
        var seconds = new CompletableFuture<Double>();
        var steps = new LinkedHashMap<String, String>();
        Consumer<String> reached = step ->
                steps.computeIfAbsent(step.toLowerCase(Locale.ROOT), _ -> Table.text(Trial.secondsSince(began)));
        reached.accept("joined");
        var visit = new SourceSession(hosts, hosts.viewDirectory(1), keys);
        reached.accept("roster");
        SourceSession.Sent sent = visit.send(
                "A file.",
                List.of(payload),
                (stage, _, _) -> reached.accept(stage.name()),
                _ -> seconds.complete(Trial.secondsSince(began)));
        System.out.println("the tip's steps, in seconds from its start: " + steps);
        if (!sent.isConfirmed()) throw new IOException(sent.describe());
        return seconds.join();
    }

    /** It then deletes the tip, so that the next is the only one again. */
    private static double fetch(HostGroup hosts, TestnetNewsroom newsroom, Payload payload)
            throws Problem, IOException {
        try (JournalistStore desk =
                JournalistStore.unlock(newsroom.desk(), TestnetNewsroom.PASSPHRASE, new NewsroomConverter())) {
            var sync = new HostSync(desk, hosts);
            var _ = sync.sync();
            long began = System.nanoTime();
            List<String> warnings = sync.download(Upload.ProgressListener.NONE);
            double seconds = Trial.secondsSince(began);
            List<ThreadId> threads =
                    desk.inbox().threads().stream().map(ThreadSummary::id).toList();
            desk.inbox().onListed(desk.inbox().threads());
            try {
                if (threads.size() != 1 || !warnings.isEmpty())
                    throw new IOException(threads.size() + " tips, " + warnings);
                Payload.Check check = payload.new Check();
                desk.attachments()
                        .copy(
                                desk.inbox()
                                        .letters(threads.getFirst())
                                        .getFirst()
                                        .letter(),
                                0,
                                check);
                check.requireComplete();
            } finally {
                var _ = sync.delete(threads);
            }
            return seconds;
        }
    }
}
