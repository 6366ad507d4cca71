package org.hollowmere.daemon.bytes;

import java.net.SocketAddress;
import java.util.List;
import org.hollowmere.core.stream.Reason;

/** Forwards an incoming connection to a local service. It is accepted only once the service has answered. */
public final class Forwarder implements ByteStream.Observer {
    private boolean callerGone;

    private Forwarder() {}

    /** The service is at the first of its addresses that answers, and reads {@code greeting} before the initiator's bytes. */
    public static void forward(
            ByteStream call, List<? extends SocketAddress> service, byte[] greeting, LocalPorts ports) {
        forward(call, service, greeting, ports, () -> {});
    }

    /** {@code unreachable} runs if the call is refused because no address answers. */
    public static void forward(
            ByteStream call,
            List<? extends SocketAddress> service,
            byte[] greeting,
            LocalPorts ports,
            Runnable unreachable) {
        var waiting = new Forwarder();
        call.observe(waiting);
        ports.dial(
                service,
                socket -> {
                    if (waiting.callerGone) {
                        socket.reset();
                        return;
                    }
                    if (greeting.length > 0) socket.send(greeting);
                    Splice.answer(socket, call, ports.reactor());
                },
                () -> {
                    call.refuse(Reason.STREAM_CLOSED);
                    unreachable.run();
                });
    }

    @Override
    public void onProgress() {}

    @Override
    public void onBroken(Reason reason) {
        callerGone = true;
    }
}
