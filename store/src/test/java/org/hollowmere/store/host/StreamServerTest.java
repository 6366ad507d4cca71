package org.hollowmere.store.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.wire.Id;
import org.hollowmere.store.rpc.RpcTransport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A request is one byte, the number of KiB that its response is to have, less one. With 1 KiB it is held first. Callers with
 * negative numbers are tenants, a hundred to an account.
 */
class StreamServerTest {
    /** The chunks that a host asks another for at once. */
    private static final int WINDOW = 8;

    private static final Address MEMBER = address(0);

    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private final List<CompletableFuture<Void>> holds = new ArrayList<>();
    private long now;

    /** As in the streaming layer, no stream has room while the destination has 6 MiB in flight. */
    private long inFlight;

    private final StreamServer server = new StreamServer(tasks::add, () -> now, tasks::add, new RpcTransport.Service() {
        @Override
        public byte[] answer(Address caller, byte[] request) {
            return new byte[(Byte.toUnsignedInt(request[0]) + 1) << 10];
        }

        @Override
        public byte[] answer(Address caller, byte[] request, RpcTransport.Server dispatcher) {
            int number = ByteBuffer.wrap(caller.reveal()).getInt();
            if (number < 0) dispatcher.onTenant(number / 100);
            if (request[0] == 0 && dispatcher.mayHold()) {
                holds.add(new CompletableFuture<>());
                dispatcher.hold(holds.getLast(), Duration.ofHours(1));
            }
            return answer(caller, request);
        }

        @Override
        public boolean isMember(Address caller) {
            return caller.equals(MEMBER);
        }
    });

    @AfterEach
    void endHolds() {
        holds.forEach(hold -> hold.complete(null));
    }

    @Test
    void callersThatAcknowledgeNothingDoNotBlockOthersResponses() {
        for (int i = 0; i < 200; i++) {
            var source = new FakeStream(address(1));
            source.ask(5);
            for (int kib : List.of(256, 256, 60, 60, 60)) new FakeStream(address(2 + i)).ask(kib);
            new FakeStream(MEMBER).ask(256);
            now += 250;
            assertThat(source.ended).isFalse();
            assertThat(source.unacknowledged.stream().mapToInt(bytes -> bytes).sum())
                    .isEqualTo(5 << 10);
            while (!source.unacknowledged.isEmpty()) source.acknowledge();
        }
    }

    @Test
    void strangersCannotEndAMembersDownload() {
        var desk = new FakeStream(MEMBER);
        for (int i = 0; i < WINDOW; i++) desk.ask(256);
        now += 20_000;
        for (int i = 1; i < 100; i++) new FakeStream(address(i)).ask(256);
        assertThat(desk.ended).isFalse();
        assertThat(desk.unacknowledged).hasSize(WINDOW);
    }

    @Test
    void aStrangerWhoAcknowledgesGetsAllOfALongDownload() {
        var source = new FakeStream(address(1));
        for (int i = 0; i < 50; i++) source.ask(256);
        for (int i = 0; i < 50; i++) source.acknowledge();
        assertThat(source.ended).isFalse();
    }

    @Test
    void strangersWhoDownloadAtOnceTakeTurnsAndOnlyOneThatStallsIsEnded() {
        var readers = new ArrayList<FakeStream>();
        for (int i = 1; i <= 30; i++) {
            readers.add(new FakeStream(address(i)));
            readers.getLast().ask(256);
        }
        List<FakeStream> stalled = readers.subList(0, 7);
        now += 10_000;
        new FakeStream(address(99)).ask(2);

        for (FakeStream reader : readers.subList(7, 30)) {
            assertThat(reader.unacknowledged).containsExactly(256 << 10);
            reader.acknowledge();
        }
        assertThat(readers.stream().filter(it -> it.ended)).isEqualTo(stalled);
    }

    @Test
    void aTenantDoesNotWaitBehindStrangersWhoNeverAcknowledge() {
        var reader = new FakeStream(address(-1));
        reader.ask(256);
        reader.acknowledge();
        for (int i = 2; i <= 30; i++) new FakeStream(address(i)).ask(256);

        reader.ask(256);

        assertThat(reader.unacknowledged).containsExactly(256 << 10);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/strangers-fill-a-drop.md", withExceptions = AssertionError.class)
    void norDoesAStrangerWhoHasAlwaysAcknowledged() {
        assertThat(turnsBehindCallersWhoNeverAcknowledge(29)).isLessThanOrEqualTo(1);
    }

    /** Seven such responses fit at once. */
    @Test
    void butLaterCallersDoNotPassThatStranger() {
        assertThat(turnsBehindCallersWhoNeverAcknowledge(29)).isLessThanOrEqualTo(29 / 7);
    }

    /** In each turn of 4 s, as many more come. */
    private int turnsBehindCallersWhoNeverAcknowledge(int callers) {
        var reader = new FakeStream(address(1));
        reader.ask(256);
        reader.acknowledge();
        int number = 2;
        for (int i = 0; i < callers; i++) new FakeStream(address(number++)).ask(256);
        reader.ask(256);

        int turns = 0;
        for (; reader.unacknowledged.isEmpty() && turns < callers; turns++) {
            now += 4_000;
            for (int i = 0; i < callers; i++) new FakeStream(address(number++)).ask(256);
        }
        assertThat(reader.unacknowledged).containsExactly(256 << 10);
        return turns;
    }

    @Test
    void strangersWhoAskForLessThanALongResponseCannotEndATenantsDownload() {
        var reader = new FakeStream(address(-1));
        reader.ask(256);

        for (int i = 1; i <= 200; i++) new FakeStream(address(i)).ask(60);

        assertThat(reader.ended).isFalse();
    }

    @Test
    void aTenantWithManyStreamsKeepsAnotherWaitingForOneTurn() {
        for (int i = 1; i < 100; i++) new FakeStream(address(-i)).ask(256);
        var reader = new FakeStream(address(-100));

        reader.ask(256);
        now += 4_000;
        new FakeStream(address(99)).ask(2);

        assertThat(reader.unacknowledged).containsExactly(256 << 10);
    }

    @Test
    void heldRequestsHaveTheirReceiptsAndKeepNobodyWaiting() {
        var watchers = new ArrayList<FakeStream>();
        for (int i = 1; i <= 50_000; i++) {
            watchers.add(new FakeStream(address(i)));
            watchers.getLast().ask(1);
        }
        var other = new FakeStream(MEMBER);
        other.ask(2);
        holds.get(7).complete(null);
        settle();

        assertThat(other.unacknowledged).hasSize(1);
        assertThat(watchers.stream().filter(it -> !it.unacknowledged.isEmpty())).containsExactly(watchers.get(7));
        assertThat(watchers.stream().filter(it -> it.ended || it.receipts != 1)).isEmpty();
    }

    @Test
    void aStreamsNextRequestIsHeldAgain() {
        var watcher = new FakeStream(address(1));
        watcher.ask(1);
        holds.getFirst().complete(null);
        settle();

        watcher.ask(1);

        assertThat(holds).hasSize(2);
        assertThat(watcher.unacknowledged).hasSize(1);
    }

    @Test
    void aFewRepeatsWaitBehindAHeldRequestWithTheirReceipts() {
        var watcher = new FakeStream(address(1));
        for (int i = 0; i < RpcTransport.MAX_HELD; i++) watcher.ask(1);
        assertThat(watcher.receipts).isEqualTo(RpcTransport.MAX_HELD);
        assertThat(watcher.unacknowledged).isEmpty();

        watcher.ask(1);

        assertThat(watcher.unacknowledged).hasSize(1);
    }

    @Test
    void aHoldEndsWithItsStreamOrWithTheNextRequest() {
        var gone = new FakeStream(address(1));
        gone.ask(1);
        server.onClosed(gone);
        var impatient = new FakeStream(address(2));
        impatient.ask(1);
        impatient.ask(2);

        assertThat(holds).hasSize(2).allMatch(CompletableFuture::isDone);
        assertThat(gone.unacknowledged).isEmpty();
        assertThat(impatient.unacknowledged).containsExactly(1 << 10, 2 << 10);
    }

    private static Address address(int number) {
        return new Address(ByteBuffer.allocate(Id.SIZE).putInt(number).array());
    }

    private void settle() {
        while (!tasks.isEmpty()) tasks.remove().run();
    }

    private final class FakeStream implements Stream {
        final Deque<Integer> unacknowledged = new ArrayDeque<>();
        final Address peer;
        long requests;
        long receipts;
        boolean ended;

        FakeStream(Address peer) {
            this.peer = peer;
        }

        void ask(int kib) {
            server.onRequest(this, requests++, new byte[] {(byte) (kib - 1)});
            settle();
        }

        void acknowledge() {
            inFlight -= unacknowledged.remove();
            server.onDelivered(this);
            settle();
        }

        @Override
        public Address peer() {
            return peer;
        }

        @Override
        public boolean hasRoomFor(int dataBytes) {
            return inFlight < 6 << 20;
        }

        @Override
        public long send(Message message) {
            unacknowledged.add(message.data().length);
            inFlight += message.data().length;
            return 0;
        }

        @Override
        public long bytesAcknowledged() {
            return 0;
        }

        @Override
        public void ack(long seq) {
            receipts = seq + 1;
        }

        @Override
        public void close() {
            abort(Reason.STREAM_CLOSED);
        }

        @Override
        public void abort(Reason reason) {
            ended = true;
            while (!unacknowledged.isEmpty()) inFlight -= unacknowledged.remove();
        }
    }
}
