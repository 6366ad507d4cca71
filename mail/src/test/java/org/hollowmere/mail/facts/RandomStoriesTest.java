package org.hollowmere.mail.facts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.mail.facts.FakeHosts.DAY;
import static org.hollowmere.mail.facts.FakeHosts.NOBODY;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Up to three runs read, acknowledge and sweep between each other's calls, while senders repeat keys, letters expire, writes fail and a
 * host is unheard or lies. With answers, all connections choose among the same two labels.
 * {@code -Dfacts.first} and {@code -Dfacts.count} choose other seeds.
 */
@Tag("slow")
class RandomStoriesTest {
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void nothingIsLostAndWithoutALiarNothingIsRepeatedOrRenamed(boolean hasAnswers, boolean erasesPicks) {
        long first = Long.getLong("facts.first", 1);
        var failures = new ArrayList<String>();
        for (long seed = first; seed < first + Long.getLong("facts.count", 2_000); seed++) {
            var story = new Story(seed, hasAnswers, erasesPicks);
            try {
                story.tell();
            } catch (AssertionError | StorageFailure e) {
                failures.add("seed " + seed + ": " + e.getMessage() + (failures.isEmpty() ? story.log : ""));
            }
        }
        assertThat(failures).isEmpty();
    }

    private static final class Story {
        final Random random;
        final FakeHosts hosts = new FakeHosts();
        final List<Run> runs = new ArrayList<>();
        final Set<Run> busy = new HashSet<>();
        final List<Sender> senders = new ArrayList<>();
        final List<StoredLetter> letters = new ArrayList<>();
        final List<String> keys = new ArrayList<>();

        /** What each connection was shown, and when it began. */
        final Map<Reading, List<Showing>> connections = new LinkedHashMap<>();

        final Map<Reading, Integer> beganAt = new HashMap<>();

        /** What each ack has meant that was not refused, and when the first such had its reply. */
        final List<String> meant = new ArrayList<>();

        final Map<String, Integer> answeredAt = new HashMap<>();
        final Map<String, MessageName> names = new HashMap<>();
        final Map<Reading, Set<String>> asked = new HashMap<>();
        final StringBuilder log = new StringBuilder();
        final boolean hasAnswers;
        final boolean erasesPicks;
        final boolean takesWeeks;
        final int routers;
        int clock;

        Story(long seed, boolean hasAnswers, boolean erasesPicks) {
            this.erasesPicks = erasesPicks;
            this.hasAnswers = hasAnswers;
            random = new Random(new SplittableRandom(seed).nextLong());
            hosts.hasLiar = random.nextInt(3) == 0;
            takesWeeks = random.nextInt(3) == 0 && !hasAnswers; // A label is forgotten after a week.
            routers = 1 + random.nextInt(3);
        }

        void tell() throws StorageFailure {
            for (int i = 0; i < routers; i++) runs.add(started());
            hosts.failsWrite = () -> random.nextInt(12) == 0;
            hosts.meanwhile = () -> {
                if (random.nextInt(4) == 0) act();
            };
            for (int i = 0; i < 60; i++) act();
            hosts.meanwhile = () -> {};
            hosts.failsWrite = () -> false;
            end();
        }

        void end() throws StorageFailure {
            hosts.catchUp();
            var last = new Run(hosts, NOBODY);
            register(last);
            while (!read(last).isEmpty()) {}
            Set<String> had = last.shown.stream().map(Story::text).collect(Collectors.toSet());
            for (StoredLetter letter : letters) {
                for (StoredLetter.Part part : letter.messages()) {
                    String text = Sender.textOf(part);
                    check(
                            hosts.hasExpired(letter.position()) || had.contains(text) || meant.contains(text),
                            "lost",
                            text);
                }
            }
            for (Showing it : last.shown) check(last.ack(it) == Acks.Result.DONE, "refused", text(it));
            last.sweeper.sweep(true);
            assertThat(new Run(hosts, NOBODY).read()).as("left").isEmpty();
            for (StoredLetter letter : letters)
                check(takesWeeks || hosts.erased.contains(letter.position()), "not freed", letter.position());
        }

        void act() {
            int which = random.nextInt(routers);
            Run run = runs.get(which);
            int what = random.nextInt(20);
            if (what < 5) send();
            else if (what == 5 && takesWeeks) letDaysPass();
            else if (what == 6 && random.nextInt(3) == 0) hosts.catchUp();
            else if (what > 6 && busy.add(run)) {
                try {
                    if (hasAnswers && random.nextInt(4) == 0) answer(run);
                    else if (what < 12) read(run);
                    else if (what < 15) acknowledge(run);
                    else if (what < 17) sweep(run);
                    else if (what == 17) reconnect(run);
                    else if (what == 18) runs.set(which, started());
                    else run.view.unheard = random.nextInt(-1, 3);
                } catch (StorageFailure _) {
                    // Its caller would try again.
                }
                busy.remove(run);
            }
        }

        void sweep(Run run) throws StorageFailure {
            run.sweeper.sweep(random.nextBoolean());
            if (erasesPicks) run.sweeper.erasePicks(1, run.ledger::prepare);
        }

        /** A sender repeats a key for seven days at most, and a stream of a drop is idle no longer. */
        void letDaysPass() {
            hosts.now += 7 * DAY;
            keys.clear();
            if (random.nextBoolean()) return;
            hosts.now += random.nextInt(25) * DAY;
            senders.clear();
        }

        void send() {
            if (senders.isEmpty() || random.nextInt(3) == 0)
                senders.add(new Sender(hosts, ++clock, random.nextInt(3) > 0));
            String[] texts = drawTexts();
            letters.add(senders.get(random.nextInt(senders.size())).write(true, texts));
            hosts.store(letters.getLast(), random.nextInt(-1, 3));
            log(
                    null,
                    "sent " + List.of(texts) + " from " + letters.getLast().stream() + ":"
                            + letters.getLast().first());
        }

        String[] drawTexts() {
            var texts = new String[1 + random.nextInt(3)];
            for (int i = 0; i < texts.length; i++) {
                int kind = random.nextInt(3);
                if (kind == 0 || (kind == 1 && keys.isEmpty())) keys.add("k" + ++clock);
                texts[i] =
                        kind == 2 ? "m" + ++clock : keys.get(kind == 0 ? keys.size() - 1 : random.nextInt(keys.size()));
            }
            return texts;
        }

        void answer(Run run) throws StorageFailure {
            String label = "q" + random.nextInt(2);
            if (!run.reading.labels().open(label) || !labelsOf(run).add(label)) return;
            String[] texts = drawTexts();
            long stream = ++clock;
            log(run, "is answered " + List.of(texts) + " from " + stream + " under " + label);
            letters.add(run.storeAnswer(stream, label, texts));
        }

        Set<String> labelsOf(Run run) {
            return asked.computeIfAbsent(run.reading, _ -> new HashSet<>());
        }

        Run started() {
            var run = new Run(hosts, random.nextInt(-1, 3));
            register(run);
            return run;
        }

        void reconnect(Run run) {
            run.connect();
            register(run);
        }

        void register(Run run) {
            connections.put(run.reading, new ArrayList<>());
            beganAt.put(run.reading, ++clock);
        }

        List<Showing> read(Run run) throws StorageFailure {
            run.reading.askAgain();
            List<Showing> page = run.readPage();
            List<Showing> before = Objects.requireNonNull(connections.get(run.reading));
            for (Showing it : page) {
                String text = text(it);
                log(run, "is shown " + text + " as " + it.name());
                for (Showing earlier : before) {
                    check(!text(earlier).equals(text), "shown twice", text);
                    check(
                            !earlier.label().equals(it.label())
                                    || earlier.name().seq() < it.name().seq(),
                            "out of order",
                            text);
                }
                for (StoredLetter.Part earlier : it.letter().messages()) {
                    String other = Sender.textOf(earlier);
                    boolean isOwed =
                            earlier.key() == null && earlier.seq() < it.part().seq() && !meant.contains(other);
                    check(!isOwed || before.stream().map(Story::text).anyMatch(other::equals), "skipped", other);
                }
                before.add(it);
                if (hosts.hasLiar || hasExpiredCopy(text)) continue;
                int connectedAt = Objects.requireNonNull(beganAt.get(run.reading));
                check(answeredAt.getOrDefault(text, Integer.MAX_VALUE) > connectedAt, "shown after its ack", text);
                check(names.computeIfAbsent(text, _ -> it.name()).equals(it.name()), "renamed", text);
                check(!it.followsGap() || takesWeeks, "a false gap", text);
            }
            return page;
        }

        /** An ack means what its reader had been shown. One that is carried to an open connection also means what that has shown. */
        void acknowledge(Run on) throws StorageFailure {
            List<List<Showing>> sources =
                    connections.values().stream().filter(it -> !it.isEmpty()).toList();
            if (sources.isEmpty()) return;
            List<Showing> source = sources.get(Math.max(0, sources.size() - 1 - random.nextInt(3)));
            Showing last = source.get(random.nextInt(source.size()));
            List<String> texts = upTo(last, source);
            String label = last.label().toString();
            boolean isCarried = !StreamLabels.isRouters(label) && !source.equals(connections.get(on.reading));
            boolean byId = hasAnswers
                    && (random.nextInt(4) == 0 || (isCarried && labelsOf(on).contains(label)));
            log(on, "acks " + last.name() + (byId ? "" : " as " + label) + ", meaning " + texts);
            var means = new ArrayList<>(texts);
            means.addAll(upTo(last, on.shown));
            meant.addAll(means);
            Acks.Result result = byId ? on.ackById(last) : on.ack(last);
            if (result == Acks.Result.UNFOUND) {
                boolean mayBeHidden = hosts.hasLiar || hasExpiredCopy(text(last));
                check(mayBeHidden && on.view.unheard != NOBODY, "not found", last.name());
                return;
            }
            if (result != Acks.Result.DONE) {
                log(on, "is told " + result);
                boolean isFair = result == Acks.Result.UNPROVEN
                        ? on.view.unheard != NOBODY
                        : asked.values().stream()
                                        .filter(it -> it.contains(label))
                                        .count()
                                > 1;
                check(isFair && !byId && !labelsOf(on).contains(label), "refused", last.name());
                means.forEach(meant::remove);
                return;
            }
            int at = ++clock;
            texts.forEach(it -> answeredAt.putIfAbsent(it, at));
        }

        void log(@Nullable Run run, String what) {
            String who =
                    run == null ? "" : " connection " + beganAt.get(run.reading) + " without host " + run.view.unheard;
            log.append("\nday ")
                    .append(hosts.now / DAY)
                    .append(hosts.hasLiar ? ", with a liar:" : ":")
                    .append(who)
                    .append(' ')
                    .append(what);
        }

        boolean hasExpiredCopy(String text) {
            return letters.stream()
                    .anyMatch(it -> hosts.hasExpired(it.position())
                            && it.messages().stream().map(Sender::textOf).anyMatch(text::equals));
        }

        static List<String> upTo(Showing last, List<Showing> shown) {
            return shown.stream()
                    .filter(it -> it.name().stream() == last.name().stream()
                            && it.name().seq() <= last.name().seq())
                    .map(Story::text)
                    .toList();
        }

        static String text(Showing it) {
            return Sender.textOf(it.part());
        }

        static void check(boolean holds, String otherwise, Object subject) {
            if (!holds) throw new AssertionError(otherwise + " " + subject);
        }
    }
}
