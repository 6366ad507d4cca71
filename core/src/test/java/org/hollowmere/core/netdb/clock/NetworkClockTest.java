package org.hollowmere.core.netdb.clock;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.wire.Endpoint;
import org.junit.jupiter.api.Test;

class NetworkClockTest {
    private static final long TRUE_TIME = 1_800_000_000_000L;
    private static final long HOUR = 3_600_000;

    private final Timers timers = new Timers(0);
    private final NetworkClock clock = new NetworkClock(timers, TRUE_TIME - HOUR);
    private int subnets;

    @Test
    void followsTheMajorityAndNotItsOwnWallClock() {
        hear(5, 0);
        hear(4, 5 * HOUR);
        assertThat(clock.isSynchronised()).isTrue();
        assertThat(clock.now()).isEqualTo(TRUE_TIME);
        assertThat(clock.wallClockErrorMillis()).isEqualTo(-HOUR);
    }

    @Test
    void isUnsureWithoutNineVoicesOrWithoutAMajority() {
        hear(4, 0);
        hear(4, HOUR);
        assertThat(clock.isSynchronised()).isFalse();
        hear(4, -HOUR);
        assertThat(clock.isSynchronised()).isFalse();
    }

    @Test
    void aMajorityOfTheQuickestAnswersDoesNotSetTheClock() {
        ask(14);
        hear(5, 40_000);
        hear(4, 0);
        assertThat(clock.isSynchronised()).isFalse();
        hear(3, 0);
        assertThat(clock.isSynchronised()).isFalse();
        hear(1, 0);
        assertThat(clock.isSynchronised()).isTrue();
        assertThat(clock.now()).isEqualTo(TRUE_TIME);
    }

    /** Nine voices may take longer than a message can wait, and the step would then fail it. */
    @Test
    void onePeerThatAgreesWithTheOldTimeShowsThatAJumpWasOnlyAStep() {
        hear(9, 0);
        clock.onWallClock(TRUE_TIME + HOUR);
        assertThat(clock.suspendPresumedAt()).isLessThan(Timers.NEVER);
        hear(1, 0);
        assertThat(clock.isSynchronised()).isFalse();
        assertThat(clock.suspendPresumedAt()).isEqualTo(Timers.NEVER);
    }

    @Test
    void thoseWhoDoNotAnswerAreAwaitedForTwoSeconds() {
        ask(18);
        hear(9, 0);
        assertThat(clock.isSynchronised()).isFalse();
        assertThat(clock.undecidedUntil(NetworkClock.QUORUM)).isEqualTo(2_000);
        timers.advance(2_000);
        clock.settle(NetworkClock.QUORUM);
        assertThat(clock.isSynchronised()).isTrue();
    }

    @Test
    void onASlowLineTheyAreAwaitedForLongerSoThatTheNearestDoNotDecide() {
        ask(19);
        timers.advance(1_900);
        hear(9, HOUR);
        timers.advance(2_400);
        clock.settle(NetworkClock.QUORUM);
        assertThat(clock.isSynchronised()).isFalse();
        assertThat(clock.undecidedUntil(NetworkClock.QUORUM)).isEqualTo(3_000);
        hear(10, 1_200);
        assertThat(clock.isSynchronised()).isTrue();
        assertThat(clock.now()).isEqualTo(TRUE_TIME + 2_400);
    }

    @Test
    void anAnswerThatMayBeOverASecondAndAHalfOffIsNoSample() {
        timers.advance(3_001);
        hear(9, 0);
        assertThat(clock.sampleCount()).isZero();
    }

    /** All of the delay is on the way out, so the peers' clocks were read when their answers came. */
    @Test
    void onASlowLineItIsOneAndTheRestOfItsErrorIsKnown() {
        clock.allowForSlowLine(() -> 5_000);
        timers.advance(4_000);
        hear(9, 4_000);

        long trueTime = TRUE_TIME + 4_000;
        assertThat(clock.isSynchronised()).isTrue();
        assertThat(clock.now()).isEqualTo(trueTime + 2_000);
        assertThat(clock.earliest()).isEqualTo(trueTime + 1_500);
        assertThat(clock.latest()).isEqualTo(trueTime + 2_500);
    }

    @Test
    void aLeaseIsJudgedByTheLatestTimeThatItMayBe() {
        clock.allowForSlowLine(() -> 5_000);
        timers.advance(4_000);
        hear(9, 0);

        var gateway = new Contact(new RouterId(new byte[RouterId.SIZE]), new Endpoint(0, 1, 1), null);
        var lease = new Lease(gateway, 1, clock.latest() + NetworkClock.MAX_ERROR_MILLIS);
        assertThat(lease.isLive(clock)).isFalse();
    }

    @Test
    void itsOwnWallClockBreaksATieOnlyOnceAllHaveAnswered() {
        ask(11);
        hear(5, -HOUR);
        hear(5, 0);
        assertThat(clock.isSynchronised()).isFalse();
        timers.advance(2_000);
        clock.settle(NetworkClock.QUORUM);
        assertThat(clock.isSynchronised()).isTrue();
        assertThat(clock.wallClockErrorMillis()).isZero();
    }

    @Test
    void liarsWhoAnswerLastDoNotPushOtherSamplesOut() {
        ask(28);
        hear(19, 0);
        for (int liar = 0; liar < 9; liar++) {
            hear(1, HOUR);
            assertThat(clock.now()).isEqualTo(TRUE_TIME);
        }
    }

    @Test
    void theNewestFifteenSamplesReplaceOlderOnes() {
        hear(28, 0);
        timers.advance(100);
        hearNow(15, 2_000);
        assertThat(clock.now()).isEqualTo(TRUE_TIME + 2_100);
    }

    @Test
    void clocksThatWereNeverSetOrAreAbsurdHaveNoVote() {
        hear(5, -TRUE_TIME);
        hear(5, Long.MAX_VALUE - TRUE_TIME);
        assertThat(clock.sampleCount()).isZero();
    }

    @Test
    void oneSubnetHasOneVote() {
        for (int i = 0; i < 20; i++) clock.addSample(7, 0, TRUE_TIME);
        clock.settle(NetworkClock.QUORUM);
        assertThat(clock.isSynchronised()).isFalse();
    }

    @Test
    void afterASuspendItTrustsNothingThatWasAskedBefore() {
        hear(9, 0);
        timers.advance(100);
        assertThat(clock.onWallClock(TRUE_TIME - HOUR + 100 + 40_000)).isFalse();
        assertThat(clock.isSynchronised()).isFalse();
        hear(9, 0);
        assertThat(clock.isSynchronised()).isFalse();
    }

    @Test
    void mostOfAQuorumConfirmATimeThatIsInDoubt() {
        hear(15, 0);
        timers.advance(100);
        clock.doubt();
        hearNow(4, 0);
        assertThat(clock.isSynchronised()).isFalse();
        hearNow(1, 0);
        assertThat(clock.isSynchronised()).isTrue();
    }

    /** The quickest may be liars, or machines on the same host that were paused too. */
    @Test
    void twoConfirmItOnlyOnceTheOthersHaveHadTimeToAnswer() {
        hear(15, 0);
        timers.advance(100);
        clock.doubt();
        timers.advance(10_000);
        hearNow(2, 0);
        assertThat(clock.isSynchronised()).isFalse();
        timers.advance(12_000);
        clock.settle(NetworkClock.QUORUM);
        assertThat(clock.isSynchronised()).isTrue();
    }

    /** The peers' clocks are half a second slow, and all of the delay is on the way back. */
    @Test
    void slowAnswersDoNotConfirmATimeThatIsOverThreeSecondsOff() {
        hear(15, 0);
        timers.advance(100);
        clock.doubt();
        long pause = 3_400;
        timers.advance(3_100);
        for (int i = 0; i < 9; i++) clock.addSample(subnets++, 100, TRUE_TIME + pause + 100 - 500);
        long before = clock.now();
        clock.settle(NetworkClock.QUORUM);
        assertThat(clock.isSynchronised()).isTrue();
        assertThat(clock.now()).isEqualTo(before + 1_400);
    }

    @Test
    void onePeerNeverConfirmsIt() {
        hear(15, 0);
        timers.advance(100);
        clock.doubt();
        hearNow(1, 0);
        timers.advance(60_000);
        clock.settle(NetworkClock.QUORUM);
        assertThat(clock.isSynchronised()).isFalse();
    }

    @Test
    void aTimeInDoubtIsReplacedByAQuorumOfNewSamplesButNotByTheQuickest() {
        hear(15, 0);
        timers.advance(100);
        clock.doubt();
        hearNow(9, HOUR);
        assertThat(clock.isSynchronised()).isFalse();
        timers.advance(2_100);
        clock.settle(NetworkClock.QUORUM);
        assertThat(clock.isSynchronised()).isTrue();
        assertThat(clock.now()).isEqualTo(TRUE_TIME + HOUR + 2_100);
    }

    /** The next subnets that will be heard. */
    private void ask(int peers) {
        for (int i = 0; i < peers; i++) clock.onAsked(subnets + i);
    }

    private void hearNow(int peers, long error) {
        for (int i = 0; i < peers; i++) clock.addSample(subnets++, timers.now(), TRUE_TIME + timers.now() + error);
        clock.settle(NetworkClock.QUORUM);
    }

    /** Answers to pings that were sent at time 0. */
    private void hear(int peers, long error) {
        for (int i = 0; i < peers; i++) {
            clock.onPingEnded(subnets, 0);
            clock.addSample(subnets++, 0, TRUE_TIME + error);
        }
        clock.settle(NetworkClock.QUORUM);
    }
}
