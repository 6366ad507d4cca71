package org.hollowmere.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class HostsTest {
    private static final long LARGEST_PID = 1 << 22;

    @Test
    @EnabledOnOs(OS.LINUX)
    void routersCanListenWhateverTheBenchmarksProcessId() throws IOException {
        for (long pid = LARGEST_PID - 600; pid <= LARGEST_PID; pid++) {
            try (var socket = new DatagramSocket(0, InetAddress.ofLiteral(Hosts.loopbackOf(pid)))) {
                assertThat(socket.getLocalAddress().isLoopbackAddress()).isTrue();
            }
        }
    }

    @Test
    void noTwoProcessesShareAnAddress() {
        assertThat(LongStream.range(0, 70_000)
                        .mapToObj(Hosts::loopbackOf)
                        .distinct()
                        .count())
                .isEqualTo(70_000);
    }
}
