package org.hollowmere.daemon.mail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import org.hollowmere.daemon.mail.hosts.GroupFolder;
import org.hollowmere.daemon.mail.hosts.MailPolicy;
import org.hollowmere.daemon.mail.hosts.Token;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.View;
import org.hollowmere.store.host.HostedStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupFolderTest {
    @Test
    void aNewHostOustsNobodyBeforeItStartsAndOnlyOneIsReplacedAtATime(@TempDir Path folder) throws Exception {
        GroupFolder group = GroupFolder.create(folder);
        View before = hostsInANewToken(folder);

        group.replace(0, false);
        SeatKey newcomer = HostedStore.readKey(group.replace(0, false), MailPolicy.PURPOSE);

        assertThat(hostsInANewToken(folder)).isEqualTo(before);
        group.onAllServing();
        assertThatThrownBy(() -> group.replace(1, false)).hasMessageContaining("not known to serve");
        group.learn(newcomer.view());
        group.onAllServing();
        assertThat(group.replace(1, false)).hasFileName("host-6.key");
    }

    @Test
    void aSeizedHostIsOustedAtOnce(@TempDir Path folder) throws Exception {
        SeatKey newcomer = HostedStore.readKey(GroupFolder.create(folder).replace(2, true), MailPolicy.PURPOSE);

        assertThat(hostsInANewToken(folder).hosts()).contains(newcomer.address());
        assertThat(newcomer.view().formers()).isEmpty();
    }

    private static View hostsInANewToken(Path folder) throws Exception {
        return Token.parse(Files.readString(GroupFolder.open(folder).issue("ada", 1 << 20)))
                .view();
    }
}
