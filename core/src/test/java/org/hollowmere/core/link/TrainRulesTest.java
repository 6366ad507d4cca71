package org.hollowmere.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Internet;
import org.junit.jupiter.api.Test;

/** When trains leave, how long they are, and what their results may change. The test makes up every measurement. */
class TrainRulesTest {
    private static final int PACKET = 1_250;
    private static final int STEP_MILLIS = 10;
    private static final int QUEUE_MILLIS = 300;

    private final Network network = new Network();
    private final Node router = network.add();
    private final List<LinkEnd> reflectors = Stream.generate(() -> (LinkEnd) router.connect(network.add()))
            .limit(2)
            .toList();

    private final Timers timers = new Timers(network.now);
    private final CapacityEstimator estimator = new CapacityEstimator(timers, Internet.TESTNET, 8_000);
    private final OneWayDelay delay = new OneWayDelay();
    private final List<Train> trains = new ArrayList<>();

    /** In each step, so each is 1,000 kbit/s. */
    private int packetsSent = 4;

    private int packetsAcked = 4;
    private int jitterMillis;
    private long samples;

    private record Train(long at, int bytes) {}

    /** What an overflowing modem leaves of a train has little spread. */
    @Test
    void onlyACheckThatMetNoQueueRaisesTheEstimate() {
        reflectors.forEach(estimator::offerReflector);
        run(1_000, 0);
        answer(nextTrain(QUEUE_MILLIS).bytes * 8 / 1_000, 0);
        assertThat(estimator.kbit()).isEqualTo(1_000);

        nextTrain(QUEUE_MILLIS);
        answer(0, 0);
        assertThat(estimator.kbit()).as("after a train that a delay caused").isLessThan(1_100);

        packetsSent = packetsAcked = 0;
        nextTrain(0);
        answer(0, QUEUE_MILLIS);
        assertThat(estimator.kbit()).as("after a check behind a queue").isLessThan(1_100);

        nextTrain(0);
        answer(0, 0);
        assertThat(estimator.kbit()).isGreaterThan(4_000);
    }

    /** It would send its tunnels away, to relays that are as short of CPU. */
    @Test
    void aSpreadThatTheRoutersOwnLagExplainsDoesNotLowerTheEstimate() {
        run(1_000, 0);
        int spread = nextTrain(QUEUE_MILLIS).bytes * 8 / 1_000;
        estimator.reportLag(spread);
        answer(spread, 0);
        assertThat(estimator.kbit()).isEqualTo(8_000);

        run(10_000, 0);
        answer(nextTrain(QUEUE_MILLIS).bytes * 8 / 1_000, 0);
        assertThat(estimator.kbit()).as("once the lag is over").isEqualTo(1_000);
    }

    /** One of the size that was sent would overflow a short modem buffer, and never be measured. */
    @Test
    void aTrainIsSizedByWhatIsDelivered() {
        packetsAcked = 1;
        run(1_000, 0);
        assertThat(nextTrain(QUEUE_MILLIS).bytes).isEqualTo(1_000 * 100 / 8);
    }

    /** Or its spread would be taken for noise. */
    @Test
    void aTrainIsLongerByTheJitter() {
        jitterMillis = 40;
        run(2_000, 0);
        assertThat(nextTrain(QUEUE_MILLIS).bytes).isGreaterThan(4_000 * 180 / 8);
    }

    @Test
    void trainsAreFrequentAgainAfterAQuietTime() {
        run(1_000, 0);
        run(25_000, QUEUE_MILLIS);
        assertThat(gapBetweenTrains()).isGreaterThan(10_000);
        run(25_000, 0);
        assertThat(gapBetweenTrains()).isLessThan(2_500);
    }

    private long gapBetweenTrains() {
        long first = nextTrain(QUEUE_MILLIS).at;
        return nextTrain(QUEUE_MILLIS).at - first;
    }

    private void answer(int spreadMillis, int queueMillis) {
        estimator.onTrainTimed(new Reflectors.Timing(spreadMillis, queueMillis, 0, true, false));
    }

    private Train nextTrain(int queueMillis) {
        int before = trains.size();
        for (int step = 0; step < 2_000 && trains.size() == before; step++) run(STEP_MILLIS, queueMillis);
        return trains.get(before);
    }

    private void run(int millis, int queueMillis) {
        for (long end = timers.now() + millis; timers.now() < end; samples++) {
            timers.advance(timers.now() + STEP_MILLIS);
            estimator.onSent(packetsSent * PACKET);
            estimator.onFrameSent(packetsSent * PACKET);
            estimator.onAcked(packetsAcked * PACKET);
            delay.sample(samples, queueMillis + (samples % 2 == 0 ? 0 : jitterMillis), timers.now());
            estimator.onSample(reflectors.getFirst(), -1, delay);
            if (timers.now() >= estimator.trainAt()) sendTrain();
        }
    }

    private void sendTrain() {
        int[] bytes = {0};
        estimator.sendTrain(() -> {
            estimator.onSent(PACKET);
            bytes[0] += PACKET;
            return true;
        });
        trains.add(new Train(timers.now(), bytes[0]));
    }
}
