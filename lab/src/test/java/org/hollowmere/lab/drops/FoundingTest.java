package org.hollowmere.lab.drops;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import org.hollowmere.mail.server.GroupFolder;
import org.hollowmere.mail.server.MailPolicy;
import org.hollowmere.store.client.Operator;
import org.hollowmere.store.host.HostedStore;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@org.junit.jupiter.api.Tag("slow")
class FoundingTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyHostsOpenWithABreakUnlessTheFolderIsTheOriginal(
            boolean isCopy, @TempDir Path original, @TempDir Path copy) throws Exception {
        World.run(Seeds.of(1), world -> {
            var _ = GroupFolder.create(original);
            try (var files = Files.newDirectoryStream(original)) {
                for (Path file : files)
                    Files.copy(file, copy.resolve(original.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
            }
            GroupFolder group = GroupFolder.open(isCopy ? copy : original);
            for (int seat = 0; seat < 3; seat++)
                world.new Host(HostedStore.readKey(group.hostFile(seat), MailPolicy.PURPOSE)).start();
            Operator operator = group.operator(world.join(world.newMachine().launch()));
            Duration limit = Duration.ofMinutes(2);

            assertThat(group.found(operator, limit)).isEqualTo(Operator.Opening.OPEN);

            assertThat(operator.status(limit).quorum().lastBreak().isPresent()).isEqualTo(isCopy);
        });
    }
}
