package org.hollowmere.lab.bench;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.text.Problem;

/** Starts router processes through {@code ./hollowmere}, so that they have a user's JVM options and start-up cache. */
final class Launcher {
    private final Share share;
    private final List<String> extraOptions;
    private final Class<?> routerMain;

    Launcher(Share share, Class<?> routerMain, List<String> extraOptions) {
        this.routerMain = routerMain;
        this.share = share;
        this.extraOptions = extraOptions;
    }

    /** The first command of a build makes the start-up cache, for which no router should wait. */
    void prepare() throws IOException, InterruptedException, Problem {
        Process process = builder(List.of(LocalRouter.launcher().toString(), "--version"))
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.INHERIT)
                .start();
        if (process.waitFor() != 0) throw new Problem("The launcher does not work.", "Its messages are above.");
    }

    /** The process dies with the calling thread. */
    Process start(int router) throws IOException {
        return start(List.of(), routerMain, router, share.home(router), share.out());
    }

    /** The program is given the arguments of {@link RouterProcess}, and its output goes to the log in {@code home}. */
    Process start(List<String> options, Class<?> main, int router, Path home, Path out) throws IOException {
        var command = new ArrayList<String>();
        // On full cores an equal share is less than a floodfill needs, and all others wait for the floodfills.
        if (share.hosts().count() > 1 && !share.plan().routers().get(router).floodfill()) command.add("nice");
        command.addAll(List.of(LocalRouter.launcher().toString(), "lab-jvm"));
        command.addAll(options);
        for (String name : System.getProperties().stringPropertyNames()) {
            if (name.startsWith("hollowmere.")) command.add("-D" + name + "=" + System.getProperty(name));
        }
        command.addAll(extraOptions);
        if (Boolean.getBoolean("mix")) { String[] v = System.getenv("MIX").split("\\|"); command.addAll(List.of(v[router % v.length].trim().split(" +"))); } // XXX
        if (System.getenv("PROFILE") != null && router % 7 == 0 && java.nio.file.Files.exists(home.resolve(Disks.LOG))) command.add(System.getenv("PROFILE")); // XXX
        if (System.getenv("PROFILE") != null && router % 100 == 71) command.add("-Xlog:class+load:file=/tmp/s/cl/%p"); // XXX
        command.add(main.getName());
        command.addAll(
                List.of(share.sharedState().toString(), String.valueOf(router), home.toString(), out.toString()));
        return builder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(home.resolve(Disks.LOG).toFile()))
                .start();
    }

    private static ProcessBuilder builder(List<String> command) {
        var builder = new ProcessBuilder(command);
        builder.environment().put("HOLLOWMERE_NO_BUILD", "1");
        builder.environment().remove("HOLLOWMERE_JAVA_OPTS"); // Those are for the lab's own JVM.
        return builder;
    }
}
