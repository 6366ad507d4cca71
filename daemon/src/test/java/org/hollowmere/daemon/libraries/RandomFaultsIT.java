package org.hollowmere.daemon.libraries;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.hollowmere.client.Fields;
import org.hollowmere.daemon.libraries.ModelRouter.Incoming;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A program is cancelled, timed out, frozen and made to raise errors wherever it can wait, while its router fails and restarts.
 * The seed gives the steps. The program's timers are real, and the contract must hold however they fall.
 */
@SuppressWarnings("NullAway.Init") // The test begins by setting them.
class RandomFaultsIT extends ScriptedCases {
    private static final int STEPS = 400;
    /** The keyed requests to one peer among so many acts are repeats of one question. */
    private static final int REPEATS_AMONG = 100;

    private static final List<String> PEERS = List.of("ann", "ben", "cat");
    private static final List<String> KINDS =
            List.of("plain", "plain", "plain", "note", "note", "nap", "nap", "hold", "hold", "hold");

    private final List<String> calls = new ArrayList<>();
    private final Set<String> cancellable = new HashSet<>();
    private final Set<String> begun = new HashSet<>();
    private final Set<String> finished = new HashSet<>();
    private final Set<String> read = new HashSet<>();
    private final Set<String> kept = new HashSet<>();
    private final Map<String, String> keys = new HashMap<>();
    private final Map<String, Incoming> streamOf = new HashMap<>();
    private final List<String> outcomes = new ArrayList<>();
    private SplittableRandom random;
    private ModelRouter model;
    private boolean isMailbox;
    private boolean hasBareSenders;
    private boolean isServing;
    private String lastRead = "";
    private int linesJudged;
    private int texts;

    static Stream<Arguments> runs() {
        return Stream.of(Library.PYTHON, Library.NODE)
                .flatMap(library -> LongStream.range(0, Long.getLong("hollowmere.runs", 6))
                        .mapToObj(run -> Arguments.of(library, run % 3 == 2 ? "live" : "file", Seeds.of(run))));
    }

    static Stream<Arguments> runsOfAMailbox() {
        return runs().filter(run -> run.get()[1].equals("file"));
    }

    /** Requests name no series, and nor need a sender on the bare socket. */
    @ParameterizedTest
    @MethodSource("runsOfAMailbox")
    void alsoIfSomeStreamsAreInNoSeries(Library library, String keeping, long seed) throws Exception {
        hasBareSenders = true;
        theContractHolds(library, keeping, seed);
    }

    @ParameterizedTest
    @MethodSource("runs")
    void theContractHolds(Library library, String keeping, long seed) throws Exception {
        random = new SplittableRandom(seed);
        isMailbox = keeping.equals("file");
        model = new ModelRouter(router, random, isMailbox);
        start(library, keeping, "send_window", ModelRouter.WINDOW);
        puppet.tell("hurry");
        for (int step = 0; step < STEPS; step++) {
            var commands = new ArrayList<String>();
            for (int i = random.nextInt(4); i > 0; i--) act(library, commands);
            if (!commands.isEmpty()) puppet.tell(String.join(";", commands));
            model.step(false);
            exchange();
            if (random.nextInt(60) == 0) model.restart();
        }

        model.step(true); // A handler raises only at a message's first showing.
        exchange();
        model.restart();
        if (!isServing) puppet.tell("serve");
        while (outcomes.size() < calls.size()
                || (isMailbox && !model.incoming.stream().allMatch(this::isAcknowledged))) {
            puppet.tell("step; finish");
            model.step(true);
            exchange();
        }
        assertThat(outcomes).map(line -> line.split(" ", -1)[0]).containsExactlyInAnyOrderElementsOf(calls);
        for (String peer : PEERS) {
            assertThat(model.delivered.stream().filter(text -> text.startsWith("send-" + peer)))
                    .isSorted();
        }
        for (String outcome : outcomes) {
            String text = outcome.split(" ", -1)[0];
            if (outcome.endsWith(" held")) assertThat(model.withdrawn).doesNotContain(text);
            if (outcome.contains(" unknown ") && model.followed.contains(text))
                assertThat(model.withdrawn).contains(text);
        }
        assertThat(finished).hasSizeGreaterThan(10);
    }

    private void act(Library library, List<String> commands) {
        texts++;
        String peer = PEERS.get(random.nextInt(PEERS.size()));
        String name = peer + "-" + (100_000 + texts);
        switch (random.nextInt(20)) {
            case 0, 1, 2, 3, 4 -> arrive(peer, name);
            case 5, 6, 7 ->
                call(commands, "send", peer, "send-" + name, random.nextBoolean() ? 0 : random.nextInt(40_000));
            case 8, 9 -> call(commands, "request", peer, "ask-" + name, 1 << random.nextInt(10));
            case 10 -> commands.add("step");
            case 11 -> commands.add("freeze 0.01");
            case 12 -> {
                if (random.nextInt(4) > 0) return;
                commands.add("read " + random.nextInt(1, 4));
                cancellable.add("read");
            }
            case 13 -> {
                if (!isServing) commands.add("serve");
                else if (library == Library.PYTHON) commands.add("cancel serve");
                isServing = !isServing || library != Library.PYTHON;
            }
            case 16, 17 -> {
                String key = peer + "-" + texts / REPEATS_AMONG;
                keys.put("ask-" + name, key);
                call(commands, "request", peer, "ask-" + name, (1 << random.nextInt(7)) + " " + key);
            }
            case 18 -> commands.add(random.nextInt(3) == 0 ? "keep" : "step");
            case 19 -> commands.add(random.nextInt(3) == 0 ? "finish" : "step");
            default -> {
                String command = List.of("read", "request", "send").get(random.nextInt(3));
                if (library == Library.PYTHON && cancellable.remove(command))
                    commands.add("cancel " + command + " " + random.nextInt(20));
            }
        }
    }

    private void call(List<String> commands, String command, String to, String text, Object more) {
        commands.add(command + " " + to + " " + text + " " + more);
        calls.add(text);
        cancellable.add(command);
    }

    private void arrive(String peer, String name) {
        List<Incoming> open =
                model.incoming.stream().filter(it -> it.answered().isEmpty()).toList();
        if (open.size() < 3 || random.nextInt(8) == 0) {
            boolean isInSeries = !hasBareSenders || random.nextBoolean();
            model.incoming.add(new Incoming("in-" + name, peer, "", isInSeries, new ArrayList<>()));
            return;
        }
        String kind = random.nextInt(40) > 0
                ? KINDS.get(random.nextInt(KINDS.size()))
                : random.nextBoolean() ? "raise" : "abort";
        Incoming stream = open.get(open.size() - 1 - random.nextInt(3));
        stream.texts().add(kind + "-" + name);
        streamOf.put(kind + "-" + name, stream);
    }

    private void exchange() throws Exception {
        for (Fields request : router.drain(puppet, 3)) model.onRequest(request);
        List<String> lines = puppet.allLines();
        lines.subList(linesJudged, lines.size()).forEach(this::judge);
        linesJudged = lines.size();
        model.incoming.forEach(this::judgeAcks);
    }

    private void judge(String line) {
        String[] words = line.split(" ", -1);
        switch (words[0]) {
            case "handling", "got", "kept" -> onShown(words[1], words[0], words.length > 2);
            case "finished" -> finished.add(words[1]);
            case "me", "frozen", "cancelled" -> {}
            default -> {
                outcomes.add(line);
                if (words[1].equals("held")) assertThat(model.delivered).contains(words[0]);
                if (line.contains("not_delivered"))
                    assertThat(model.mayHaveArrived).doesNotContain(words[0]);
                if (words[1].equals("answered")) judgeAnswer(words[0]);
            }
        }
    }

    private void judgeAnswer(String request) {
        if (!keys.containsKey(request)) assertThat(lastRead).isEqualTo("re-" + request);
        else assertThat(keys).containsEntry(lastRead.substring(lastRead.indexOf("ask-")), keys.get(request));
    }

    private void onShown(String text, String how, boolean again) {
        assertThat(begun.add(text) || again)
                .as("%s is shown once, or as shown again", text)
                .isTrue();
        for (Incoming stream : model.incoming) {
            int seq = stream.texts().indexOf(text);
            if (seq > 0 && !kept.contains(stream.texts().get(seq - 1)))
                assertThat(finished.contains(stream.texts().get(seq - 1)))
                        .as("what precedes %s was finished", text)
                        .isTrue();
        }
        if (how.equals("handling")) {
            if (isMailbox && streamOf.containsKey(text)) judgeTurn(text);
            if (!text.matches(again ? "(nap|hold)-.*" : "(nap|hold|raise|abort)-.*")) finished.add(text);
        } else {
            lastRead = text;
            read.add(text);
            (how.equals("kept") ? kept : finished).add(text);
        }
    }

    /** The program may still be reading an earlier connection than the model's. */
    private void judgeTurn(String text) {
        assertThat(model.arrivals.stream()
                        .filter(arrivals -> arrivals.contains(text))
                        .anyMatch(arrivals -> arrivals.subList(0, arrivals.indexOf(text)).stream()
                                .noneMatch(earlier -> isPassedBy(text, earlier))))
                .as("%s begins after its sender's earlier messages", text)
                .isTrue();
    }

    private boolean isPassedBy(String text, String earlier) {
        Incoming stream = streamOf.get(earlier);
        Incoming own = Objects.requireNonNull(streamOf.get(text));
        return stream != null
                && !begun.contains(earlier)
                && stream.from().equals(own.from())
                && ((stream.isInSeries() && own.isInSeries()) || couldBegin(earlier, stream))
                && stream.texts().subList(0, stream.texts().indexOf(earlier)).stream()
                        .noneMatch(it -> it.matches("(raise|abort)-.*"));
    }

    /** Nothing is ahead of it in its stream, or in a series. */
    private static boolean couldBegin(String text, Incoming stream) {
        return !stream.isInSeries() && stream.texts().getFirst().equals(text);
    }

    private void judgeAcks(Incoming stream) {
        // A reader's own ack covers the questions before it, answered or not.
        boolean needsReceipts = isMailbox && stream.answered().isEmpty();
        for (int seq = (int) router.acked(stream.id()); seq >= 0; seq--) {
            String text = stream.texts().get(seq);
            assertThat(finished.contains(text))
                    .as("%s was finished before its ack", text)
                    .isTrue();
            needsReceipts &= !read.contains(text);
            if (needsReceipts && !text.startsWith("note-"))
                assertThat(model.delivered.contains(text.toUpperCase(Locale.ROOT)))
                        .as("%s was answered before its ack", text)
                        .isTrue();
        }
    }

    private boolean isAcknowledged(Incoming stream) {
        return router.acked(stream.id()) == stream.texts().size() - 1;
    }
}
