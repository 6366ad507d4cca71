package org.hollowmere.daemon.sam;

import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import org.hollowmere.daemon.bytes.LocalPorts;

/** The UDP port on which clients hand datagrams in. It opens with the first session that has a use for it. */
final class DatagramPort {
    private static final int MAX_PACKET = 65_535;
    private static final int PACKETS_PER_TURN = 64;

    /**
     * Some clients close their socket after each datagram, which leaves no owner to look up. Those draw long IDs at random, and
     * no other user can learn one from the bridge, so such an ID serves as a password.
     */
    private static final int SECRET_ID_LENGTH = 16;

    private final int port;
    private final LocalPorts ports;
    private final SamSessions sessions;
    private final ByteBuffer packet = ByteBuffer.allocate(MAX_PACKET);
    private Map<InetAddress, DatagramChannel> channels = Map.of();

    DatagramPort(int port, LocalPorts ports, SamSessions sessions) {
        this.port = port;
        this.ports = ports;
        this.sessions = sessions;
    }

    void open() throws SamError {
        try {
            if (channels.isEmpty()) channels = ports.listenForDatagrams(port, this::receive);
        } catch (IOException _) {
            throw new SamError("UDP port " + port + " is taken");
        }
    }

    void send(byte[] bytes, InetSocketAddress to) {
        DatagramChannel channel =
                channels.get(to.getAddress() instanceof Inet4Address ? LocalPorts.LOOPBACK : to.getAddress());
        try {
            if (channel != null) channel.send(ByteBuffer.wrap(bytes), to);
        } catch (IOException _) {
            // Lost, as a datagram may be.
        }
    }

    private void receive(DatagramChannel channel) {
        try {
            for (int i = 0;
                    i < PACKETS_PER_TURN && channel.receive(packet.clear()) instanceof InetSocketAddress sender;
                    i++) {
                pass(Arrays.copyOf(packet.array(), packet.position()), sender, (InetSocketAddress)
                        channel.getLocalAddress());
            }
        } catch (IOException | SamError _) {
            // Errors cannot be reported on this port. Other waiting datagrams are read in the next iteration.
        }
    }

    /** A line of {@code 3.x ID DESTINATION [options]}, and then the payload. */
    private void pass(byte[] bytes, InetSocketAddress sender, InetSocketAddress receiver) throws SamError {
        int newline = SamConnection.endOfLine(bytes);
        if (newline < 0) return;
        var header = new Command(new String(bytes, 0, newline, StandardCharsets.UTF_8));
        String id = header.word(1);
        if (header.word(0).startsWith("3.")
                && sessions.find(id) instanceof DatagramSubsession from
                && ports.users().allowSender(sender, receiver, id.length() >= SECRET_ID_LENGTH)) {
            from.send(header.word(2), header, Arrays.copyOfRange(bytes, newline + 1, bytes.length));
        }
    }
}
