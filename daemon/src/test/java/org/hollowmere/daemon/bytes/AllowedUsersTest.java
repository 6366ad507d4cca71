package org.hollowmere.daemon.bytes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.net.InetSocketAddress;
import java.util.List;
import org.hollowmere.node.SocketOwners;
import org.junit.jupiter.api.Test;

class AllowedUsersTest {
    /** No socket has port 0, so this sender has no owner, like one that has closed. */
    @Test
    void aLongIdDoesNotLetInASenderWhoIsUnknown() throws Exception {
        assumeTrue(SocketOwners.areKnown());
        var nobody = new InetSocketAddress(LocalPorts.LOOPBACK, 0);

        assertThat(AllowedUsers.of(List.of(), new TestReactor()).allowSender(nobody, nobody, true))
                .isFalse();
        AllowedUsers asked = AllowedUsers.of(List.of(AllowedUsers.UNKNOWN), new TestReactor());
        assertThat(asked.allowSender(nobody, nobody, true)).isTrue();
        assertThat(asked.allowSender(nobody, nobody, false)).isFalse();
    }
}
