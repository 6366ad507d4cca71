package org.hollowmere.lab.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.core.stream.Outcome.NOT_DELIVERED;
import static org.hollowmere.core.stream.Outcome.UNKNOWN;
import static org.hollowmere.core.stream.Reason.NOT_READY;
import static org.hollowmere.core.stream.Reason.TIMEOUT;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.lab.history.HandmadeRun;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.history.Kind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each rule, on both sides of its line. */
@Tag("slow")
class CheckerTest {
    private HandmadeRun run;
    private HistoryWriter history;

    @BeforeEach
    void begin(@TempDir Path out) throws IOException {
        run = new HandmadeRun(out);
        history = run.history;
    }

    @Test
    void acceptsEveryHonestEnding() throws IOException {
        accept(0, 1);
        history.handed(60_000, 0, 0, 0, 0, true);
        history.delivered(60_000, 0, 0);
        accept(1, 1);
        history.handed(500, 1, 0, 0, 0, true);
        history.failed(59_000, 1, 0, UNKNOWN, TIMEOUT);
        accept(2, 2);
        history.killed(59_000, 2);
        accept(3, 3);
        history.paused(10_000, 3, 100_000);
        history.failed(100_500, 3, 0, NOT_DELIVERED, TIMEOUT);
        schedule(4, 1);
        history.rejected(60_000, 4, 0, NOT_READY);

        JsonNode report = run.report();
        assertThat(report.get("stories")).isEmpty();
        assertThat(report.at("/checked/delivery").asInt()).isEqualTo(5);
        assertThat(report.get("exit_code").asInt()).isZero();
    }

    @Test
    void catchesFalseWordsToTheSender() throws IOException {
        accept(0, 1);
        history.delivered(900, 0, 0);
        accept(1, 1);
        history.handed(500, 1, 0, 0, 0, true);
        history.failed(900, 1, 0, NOT_DELIVERED, TIMEOUT);
        accept(2, 1);
        accept(3, 1);
        history.failed(60_001, 3, 0, UNKNOWN, TIMEOUT);
        accept(4, 1);
        history.failed(10, 4, 0, UNKNOWN, TIMEOUT);
        history.failed(20, 4, 0, UNKNOWN, TIMEOUT);
        schedule(5, 1);
        history.rejected(0, 5, 0, NOT_READY);
        history.handed(500, 5, 0, 0, 0, true);
        schedule(6, 1);
        accept(7, 1);
        history.handed(300, 7, 0, 0, 0, false);
        history.delivered(400, 7, 0);
        history.acked(500, 7, 0);
        accept(8, 3);
        history.paused(10_000, 3, 40_000);
        history.failed(61_000, 8, 0, UNKNOWN, TIMEOUT);

        assertStories(
                "delivery",
                "got a receipt, but never arrived",
                "reported as not delivered, but arrived",
                "had no outcome",
                "outcome only after 60 s",
                "has 2 outcomes",
                "rejected, but arrived",
                "neither accepted nor rejected",
                "receipt before the application acknowledged",
                "outcome only after 60 s");
    }

    @Test
    void catchesWrongHandovers() throws IOException {
        for (int conversation = 0; conversation < 5; conversation++) {
            accept(conversation, 1);
            history.failed(900, conversation, 0, UNKNOWN, Reason.STREAM_CLOSED);
        }
        history.handed(500, 0, 0, 0, 0, true);
        history.handed(600, 0, 0, 0, 0, true);

        history.handed(60_001, 2, 0, 0, 0, true);
        history.handed(500, 4, 0, 0, 0, true);
        for (int conversation = 3; conversation < 5; conversation++) {
            history.scheduled(0, conversation, 1, 100);
            history.accepted(0, conversation, 1, 0, 1);
            history.handed(600, conversation, 1, 1, conversation - 3, true);
            history.delivered(950, conversation, 1);
        }
        history.garbled(5, 7);

        assertStories(
                "delivery",
                "handed over 2 times",
                "after its 60 s were up",
                "out of order",
                "on a stream that had failed",
                "wrong bytes");
    }

    @Test
    void catchesLinkage() throws IOException {
        run.add(Kind.LEAKED, 4, 1, Kind.Place.DISK.ordinal(), 4);
        run.add(Kind.LEAKED, 4, 2, Kind.Place.RECORDS.ordinal(), 5);
        run.add(Kind.LINKED, 1, 4, 0, 2, 0, Kind.Role.GATEWAY.ordinal(), 1);
        for (int tunnel = 0; tunnel < 2; tunnel++) {
            run.add(Kind.BUILD_STARTED, 1, 5, tunnel, 0, 2, 3, 4 - 2 * tunnel);
            run.add(Kind.BUILD_ENDED, 1, 6, tunnel, 0);
            run.add(Kind.IN_SERVICE, 1, 6, tunnel);
        }

        assertStories(
                "linkage",
                "held the key of destination 5",
                "router 2 was the first hop",
                "tunnel 1, which is short or");
    }

    @Test
    void catchesAPairThoughOtherRoutersHaveJustComeOrGone() throws IOException {
        history.killed(100_000, 3);
        history.paired(99_000, 2, 1, Kind.Trace.PEER_BACKUP, false);
        history.paired(101_000, 4, 1, Kind.Trace.LINK, false);

        assertStories(
                "linkage",
                "router 2 held the lease record of destination 1, beside a peer_backup",
                "router 4 held the lease record of destination 1, beside a link");
    }

    @Test
    void catchesAPairAtItsOwnersRestartAndCountsItOnce() throws IOException {
        restart(1, 105_000);
        history.probed(110_000, 1);
        history.paired(105_100, 2, 1, Kind.Trace.LINK, false);
        history.paired(160_000, 2, 1, Kind.Trace.LINK, false);
        history.paired(106_000, 4, 1, Kind.Trace.PEER_BACKUP, false);

        assertStories("linkage", "At 105.100 s, router 2 held", "router 4 held");
    }

    @Test
    void catchesARecordThatIsGivenToARelayWithItsRoutersAddress() throws IOException {
        history.killed(100_000, 3);
        history.paired(101_000, 4, 1, Kind.Trace.LINK, true);

        assertStories("linkage", "router 4 was given the lease record of destination 1, beside a link");
    }

    @Test
    void catchesStaleAndExpiredLeases() throws IOException {
        history.published(10_000, 5, 2);
        run.add(Kind.RESOLVED, 5, 40_499, 1, 500, 0, 1, 600_000);
        run.add(Kind.RESOLVED, 5, 40_500, 2, 500, 0, 1, 600_000);
        run.add(Kind.RESOLVED, 5, 59_999, 3, 0, 1, 2, 60_000);
        run.add(Kind.RESOLVED, 5, 60_000, 4, 0, 1, 2, 60_000);

        assertStories("freshness", "destination 2 was given version 1", "had expired at 60.000 s");
    }

    @Test
    void catchesSlowRestartsOnlyWhileHalfTheNetworkIsUp() throws IOException {
        for (int router = 0; router < 3; router++) restart(router, 10_000);
        history.probed(55_000, 0);
        history.probed(55_001, 1);
        for (int router = 4; router < 10; router++) history.killed(100_000, router);
        restart(3, 110_000);

        assertStories("restart", "destination 1 only at 55.001 s", "never reached its destination 2");
    }

    @Test
    void catchesSilentRelaysUnlessHostileOrFrozen() throws IOException {
        history.betrayed(0, 1);
        history.paused(2_000, 2, 50_000);
        run.add(Kind.DROPPED_IN_RESERVATION, 1, 500);
        run.add(Kind.DROPPED_IN_RESERVATION, 3, 500);
        run.add(Kind.UNANSWERED, 2, 1_000);
        run.add(Kind.UNANSWERED, 4, 1_000);

        assertStories("admission", "router 3 discarded", "asked router 4");
    }

    @Test
    void catchesManyTimeoutsWithNoFault() throws IOException {
        endConversations(5, TIMEOUT, 94);
        assertStories("admission", "5 of the 99 messages accepted for destination 9 timed out");
    }

    @ParameterizedTest
    @CsvSource({"5, TIMEOUT, 95", "4, TIMEOUT, 0", "50, PEER_FULL, 0"})
    void acceptsFewTimeoutsAndAnyRefusals(int failed, Reason reason, int delivered) throws IOException {
        endConversations(failed, reason, delivered);
        assertThat(run.report().get("stories")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"2, 0", "3, 1"})
    void acceptsTimeoutsOnlyWhileUnderThreeRelaysAreUp(int relays, int stories) throws IOException {
        for (int router = relays; router < 5; router++) history.killed(-100_000, router);
        endConversations(5, TIMEOUT, 0);
        assertThat(run.report().get("stories")).hasSize(stories);
    }

    @Test
    void catchesTimeoutsAmongTwoRelaysIfTheSenderIsNeither(@TempDir Path out) throws IOException {
        history.close();
        run = new HandmadeRun(out, 1);
        history = run.history;
        history.router(10, 0, 0, false, 10, true);
        history.started(-120_000, 10, false);
        endConversations(5, TIMEOUT, 0);
        assertThat(run.report().get("stories")).hasSize(1);
    }

    @Test
    void catchesTimeoutsToANewcomerThatNeverBecameReady() throws IOException {
        timeOutToANewcomer();
        assertStories("admission", "5 of the 5 messages accepted for destination 10 timed out");
    }

    @Test
    void acceptsThemIfNoFloodfillWasLeftToLetItJoin() throws IOException {
        for (int floodfill = 0; floodfill < 4; floodfill++) history.killed(0, floodfill);
        timeOutToANewcomer();
        assertThat(run.report().get("stories")).isEmpty();
    }

    @Test
    void aNetworkOfSixSubnetsMustForm(@TempDir Path out) throws IOException {
        history.close();
        run = new HandmadeRun(out, 6);
        for (int destination = 1; destination < 10; destination++) run.add(Kind.READY, destination, -110_000);
        assertStories("formation", "Destination 0 on router 0 never became ready");
    }

    @Test
    void aNetworkOfFiveSubnetsNeedNot(@TempDir Path out) throws IOException {
        history.close();
        run = new HandmadeRun(out, 5);
        assertThat(run.report().get("exit_code").asInt()).isZero();
    }

    @Test
    void catchesNotFoundOfAPublishedAddress() throws IOException {
        run.add(Kind.RENEWED, 9, -29_000);
        run.add(Kind.DENIED, 1, 1_000, 9, 1_000);
        assertStories("absence", "was told that destination 9 (router 9) is not online");
    }

    @Test
    void alsoJustAfterARestart() throws IOException {
        restart(9, -4_000);
        run.add(Kind.RENEWED, 9, -1);
        run.add(Kind.DENIED, 1, 1_000, 9, 1_000);
        run.add(Kind.PROBED, 9, 2_000);
        assertStories("absence", "is not online");
    }

    @Test
    void andOfOneWhoseRenewalsAreLost() throws IOException {
        run.add(Kind.RENEWED, 9, -100_000);
        run.add(Kind.DENIED, 1, 1_000, 9, 1_000);
        assertStories("absence", "It was (unrenewed)");
    }

    @Test
    void andOfOneThatWasCutOffUntilJustNow() throws IOException {
        run.add(Kind.RENEWED, 9, -100_000);
        run.add(Kind.ISOLATED, 9, -90_000, -1);
        run.add(Kind.DENIED, 1, 1_000, 9, 1_000);
        assertStories("absence", "It was (just_back)");
    }

    @Test
    void andWhenItsReaderIsCutOff() throws IOException {
        run.add(Kind.RENEWED, 9, -1_000);
        run.add(Kind.ISOLATED, 1, -90_000, 90_000);
        run.add(Kind.DENIED, 1, 1_000, 9, 1_000);
        assertStories("absence", "It was (reader_cut_off)");
    }

    @ParameterizedTest
    @CsvSource({"1, 200000, 1", "-1000, -500, 0"})
    void butNotOfOneThatIsNewOrDead(long renewedAt, long killedAt, int excused) throws IOException {
        run.add(Kind.RENEWED, 9, renewedAt);
        history.killed(killedAt, 9);
        run.add(Kind.DENIED, 1, 1_000, 9, 1_000);
        JsonNode report = run.report();
        assertThat(report.get("stories")).isEmpty();
        assertThat(report.at("/checked/absence").asInt()).isOne();
        assertThat(report.at("/excused/absence_starting").asInt()).isEqualTo(excused);
    }

    @Test
    void catchesAMessageThatFailsForWantOfAPublishedRecord() throws IOException {
        run.add(Kind.RENEWED, 9, 12_000);
        failForWantOfARecord();
        assertStories(
                "absence",
                "failed for want of a record, though floodfills had acknowledged the record of destination 9");
    }

    @Test
    void alsoOneJustAfterARestart() throws IOException {
        restart(9, 33_000);
        run.add(Kind.RENEWED, 9, 36_000);
        run.add(Kind.PROBED, 9, 55_000);
        failForWantOfARecord();
        assertStories("absence", "failed for want of a record");
    }

    @Test
    void andJustAfterEitherEndWasCutOff() throws IOException {
        run.add(Kind.ISOLATED, 1, -90_000, 35_000);
        run.add(Kind.ISOLATED, 9, -90_000, 35_000);
        run.add(Kind.RENEWED, 9, 36_000);
        failForWantOfARecord();
        assertStories("absence", "failed for want of a record");
    }

    @ParameterizedTest
    @CsvSource({"11999, 5, absence_unrenewed", "36001, 5, absence_not_yet_published", "36000, 1, absence_sender_cut_off"
    })
    void butCountsItAsExcusedIfThereWasNoRecordToGet(long renewedAt, int cutOff, String excuse) throws IOException {
        run.add(Kind.RENEWED, 9, renewedAt);
        run.add(Kind.ISOLATED, cutOff, 0, 90_000);
        failForWantOfARecord();
        JsonNode report = run.report();
        assertThat(report.get("stories")).isEmpty();
        assertThat(report.at("/excused/" + excuse).asInt()).isOne();
    }

    @Test
    void andAsRightIfItsRouterHasDied() throws IOException {
        run.add(Kind.RENEWED, 9, 36_000);
        history.killed(44_000, 9);
        failForWantOfARecord();
        JsonNode report = run.report();
        assertThat(report.get("stories")).isEmpty();
        assertThat(report.get("excused")).isEmpty();
        assertThat(report.at("/checked/absence").asInt()).isOne();
    }

    private void failForWantOfARecord() {
        accept(0, 1);
        history.failed(52_000, 0, 0, NOT_DELIVERED, Reason.NO_RECORD);
    }

    private void endConversations(int failed, Reason reason, int delivered) {
        for (int destination : List.of(1, 9)) run.add(Kind.READY, destination, -110_000);
        for (int conversation = 0; conversation < failed + delivered; conversation++) {
            accept(conversation, 1);
            if (conversation < failed) {
                history.failed(52_000, conversation, 0, UNKNOWN, reason);
            } else {
                history.handed(500, conversation, 0, 0, 0, true);
                history.delivered(900, conversation, 0);
            }
        }
    }

    private void timeOutToANewcomer() {
        history.router(10, 0, 0, false, 10, false);
        history.destination(10, 10, false);
        history.started(1_000, 10, false);
        run.add(Kind.READY, 5, -110_000);
        for (int conversation = 0; conversation < 5; conversation++) {
            history.conversation(120_000, conversation, 5, 10);
            history.scheduled(120_000, conversation, 0, 100);
            history.accepted(120_000, conversation, 0, 0, 0);
            history.failed(172_000, conversation, 0, UNKNOWN, TIMEOUT);
        }
    }

    private void restart(int router, long t) {
        history.killed(t - 5_000, router);
        history.started(t, router, true);
    }

    private void schedule(int conversation, int sender) {
        history.conversation(0, conversation, sender, 9);
        history.scheduled(0, conversation, 0, 100);
    }

    private void accept(int conversation, int sender) {
        schedule(conversation, sender);
        history.accepted(0, conversation, 0, 0, 0);
    }

    private void assertStories(String promise, String... phrases) throws IOException {
        JsonNode report = run.report();
        List<String> stories = report.get("stories").findValuesAsText("story");
        assertThat(stories).hasSize(phrases.length);
        for (int i = 0; i < phrases.length; i++) assertThat(stories.get(i)).contains(phrases[i]);
        assertThat(report.at("/violations/" + promise).asInt()).isEqualTo(phrases.length);
        assertThat(report.get("exit_code").asInt()).isOne();
    }
}
