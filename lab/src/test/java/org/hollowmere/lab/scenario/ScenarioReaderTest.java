package org.hollowmere.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class ScenarioReaderTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "colour=1                      | colour is not a known key",
                "network.los=0                 | network.los is not a known key",
                "network.loss=2                | network.loss must be a number from 0 to 1",
                "network.lines.0.nat=true      | network.lines[0].nat must be false",
                "network.lines.1.nat=cone      | network.lines[1].nat must be true, false or",
                "network.lines.1.stall_ms=5    | network.lines[1].stall_ms and stall_every_s go together",
                "network.lines.0.roam_every_s=5| network.lines[0].roam_every_s goes only with nat",
                "network.rtt_ms.1=[1,2]        | network.rtt_ms must have a row and a column",
                "network.rtt_ms.1.2=far        | network.rtt_ms[1][2] must be a number",
                "traffic.sizes=[]              | traffic.sizes needs a share above 0",
                "traffic.sizes.1.max=10        | traffic.sizes[1].max must be a number from 900",
                "traffic={}                    | traffic.messages_per_router_minute is missing",
                "routers=4.5                   | routers must be a whole number",
                "events.0.kind=explode         | events[0].kind must be one of kill, pause",
                "events.0.disk=old             | events[0].disk is not a known key",
                "events.0.count=3              | events[0].share or count must be given, and not both",
                "events.4.disk=wet             | events[4].disk must be one of kept, old, empty",
                "events.1.who=region:mars      | events[1].who must be one of",
                "events.9.share=0.1            | events.9.share cannot be set"
            })
    void anErrorNamesItsKey(String setting, String message) {
        assertThatThrownBy(() -> Scenarios.read("chaos", setting))
                .isInstanceOf(BadScenario.class)
                .hasMessageStartingWith(message);
    }

    @Test
    void aKeyGivenTwiceIsAnError() {
        assertThatThrownBy(() -> ScenarioReader.parse("{\"seed\": 1,\n \"seed\": 2}", Map.of()))
                .hasMessageContaining("line 2")
                .hasMessageContaining("seed");
    }

    @Test
    void readsEventsWithTheirOverrides() throws BadScenario {
        Scenario chaos = Scenarios.read("chaos", "events.6.up_kbit=64");
        assertThat(chaos.events())
                .extracting(Scenario.Event::onset)
                .containsExactly(
                        new Change.Pause(),
                        new Change.Cut(false),
                        new Change.Skew(90_000),
                        new Change.Skew(-3_600_000),
                        new Change.Kill(Change.Disk.OLD),
                        new Change.Cut(true),
                        new Change.Degrade(OptionalDouble.of(0.1), 150, OptionalInt.of(64)));
        assertThat(ScenarioReader.parse(chaos.json(), Map.of()).events()).isEqualTo(chaos.events());
    }

    @Test
    void theFloorOfEverydayIsThatOfTheDesign() throws BadScenario {
        assertThat(Floor.of(Scenarios.read("everyday")).all().p99()).isCloseTo(1560, withinPercentage(1));
    }

    @Test
    void theFloorCountsALongMessagesBytesAndThoseThatItWaitsBehind() throws BadScenario {
        Floor brief = Floor.of(attachments(100));
        Floor megabyte = Floor.of(attachments(1_000_000));

        assertThat(megabyte.firstContact().p50() - brief.firstContact().p50()).isEqualTo(2_000);
        assertThat(megabyte.followUp().p50() - brief.followUp().p50())
                .as("behind two messages or so, since they come at once")
                .isBetween(5_500L, 6_500L);
    }

    /** On lines of 4 Mbit/s. */
    private static Scenario attachments(int bytes) throws BadScenario {
        return Scenarios.read(
                "attachments",
                "traffic.sizes.0.min=" + bytes,
                "traffic.sizes.0.max=" + bytes,
                "traffic.gap_s=0.001",
                "network.lines.0.up_kbit=4000",
                "network.lines.1.up_kbit=4000");
    }

    /** The figures are those of an independent implementation. */
    @Test
    void theFloorCountsTheLinesOwnDelayJitterAndStalls() throws BadScenario {
        Floor floor = Floor.of(Scenarios.read("real-lines"));
        assertThat(floor.all().p50()).isCloseTo(1117, withinPercentage(0.5));
        assertThat(floor.all().p99()).isCloseTo(2042, withinPercentage(0.5));
        assertThat(floor.followUp().p99()).isCloseTo(1561, withinPercentage(0.5));
    }
}
