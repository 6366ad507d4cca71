package org.hollowmere.lab.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.hollowmere.daemon.Daemon;
import org.hollowmere.daemon.config.AppSettings;
import org.hollowmere.daemon.jvm.OptimisingCompiler;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.node.UdpSocket;
import org.hollowmere.text.Problem;
import org.hollowmere.text.UserLocale;
import org.jspecify.annotations.Nullable;

/** One router of a {@link LiveNetwork}: the shipped daemon behind its line. It runs until its input ends. */
public final class LiveRouter {
    private LiveRouter() {}

    /** Takes the arguments of {@link RouterProcess}. */
    public static void main(String[] args) throws IOException, Problem {
        UserLocale.confine();
        OptimisingCompiler.holdBack();
        Linux.dieWithParent();
        SharedScenarioState sharedState = SharedScenarioState.open(Path.of(args[0]));
        int router = Integer.parseInt(args[1]);
        var files = new LocalRouter(router, Path.of(args[2]), UdpSocket.addressOf(sharedState.endpoint(router)), false);
        AppSettings usual = AppSettings.NONE;
        var apps = new AppSettings(
                port(sharedState, router, SharedScenarioState.Column.SOCKS_PORT),
                port(sharedState, router, SharedScenarioState.Column.SAM_PORT),
                List.of(),
                null,
                List.of(),
                ifThere(files.hostKey()),
                true,
                usual.newsroomQuotaMib(),
                null,
                usual.newsroomNotifyHour(),
                ifThere(files.mailHostKey()),
                usual.mailHostQuotaMib());
        RouterProcess.runUntilInputEnds(Daemon.start(
                        RouterProcess.settings(sharedState, router, files.data(), apps),
                        new EmulatedLine(sharedState, router, new SplittableRandom()))
                .loop());
        System.exit(0);
    }

    private static @Nullable Integer port(
            SharedScenarioState sharedState, int router, SharedScenarioState.Column column) {
        return sharedState.is(router, column) ? (int) sharedState.get(router, column) : null;
    }

    private static @Nullable Path ifThere(Path file) {
        return Files.exists(file) ? file : null;
    }
}
