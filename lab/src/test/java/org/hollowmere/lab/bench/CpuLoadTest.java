package org.hollowmere.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CpuLoadTest {
    /** A run whose cores were full was once reported as 61% busy, and its waits were believed. */
    @Test
    void onlyTheCoresThatTheRunMayUseCount() {
        List<String> stat = List.of(
                "cpu  250 0 40 210 0 0 0 0 0 0",
                "cpu0 90 0 10 0 0 0 0 0 0 0",
                "cpu1 0 0 0 100 0 0 0 0 0 0",
                "cpu2 80 0 20 0 0 0 0 0 0 0",
                "cpu3 80 0 10 10 0 0 0 0 0 0",
                "cpu30 0 0 0 100 0 0 0 0 0 0",
                "ctxt 12345");

        CpuLoad load = CpuLoad.of(stat, List.of("Cpus_allowed:\t0000000d", "Cpus_allowed_list:\t0,2-3"));

        assertThat(load.busyPercentSince(new CpuLoad(0, 0))).isEqualTo(96);
    }
}
