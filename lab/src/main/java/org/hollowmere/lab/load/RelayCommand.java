package org.hollowmere.lab.load;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.hollowmere.client.Client;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.lab.history.Scratch;
import org.hollowmere.node.UdpSocket;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.text.Problem;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "relay",
        description = "Measure the cells that a relay forwards and the CPU that they take, and then a bare UDP echo.")
final class RelayCommand implements Callable<Integer> {
    private static final long WARM_UP_MILLIS = 8_000;
    private static final int UP_KBIT = 100_000_000;

    /** A relay reads 200 builds a second. */
    private static final long BUILD_GAP_MILLIS = 5;

    /** What a full cell carries of an application's bytes. */
    private static final int PAYLOAD_BYTES = 976;

    @Option(
            names = "--tunnels",
            paramLabel = "N",
            description = "How many tunnels, each with two links of its own (default: 100).")
    private int tunnels = 100;

    @Option(names = "--threads", paramLabel = "N", description = "Threads that generate the load (default: 5).")
    private int threads = 5;

    @Option(names = "--seconds", paramLabel = "S", description = "How long to measure each (default: 10).")
    private int seconds = 10;

    @Option(
            names = "--gap",
            paramLabel = "MS",
            description = "Use small tunnels, and send each one's cells singly, about this far apart.")
    private int gapMillis;

    @Option(names = "--plain-sockets", description = "Its neighbours send and receive one packet at a time.")
    private boolean plainSockets;

    @Option(names = "--no-echo", description = "Measure only the relay.")
    private boolean noEcho;

    private record Rate(double perSecond, double cpuMicrosEach) {}

    @Override
    public Integer call() throws IOException, InterruptedException, Malformed, Problem {
        double cells = relay();
        if (!noEcho && gapMillis == 0)
            System.out.printf("The relay reaches %.0f%% of the echo's rate.%n", 100 * cells / echo());
        return ExitCode.OK;
    }

    /** The relay is a process of its own, which the launcher starts as it would an operator's. */
    private double relay() throws IOException, InterruptedException, Malformed, Problem {
        try (var scratch = new Scratch();
                var village = new InProcessNetwork(8, 22, 1)) {
            village.writeBootstrap(scratch.resolve("bootstrap"));
            var router = new LocalRouter(0, scratch.resolve("relay"), PeerPool.freeAddress(), false);
            Seed identity = new DataDirectory(router.data()).routerIdentity();
            ProcessHandle process = router.start(UP_KBIT, List.of("--relay"));
            Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
            try {
                while (process.isAlive() && !router.isReady()) Thread.sleep(200);
                Endpoint endpoint = UdpSocket.endpointOf(router.address());
                double rate = pump(
                        RouterInfo.introduction(identity, endpoint, new SodiumCrypto())
                                .contact(),
                        process);
                try (Client client = Client.connect(router.data())) {
                    System.out.println(client.status().object("counters").all());
                }
                return rate;
            } finally {
                process.destroyForcibly();
                process.onExit().join();
            }
        }
    }

    private double pump(Contact relay, ProcessHandle process) throws IOException, InterruptedException, Malformed {
        try (var peerPool = new PeerPool(threads, gapMillis == 0 && !plainSockets)) {
            var cells = new LongAdder();
            for (int i = 0; i < tunnels; i++) {
                peerPool.add(
                        i * BUILD_GAP_MILLIS,
                        (crypto, at, network) -> new PumpingPeer(crypto, at, network, relay, gapMillis, cells));
            }
            peerPool.start();
            Thread.sleep(tunnels * BUILD_GAP_MILLIS);
            Rate rate = measure(
                    "cells",
                    () -> process.info().totalCpuDuration().orElseThrow().toNanos(),
                    cells);
            System.out.printf(
                    "That is %.0f Mbit of payload for each second of CPU.%n", 8 * PAYLOAD_BYTES / rate.cpuMicrosEach);
            return rate.perSecond;
        }
    }

    private double echo() throws IOException, InterruptedException, Malformed {
        try (DatagramChannel socket = PeerPool.bindAnywhere();
                var peerPool = new PeerPool(threads)) {
            Endpoint server = UdpSocket.endpointOf((InetSocketAddress) socket.getLocalAddress());
            var echoes = new LongAdder();
            for (int i = 0; i < tunnels; i++)
                peerPool.add(0, (_, _, network) -> new EchoedPeer(network, server, echoes));
            peerPool.start();
            long thread =
                    Thread.ofPlatform().start(() -> echoUntilClosed(socket)).threadId();
            return measure("echoes", () -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread), echoes)
                    .perSecond;
        }
    }

    private static void echoUntilClosed(DatagramChannel socket) {
        ByteBuffer packet = ByteBuffer.allocateDirect(2048);
        try {
            while (true) {
                var from = socket.receive(packet.clear());
                socket.send(packet.flip(), from);
            }
        } catch (IOException _) {
            // The measurement is over.
        }
    }

    private Rate measure(String what, LongSupplier cpuNanos, LongAdder done) throws InterruptedException {
        Thread.sleep(WARM_UP_MILLIS);
        long start = System.nanoTime();
        long cpuBefore = cpuNanos.getAsLong();
        long before = done.sum();
        Thread.sleep(1000L * seconds);
        double count = (double) (done.sum() - before);
        double cpu = (double) (cpuNanos.getAsLong() - cpuBefore);
        double nanos = (double) (System.nanoTime() - start);
        var rate = new Rate(count * 1e9 / nanos, cpu / count / 1000);
        System.out.printf(
                "%.0f %s a second, at %.0f%% of one core: %.1f µs each%n",
                rate.perSecond, what, 100 * cpu / nanos, rate.cpuMicrosEach);
        return rate;
    }
}
