package org.hollowmere.store.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.tunnel.cell.CellFormat;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.record.Entry;
import org.junit.jupiter.api.Test;

class PiecesTest {
    @Test
    void aRequestOfAnyLengthArrivesWholeInMessagesThatAStreamTakes() throws Exception {
        var receiver = new Pieces();
        for (int length : List.of(
                0,
                Message.MAX_DATA - 1,
                Message.MAX_DATA,
                Entry.MAX_BYTES,
                5,
                Pieces.SHORT_PIECE,
                4 * Pieces.SHORT_PIECE,
                RpcTransport.SHORT_BYTES,
                RpcTransport.SHORT_BYTES + 1,
                Message.MAX_DATA + Pieces.SHORT_PIECE)) {
            byte[] request = Bytes.random(new SplittableRandom(length), length);
            var arrived = new ArrayList<byte[]>();
            for (byte[] piece : Pieces.of(request)) {
                assertThat(piece.length).isLessThanOrEqualTo(Message.MAX_DATA);
                receiver.add(piece).ifPresent(arrived::add);
            }
            assertThat(arrived).containsExactly(request);
        }
    }

    @Test
    void aCallerCannotGoOnForEver() throws Exception {
        var receiver = new Pieces();
        assertThat(receiver.add(new byte[Message.MAX_DATA])).isEmpty();
        assertThatThrownBy(() -> receiver.add(new byte[Message.MAX_DATA])).isInstanceOf(Malformed.class);
    }

    @Test
    void norInShortPieces() {
        var receiver = new Pieces();
        assertThatThrownBy(() -> {
                    for (int i = 0; i < 5; i++)
                        assertThat(receiver.add(new byte[Pieces.SHORT_PIECE])).isEmpty();
                })
                .isInstanceOf(Malformed.class);
    }

    @Test
    void noPieceOfAShortCallIsLongEnoughToCountAsATransfer() {
        assertThat(Pieces.of(new byte[RpcTransport.SHORT_BYTES]))
                .allMatch(piece -> piece.length < 4 * CellFormat.MAX_DATAGRAM - 200);
    }
}
