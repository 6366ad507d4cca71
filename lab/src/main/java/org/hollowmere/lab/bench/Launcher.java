package org.hollowmere.lab.bench;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.hollowmere.lab.scenario.PlannedRouter;
import org.hollowmere.text.Problem;

/** Starts router processes with the JVM options that ship, and a start-up cache that they all share. */
final class Launcher {
    private static final long TRAINING_LIMIT_SECONDS = 120;

    private final Share share;
    private final List<String> extraOptions;
    private final Class<?> routerMain;
    private final Path cache;

    Launcher(Share share, Class<?> routerMain, List<String> extraOptions) {
        this.routerMain = routerMain;
        this.share = share;
        this.extraOptions = extraOptions;
        // The JVM uses a cache only with exactly the jars and options that made it.
        var build = new StringBuilder(Runtime.version().toString()).append(extraOptions);
        for (String entry : classPath().split(File.pathSeparator, -1)) {
            build.append(entry).append(new File(entry).lastModified());
        }
        cache = root().resolve(
                        "lab/target/bench-%08x.jsa".formatted(build.toString().hashCode()));
    }

    /** Makes the cache from one short run, unless this build has one. Without it routers only start more slowly. */
    void train(Disks disks) throws IOException, InterruptedException, Problem {
        if (Files.exists(cache) || share.routers().isEmpty()) return;
        try (var caches = Files.newDirectoryStream(root().resolve("lab/target"), "bench-*.jsa")) {
            for (Path other : caches) if (!other.equals(cache)) Files.deleteIfExists(other);
        }
        PlannedRouter router = share.routers().getFirst();
        Path home = share.scratch().resolve("training");
        disks.provision(home, router, router.identity());
        Path draft = Path.of(cache + "." + ProcessHandle.current().pid());
        Path classes = home.resolve("classes");
        List<String> record = List.of("-XX:DumpLoadedClassList=" + classes);
        List<String> dump =
                List.of("-Xshare:dump", "-XX:SharedClassListFile=" + classes, "-XX:SharedArchiveFile=" + draft);
        try {
            for (List<String> step : List.of(record, dump)) {
                if (!ends(start(step, BenchAotTraining.class, router.index(), home, home))) return;
            }
            if (Files.exists(draft)) Files.move(draft, cache, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /** The process dies with the calling thread. */
    Process start(int router) throws IOException {
        String useCache = Files.exists(cache) ? "-XX:SharedArchiveFile=" + cache : "-Xshare:auto";
        return start(List.of(useCache), routerMain, router, share.home(router), share.out());
    }

    private static boolean ends(Process process) throws InterruptedException {
        try {
            return process.waitFor(TRAINING_LIMIT_SECONDS, TimeUnit.SECONDS);
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    /** The program is given the arguments of {@link RouterProcess}, and its output goes to the log in {@code home}. */
    Process start(List<String> options, Class<?> main, int router, Path home, Path out) throws IOException {
        var command = new ArrayList<String>();
        // On full cores an equal share is less than a floodfill needs, and all others wait for the floodfills.
        if (share.hosts().count() > 1 && !share.plan().routers().get(router).floodfill()) command.add("nice");
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("@" + root().resolve("daemon/jvm/router.options"));
        command.add("@" + root().resolve("daemon/jvm/cache.options"));
        command.addAll(options);
        for (String name : System.getProperties().stringPropertyNames()) {
            if (name.startsWith("hollowmere.")) command.add("-D" + name + "=" + System.getProperty(name));
        }
        command.addAll(extraOptions);
        command.addAll(List.of("-cp", classPath(), main.getName()));
        command.addAll(
                List.of(share.sharedState().toString(), String.valueOf(router), home.toString(), out.toString()));
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(home.resolve(Disks.LOG).toFile()))
                .start();
    }

    static Path root() {
        return Path.of(System.getProperty("hollowmere.home", "."));
    }

    static String classPath() {
        return System.getProperty("java.class.path");
    }
}
