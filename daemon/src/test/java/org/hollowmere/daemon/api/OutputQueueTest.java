package org.hollowmere.daemon.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.hollowmere.client.Json;
import org.hollowmere.node.Budget;
import org.junit.jupiter.api.Test;

class OutputQueueTest {
    private static final byte[] DATA = "forty bytes that must not arrive late...".getBytes(UTF_8);

    /** An application that reads only when it is told to. */
    private static final class SlowSocket implements WritableByteChannel {
        final ByteArrayOutputStream read = new ByteArrayOutputStream();
        int room;
        /** If a Unix socket has any room, it takes at least the first two kilobytes of a write. */
        int atLeast;

        @Override
        public int write(ByteBuffer bytes) {
            int count = room <= 0 ? 0 : Math.min(Math.max(room, atLeast), bytes.remaining());
            for (int i = 0; i < count; i++) read.write(bytes.get());
            room -= count;
            return count;
        }

        @Override
        public boolean isOpen() {
            return true;
        }

        @Override
        public void close() {}

        List<Map<String, Object>> lines() throws IOException {
            var lines = new ArrayList<Map<String, Object>>();
            for (String line : read.toString(UTF_8).lines().toList()) {
                lines.add(new HashMap<>());
                Json.read(line.getBytes(UTF_8), 0, line.length(), lines.getLast());
            }
            return lines;
        }
    }

    private static final class Fate implements OutputQueue.Handover {
        boolean allowed = true;
        final List<String> heard = new ArrayList<>();

        @Override
        public boolean isAllowed() {
            return allowed;
        }

        @Override
        public long deadline() {
            return 45_000;
        }

        @Override
        public void onDone() {
            heard.add("done");
        }

        @Override
        public void onMissed() {
            heard.add("missed");
        }

        @Override
        public void onPushedOut() {
            heard.add("pushed out");
        }
    }

    private final ByteBuffer scratch = ByteBuffer.allocate(50);

    @Test
    void neverFinishesAMessageAfterItsDeadlineWhereverTheWriteStopped() throws IOException {
        int length = Json.line(Json.object(
                        "stream", "s", "from", "x", "seq", 0, "deadline", 45_000, "data", DATA, "event", "message"))
                .length;
        int withdrawn = 0;
        int hungUp = 0;
        for (int written = 0; written < length; written++) {
            var outputQueue = new OutputQueue(new Budget(1 << 20), () -> {});
            var socket = new SlowSocket();
            var fate = new Fate();
            outputQueue.addMessage("s", "x", 0, DATA, fate);
            outputQueue.event("published", "version", 1);
            socket.room = written;
            assertThat(outputQueue.flush(socket, scratch)).isFalse();

            fate.allowed = false;
            socket.room = Integer.MAX_VALUE;
            try {
                assertThat(outputQueue.flush(socket, scratch)).isTrue();
                assertThat(socket.lines().getLast()).containsEntry("event", "published");
                assertThat(socket.lines()).hasSize(written == 0 ? 1 : 2);
                if (written > 0) {
                    assertThat(socket.lines().getFirst()).containsEntry("event", "withdrawn");
                    byte[] data = Base64.getDecoder()
                            .decode(String.valueOf(socket.lines().getFirst().get("data")));
                    assertThat(data.length).isLessThanOrEqualTo(Math.min(written, DATA.length));
                    withdrawn++;
                }
            } catch (IOException _) {
                assertThat(socket.read.size()).isEqualTo(written);
                hungUp++;
            }
            assertThat(fate.heard).containsExactly("missed");
        }
        assertThat(hungUp).isEqualTo("message\"}".length());
        assertThat(withdrawn).isEqualTo(length - 1 - hungUp);
    }

    @Test
    void neverHasToHangUpIfTheSocketTakesTheStartOfEachWrite() throws IOException {
        var scratch = ByteBuffer.allocate(3_000);
        for (int room = 0; room < 6_000; room++) {
            var outputQueue = new OutputQueue(new Budget(1 << 20), () -> {});
            var socket = new SlowSocket();
            var fate = new Fate();
            for (int seq = 0; seq < 45; seq++) outputQueue.addMessage("s", "x", seq, DATA, fate);
            socket.atLeast = 2048;
            socket.room = room;
            outputQueue.flush(socket, scratch);
            int inTime = fate.heard.size();

            fate.allowed = false;
            socket.room = Integer.MAX_VALUE;
            assertThat(outputQueue.flush(socket, scratch)).isTrue();
            assertThat(socket.lines())
                    .filteredOn(line -> "message".equals(line.get("event")))
                    .hasSize(inTime);
        }
    }

    @Test
    void countsAMessageAsHandedOverOnlyWithItsLastByte() throws IOException {
        var outputQueue = new OutputQueue(new Budget(1 << 20), () -> {});
        var socket = new SlowSocket();
        var fate = new Fate();
        outputQueue.addMessage("s", "x", 0, DATA, fate);

        for (socket.room = 1; !outputQueue.flush(socket, scratch); socket.room = 1) {
            assertThat(fate.heard).isEmpty();
        }

        assertThat(fate.heard).containsExactly("done");
        assertThat(socket.lines().getFirst())
                .containsEntry("deadline", 45_000L)
                .containsEntry("data", Base64.getEncoder().encodeToString(DATA));
    }

    @Test
    void refusesMessagesForAnApplicationThatIsBehindAndFreesTheirShareWhenItLeaves() {
        var all = new Budget(4096);
        var stuck = new OutputQueue(all, () -> {});
        var other = new OutputQueue(all, () -> {});
        assertThat(stuck.addMessage("s", "x", 0, new byte[4096], new Fate())).isTrue();
        assertThat(stuck.addMessage("s", "x", 1, DATA, new Fate())).isFalse();
        assertThat(other.addMessage("s", "x", 0, DATA, new Fate())).isTrue();
        assertThat(other.addMessage("s", "x", 1, DATA, new Fate())).isFalse();

        stuck.close();

        assertThat(other.addMessage("s", "x", 1, DATA, new Fate())).isTrue();
    }

    @Test
    void threeApplicationsThatDoNotReadLeaveRoomForAnothersLongestMessage() {
        var all = new Budget(19 << 20);
        byte[] large = new byte[1 << 20];
        for (int i = 0; i < 3; i++) {
            var stuck = new OutputQueue(all, () -> {});
            for (int seq = 0; seq < 6; seq++) stuck.addMessage("s", "x", seq, large, new Fate());
        }

        assertThat(new OutputQueue(all, () -> {}).addMessage("s", "x", 0, large, new Fate()))
                .isTrue();
    }

    @Test
    void soDoFourteenThatHaveStoppedInMidLine() throws IOException {
        var all = new Budget(19 << 20);
        byte[] large = new byte[1 << 20];
        var fate = new Fate();
        var sockets = new LinkedHashMap<OutputQueue, SlowSocket>();
        for (int i = 0; i < 14; i++) {
            var stuck = new OutputQueue(all, () -> {});
            stuck.addMessage("s", "x", 0, large, fate);
            sockets.put(stuck, stopInMidLine(stuck));
        }

        assertThat(new OutputQueue(all, () -> {}).addMessage("s", "x", 0, large, new Fate()))
                .isTrue();

        assertThat(fate.heard).containsExactly("pushed out");
        var events = new ArrayList<Object>();
        for (var each : sockets.entrySet()) {
            each.getValue().room = Integer.MAX_VALUE;
            each.getKey().flush(each.getValue(), ByteBuffer.allocate(1 << 16));
            each.getValue().lines().forEach(line -> events.add(line.get("event")));
        }
        assertThat(events).hasSize(14).containsOnly("message", "withdrawn").containsOnlyOnce("withdrawn");
    }

    @Test
    void andFourteenReadersOfMailboxes() throws IOException {
        var all = new Budget(19 << 20);
        byte[] large = new byte[1 << 20];
        var sockets = new LinkedHashMap<OutputQueue, SlowSocket>();
        var putBack = new ArrayList<OutputQueue>();
        for (int i = 0; i < 14; i++) {
            var stuck = new OutputQueue(all, () -> {});
            stuck.addStoredMessage(Map.of("seq", 0), large, () -> putBack.add(stuck));
            sockets.put(stuck, stopInMidLine(stuck));
        }

        assertThat(new OutputQueue(all, () -> {}).addMessage("s", "x", 0, large, new Fate()))
                .isTrue();

        assertThat(putBack).hasSize(1);
        for (var each : sockets.entrySet()) {
            each.getValue().room = Integer.MAX_VALUE;
            each.getKey().flush(each.getValue(), ByteBuffer.allocate(1 << 16));
            assertThat(each.getValue().lines())
                    .map(line -> line.get("event"))
                    .containsExactly(putBack.contains(each.getKey()) ? "withdrawn" : "message");
        }
    }

    @Test
    void oneThatReadsAgainKeepsItsMessage() throws IOException {
        var all = new Budget(2 << 20);
        byte[] large = new byte[1 << 20];
        var slow = new OutputQueue(all, () -> {});
        slow.addMessage("s", "x", 0, large, new Fate());
        SlowSocket itsSocket = stopInMidLine(slow);
        itsSocket.room = 1;
        slow.flush(itsSocket, ByteBuffer.allocate(1 << 16));

        assertThat(new OutputQueue(all, () -> {}).addMessage("s", "x", 0, large, new Fate()))
                .isFalse();
    }

    private static SlowSocket stopInMidLine(OutputQueue stuck) throws IOException {
        var itsSocket = new SlowSocket();
        itsSocket.room = 200_000;
        stuck.flush(itsSocket, ByteBuffer.allocate(1 << 16));
        stuck.onStuck();
        return itsSocket;
    }

    @Test
    void theLongestQueueGivesUpItsNewestMessageAndNeverOneThatIsBegun() throws IOException {
        var all = new Budget(5 << 20);
        byte[] large = new byte[1 << 20];
        var stuck = new OutputQueue(all, () -> {});
        List<Fate> fates = List.of(new Fate(), new Fate(), new Fate());
        for (int seq = 0; seq < 3; seq++) stuck.addMessage("s", "x", seq, large, fates.get(seq));
        var itsSocket = new SlowSocket();
        itsSocket.room = 100;
        stuck.flush(itsSocket, ByteBuffer.allocate(1 << 16));

        long taken = IntStream.range(0, 4)
                .filter(_ -> new OutputQueue(all, () -> {}).addMessage("s", "x", 0, large, new Fate()))
                .count();
        itsSocket.room = Integer.MAX_VALUE;
        stuck.flush(itsSocket, ByteBuffer.allocate(1 << 16));

        assertThat(taken).isEqualTo(2);
        assertThat(fates).flatMap(fate -> fate.heard).containsExactly("done", "pushed out", "pushed out");
        assertThat(itsSocket.lines()).hasSize(1);
    }

    @Test
    void manyApplicationsThatDoNotReadStayWithinOneLimit() {
        var all = new Budget(20 << 20);
        byte[] large = new byte[1 << 20];
        long taken = IntStream.range(0, 64)
                .filter(_ -> new OutputQueue(all, () -> {}).addMessage("s", "x", 0, large, new Fate()))
                .count();

        assertThat(taken).isBetween(10L, 15L);
        assertThat(new OutputQueue(all, () -> {}).addMessage("s", "x", 0, DATA, new Fate()))
                .isTrue();
    }
}
