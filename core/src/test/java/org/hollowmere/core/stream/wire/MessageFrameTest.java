package org.hollowmere.core.stream.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.junit.jupiter.api.Test;

class MessageFrameTest {
    @Test
    void aHeaderMaySpanFragments() throws Malformed {
        for (int length : List.of(1, 906, 907, 908, Message.MAX_HEADER)) {
            for (String data : List.of("", "x".repeat(1000))) {
                var message = new Message(Bytes.ascii(data), Bytes.ascii("ky"), Bytes.ascii("h".repeat(length)));
                var frame = new MessageFrame(5_000, message);
                var joined = new WireWriter();
                for (int i = 0; i < Fragment.count(MessageFrame.sizeOf(message)); i++)
                    joined.bytes(frame.fragment(0, i).bytes());

                assertThat(MessageFrame.read(joined.toBytes()))
                        .usingRecursiveComparison()
                        .isEqualTo(frame);
            }
        }
    }
}
