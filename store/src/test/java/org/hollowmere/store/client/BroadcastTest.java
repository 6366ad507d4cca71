package org.hollowmere.store.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import org.hollowmere.store.FakeGroup;
import org.hollowmere.store.SampleRecords;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BroadcastTest {
    @Test
    void aHostMayBeReplacedWhileARequestWaitsForIt(@TempDir Path folder) throws Exception {
        var policy = new SampleRecords();
        try (var group = new FakeGroup(folder, _ -> policy);
                GroupClient client = group.client(policy)) {
            group.kill(2);
            int successor = group.replace(2, true);
            var hello = new Broadcast<>(client, _ -> new Request.Hello(false), it -> it.as(Response.Done.class));

            Broadcast.Result<Response.Done> result = hello.run(Patience.all(Duration.ofMinutes(2)), soFar -> {
                if (soFar.quorum().assurance() == Assurance.CONFIRMED) client.learn(group.seatings());
                return soFar.quorum();
            });

            assertThat(client.hosts()).contains(group.address(successor));
            var asked = new HashSet<>(result.quorum().standings().keySet());
            asked.addAll(result.quorum().failures().keySet());
            assertThat(asked).contains(group.address(successor));
            assertThat(result.quorum().assurance().isAtLeast(Assurance.CONFIRMED))
                    .isTrue();
        }
    }
}
