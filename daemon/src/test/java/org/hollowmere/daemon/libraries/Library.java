package org.hollowmere.daemon.libraries;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.daemon.fixture.Run;
import org.jspecify.annotations.Nullable;

/** A client, and how a project outside the checkout installs and runs it. */
enum Library {
    PYTHON("peer.py"),
    NODE("peer.mjs"),
    JAVA("Peer.java"),
    WEB("web/test/peer.js");

    static final Path HOME = Path.of(System.getProperty("hollowmere.home"));

    private static final List<String> PROGRAMS = List.of("peer.py", "peer.mjs", "Peer.java", "puppet.py", "puppet.mjs");

    private static @Nullable Path installed;

    private final String peer;

    Library(String peer) {
        this.peer = peer;
    }

    /** A project with the packages, each from an archive as one would get it from a registry, and the programs. */
    static synchronized Path installed() throws Exception {
        if (installed != null) return installed;
        Path project = Files.createTempDirectory(HOME.resolve("daemon/target"), "libraries");
        run(project, "python3", "-m", "pip", "wheel", "--no-index", HOME.resolve("sdk/python"));
        run(project, "npm", "pack", "--offline", HOME.resolve("sdk/node"));
        install(project, "hollowmere-0.1.0-py3-none-any.whl", "./hollowmere-0.1.0.tgz");
        for (String program : PROGRAMS)
            Files.copy(HOME.resolve("daemon/src/test/clients").resolve(program), project.resolve(program));
        installed = project;
        return project;
    }

    /** It does nothing if ./check has built it. */
    static void buildForTheWeb() throws Exception {
        if (!Files.exists(HOME.resolve("web/test/node_modules"))) run(HOME.resolve("web/test"), "npm", "ci");
        try (Run build = Run.program(HOME.resolve("web/build"), "sdk")) {
            build.process().waitFor();
            build.finish().succeeded();
        }
    }

    static void install(Path project, String forPip, String forNpm) throws Exception {
        Files.writeString(project.resolve("package.json"), "{}");
        run(project, "python3", "-m", "pip", "install", "--no-index", "--target=.", forPip);
        run(project, "npm", "install", "--offline", "--no-audit", forNpm);
    }

    static void run(Path folder, Object... command) throws Exception {
        try (Run run = Run.program(Stream.concat(Stream.of("env", "--chdir=" + folder), Stream.of(command))
                .toArray())) {
            run.finish().succeeded();
        }
    }

    /**
     * {@code keeping} is "live", "file", a token, "drop:" and a token for an unpublished mailbox, or "kept" for one that exists.
     * The name "-" is a throwaway.
     */
    Peer startPeer(Path data, String name, String keeping) throws Exception {
        return start((this == WEB ? HOME : installed()).resolve(peer), data.toString(), name, keeping);
    }

    /** Only for Python and Node. */
    Peer startPuppet(Path data, String name, String keeping) throws Exception {
        return start(installed().resolve(peer.replace("peer", "puppet")), data.toString(), name, keeping);
    }

    Peer start(Path program, String... arguments) throws IOException {
        List<String> runtime = switch (this) {
            case PYTHON -> List.of("python3", "-u");
            case NODE, WEB -> List.of("node");
            case JAVA ->
                List.of(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "-XX:+UseSerialGC",
                        "-cp",
                        HOME + "/client/target/hollowmere-client.jar:" + HOME + "/daemon/target/lib/jackson-core.jar");
        };
        return new Peer(Stream.of(runtime, List.of(program.toString()), List.of(arguments))
                .flatMap(List::stream)
                .toList());
    }
}
