package org.hollowmere.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Map;
import org.hollowmere.lab.history.Gauge;
import org.hollowmere.lab.history.Gauge.Group;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Readings of a made-up /proc, by a run that may use cores 0, 2 and 3. */
class MachineCountersTest {
    private static final BitSet CORES = BitSet.valueOf(new long[] {0b1101});
    private static final int KERNEL_THREAD = 0x200000;

    private Path proc;

    @BeforeEach
    void begin(@TempDir Path directory) {
        proc = directory;
    }

    /** A run whose cores were full was once reported as 61% busy, and its waits were believed. */
    @Test
    void onlyTheCoresThatTheRunMayUseCount() throws IOException {
        var before = new MachineCounters(proc, CORES);
        write("stat", """
                cpu  250 0 40 210 0 0 0 0 0 0
                cpu0 90 0 10 0 0 0 0 0 0 0
                cpu1 0 0 0 100 0 0 0 0 0 0
                cpu2 80 0 20 0 0 0 0 0 0 0
                cpu3 80 0 10 10 0 0 0 0 0 0
                cpu30 0 0 0 100 0 0 0 0 0 0
                ctxt 12345""");

        assertThat(new MachineCounters(proc, CORES).busyPercentSince(before)).isEqualTo(96);
    }

    @Test
    void eachCounterIsReadFromItsOwnColumn() throws IOException {
        var before = new MachineCounters(proc, CORES);
        write("stat", "cpu0 1 2 4 8 16 32 64 128 0 0");
        write(
                "pressure/cpu",
                "some avg10=1.00 avg60=0.00 avg300=0.00 total=7000\nfull avg10=0 avg60=0 avg300=0 total=1");
        write("net/snmp", "Udp: InDatagrams NoPorts InErrors OutDatagrams\nUdp: 11 12 13 14\nUdpLite: 0 0 0 0");
        write("vmstat", "pgpgin 21\npgpgout 22");
        write("meminfo", "MemAvailable:    2048 kB");

        assertThat(new MachineCounters(proc, CORES).since(before))
                .containsEntry(Gauge.USER_MS, 30L)
                .containsEntry(Gauge.SYSTEM_MS, 40L)
                .containsEntry(Gauge.IDLE_MS, 80L)
                .containsEntry(Gauge.IOWAIT_MS, 160L)
                .containsEntry(Gauge.INTERRUPT_MS, 960L)
                .containsEntry(Gauge.STEAL_MS, 1280L)
                .containsEntry(Gauge.CPU_PRESSURE_MS, 7L)
                .containsEntry(Gauge.IO_PRESSURE_MS, 0L)
                .containsEntry(Gauge.UDP_RECEIVED, 11L)
                .containsEntry(Gauge.UDP_DROPPED, 13L)
                .containsEntry(Gauge.UDP_SENT, 14L)
                .containsEntry(Gauge.DISK_READ_KB, 21L)
                .containsEntry(Gauge.DISK_WRITTEN_KB, 22L)
                .containsEntry(Gauge.FREE_MB, 2L);
    }

    @Test
    void processesAreChargedWhatTheyDidSinceTheLastReading() throws IOException {
        var accounts = new ProcessAccounts(proc, CORES);
        Map<Long, Group> known = Map.of(10L, Group.FLOODFILL, 20L, Group.ROUTER);
        process(10, 0, 5, 0);
        thread(10, 11, "router", 4, 2);
        accounts.take(known);

        process(10, 0, 8, 0);
        thread(10, 11, "router", 10, 5);
        thread(10, 12, "C1 CompilerThre", 1_000, 1_000);
        process(20, 0, 7, 2);
        process(30, 0, 1, 3);
        thread(30, 30, "forwarder", 1, 1);
        thread(30, 31, "forwarder", 2, 1);
        process(40, KERNEL_THREAD, 2, 3);
        process(50, 0, 1_000, 1);

        assertThat(accounts.take(known))
                .containsExactlyInAnyOrderEntriesOf(Map.of(
                        Gauge.FLOODFILL_CPU_MS, 30L,
                        Gauge.FLOODFILL_QUEUE_MS, 6L,
                        Gauge.FLOODFILL_RUNS, 3L,
                        Gauge.ROUTER_CPU_MS, 70L,
                        Gauge.OTHER_CPU_MS, 10L,
                        Gauge.OTHER_QUEUE_MS, 3L,
                        Gauge.OTHER_RUNS, 2L,
                        Gauge.KERNEL_CPU_MS, 20L));
    }

    private void process(int pid, int flags, int ticks, int core) throws IOException {
        write(
                pid + "/stat",
                "%d (a) b) S 1 0 0 0 0 %d 0 0 0 0 %d 1%s %d 0".formatted(pid, flags, ticks - 1, " 0".repeat(23), core));
    }

    private void thread(int pid, int thread, String name, int waitedMillis, int runs) throws IOException {
        write(pid + "/task/" + thread + "/comm", name + "\n");
        write(pid + "/task/" + thread + "/schedstat", "1 " + 1_000_000L * waitedMillis + " " + runs + "\n");
    }

    private void write(String file, String text) throws IOException {
        Files.createDirectories(proc.resolve(file).getParent());
        Files.writeString(proc.resolve(file), text);
    }
}
