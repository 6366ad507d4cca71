package org.hollowmere.lab.newsroom;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.client.Json;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.newsroom.format.Invitation;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.store.wire.Suite;
import org.hollowmere.text.Problem;
import org.hollowmere.upgrade.newsroom.NewsroomConverter;

/**
 * The people of verify/harness/newsroom/load/crowd.py. A process for each command would spend the machine on starting, so these keep
 * their routers, as the pages do. Each thing that they do is printed as the checker records a command. They judge nothing.
 *
 * <p>The arguments are the bootstrap file, a word for every text, a folder for exports, the number of sources' routers, and the desks' folders. The first
 * line of input ends the load, and the second begins the last readings.
 */
final class RealCrowd {
    interface Member {
        /** Called again and again during the load. */
        void act() throws Exception;

        /** After the faults, and before anyone's last look. */
        default void settle() throws Exception {}

        void lookForTheLastTime() throws Exception;
    }

    /** One entry of the history. */
    static final class Said {
        final Map<String, Object> fields;
        final List<Object> rows = new ArrayList<>();
        final List<String> words = new ArrayList<>();
        final double since = now();
        private final RealProgram<?> program;
        boolean failed;

        Said(String kind, String who, RealProgram<?> program) {
            this.program = program;
            fields = Json.object("kind", kind, "who", who, "since", since, "rows", rows);
        }

        Said of(Work work) throws IOException {
            try {
                work.run();
            } catch (Problem e) {
                failed = true;
                words.add(e.what() + " " + e.hint());
            }
            fields.putAll(Json.object("t", now(), "code", failed ? 1 : 0, "err", String.join(" ", words)));
            program.after(this);
            return this;
        }

        boolean isWhole() {
            return !failed && !says("there may be more");
        }

        boolean says(String sentence) {
            return words.stream().anyMatch(said -> said.contains(sentence));
        }

        void print() {
            System.out.writeBytes(Json.line(fields));
        }
    }

    @FunctionalInterface
    interface Work {
        void run() throws Problem, IOException;
    }

    record Draft(String text, List<Attachment> files) {}

    @FunctionalInterface
    private interface Phase {
        void run(Member member) throws Exception;
    }

    /** Under faults a source mostly waits. */
    private static final int SOURCES_PER_ROUTER = 6;

    private final AtomicInteger ids = new AtomicInteger();
    private final List<Member> members = new ArrayList<>();
    private final String canary;

    private RealCrowd(String canary) {
        this.canary = canary;
    }

    public static void main(String[] arguments) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((_, thrown) -> {
            thrown.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        var crowd = new RealCrowd(arguments[1]);
        var desks = new ArrayList<JournalistStore>();
        for (String folder : List.of(arguments).subList(4, arguments.length)) {
            desks.add(JournalistStore.unlock(
                    Path.of(folder),
                    System.getenv().getOrDefault("HOLLOWMERE_PASSPHRASE", ""),
                    new NewsroomConverter()));
            crowd.members.add(new RealJournalist(crowd, desks.getLast(), Path.of(arguments[2])));
        }
        Invitation invitation = desks.getFirst().profile().invitation();
        var joining =
                new BootstrapOptions(BootstrapOptions.cardsFrom(Path.of(arguments[0])), true, RouterConfig.NO_LIMIT);
        for (int left = Integer.parseInt(arguments[3]); left > 0; left--) {
            var program = new RealProgram<>(
                    () -> ClientRouter.start(joining, new byte[0]), router -> router.reach(invitation));
            for (int i = 0; i < SOURCES_PER_ROUTER; i++)
                crowd.members.add(new RealSources(crowd, program, invitation.newsroom()));
        }

        System.out.println("ready");
        crowd.together(member -> {
            while (isLoading()) member.act();
        });
        System.out.println("stopped");
        var _ = System.in.readNBytes(2);
        crowd.together(Member::settle);
        crowd.together(Member::lookForTheLastTime);
        System.out.println("done");
        System.exit(0);
    }

    static boolean isLoading() throws IOException {
        return System.in.available() == 0;
    }

    static double now() {
        return System.currentTimeMillis() / 1000.0;
    }

    static boolean chance(double share) {
        return ThreadLocalRandom.current().nextDouble() < share;
    }

    static String digest(byte[] bytes) {
        return HexFormat.of().formatHex(Suite.hash("crowd", bytes), 0, 8);
    }

    static Map<String, Object> describe(String text) {
        return Json.object("msg", text.substring(0, text.indexOf(' ')), "sum", digest(text.getBytes(UTF_8)));
    }

    int nextId() {
        return ids.incrementAndGet();
    }

    /** One in twenty has a file, of up to two chunks. */
    Draft compose(Said about) {
        var random = ThreadLocalRandom.current();
        byte[] filling = Bytes.random(random, chance(0.02) ? 20_000 : 100);
        String text =
                "c" + nextId() + " " + canary + " é\n" + Base64.getEncoder().encodeToString(filling);
        List<byte[]> files = chance(0.05) ? List.of(Bytes.random(random, random.nextInt(1, 400_000))) : List.of();
        about.fields.putAll(describe(text));
        about.fields.put(
                "files",
                files.stream().map(file -> List.of("file", digest(file))).toList());
        return new Draft(text, files.stream().<Attachment>map(InMemoryFile::new).toList());
    }

    private void together(Phase phase) throws Exception {
        List<Callable<Member>> tasks = members.stream()
                .<Callable<Member>>map(member -> () -> {
                    phase.run(member);
                    return member;
                })
                .toList();
        try (var threads = Executors.newCachedThreadPool()) {
            for (Future<Member> task : threads.invokeAll(tasks)) task.get();
        }
    }
}
