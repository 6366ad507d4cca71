package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CutOffTest {
    @Test
    void aRouterThatIsCutOffTriesFewBuildsAndIsSoonBack() throws Exception {
        var town = new Town(4, 16);
        Machine machine = town.relays.getFirst();
        List<App> apps = Stream.generate(machine::host).limit(20).toList();
        App caller = town.relays.getLast().host();
        town.cutOff.add(machine.endpoint);
        town.run(30_000);

        int before = builds(apps);
        town.run(60_000);
        assertThat(builds(apps) - before).isLessThan(150);

        town.cutOff.clear();
        long healedAt = town.now();
        town.runUntil(() -> apps.stream().allMatch(app -> app.destination().isReady()));
        caller.tell(apps.getLast(), new byte[100]);
        assertThat(town.now() - healedAt).isLessThan(20_000);
    }

    private static int builds(List<App> apps) {
        return apps.stream().mapToInt(app -> app.paths.size()).sum();
    }
}
