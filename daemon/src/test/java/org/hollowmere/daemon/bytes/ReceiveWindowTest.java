package org.hollowmere.daemon.bytes;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.stream.memory.StreamPartitions;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.LocalMemory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReceiveWindowTest {
    @AutoClose
    private final TestReactor reactor = new TestReactor();

    private final Quota router = Quota.forRouter(Integer.MAX_VALUE, Long.MAX_VALUE);
    private final Quota quota = router.forDestination(Integer.MAX_VALUE);

    @Test
    void allWindowsTogetherStayWithinTheQuotaAndReleaseIt() throws Exception {
        var windows = new ArrayList<ReceiveWindow>();
        long widening = 0;
        for (int i = 0; i < 100; i++) {
            windows.add(new ReceiveWindow(quota, reactor));
            widening += widen(windows.getLast()) - ReceiveWindow.FIRST;
        }
        assertThat(widening).isBetween(Quota.MAX_WIDENING / 2L, (long) Quota.MAX_WIDENING);

        windows.forEach(ReceiveWindow::discard);
        assertThat(widen(new ReceiveWindow(quota, reactor))).isEqualTo(ReceiveWindow.WIDEST);
    }

    @Test
    void oneDestinationCannotShrinkAnothersWindowsButManyReachTheRoutersLimit() throws Exception {
        long widening = 0;
        for (int destination = 0; destination < 20; destination++) {
            Quota own = router.forDestination(Integer.MAX_VALUE);
            for (int i = 0; i < 20; i++) {
                int window = widen(new ReceiveWindow(own, reactor));
                if (destination == 1 && i == 0) assertThat(window).isEqualTo(ReceiveWindow.WIDEST);
                widening += window - ReceiveWindow.FIRST;
            }
        }
        assertThat(widening).isLessThanOrEqualTo((long) Quota.ROUTER_SHARES * Quota.MAX_WIDENING);
    }

    @Test
    void aLongSlowConversationTakesNoneOfTheQuota() throws Exception {
        var window = new ReceiveWindow(quota, reactor);
        for (int second = 0; second < 300; second++) {
            pass(window, ByteFrame.CREDIT_UNIT);
            assertThat(window.grant()).isEqualTo(ByteFrame.CREDIT_UNIT);
            reactor.runFor(1_000);
        }
    }

    @Test
    void connectionsThatNeverUseTheirOpeningCreditHoldAQuarterOfTheQuotaAtMost() {
        var credits = new ArrayList<Integer>();
        for (int i = 0; i < 100; i++) {
            var window = new ReceiveWindow(quota, reactor);
            window.open();
            credits.add(window.grant());
        }

        assertThat(credits.getFirst()).isEqualTo(ReceiveWindow.OPENING);
        assertThat(credits.stream().mapToInt(credit -> credit).sum()).isLessThanOrEqualTo(Quota.MAX_WIDENING / 4);
    }

    @Test
    void connectionsWhosePeersHaveFinishedLeaveTheirOpeningCreditToTheNext() {
        for (int i = 0; i < 100; i++) {
            var window = new ReceiveWindow(quota, reactor);
            window.open();
            assertThat(window.grant()).isEqualTo(ReceiveWindow.OPENING);
            window.onPeerFinished();
        }
    }

    @Test
    void whatIsUnreadWhenThePeerFinishesStaysReserved() throws Malformed {
        var window = new ReceiveWindow(quota, reactor);
        window.open();
        window.add(new byte[ReceiveWindow.FIRST + window.grant()]);
        int room = quota.roomForIdleCredit();

        window.onPeerFinished();

        assertThat(quota.roomForIdleCredit()).isEqualTo(room);
    }

    @ParameterizedTest
    @ValueSource(ints = {32 << 10, 64 << 10, 256 << 10, 3 << 20})
    void aCallerReservesAtMostThreeTimesWhatItUploadsHoweverItSplitsThat(int bytesOnEach) throws Exception {
        assertThat(creditsOfACaller(quota, 3 << 20, bytesOnEach))
                .allMatch(credit -> credit <= ReceiveWindow.FIRST + 3 * bytesOnEach);
    }

    @ParameterizedTest
    @ValueSource(ints = {32 << 10, 64 << 10, 256 << 10, 3 << 20})
    void soThreeMebibytesDoNotShowItAnotherUpload(int bytesOnEach) throws Exception {
        Quota inUse = router.forDestination(Integer.MAX_VALUE);
        inUse.widen(0, 1 << 20);
        Quota idle = Quota.forRouter(Integer.MAX_VALUE, Long.MAX_VALUE).forDestination(Integer.MAX_VALUE);

        assertThat(creditsOfACaller(inUse, 3 << 20, bytesOnEach))
                .isEqualTo(creditsOfACaller(idle, 3 << 20, bytesOnEach));
    }

    @Test
    void aHiddenSitesFirstGrantDoesNotShowAFewOtherUploads() throws Exception {
        Quota part = Quota.fixed(Integer.MAX_VALUE, StreamPartitions.WINDOW_BYTES);
        var credits = new ArrayList<Integer>();
        for (int i = 0; i < 5; i++) {
            var window = new ReceiveWindow(part, reactor);
            pass(window, ReceiveWindow.FIRST / 2);
            credits.add(window.grant());
        }

        assertThat(credits).containsOnly(credits.getFirst());
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 1_000, 4_000})
    void aShrinkingWindowKeepsABlockedPeerFromGivingUp(int bytesPerSecond) throws Exception {
        var window = new ReceiveWindow(quota, reactor);
        window.add(new byte[widen(window)]);
        for (int period = 0; period < 4; period++) {
            int granted = 0;
            for (int second = 0; second < 300; second += 10) {
                reactor.runFor(10_000);
                ByteBuffer room = ByteBuffer.allocate(10 * bytesPerSecond);
                window.drainTo(bytes -> {
                    int count = Math.min(bytes.remaining(), room.remaining());
                    room.position(room.position() + count);
                    bytes.position(bytes.position() + count);
                    return count;
                });
                int credit = window.isGrantDue() ? window.grant() : 0;
                window.add(new byte[credit]);
                granted += credit;
            }
            assertThat(granted).as("credit in five minutes").isGreaterThanOrEqualTo(ReceiveWindow.FIRST);
        }
    }

    @Test
    void stalledFirstWindowsAreNoticedWhenTheyAddUp() throws Malformed {
        for (int i = 0; i < Quota.MAX_HELD_IN_FIRST_WINDOWS / ReceiveWindow.FIRST; i++) {
            new ReceiveWindow(quota, reactor).add(new byte[ReceiveWindow.FIRST]);
        }
        assertThat(quota.isOverbooked()).isFalse();
        var last = new ReceiveWindow(quota, reactor);
        last.add(new byte[1]);
        assertThat(quota.isOverbooked()).isTrue();
        last.discard();
        assertThat(quota.isOverbooked()).isFalse();
    }

    /** What each of its connections has left, after it has uploaded so much over them. */
    private List<Integer> creditsOfACaller(Quota site, int bytes, int bytesOnEach) throws Exception {
        var credits = new ArrayList<Integer>();
        for (int i = 0; i < bytes / bytesOnEach; i++) {
            var window = new ReceiveWindow(site, reactor);
            int credit = ReceiveWindow.FIRST;
            for (int sent = 0; sent < bytesOnEach; sent += ReceiveWindow.FIRST / 2) {
                pass(window, ReceiveWindow.FIRST / 2);
                credit += window.grant() - ReceiveWindow.FIRST / 2;
            }
            credits.add(credit);
        }
        return credits;
    }

    /** The credit that a peer who always uses all of it ends up with. */
    private static int widen(ReceiveWindow window) throws Exception {
        int credit = ReceiveWindow.FIRST;
        for (int round = 0; round < 5; round++) {
            pass(window, credit);
            credit = window.grant();
        }
        return credit;
    }

    private static void pass(ReceiveWindow window, int bytes) throws Malformed, IOException {
        window.add(new byte[bytes]);
        window.drainTo(ReceiveWindowTest::takeAll);
    }

    private static int takeAll(ByteBuffer bytes) {
        int count = bytes.remaining();
        bytes.position(bytes.limit());
        return count;
    }

    @Test
    void withTheShippedHeapOneDestinationCannotExhaustTheRouter() {
        Quota shipped = Quota.forRouter(Integer.MAX_VALUE, LocalMemory.SHIPPED.byteStreamWindows());
        shipped.forDestination(Integer.MAX_VALUE).hold(Quota.MAX_HELD_IN_FIRST_WINDOWS + ReceiveWindow.FIRST);

        assertThat(shipped.forDestination(Integer.MAX_VALUE).isOverbooked()).isFalse();
    }

    @Test
    void anAddressWithMemoryOfItsOwnHasRoomFor64StalledReadersAndStaysWithinItsPart() {
        Quota part = Quota.fixed(Integer.MAX_VALUE, StreamPartitions.WINDOW_BYTES);
        long used = 64 * ReceiveWindow.FIRST;
        part.hold((int) used);
        assertThat(part.isOverbooked()).isFalse();

        for (int i = 0; i < 100; i++) used += part.widen(0, ReceiveWindow.WIDEST);
        assertThat(used).isLessThanOrEqualTo(StreamPartitions.WINDOW_BYTES);
        part.hold(1);
        assertThat(part.isOverbooked()).isTrue();
    }
}
