package org.hollowmere.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.Pipe;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Each test begins with a poller that has been waiting without its selector, and must notice when that will not do. */
@EnabledOnOs(OS.LINUX)
@Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SelectorPollerTest {
    private static final long FOR_EVER = Long.MAX_VALUE;
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    private final SelectorPoller poller = new SelectorPoller();
    private final UdpSocket socket = UdpSocket.bindWithoutBatches(ANY_PORT);
    private final Pipe local = Pipe.open();
    private final List<String> served = new ArrayList<>();

    SelectorPollerTest() throws IOException {}

    @BeforeEach
    void expectPackets() throws IOException {
        poller.register(socket.channel(), SelectionKey.OP_READ, _ -> served.add("packet"));
        Batches batches = requireNonNull(Batches.of(socket.endpoint(), true, () -> {}));
        poller.expectPacketsAt(socket.channel(), batches.descriptor());
        poll(0);
    }

    @AfterEach
    void close() throws IOException {
        poller.close();
        local.source().close();
        local.sink().close();
    }

    @Test
    void aPacketAloneIsLeftToTheCaller() throws IOException {
        assertThat(poll(1)).isFalse();
        sendPacket();

        assertThat(poll(FOR_EVER)).isTrue();
        assertThat(served).isEmpty();
    }

    @Test
    void packetsDoNotKeepAnotherChannelWaiting() throws IOException {
        watchLocal(SelectionKey.OP_READ);
        sendPacket();
        local.sink().write(ByteBuffer.allocate(1));

        assertThat(poll(FOR_EVER)).isFalse();
        assertThat(served).containsExactlyInAnyOrder("packet", "local");
    }

    @Test
    void aNewChannelIsServed() throws IOException {
        local.sink().write(ByteBuffer.allocate(1));
        poller.register(local.source(), SelectionKey.OP_READ, _ -> served.add("local"));

        poll(FOR_EVER);
        assertThat(served).containsExactly("local");
    }

    @Test
    void aChangeOfInterestCountsInTheNextWait() throws IOException {
        SelectionKey key = watchLocal(0);
        local.sink().write(ByteBuffer.allocate(1));
        poll(1);

        key.interestOps(SelectionKey.OP_READ);
        poll(FOR_EVER);
        key.interestOps(0);
        poll(1);

        assertThat(served).containsExactly("local");
    }

    @Test
    void aClosedChannelGivesUpItsPortInTheNextWait() throws IOException {
        ServerSocketChannel listener = listen();
        var address = listener.getLocalAddress();

        listener.close();
        poll(0);

        ServerSocketChannel.open().bind(address).close();
    }

    @Test
    void soDoesOneThatAnotherThreadClosesDuringASelection() throws Exception {
        ServerSocketChannel listener = listen();
        var address = listener.getLocalAddress();
        poller.register(local.source(), SelectionKey.OP_READ, _ -> {});
        var selecting = new CompletableFuture<Void>();
        Thread thread = Thread.ofPlatform().start(() -> {
            try {
                poll(FOR_EVER);
                selecting.complete(null);
            } catch (IOException e) {
                selecting.completeExceptionally(e);
            }
        });
        while (!isInNativeWait(thread)) Thread.sleep(1);

        listener.close();
        poller.wake();
        selecting.get();

        ServerSocketChannel.open().bind(address).close();
    }

    @Test
    void aWakeEndsOneWait() throws IOException {
        poller.wake();
        assertThat(poll(FOR_EVER)).isFalse();

        sendPacket();
        assertThat(poll(FOR_EVER)).isTrue();
    }

    @Test
    void aChannelThatInheritsTheSocketsDescriptorIsNotTakenForIt() throws IOException {
        socket.close();
        poll(0);
        try (DatagramChannel heir = DatagramChannel.open().bind(ANY_PORT)) {
            poller.register(heir, SelectionKey.OP_READ, _ -> served.add("heir"));
            poll(0);
            heir.send(ByteBuffer.allocate(1), heir.getLocalAddress());

            assertThat(poll(FOR_EVER)).isFalse();
            assertThat(served).containsExactly("heir");
        }
    }

    private static boolean isInNativeWait(Thread thread) {
        StackTraceElement[] stack = thread.getStackTrace();
        return stack.length > 0
                && stack[0].isNativeMethod()
                && stack[0].getMethodName().equals("wait");
    }

    private ServerSocketChannel listen() throws IOException {
        ServerSocketChannel listener = ServerSocketChannel.open().bind(ANY_PORT);
        poller.register(listener, SelectionKey.OP_ACCEPT, _ -> {});
        poll(0);
        return listener;
    }

    private SelectionKey watchLocal(int interest) throws IOException {
        SelectionKey key = poller.register(local.source(), interest, _ -> served.add("local"));
        poll(0);
        return key;
    }

    private void sendPacket() throws IOException {
        socket.channel().send(ByteBuffer.allocate(1), socket.address());
    }

    private boolean poll(long millis) throws IOException {
        return poller.poll(millis, () -> {});
    }
}
