package org.hollowmere.daemon.newsroom;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.client.Fields;
import org.hollowmere.client.Json;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.daemon.testnet.Testnet;
import org.hollowmere.daemon.testnet.TestnetNewsroom;
import org.hollowmere.testing.Disks;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** What {@code testnet up --newsroom} makes, for one test class. It fails if any router logs an exception. */
final class RealNewsroom implements BeforeAllCallback, AfterAllCallback {
    static final int ROUTERS = 12;
    static final List<Integer> HOSTS = List.of(ROUTERS - 3, ROUTERS - 2, ROUTERS - 1);

    private @Nullable Testnet testnet;

    @Override
    public void beforeAll(ExtensionContext context) throws Exception {
        Path directory = Files.createTempDirectory("hollowmere-test");
        Run.Result up = Run.hollowmere("testnet", "up", "--routers", ROUTERS, "--dir", directory, "--newsroom");
        testnet = Testnet.open(directory);
        Runtime.getRuntime().addShutdownHook(new Thread(testnet::down));
        up.succeeded();
    }

    @Override
    public void afterAll(ExtensionContext context) throws IOException {
        testnet().down();
        for (LocalRouter router : testnet().routers()) {
            assertThat(router.log()).content().doesNotContain("Internal error", "Exception", "OutOfMemory");
        }
        Disks.wipe(testnet().directory());
    }

    Testnet testnet() {
        return requireNonNull(testnet);
    }

    LocalRouter router(int index) {
        return testnet().routers().get(index);
    }

    Path file(String name) {
        return testnet().directory().resolve(name);
    }

    /** SIGKILL. */
    void kill(int router) {
        ProcessHandle process = router(router).process().orElseThrow();
        process.destroyForcibly();
        process.onExit().join();
    }

    /** The same, and its checkpoint goes, as with its machine's power. */
    void cutPower(int router) throws IOException {
        long pid = router(router).process().orElseThrow().pid();
        var inMemory = new ArrayList<Path>();
        try (var descriptors = Files.newDirectoryStream(Path.of("/proc/" + pid + "/fd"))) {
            for (Path descriptor : descriptors) {
                try {
                    Path file = Files.readSymbolicLink(descriptor);
                    if (file.toString().matches(".*/hollowmere-\\p{XDigit}{32}")) inMemory.add(file);
                } catch (NoSuchFileException _) {
                    // It has been closed meanwhile.
                }
            }
        }

        kill(router);
        for (Path file : inMemory) Files.delete(file);
    }

    void start(int router) throws Problem {
        router(router).start(List.of());
    }

    /** {@code hollowmere tip}, with a home and a temporary directory of its own. An empty phrase is none. */
    Run tip(Path home, String phrase, Object... arguments) throws IOException {
        var command = new ArrayList<>(Arrays.asList(arguments));
        command.addFirst("tip");
        command.addAll(List.of("--bootstrap", file("bootstrap"), "--testnet"));
        String folder = home.toString();
        return Run.start(
                Map.of(
                        "HOLLOWMERE_PHRASE", phrase,
                        "HOME", folder,
                        "XDG_DATA_HOME", folder,
                        "HOLLOWMERE_JAVA_OPTS", "-Duser.home=" + folder + " -Djava.io.tmpdir=" + folder),
                command.toArray());
    }

    Run desk(Object... arguments) throws IOException {
        var command = new ArrayList<>(Arrays.asList(arguments));
        command.addFirst("desk");
        command.addAll(List.of("--data", file("desk")));
        return Run.start(Map.of("HOLLOWMERE_PASSPHRASE", TestnetNewsroom.PASSPHRASE), command.toArray());
    }

    /** The lines of a run that must succeed. */
    static List<Fields> json(Run run) throws Exception {
        try (run) {
            var lines = new ArrayList<Fields>();
            for (String line : run.finish().succeeded().lines().toList()) {
                byte[] bytes = line.getBytes(UTF_8);
                lines.add(new Fields(new LinkedHashMap<>()));
                Json.read(bytes, 0, bytes.length, lines.getLast().all());
            }
            return lines;
        }
    }
}
