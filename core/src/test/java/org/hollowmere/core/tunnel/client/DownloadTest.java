package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.Notice;
import org.junit.jupiter.api.Test;

/** Both inbound tunnels report a queue for ten seconds. */
class DownloadTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 20);
    private final TunnelPool pool = new TunnelOwner(network, 1_000).pool;

    @Test
    void thoseOfADownloadHoldNoUploadBack() {
        reportQueues(true);

        assertThat(pool.load().wasCongested()).isFalse();
        assertThat(pool.load().doQueuesPersist()).isFalse();
        assertThat(pool.outbound())
                .noneMatch(tunnel -> tunnel.window(Lane.TRANSFERS).isReduced());
    }

    @Test
    void othersAreTakenForTheNetworks() {
        reportQueues(false);

        assertThat(pool.load().wasCongested()).isTrue();
        assertThat(pool.load().doQueuesPersist()).isTrue();
    }

    private void reportQueues(boolean downloading) {
        for (int tick = 0; tick < 50; tick++) {
            for (int cell = 0; downloading && cell < 50; cell++) pool.onTransferCell(true);
            pool.load().onOverdue();
            for (Tunnel.Inbound tunnel : pool.inbound())
                ((OwnedTunnel) tunnel)
                        .onNotice(Notice.congested(300), tunnel.lease().gateway());
            network.run(200);
        }
    }
}
