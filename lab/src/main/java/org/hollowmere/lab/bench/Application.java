package org.hollowmere.lab.bench;

import java.io.IOException;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import org.hollowmere.client.Fields;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.history.Inspector;
import org.hollowmere.lab.scenario.Conversation;
import org.hollowmere.lab.scenario.Payloads;
import org.hollowmere.lab.scenario.SendSchedule;
import org.hollowmere.node.store.DataDirectory;
import org.jspecify.annotations.Nullable;

/**
 * The program behind one destination. It connects whenever its router is up, and checks and acknowledges incoming
 * messages.
 */
final class Application {
    private static final long RETRY_MILLIS = 100;

    private final HostContext hostContext;
    private final HistoryWriter history;
    private final int router;
    private final int destination;
    private final Sender sender;
    private final Timer retry;
    private final Map<String, Long> receivedByStream = new HashMap<>();
    private @Nullable ApiSocket socket;
    private boolean routerUp;
    private boolean ready;

    Application(HostContext hostContext, int destination) {
        this.hostContext = hostContext;
        this.history = hostContext.history();
        this.router = hostContext.share().plan().hostOf(destination);
        this.destination = destination;
        sender = new Sender(hostContext);
        retry = hostContext.timers().timer(this::connect);
    }

    /** A dead router's socket is left to close by itself, so that all that the router wrote is read. */
    void setRouterUp(boolean up) {
        routerUp = up;
        retry.after(RETRY_MILLIS);
    }

    boolean isReady() {
        return ready;
    }

    /** Sends a scheduled message. If the router is down, the message is never offered to it. */
    void send(SendSchedule.Entry entry) {
        if (socket != null) sender.send(socket, entry);
    }

    void inspect(Inspector inspector) {
        if (socket == null) return;
        socket.request("relay_records", reply -> {
            var records = reply.objects("records").stream().map(Fields::all).toList();
            inspector.inspectRecords(now(), router, records, history);
        });
    }

    private void connect() {
        if (!routerUp || socket != null) return;
        try {
            var path = new DataDirectory(hostContext.share().home(router)).apiSocket();
            socket =
                    new ApiSocket(path, hostContext.selector(), hostContext.unflushed(), this::onEvent, this::onClosed);
            open();
        } catch (IOException _) {
            retry.after(RETRY_MILLIS);
        }
    }

    private void open() {
        if (socket == null) return;
        boolean published =
                hostContext.share().plan().routers().get(router).line().published();
        socket.request("open", this::onOpened, "name", Disks.nameOf(destination), "publish", published);
    }

    private void onOpened(Fields reply) {
        ready = reply.flag("ok");
        if (ready) history.ready(now(), destination);
        else open();
    }

    private void onClosed() {
        socket = null;
        ready = false;
        receivedByStream.clear();
        sender.loseRouter();
        retry.after(RETRY_MILLIS);
    }

    private void onEvent(Fields event) {
        switch (event.text("event")) {
            case "message" -> receive(event);
            case "published" -> history.published(now(), destination, event.number("version"));
            case "delivered", "failed" -> {
                if (!sender.onOutcome(event)) history.garbled(now(), destination);
            }
            case "closed" -> {
                receivedByStream.remove(event.text("stream"));
                sender.onClosed(event.text("stream"));
            }
            default -> {}
        }
    }

    private void receive(Fields event) {
        String stream = event.text("stream");
        long seq = event.number("seq");
        long position = receivedByStream.merge(stream, 1L, Long::sum) - 1;
        byte[] bytes = Base64.getDecoder().decode(event.text("data"));
        if (!hostContext.share().plan().payloads().isIntact(bytes, senderOf(event), destination)) {
            history.garbled(now(), destination);
            return;
        }
        long conversation = Payloads.conversationOf(bytes);
        if (!Conversation.isProbe(conversation)) {
            history.handed(now(), Math.toIntExact(conversation), Payloads.indexOf(bytes), seq, position, true);
        }
        if (socket != null) socket.request("ack", _ -> {}, "stream", stream, "seq", seq);
    }

    private int senderOf(Fields event) {
        try {
            return hostContext.sharedState().destination(Address.parse(event.text("from")));
        } catch (Malformed _) {
            return HistoryWriter.NOBODY;
        }
    }

    private long now() {
        return hostContext.sharedState().now();
    }
}
