package org.hollowmere.core.tunnel.cell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.link.ZeroRttKey;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;

/** The table of leases that an outbound tunnel's owner keeps at its endpoint. */
class InstructionTableTest {
    private final Random random = new Random(Seeds.of(1));
    private final Contact gateway = new Contact(new RouterId(new byte[32]), Endpoint.ipv4(1, 1), null);
    private final InstructionEncoder encoder = new InstructionEncoder(RateClass.CHAT);
    private final InstructionDecoder decoder = new InstructionDecoder(RateClass.CHAT);
    private long now;

    @Test
    void eightReceiptsForStoredLeasesShareACell() {
        encode(7);
        assertThat(8 * encode(7).length).isLessThanOrEqualTo(CellFormat.OUTWARD.maxPayload());
    }

    /** The second half of a session init can overtake the first. It must then bring the 0-RTT key for the dial. */
    @Test
    void aLongerDatagramCarriesItsWholeLeaseThoughThatIsStored() throws Malformed {
        var keyed = new Contact(gateway.id(), gateway.endpoint(), new ZeroRttKey(new byte[32]));
        encoder.encode(new DeliveryInstruction(keyed, 7, new byte[CellFormat.SMALL_DATAGRAM]), 7, true, now);

        byte[] overtaking = encoder.encode(
                new DeliveryInstruction(keyed, 7, new byte[CellFormat.SMALL_DATAGRAM + 1]), 7, true, now);

        assertThat(decode(overtaking).deliveries())
                .singleElement()
                .matches(delivery -> delivery.to().zeroRttKey() != null);
    }

    @Test
    void everyDatagramReachesItsOwnLeaseThoughSomeCellsAreManySecondsLate() throws Malformed {
        var cells = new ArrayList<byte[]>();
        var arrivals = new IdentityHashMap<byte[], Long>();
        for (; now < TunnelLifetime.HOP_MILLIS; now += 10) {
            cells.add(encode(1 + now / 100 + random.nextInt(300)));
            arrivals.put(cells.getLast(), now + random.nextLong(random.nextInt(20) == 0 ? 19_000 : 300));
        }
        cells.sort(Comparator.comparing(arrivals::get));

        int delivered = 0;
        for (byte[] cell : cells) {
            for (DeliveryInstruction next : decode(cell).deliveries()) {
                if (next.leaseId() == next.reference()) delivered++;
            }
        }
        assertThat(delivered).isEqualTo(cells.size());
    }

    @Test
    void aReplacedIndexNeverStandsForTheNewerLease() throws Malformed {
        byte[] first = encode(1);
        byte[] late = encode(1);
        decode(first);
        now += InstructionEncoder.IDLE_MILLIS;
        for (int lease = 2; lease < 300; lease++) decode(encode(lease));
        assertThatThrownBy(() -> decode(late)).isInstanceOf(Malformed.class);
    }

    @Test
    void onlySoManyDatagramsWaitForALease() throws Malformed {
        encode(1);
        for (int i = 0; i < 1_000; i++) {
            decode(encode(1));
            assertThat(decoder.blocked()).isLessThan(InstructionEncoder.USES_PER_STORE);
        }
    }

    @Test
    void aRequestGoesByIndexOnlyOnceItsFloodfillCannotBeOvertaken() throws Malformed {
        byte[] first = request(gateway);
        now += InstructionEncoder.IDLE_MILLIS - 1;
        byte[] overtaking = request(gateway);
        now++;
        byte[] indexed = request(gateway);

        assertThat(indexed.length).isLessThan(first.length - 40);
        assertThatThrownBy(() -> decode(indexed)).isInstanceOf(Malformed.class);
        for (byte[] cell : List.of(overtaking, first, indexed)) {
            DeliveryInstruction delivery = decode(cell).deliveries().getFirst();
            assertThat(delivery.to()).isEqualTo(gateway);
            assertThat(delivery.leaseId()).isEqualTo(DeliveryInstruction.TO_FLOODFILL);
            assertThat(delivery.bytes()).hasSize(88);
        }
    }

    @Test
    void aFloodfillThatHasMovedIsNotTakenForItsOldEntry() throws Malformed {
        decode(request(gateway));
        now += InstructionEncoder.IDLE_MILLIS;
        var moved = new Contact(gateway.id(), Endpoint.ipv4(2, 2), null);

        assertThat(decode(request(moved)).deliveries().getFirst().to()).isEqualTo(moved);
    }

    private byte[] request(Contact floodfill) {
        var delivery = new DeliveryInstruction(floodfill, DeliveryInstruction.TO_FLOODFILL, new byte[88]);
        return encoder.encode(delivery, floodfill.id().revealPrefix(), false, now);
    }

    /** Its datagram begins with its lease's id. */
    private DeliveryInstruction receipt(long leaseId) {
        byte[] datagram = new byte[CellFormat.SMALL_DATAGRAM];
        Bytes.putI64(datagram, 0, leaseId);
        return new DeliveryInstruction(gateway, leaseId, datagram);
    }

    private byte[] encode(long leaseId) {
        return encoder.encode(receipt(leaseId), leaseId, true, now);
    }

    private InstructionDecoder.Decoded decode(byte[] cell) throws Malformed {
        return decoder.decode(new WireReader(cell));
    }
}
