package org.hollowmere.embed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.text.Problem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class EmbeddedRouterIT {
    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(10);

    private static final Path HOME = Path.of(System.getProperty("hollowmere.home"));

    @TempDir
    Path project;

    @Test
    void theGuidesProgramRunsOutsideTheCheckoutInAnyLocale() throws Exception {
        String guide = Files.readString(HOME.resolve("docs/guides/embed-a-router.md"));
        int start = guide.indexOf("```java\n") + "```java\n".length();
        Files.writeString(project.resolve("Hello.java"), guide.substring(start, guide.indexOf("```", start)));
        copyJars();

        try (Client reader = NETWORK.connect(9);
                Run hello = runInProject("Hello.java", bootstrap(), reader.open("reader"))) {
            Event.Message greeting = nextMessage(reader);
            assertThat(greeting.data()).asString().isEqualTo("Hello");
            reader.answer(greeting.stream(), greeting.data()).join();
            Thread.sleep(2_000); // So that the answer comes before the receipt, as a bot's may.
            reader.ack(greeting).join();
            assertThat(hello.finish().succeeded()).isEqualTo("They have it.\n");
        }
        assertThat(namesIn(project.resolve("data"))).noneMatch(name -> name.contains("sodium"));
        assertThat(namesIn(project.resolve("lib")))
                .filteredOn(name -> name.matches(".*(slf4j|log|pdfbox|picocli).*"))
                .containsExactly("slf4j-api.jar");
    }

    @Test
    void aHeapThatGrowsIsLeftToTheApplication() throws Exception {
        Files.writeString(project.resolve("Grow.java"), """
                void main(String[] arguments) throws Exception {
                    var builder = org.hollowmere.embed.EmbeddedRouter.builder(Path.of("data"), Path.of(arguments[0]));
                    try (var router = builder.testnet().start(); var client = router.connect()) {
                        client.status();
                        var ballast = new byte[150 << 20];
                        Thread.sleep(3_000); // A router that owns its process looks at the heap each second.
                        client.openThrowaway();
                        IO.println(ballast.length);
                    }
                }
                """);
        copyJars();
        try (Run grow = runInProject("Grow.java", bootstrap())) {
            grow.finish().succeeded();
        }
        assertThat(project.resolve("gc.log")).content().contains("Using").doesNotContain("System.gc");
    }

    @Test
    void aMailboxKeepsItsAddressAndMailThroughARestartBesideASecondRouter() throws Exception {
        String address;
        try (EmbeddedRouter first = builder("first").start();
                EmbeddedRouter second = builder("second").memoryMib(64).start();
                Client sender = second.connect()) {
            try (Client owner = first.connect()) {
                address = owner.openOneCopyMailbox("box");
            }
            sender.openThrowaway();
            sender.send("letter", address, "kept".getBytes(UTF_8)).join();
            assertThat(sender.next()).isInstanceOf(Event.Delivered.class);
        }
        EmbeddedRouter again = builder("first").start();
        try (again;
                Client owner = again.connect()) {
            assertThat(owner.openMailbox("box")).isEqualTo(address);
            assertThat(acknowledgeNext(owner)).isEqualTo("kept");
            assertThat(again.stopped()).isNotDone();
        }
        assertThat(again.stopped()).isCompleted();
    }

    @Test
    void anInterruptedCloseStillWaitsForTheRouterToStop() throws Exception {
        for (int start = 0; start < 3; start++) {
            EmbeddedRouter router = builder("interrupted").start();
            try (Client owner = router.connect()) {
                owner.openOneCopyMailbox("box");
            }
            Thread.currentThread().interrupt();
            router.close();

            assertThat(Thread.interrupted()).isTrue();
            assertThat(router.stopped()).isCompleted();
        }
    }

    @Test
    void theSmallestRouterTakesABurstOfLongMessages() throws Exception {
        try (EmbeddedRouter router = builder("smallest").memoryMib(64).start();
                Client sender = router.connect();
                Client owner = NETWORK.connect(9)) {
            String address = owner.openOneCopyMailbox("burst");
            sender.openThrowaway();
            var replies = Stream.generate(() -> sender.send("burst", address, new byte[1 << 20]))
                    .limit(10)
                    .toList();

            for (var reply : replies) {
                Client.await(reply);
                assertThat(sender.next()).isInstanceOf(Event.Delivered.class);
            }
        }
    }

    @Test
    void twoHiddenRoutersMayShareAProcess() throws Exception {
        Path noCards = Files.createFile(project.resolve("none"));
        for (String name : List.of("one", "two")) { // Saved peers let them start with no public card.
            Files.copy(
                    savedPeers(), Files.createDirectory(project.resolve(name)).resolve("peers"));
        }
        try (EmbeddedRouter one =
                        EmbeddedRouter.builder(project.resolve("one"), noCards).start();
                EmbeddedRouter two =
                        EmbeddedRouter.builder(project.resolve("two"), noCards).start()) {
            assertThat(List.of(one.stopped(), two.stopped())).noneMatch(stopped -> stopped.isDone());
        }
    }

    @Test
    void badChoicesAreRefusedWithTheirCause() throws Exception {
        assertThatThrownBy(() -> builder("small").memoryMib(63).start()).hasMessageContaining("63 MiB");
        assertThatThrownBy(() -> builder("large").memoryMib(Integer.MAX_VALUE).start())
                .hasMessageContaining("of this JVM's");
        assertThatThrownBy(EmbeddedRouter.builder(NETWORK.data(9), bootstrap())::start)
                .hasMessageContaining("never relays");
        assertThatThrownBy(EmbeddedRouter.builder(project.resolve("public"), bootstrap())::start)
                .hasMessageContaining("private address");
        try (EmbeddedRouter _ = builder("busy").start()) {
            assertThatThrownBy(builder("busy")::start)
                    .isInstanceOf(Problem.class)
                    .hasMessageContaining("already running");
            assertThat(Run.hollowmere(
                                    "router",
                                    "--testnet",
                                    "--client",
                                    "--data",
                                    project.resolve("busy"),
                                    "--bootstrap",
                                    bootstrap())
                            .err())
                    .contains("already running");
        }
    }

    private Path savedPeers() throws Exception {
        try (EmbeddedRouter router = builder("joined").start();
                Client client = router.connect()) {
            client.openThrowaway();
        }
        return project.resolve("joined/peers");
    }

    private EmbeddedRouter.Builder builder(String name) {
        return EmbeddedRouter.builder(project.resolve(name), bootstrap()).testnet();
    }

    private static Path bootstrap() {
        return NETWORK.testnet().directory().resolve("bootstrap");
    }

    /** A {@link Event.Published} may come first. */
    private static Event.Message nextMessage(Client reader) throws IOException {
        while (true) {
            if (reader.next() instanceof Event.Message message) return message;
        }
    }

    private static String acknowledgeNext(Client reader) throws IOException {
        Event.Message message = nextMessage(reader);
        reader.ack(message.stream(), message.seq()).join();
        return new String(message.data(), UTF_8);
    }

    /** Those that Maven gives a project which depends on this module. */
    private void copyJars() throws IOException {
        Path lib = Files.createDirectory(project.resolve("lib"));
        Path target = HOME.resolve("embed/target");
        Files.copy(target.resolve("hollowmere-embed.jar"), lib.resolve("hollowmere-embed.jar"));
        for (String name : namesIn(target.resolve("lib")))
            Files.copy(target.resolve("lib").resolve(name), lib.resolve(name));
    }

    private Run runInProject(Object... arguments) throws IOException {
        Stream<Object> java = Stream.of(
                "env",
                "--chdir=" + project,
                Path.of(System.getProperty("java.home"), "bin", "java"),
                "--enable-native-access=ALL-UNNAMED",
                "-Xmx256m",
                "-Xms8m",
                "-Xlog:gc:file=gc.log",
                "-Duser.language=fa",
                "-Duser.country=IR",
                "-cp",
                "lib/*");
        return Run.program(Stream.concat(java, Stream.of(arguments)).toArray());
    }

    private static List<String> namesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString()).toList();
        }
    }
}
