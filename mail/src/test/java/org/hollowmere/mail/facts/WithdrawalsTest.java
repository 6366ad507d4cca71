package org.hollowmere.mail.facts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hollowmere.mail.facts.FakeHosts.NOBODY;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failed messages that turn up after the next stream of their series. */
class WithdrawalsTest {
    private final FakeHosts hosts = new FakeHosts();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theyAreShownToNoLaterRun(boolean usesDrop) throws Exception {
        Sender first = stream(1, usesDrop, 0, 0);
        first.send("confirmed");
        StoredLetter late = first.write(true, "failed");
        StoredLetter behind = first.write(false, "failed too");
        StoredLetter ofSecond = stream(2, usesDrop, 3, 2).write(true, "failed on the next stream");
        stream(3, usesDrop, 4, 3).send("later");
        var run = new Run(hosts, NOBODY);
        assertThat(run.read()).containsExactly("confirmed", "later");
        run.ack(run.shown.getLast());
        run.sweeper.sweep(true);

        for (StoredLetter letter : new StoredLetter[] {late, behind, ofSecond}) hosts.store(letter, NOBODY);

        assertThat(new Run(hosts, NOBODY).read()).containsExactly("confirmed");
        assertThat(hosts.discarded).hasSize(3);
    }

    @Test
    void oneThatCameInTimeStaysUntilItIsAcknowledged() throws Exception {
        Sender first = stream(1, true, 0, 0);
        first.send("failed, but stored");
        StoredLetter late = first.write(false, "failed");
        stream(2, true, 2, 2).send("later");
        var run = new Run(hosts, NOBODY);
        assertThat(run.read()).containsExactly("failed, but stored", "later");

        hosts.store(late, NOBODY);

        assertThat(run.read()).isEmpty();
        assertThat(new Run(hosts, NOBODY).read()).containsExactly("failed, but stored", "later");
    }

    @Test
    void oneThatCameInTimeButMustWaitIsWithdrawnWithWhatItWaitsFor() throws Exception {
        Sender first = stream(1, true, 0, 0);
        StoredLetter late = first.write(true, "failed");
        hosts.store(first.write(false, "failed behind it"), NOBODY);
        stream(2, true, 2, 2).send("later");
        var run = new Run(hosts, 0);
        assertThat(run.read()).containsExactly("later");

        hosts.store(late, NOBODY);

        assertThat(run.read()).isEmpty();
        assertThat(hosts.discarded).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aStreamThatIsMetAfterALaterOneStillWithdraws(boolean inOnePage) throws Exception {
        StoredLetter late = stream(1, false, 0, 0).write(true, "failed");
        StoredLetter second = stream(2, false, 1, 1).write(true, "second");
        StoredLetter third = stream(3, false, 2, 0).send("third");
        hosts.comesFirst = third.position()::equals;
        var run = new Run(hosts, NOBODY);
        if (!inOnePage) run.read();
        hosts.store(second, NOBODY);
        assertThat(run.read()).endsWith("second");

        hosts.store(late, NOBODY);

        assertThat(run.read()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soDoesOneThatBeginsWithARepeatOfAcknowledgedMail(boolean goesOn) throws Exception {
        Sender first = stream(1, true, 0, 0);
        first.send("keyed");
        var run = new Run(hosts, NOBODY);
        run.read();
        run.ack(run.shown.getFirst());
        StoredLetter late = first.write(true, "failed");
        Sender second = stream(2, true, 2, 2);
        StoredLetter repeat = second.send("keyed");
        run.ledger.meet(repeat);
        run.sweeper.sweep(true);
        (goesOn ? second : new Sender(hosts, 3, true)).send("later");
        assertThat(run.read()).containsExactly("later");

        hosts.store(late, NOBODY);

        assertThat(run.read()).isEmpty();
        run.sweeper.sweep(true);
        assertThat(hosts.erased).contains(repeat.position());
    }

    @Test
    void aConfirmedOneIsShownHoweverLateItIsMet() throws Exception {
        StoredLetter late = stream(1, true, 0, 0).write(true, "confirmed", "its receipt was cut off");
        stream(2, true, 2, 1).send("later");
        var run = new Run(hosts, NOBODY);
        run.read();

        hosts.store(late, NOBODY);

        assertThat(run.read()).containsExactly("confirmed", "its receipt was cut off");
    }

    @Test
    void theResendOfAWithdrawnOneIsShown() throws Exception {
        StoredLetter late = stream(1, true, 0, 0).write(true, "keyed");
        Sender second = stream(2, true, 1, 1);
        second.send("later");
        var run = new Run(hosts, NOBODY);
        run.read();

        hosts.store(late, NOBODY);
        second.send("keyed");

        assertThat(run.read()).containsExactly("keyed");
        assertThat(run.shown.getLast().name()).isEqualTo(new MessageName(2, 1));
    }

    @Test
    void soItIsIfAnotherRunHasPickedTheWithdrawnOne() throws Exception {
        StoredLetter late = stream(1, true, 0, 0).send("keyed");
        assertThat(new Run(hosts, NOBODY).read()).containsExactly("keyed");
        Sender second = stream(2, true, 1, 1);
        second.send("later");
        hosts.lose(late);
        var run = new Run(hosts, NOBODY);
        run.read();

        hosts.store(late, NOBODY);
        second.send("keyed");

        assertThat(run.read()).containsExactly("keyed");
    }

    @Test
    void nothingIsShownBeforeTheWithdrawalIsOnTwoHosts() throws Exception {
        StoredLetter late = stream(1, true, 0, 0).write(true, "failed");
        stream(2, true, 1, 1).send("later");
        var run = new Run(hosts, NOBODY);
        hosts.failsWrite = () -> true;
        assertThatThrownBy(run::read).isInstanceOf(StorageFailure.class);
        hosts.failsWrite = () -> false;
        assertThat(run.read()).containsExactly("later");
        run.ack(run.shown.getLast());
        run.sweeper.sweep(true);

        hosts.store(late, NOBODY);

        assertThat(new Run(hosts, 0).read()).isEmpty();
    }

    @Test
    void inDrawnStoriesNothingConfirmedIsLostAndNothingComesOutOfOrder() throws Exception {
        for (int seed = 0; seed < 300; seed++) new Story(Seeds.of(seed)).tell();
    }

    /** A sender that counts as the libraries do, and readers that come and go. A message's text is its number, and in a drop maybe a key. */
    private static final class Story {
        final long seed;
        final SplittableRandom random;
        final FakeHosts hosts = new FakeHosts();
        final List<StoredLetter> late = new ArrayList<>();
        final Set<Long> confirmed = new HashSet<>();
        final Set<Long> shown = new LinkedHashSet<>();
        final Set<Long> unacknowledged = new HashSet<>();
        final boolean usesDrop;
        long written;
        long kept;
        Run run = new Run(hosts, NOBODY);

        Story(long seed) {
            this.seed = seed;
            random = new SplittableRandom(seed);
            usesDrop = random.nextBoolean();
        }

        void tell() throws StorageFailure {
            for (long stream = 1; stream <= 12; stream++) {
                hosts.series.put(stream, new Series(7, written, written - kept));
                send(new Sender(hosts, stream, usesDrop));
                if (random.nextBoolean()) read();
                // A stream's letters turn up in order.
                while (!late.isEmpty() && random.nextBoolean()) hosts.store(late.removeFirst(), NOBODY);
            }
            late.forEach(it -> hosts.store(it, NOBODY));
            run = new Run(hosts, NOBODY);
            List<Long> last = run.read().stream().map(Story::numberOf).toList();
            shown.addAll(last);

            assertThat(last).as("seed %d", seed).containsAll(unacknowledged);
            assertThat(List.copyOf(shown)).as("seed %d", seed).isSorted().containsAll(confirmed);
        }

        void send(Sender sender) {
            for (int i = random.nextInt(3); i > 0; i--) {
                confirmed.add(written);
                hosts.store(sender.write(true, next()), random.nextInt(3));
                kept = written;
            }
            boolean isLate = false;
            for (int i = random.nextInt(4); i > 0; i--) {
                StoredLetter letter = sender.write(!usesDrop || kept == written, next());
                isLate |= random.nextBoolean();
                if (isLate) late.add(letter);
                else hosts.store(letter, random.nextInt(3));
            }
        }

        void read() throws StorageFailure {
            if (random.nextBoolean()) run = new Run(hosts, random.nextInt(3));
            run.read().forEach(text -> {
                if (shown.add(numberOf(text))) unacknowledged.add(numberOf(text));
            });
            if (random.nextBoolean()) return;
            for (Showing it : run.shown) {
                if (unacknowledged.remove(numberOf(Sender.textOf(it.part())))) run.ack(it);
            }
            run.sweeper.sweep(true);
        }

        String next() {
            return (usesDrop && random.nextBoolean() ? "k" : "m") + written++;
        }

        static long numberOf(String text) {
            return Long.parseLong(text.substring(1));
        }
    }

    private Sender stream(long stream, boolean usesDrop, long first, long failed) {
        hosts.series.put(stream, new Series(7, first, failed));
        return new Sender(hosts, stream, usesDrop);
    }
}
