package org.hollowmere.core.env;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.hollowmere.core.env.MemoryPlan.Use;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Adds up the bounds on what others can make a router keep. Links, frames, tunnels, handshakes, streams, messages and connections
 * take their limits from the plan. Each other table that can reach a megabyte is listed here, with its entries' size.
 */
class MemoryPlanTest {
    private static final MemoryPlan PLAN = MemoryPlan.SHIPPED;

    /** An entry of an {@code ExpiringMap} with a short key, beside its value. */
    private static final int ENTRY = 100;

    private static final long AT_REST = 8 << 20;
    private static final long SMALL_TABLES = 4 << 20;

    @Test
    void theShippedPlanIsForTheShippedHeap() throws IOException {
        assertThat(Files.readAllLines(Path.of("../daemon/jvm/router.options")))
                .contains("-XX:ErgoHeapSizeLimit=" + (PLAN.heapBytes() >> 20) + "m");
    }

    @Test
    void onlyACrowdCanUseMoreThanTheBaseHeap() {
        assertThat(Arrays.stream(Use.values()).filter(use -> PLAN.bytes(use) != MemoryPlan.BASE.bytes(use)))
                .containsExactly(Use.HANDSHAKES, Use.STREAMS, Use.TRANSFERS, Use.WIDE_TUNNELS, Use.SOCKETS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void allSharesTogetherLeaveAFifthOfTheHeapFree(boolean client) {
        for (long heap = 32 << 20; heap <= 4 * PLAN.heapBytes(); heap += 32 << 20) {
            var plan = new MemoryPlan(heap, client);
            assertThat(Arrays.stream(Use.values()).mapToLong(plan::bytes).sum())
                    .isLessThanOrEqualTo(plan.heapBytes() / 5 * 4);
        }
    }

    @Test
    void aRouterThatOnlyRelaysGivesTheCrowdsPartToTunnels() {
        var plan = new MemoryPlan(PLAN.heapBytes(), false, true);
        assertThat(plan.bytes(Use.TUNNELS)).isGreaterThan(5 * PLAN.bytes(Use.TUNNELS));
        assertThat(Arrays.stream(Use.values()).mapToLong(plan::bytes).sum())
                .isLessThanOrEqualTo(plan.heapBytes() / 5 * 4);
    }

    @Test
    void aFloodfillsTablesFitTheirShare() throws ReflectiveOperationException {
        long record = limit("netdb.record.LeaseRecord.MAX_CIPHERTEXT") + 400;
        long records = limit("netdb.floodfill.Floodfill.MAX_RECORDS") + limit("netdb.floodfill.Floodfill.MAX_COPIES");
        long publishersKeys = limit("netdb.floodfill.Floodfill.MAX_RECORDS") * (ENTRY + 150);
        long aliases = limit("netdb.floodfill.AliasStore.MAX_SLOTS")
                * (300 + limit("netdb.record.AliasSlot.MAX_ENTRIES") * (ENTRY + 40));
        long incomplete = limit("netdb.record.RecordReassembly.MAX_INCOMPLETE")
                * (ENTRY + limit("netdb.record.Parts.MAX_FOR_A_RECORD") * limit("netdb.record.Parts.SIZE"));
        long registrations = limit("netdb.membership.relays.Registrations.MAX_SUBNETS")
                * limit("wire.Internet.SLOTS")
                * (ENTRY + 350);

        assertThat(records * record + publishersKeys + aliases + incomplete + registrations)
                .isLessThan(PLAN.bytes(Use.RECORDS));
    }

    @Test
    void theFixedTablesFitTheirShare() throws ReflectiveOperationException {
        long builds = limit("tunnel.relay.BuildRequestHandler.MAX_REMEMBERED") * ENTRY;
        long handshakes = 2 * limit("link.ZeroRttReplayFilter.MAX_REMEMBERED") * 2 * Long.BYTES;
        long nackRoutes = limit("tunnel.relay.GatewayForwarder.MAX_REMEMBERED") * 3 * ENTRY;
        long spareBuffers = limit("tunnel.cell.CellBufferPool.MAX_KEPT") * 1_250;
        long backups = limit("backup.BackupStore.CAPACITY") * 3 * limit("backup.PeerList.MAX_SIZE");

        assertThat(AT_REST + SMALL_TABLES + builds + handshakes + nackRoutes + spareBuffers + backups)
                .isLessThan(PLAN.bytes(Use.FIXED));
    }

    private static long limit(String name) throws ReflectiveOperationException {
        int dot = name.lastIndexOf('.');
        Field field = Class.forName("org.hollowmere.core." + name.substring(0, dot))
                .getDeclaredField(name.substring(dot + 1));
        field.setAccessible(true);
        return field.getLong(null);
    }
}
