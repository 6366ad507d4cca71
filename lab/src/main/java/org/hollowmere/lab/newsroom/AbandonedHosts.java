package org.hollowmere.lab.newsroom;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.admin.Waiver;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.store.rpc.Timeouts;

/**
 * Watches one run of {@code publish}, and marks the hosts whose mail its waiver gives up: with {@code --abandon}, only those
 * that had not answered when a roster without them was sent.
 */
final class AbandonedHosts implements RpcTransport {
    private final World world;
    private final RpcTransport network;
    private final Waiver waiver;
    private final Set<Address> answered = new HashSet<>();

    AbandonedHosts(World world, RpcTransport network, Waiver waiver) {
        this.world = world;
        this.network = network;
        this.waiver = waiver;
    }

    @Override
    public Channel connect(Address peer) {
        Channel channel = network.connect(peer);
        return new Channel() {
            @Override
            public CompletableFuture<byte[]> call(byte[] request) {
                if (parse(request) instanceof Request.PutDirectory(KeyDirectory offered)) onOffered(offered);
                CompletableFuture<byte[]> response = channel.call(request);
                var _ = response.thenRun(() -> answered.add(peer));
                return response;
            }

            @Override
            public long bytesAcknowledged() throws IOException {
                return channel.bytesAcknowledged();
            }

            @Override
            public void reset() {
                channel.reset();
            }
        };
    }

    @Override
    public Address address() {
        return network.address();
    }

    @Override
    public long now() throws IOException {
        return network.now();
    }

    @Override
    public Today today() throws IOException {
        return network.today();
    }

    @Override
    public boolean isOffline() {
        return network.isOffline();
    }

    @Override
    public Timeouts timeouts() {
        return network.timeouts();
    }

    private void onOffered(KeyDirectory offered) {
        for (SimHost host : world.hosts) {
            Address address = host.key.address();
            if (!host.removed || offered.roster().terms().hosts().contains(address)) continue;
            host.abandoned |= switch (waiver) {
                case NONE -> false;
                case SILENT_HOSTS -> !answered.contains(address);
                case ALL_HOSTS -> true;
            };
        }
    }

    private Request parse(byte[] request) {
        try {
            return Request.parse(request, world.administrator.invitation().newsroom());
        } catch (Malformed e) {
            throw new AssertionError("publish sent a malformed request", e);
        }
    }
}
