package org.hollowmere.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.lab.check.Checker;
import org.hollowmere.lab.check.Fate;
import org.hollowmere.lab.check.Findings;
import org.hollowmere.lab.history.History;
import org.hollowmere.lab.history.Run;
import org.hollowmere.lab.history.Scratch;
import org.hollowmere.lab.scenario.Conversation;
import org.hollowmere.lab.scenario.Scenarios;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An application offers more than can be carried at once. There is no fault, so what is accepted must arrive. */
@Tag("slow")
class BurstsTest {
    private record Result(List<Findings.Violation> violations, List<Fate> toLive, List<Fate> toDead) {
        void assertArrived(int atLeast) {
            assertThat(violations).isEmpty();
            assertThat(toLive.stream().filter(fate -> fate.reason() == null).count())
                    .isGreaterThanOrEqualTo(atLeast);
        }

        void assertAllThatWereAcceptedArrived(int atLeast) {
            assertArrived(atLeast);
            assertThat(toLive).filteredOn(Fate::wasAccepted).allMatch(fate -> fate.reason() == null);
        }
    }

    @Test
    void parallelUploadsArriveOneAfterAnother() throws Exception {
        run().assertArrived(5);
    }

    @Test
    void alsoToSeveralPeersOnALineThatNobodyHasStated() throws Exception {
        run("events.0.peers=6", "network.lines.1.told=false").assertArrived(5);
    }

    @Test
    void aMessageThatTheStatedLineCannotCarryInTimeIsRefused() throws Exception {
        Result result = run("events.0.streams=1", "network.lines.1.up_kbit=128");

        assertThat(result.toLive).singleElement().matches(fate -> !fate.wasAccepted());
        assertThat(result.toLive.getFirst().reason()).isEqualTo(Reason.NO_CAPACITY);
    }

    @Test
    void hundredsOfShortMessagesOnNewStreams() throws Exception {
        run("events.0.streams=500", "events.0.peers=6", "events.0.size=3000", "network.lines.1.up_kbit=500")
                .assertArrived(250);
    }

    @Test
    void parallelDownloadsToANarrowLine() throws Exception {
        run("events.0.from=server", "events.0.to=narrow", "network.lines.1.down_kbit=1000")
                .assertArrived(4);
    }

    /** The first to be accepted waited at shut windows while later ones passed them, and timed out. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aHundredNewStreamsToANarrowDownlink(int seed) throws Exception {
        run(
                        "seed=" + seed,
                        "events.0.from=server",
                        "events.0.to=narrow",
                        "events.0.streams=100",
                        "events.0.size=3000",
                        "network.lines.1.up_kbit=128",
                        "network.lines.1.down_kbit=128")
                .assertArrived(25);
    }

    @Test
    @ExpectedToFail("journal/bugs/many-senders-overfill-a-narrow-line.md")
    void manyNewStreamsToANarrowDownlink() throws Exception {
        run(
                        "events.0.from=server",
                        "events.0.to=narrow",
                        "events.0.streams=500",
                        "events.0.senders=8",
                        "events.0.size=3000",
                        "network.lines.1.down_kbit=128")
                .assertArrived(1);
    }

    /** Some senders' windows stayed tiny while the others went on accepting, and one's session init never got through. */
    @Test
    void twentySteadyUploadsShareOneDownlink() throws Exception {
        twentyUploadsTo(2_900).assertAllThatWereAcceptedArrived(900);
    }

    /** A broadband lease gets a faster first flight, but no larger first allowance. */
    @Test
    void alsoOneThatJustCountsAsBroadband() throws Exception {
        twentyUploadsTo(3_200).assertAllThatWereAcceptedArrived(900);
    }

    @Test
    void offlineAddressesKeepNoMessageFromOnlineOnes() throws Exception {
        Result result = run(
                "events.0.streams=15",
                "events.0.peers=15",
                "events.0.dead=3000",
                "events.0.size=100",
                "network.lines.1.up_kbit=20000",
                "network.lines.1.down_kbit=20000");

        result.assertArrived(15);
        assertThat(result.toDead).hasSize(3_000).allMatch(fate -> fate.reason() == Reason.NOT_FOUND);
    }

    /** About every second seed has none. */
    @Test
    @ExpectedToFail(value = "journal/bugs/long-list-on-a-narrow-line.md", withExceptions = AssertionError.class)
    void alsoOnANarrowLine() throws Exception {
        for (int seed = 1; seed <= 12; seed++) {
            run(
                            "seed=" + seed,
                            "events.0.streams=12",
                            "events.0.peers=12",
                            "events.0.dead=3000",
                            "events.0.size=100",
                            "network.lines.1.up_kbit=256",
                            "network.lines.1.down_kbit=256",
                            "network.lines.1.told=false")
                    .assertArrived(1);
        }
    }

    @Test
    void eightSendersShareOneSlowReader() throws Exception {
        Result result = run(
                "events.0.senders=8",
                "events.0.streams=8",
                "events.0.messages=400",
                "events.0.size=20",
                "events.0.read_ms=80");

        result.assertArrived(800);
    }

    private static Result twentyUploadsTo(int kbit) throws Exception {
        return run(
                "routers=34",
                "warmup_s=30",
                "duration_s=10",
                "events.0.from=server",
                "events.0.to=narrow",
                "events.0.senders=20",
                "events.0.streams=20",
                "events.0.messages=75",
                "events.0.size=16000",
                "network.lines.0.share=0.85",
                "network.lines.1.share=0.15",
                "network.lines.1.up_kbit=" + kbit,
                "network.lines.1.down_kbit=" + kbit,
                "network.lines.1.delay_ms=20");
    }

    private static Result run(String... settings) throws Exception {
        List<Fate> toLive = Collections.synchronizedList(new ArrayList<>());
        List<Fate> toDead = Collections.synchronizedList(new ArrayList<>());
        try (var scratch = new Scratch()) {
            Path out = scratch.resolve("run");
            Run run = Simulation.run(
                    Scenarios.plan("bursts/uploads", settings), Settings.of(1, true), out, "", (_, _) -> {});
            Checker.Verdict verdict = new Checker(History.seal(out, run)).judge(conversation -> {
                if (Conversation.burstOf(conversation.number()) == Conversation.NO_BURST) return;
                (conversation.isToDeadAddress() ? toDead : toLive).addAll(conversation.messages());
            });
            return new Result(verdict.findings().stories(), toLive, toDead);
        }
    }
}
